# H15: a replay needed far more memory than the first run

**How it showed.** Eight workers read 1.3 GB of large values in one epoch. After a crash, two workers of 1 GiB were killed for
memory each time that they replayed it.

**Cause.** A replay hands what it cannot finish to one worker. That worker asked for all the values at once and kept every copy,
and the owners kept every value that they had fetched until the epoch ended.

**Fix.** A round of a replay brings the values that its first transaction lacks, and at most 32 MiB of others. The serial lane
drops the values that it has only read whenever 64 MiB have arrived. An owner drops what it fetched for the lane as soon as it has
sent it, after the first 64 MiB.

**Test.** `a_replay_holds_few_of_the_values_that_it_reads` in `crates/engine/tests/limits.rs`.

**Cost.** Such a replay takes more rounds, and may fetch a value twice.

**Still open.** What an epoch *writes* is bounded for each worker of the first run, and a replay on far fewer workers must hold
all of it. So must the one worker that finishes a replay. It also keeps all the entries of sorted maps that it has been sent.

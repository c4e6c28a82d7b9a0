# H21: a legal call of 60 MB never finished

**How it showed.** A call read one 300 KB field of 200 entities, each of which had four more such fields. It never finished on
workers of 512 MiB, and slowed all other calls.

**Cause.** A copy carried every large value that was no longer than the one that was read, so this call moved 300 MB in every
epoch. The workers dropped the values that it needed to make room for the others.

**Fix.** A request for a copy names the fields that were read. It still asks for the other short values, which may save an epoch,
but for at most 8 MiB of them in one run.

**Test.** `copies_carry_few_values_that_are_not_read` in `crates/engine/tests/limits.rs`.

**Cost.** A transaction that reads several large fields of each entity, and over 8 MiB in all, finds them one field at a time, and
so takes more epochs. The protocol changes. Plans of earlier builds are still read.

**Attacked.** An independent check tried only reading the fix and running its test, and found nothing.

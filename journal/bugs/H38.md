# H38: a gap in the redo logs made a recovery take over 30 s

**How it showed.** One call wrote 9 MB during an outage of the store, and four workers then ran calls for 20 s. All were lost, and
the one that returned needed 35 to 59 s to run those calls again.

**Cause.** The limit counted the time that the whole cluster had taken, and relied on redo logs to make a recovery quicker.
Nothing noticed that they had a gap.

**Fix.** Each worker knows up to which epoch its redo log is in the cluster's log without a gap. Input stops once the later epochs
have taken 3.3 s, and 6.7 s of all workers' busy time together. That covers an entry that is too large, a redo log that is full,
and spills that lag.

That limit missed slow functions on many workers, for which 3.3 s are far too much, and it did not stop deferred calls. So:

- An entry that is too large for a record is spilled in pieces, and leaves no gap.
- An epoch's last step adds up the time of slow functions on all workers. That is their time beyond 1 ms for each run and 40 ns for each byte, so it is
  zero where spills could not keep up.
- Once 3.3 s of that time are uncovered, the redo logs are spilled at once, beside the epoch's cut, also while the store is healthy.
- At 6.7 s the next epoch waits up to a second for the spill, or for the worker's snapshot. If neither comes, it sheds all calls, the deferred ones too, and input stops.

We did not pause deferred calls instead. A paused call loses the copies that it has gathered, and a replay would make a dry run of it in every such epoch.

**Test.** The scenarios `gap_in_a_redo_log`, `oversized_redo_entry`, `slow_calls_are_spilled` and `slow_calls_after_a_gap`. With sixteen workers, calls of
1.5 s and a write of 9 MB during the outage, the one worker that returned took a new call after 11 s, where it had needed over 31.

**Cost.** While the store is down, calls are refused after a few seconds of heavy load if a redo log has a gap or its spills lag,
where they used to go on for 20 s. Many workers with slow functions also write to the log while the store is healthy, and a long epoch then waits for an append.
The frames between workers have two more fields, in protocol 4. Spilled pieces are a new kind of record, which earlier builds skip.

**What that left open.** A redo log that is full has a gap, and an epoch's cost is known only once it has run. So one epoch can pass the limit by a call on each
worker, which is over 30 s of work for twenty workers with calls of 1.8 s.
Quick functions may always run for 3.3 s without cover, or a large, healthy cluster would stall between its checkpoints. If more than about eight such
workers are replaced by one, and their redo logs are full or their spills lag, that replay can also take over 30 s.
To bound the one epoch, worker 0 would have to keep back its cut until a spill or a snapshot covers it. After a gap only a snapshot can, and a snapshot is stored only once its epoch's cut is accepted. So the epoch would have to be abandoned instead,
which today takes a new view, and its calls would come again and be as slow. We have not built that.

**Attacked.** An independent check tried sixteen workers with calls of 1.5 s, a store that was down and a gap in a redo log. The one
worker that returned had not resumed commits after 32 s. Without the outage and the gap it resumed after 17 s.
A second check ran that case again: a new call committed after 6 s. It had entries of 9 and 15 MB, and of just under 8 MiB, redone from the embedded log and from Kafka.
With twelve Python workers, slow calls, writes of 2 or 9 MB and a store that took 2 s to create an object, nothing was refused. Nor was it during a `scale` from eight workers to ten.
It added the simulator's `--pieces` run, and the tests in `spill.rs` of repeated, missing and interleaved pieces. No run gave a wrong answer or a refused redo.
That run showed a cost. If the log takes spills far more slowly than slow functions cause them, most epochs wait their full second, also while the store is healthy. With pieces of 40 to 160 bytes, some backlogs then took
over 30 s to clear. With real processes and writes of 9 MB, the rate of calls was between 13% lower and 7% higher than before.
The run was eased twice after such failures. With an unsaved time of 200 ms, 13 of 1,500 seeds missed the simulator's limits. With 2 s, 3 of 5,000 did, and its bursts were then made cheap.
A third check restored both settings, and found no broken promise. Seeds 113, 172, 532 and 833 still failed with the first, and 835, 1817 and 1963 with the second. In all of them calls kept committing, with pauses of
at most 7.5 s, so spills and input do not deadlock. What failed is the simulator's own demand that a whole backlog, or the audit, is done in 30 or 60 s.
That takes both tiny pieces and a short unsaved time. With 200 ms, slow bursts and records 10,000 times as large, 1,500 seeds passed. With tiny pieces, slow bursts and the real 20 s, 1,900 passed.
Real pieces have 512 KiB. So the easing stays, and the run no longer covers slow bursts. The cost is real: a log that is slow enough can hold slow functions to about one epoch a second. That was not tried with real processes.

**Closed.** Every epoch's [outputs are now recorded](../recorded-outputs.md) before its cut, so there is no gap and a recovery runs no call. Redo logs, spills, the limits above and their scenarios are gone.
With twenty workers, calls of 1.8 s, large writes and the store down, the one worker that returned committed a new call after 5 s.
`one_worker_recovers_outputs_larger_than_a_record_and_runs_nothing` counts the runs in a recovery, and replaces that timed script.

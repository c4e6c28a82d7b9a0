# H38: a gap in the redo logs made a recovery take over 30 s

**How it showed.** One call wrote 9 MB during an outage of the store, and four workers then ran calls for 20 s. All were lost, and
the one that returned needed 35 to 59 s to run those calls again.

**Cause.** The limit counted the time that the whole cluster had taken, and relied on redo logs to make a recovery quicker.
Nothing noticed that they had a gap.

**Fix.** Each worker knows up to which epoch its redo log is in the cluster's log without a gap. Input stops once the later epochs
have taken 3.3 s, and 6.7 s of all workers' busy time together. That covers an entry that is too large, a redo log that is full,
and spills that lag.

**Test.** The scenario `gap_in_a_redo_log`.

**Cost.** While the store is down, calls are refused after a few seconds of heavy load if a redo log has a gap or its spills lag,
where they used to go on for 20 s.

**Still open.** A cluster may always run for 3.3 s without cover, or large ones would stall between ordinary checkpoints. If more
than about seven fully busy workers are replaced by one, that replay can still take over 30 s.
A lower limit would stop a large, healthy cluster between its checkpoints. `testing/known-bugs/one-worker-replays-for-many.py` shows it.
No limit on input can end it. In that script one call on each worker is already 24 s of work, and an epoch's cost is known only once it has run.
Each cut would have to wait until its epoch's writes are in the log, which puts a second append before every reply. We have not tried that.

**Attacked.** An independent check tried sixteen workers with calls of 1.5 s, a store that was down and a gap in a redo log. The one
worker that returned had not resumed commits after 32 s. Without the outage and the gap it resumed after 17 s.

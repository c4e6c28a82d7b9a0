# H47: asking an OSD whether it had caught up could crash it

**How it showed.** `objects_outlive_every_disk_that_they_were_written_to` failed now and then. A tenth of a second after a new OSD had joined, another one crashed, and the replicas never caught up.

**Cause.** The launcher and the tests asked each OSD for `dump_pgstate_history`. Ceph 16 reads a placement group's current state for it without the group's lock, and has a segmentation fault if that state changes meanwhile.
The launcher asks exactly when states change: while an empty or doubted disk waits, in full-quorum mode, and while a slow OSD is kept out. So it could crash one of the two OSDs that the store still had.
`up` restarts such an OSD. The tests' own store did not, nor did it try again after a start that failed.

**Fix.** Each placement group's primary is asked with `pg query`, which takes the lock (`testing/infra/src/ceph/health.rs`). A group counts if it has peered, nothing is being copied, and no OSD that serves it lacks an object. Every OSD that is up must still answer.
The tests' store restarts a node that ends by itself, as `up` does, and prints why it ended. A failed test shows a crashed daemon's assertion or signal with its backtrace.

**Test.** The race is inside Ceph, so no test can force it. We changed the primaries several times a second while six threads asked. With the old question an OSD crashed within 34,000 answers. With the new one none did in 964,000.
`daemons_that_crash_while_a_new_replica_joins_come_back`, in `testing/infra/tests/ceph.rs`, tests the restart.
The new question is tested by `a_group_counts_only_once_it_has_peered_and_lacks_nothing`, beside the code, and by `an_empty_osd_is_filled_from_the_only_one_that_is_up`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** One more short process for each check.

**Limits.** Since the tests' store restarts a daemon, a test no longer fails because one has crashed. It only prints the crash. So no test would notice a return of this bug.

**Attacked.** An independent check ran the query against frozen daemons. With one OSD frozen it answered after 5 s, with two complete copies. With all OSDs or all monitors frozen it failed after 10 s, which means waiting and asking again.
It read the new rule, and found no state in which an OSD that lacks an object counts. The cases that first showed L13, H25, H34, H35 and H36 still hold. That of H35 was run twice, since the first run did not see the moment for its power cut.
Two tests had become less strict, and were mended. One could count the new OSD's start among the failed starts of the old one. The other looked only once for a damaged monitor, and could have missed it between two restarts.
A second check read both mended tests, and found no new way for them to fail by chance. It did not run them.
A third check compared both with commit 161bbe7c, and found them as strict. The old OSD must still start twice on its old disk, and the damaged monitor must not be seen running at any look in 5 s. Both passed, in one run.

# L13: one bit in an OSD's write-ahead log lost the newest checkpoint

**How it showed.** One OSD was behind, and another came back from a crash with a flipped bit. The two formed a majority, and the intact one was rolled back to match.

**Cause.** RocksDB takes a bad checksum in its write-ahead log for the log's end, and silently drops the rest. The launcher trusted any disk that was not a copy.

**Fix.** Before an OSD or a monitor starts, its database is opened in a mode that refuses a damaged log, and is checked. A disk that fails counts as an old copy, so it needs both others.
One that cannot be opened at all counts as empty. It is kept until the others hold everything, and is then refilled, where it used to fail at every start.
At first every damaged disk counted as empty. But a full file system left broken, unacknowledged writes in two OSDs at once, and with three the store would not have started.

**Test.** `a_damaged_write_ahead_log_makes_no_majority_with_a_replica_that_is_behind`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** An OSD's start took 2 s longer on a busy machine, and that grows with the number of objects.

**Still open.** Unlike a Kafka node, an OSD or a monitor that only crashed does not wait to be compared. Ceph compares it with the peers that are up, which is enough if one of them is current.
A loss that leaves a valid database, such as a log cut off at the end of a record, can still win against a replica that is behind while the third is away.

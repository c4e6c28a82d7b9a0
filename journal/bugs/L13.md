# L13: one bit in an OSD's write-ahead log lost the newest checkpoint

**How it showed.** One OSD was behind, and another came back from a crash with a flipped bit. The two formed a majority, and the intact one was rolled back to match.

**Cause.** RocksDB takes a bad checksum in its write-ahead log for the log's end, and silently drops the rest. The launcher trusted any disk that was not a copy.

**Fix.** Before an OSD or a monitor starts, its database is opened in a mode that refuses a damaged log, and is checked. A disk that fails counts as an old copy, so it needs both others.
One that cannot be opened at all counts as empty. It is kept until the others hold everything, and is then refilled, where it used to fail at every start.
At first every damaged disk counted as empty. But a full file system left broken, unacknowledged writes in two OSDs at once, and with three the store would not have started.
A monitor also keeps the note of lengths of [L10](L10.md), for its write-ahead log and its list of tables. If either has become shorter, it needs both others.
An OSD's data file has a fixed length. But an OSD or a monitor also needs both others if any of its files was changed after it stopped, as L10 describes.

**Test.** `a_damaged_write_ahead_log_makes_no_majority_with_a_replica_that_is_behind`, `an_osd_that_went_back_in_place_makes_no_majority_with_one_that_is_behind` and `a_monitor_that_lost_its_tail_makes_no_majority_with_one_that_is_behind`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** An OSD's start took 2 s longer on a busy machine, and that grows with the number of objects.
Each monitor has a sidecar process. The first start of a monitor's folder from before this fix needs both others, and so does that of an OSD.

**Limits.** Write errors on two monitors at once can leave both databases unreadable, which is the loss of two disks. The store then does not start.
We saw that under injected errors, where a failed rename took effect and a failed write left some of its bytes.

**Still open.** If an OSD's data file gets earlier contents back before the OSD's process has ended, or below the file system, it can still win against an OSD that is behind while the third is away.
Such a write leaves the same change time as the OSD's own, and the file has no spare place for a counter of ours. A killed process can take half a second to end on a starved machine. A monitor has the same gap as a broker in L10.
`testing/known-bugs/osd-goes-back-while-it-is-frozen.py` shows it. To avoid it, change a replica's files only while it is down.

**Attacked.** An independent check tried a monitor whose write-ahead log is cut short. Nothing looked for that, and the note of lengths now does. It also put an old data file back under an OSD. That is now noticed, if the OSD was down.

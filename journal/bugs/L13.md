# L13: one bit in an OSD's write-ahead log lost the newest checkpoint

**How it showed.** One OSD was behind, and another came back from a crash with a flipped bit. The two formed a majority, and the intact one was rolled back to match.

**Cause.** RocksDB takes a bad checksum in its write-ahead log for the log's end, and silently drops the rest. The launcher trusted any disk that was not a copy.

**Fix.** Before an OSD or a monitor starts, its database is opened in a mode that refuses a damaged log, and is checked. A disk that fails counts as an old copy, so it needs both others.
One that cannot be opened at all counts as empty. It is kept until the others hold everything, and is then refilled, where it used to fail at every start.
At first every damaged disk counted as empty. But a full file system left broken, unacknowledged writes in two OSDs at once, and with three the store would not have started.
A monitor also keeps the note of lengths of [L10](L10.md), for its write-ahead log and its list of tables. If either has become shorter, it needs both others.
An OSD or a monitor also needs both others if any of its files was changed after it stopped, as L10 describes.
An OSD's data file has a fixed length, so its sidecar counts up ten times a second in 8 bytes after the file's last block, and notes the count in memory (`testing/infra/src/disk/counter.rs`).
If the count is ever lower than the note, the OSD needs both others at its next start.

**Test.** `a_damaged_write_ahead_log_makes_no_majority_with_a_replica_that_is_behind`, `an_osd_that_went_back_in_place_makes_no_majority_with_one_that_is_behind` and `a_monitor_that_lost_its_tail_makes_no_majority_with_one_that_is_behind`, in `testing/infra/src/ceph/test_store.rs`.
That of the counter is beside the code.

**Cost.** An OSD's start took 2 s longer on a busy machine, and that grows with the number of objects.
Each monitor has a sidecar process. The first start of a monitor's folder from before this fix needs both others, and so does that of an OSD. An OSD's syncs write one more block, at most ten times a second; we did not measure that.

**Limits.** The counter shows a file that went back as a whole, by more than a tenth of a second, or more on a starved machine. Old blocks among new ones show only by Ceph's checksums, or by their change time.

**Continued as [K3](K1.md).** Two losses leave no trace. Either matters only if one peer is behind and the other is away.

A machine that is restored with its memory takes the notes back too. [L10](L10.md) shows why no fix is possible, and has a test for a broker.

A running or frozen replica can also lose the writes since its sidecar's last look, if its files go back in place before its process has ended. That is a tenth of a second for an OSD and 10 ms for a monitor, or as long as the sidecar is stalled.
`a_file_that_loses_the_writes_since_the_last_count_is_in_doubt` shows it, beside the counter. A power cut or a new mount cannot cause it, because the disk then needs both peers.

**Why that stays.** Such a disk and its notes are those of a replica that crashed just before the write, and that one must be able to go on with one peer. Only a note that is written before each acknowledgement can tell them apart.
For Kafka, its logger writes one. Ceph's log is written by another thread, which an acknowledgement does not wait for, so this would take a changed Ceph. Looking more often only shortens the gap.
The log is trimmed no sooner than 2 s after a checkpoint, and only after an audit of it. So running workers notice the missing objects, and save them again from memory ([L8](L8.md)). If they have crashed too, the recovery stops and names an object.

**Attacked.** An independent check tried a monitor whose write-ahead log is cut short. Nothing looked for that, and the note of lengths now does. It also put an old data file back under an OSD. That is now noticed, if the OSD was down.
A second check rewrote the file under a frozen OSD, which change times cannot show, and the counter now does. It also injected write errors into the checks, which ruined monitors' databases ([H43](H43.md)).
In 2 of 51 starts on a starved machine, the check of a sound monitor crashed as it exited, in a thread of RocksDB, and the disk counted as damaged. Those threads are now off, and a crash after the check's work is ignored
(`neither_a_crash_after_the_check_nor_a_write_error_counts_as_damage`).
A third check only read the counter, and found nothing.
A third check ran the counter's expected failure 300 times on a busy machine. It failed as expected each time, and depends on no timing.

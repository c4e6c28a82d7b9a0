# The journal writes over its old segments

**Problem.** A replica appended to the newest file of its journal, so each sync also had to save the file's new length and blocks. On the sale's virtual machines, a sync after an append of 8 kB took 2.2 ms,
and one after an overwrite 0.7 ms. For 300 kB it was 3.1 and 1.2 ms. Every call waits for the sync of its cut, and usually for the rest of the one before.
[An earlier trial](log-under-load.md) had gained nothing, on a file system without a journal.

| option | result |
|---|---|
| `fallocate` | Not built. The first write to such a block still changes metadata. |
| Zeros written ahead | Not built again. It doubles what the disk takes, which is already tens of megabytes a second in the sale, and cloud disks are sold by that. |
| One file as a ring | Not built. It is a new format, and a purge could no longer delete old bytes by deleting files. |
| **Purged segments become the next ones** | Chosen. No byte is written twice, the format stays, and a busy journal no longer makes the disk discard blocks. |

**Gain.** 600 syncs of each kind in random turns, written as the journal writes them, on one busy machine:

| ms, p50 / p99 | append | reused file |
|---|--:|--:|
| 8 kB, ext4 without a journal | 0.81 / 6.1 | 0.44 / 5.3 |
| 100 kB | 0.94 / 4.9 | 0.42 / 4.5 |
| 8 kB, ext4 with a journal, on a loop device | 4.0 / 14.6 | 1.7 / 10.2 |
| 100 kB | 5.5 / 17.6 | 1.9 / 9.6 |

Its own effect on the sale's latency has not been measured. Nothing is gained until the first segments have been purged, nor by a log that takes over 30 s to fill one, nor by the lone log, whose files are as before.

## What had to stay true

- **Old bytes are no records.** An old frame has a lower offset, so it ends a recovery as a torn write does. But a call's bytes could spell a frame with any offset. So each write ends with at least 16 zeros, up to the end of its page, which also spares the kernel a read of that page.
- **Damage is still told from a torn write,** by the header's confirmed end. A lost write leaves old bytes where that end wants a record.
- **A crash while a spare is taken** leaves a long file with no record, which the extent does not name. That used to mean that the extent had gone back. The header and the zeros are synced before the rename, and tell the two apart.
- **A purge deletes the bytes.** An erasure starts a new file, and nothing older is a spare afterwards. The same goes for a snapshot and a restart, which may hide an erasure.
- **A slow read of a purged segment** may now get other bytes, where it got an error. Either counts as purged, and not as damage.
- **The disk.** Spares and segments together are never more than the journal's 13 files. A disk with under 640 MB free keeps none.

**Limits.** Without a purge, trimmed records can stay on the disk longer than before, in a spare or behind a segment's last record.
A power cut can keep a write's last record and lose the zeros after it, if that record ends within 16 bytes of a sector's end. The old bytes there would have to be a frame with exactly the next index, planted through the compression, a segment or more earlier.
Salting each frame's checksum would rule that out, and takes a new format.

**Tests.** `spares_tests.rs`, and five planted bugs that they find.

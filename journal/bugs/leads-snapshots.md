# Leads in snapshots, backups and the operator's commands

| lead | outcome |
|---|---|
| One damaged segment of replies fails IDs whose replies are intact. | Confirmed, and fixed with [L33](L33.md). |
| `restore --until` bisects by time, which a restore can set back. | Confirmed: [W71](W71.md). |
| An S3 listing with an empty continuation token never ends. | Confirmed: [H72](H72.md). |
| A killed export keeps its checkpoint while the time stands still. | Confirmed: [H73](H73.md). |
| `move-log` refuses while `drain` runs. | It must, since `drain` appends to the log. Its error, its help and its page now say to end `drain`. |
| The fix for L33 needs the IDs of large values, which old snapshots may lack. | Ruled out by reading. Format 10, the oldest that is read, has them, and a stack of IDs stays in the manifest when it is empty. |
| Other commands may fail beside themselves. | Nothing found. `examples/larkspur/tests/cluster/overlap.rs` freezes `export`, `purge`, `drain`, `confirm-time` and `import` at each write to the log or a gateway, and runs `credentials`, `token` and `scale` several times at once. It does not cover `accept-loss`, or the commands that make one request to a gateway. |
| `with_credentials_the_bundled_store_shuts_strangers_out` once failed in its first start. | Not reproduced: 26 such starts with fresh keys, on a loaded machine, all succeeded. The cause is not known. [K22](K22.md) has the likeliest one. |
| A purge leaves the key of a deleted entity in its stuck job. | Confirmed: [W99](W99.md). |
| An erasure skips an index's note that is not in memory, so a dropped field's indexed value might survive a purge. | Not reproduced. The walk of the dropped index reads such a note, and the purge waits for it ([W76](W76.md)). A dropped type's notes are removed unread. On real processes, 90 entities had notes of over 400 bytes, and the cluster was restarted after each upgrade. We dropped the field, dropped the type, and took the type back without the field, both with and without another index. Each time the cluster's files, with their blocks unpacked, had all 90 values before the purge and none after it. |
| `import` keeps its notes in large values, which have no mirror. | Confirmed: [H108](H108.md). |
| `purge` can succeed while replies are lost. | By reading, it rightly does. Merged replies that never expire hold nothing to erase, so a purge does not read them. The documents now say "can fail". |
| An evicted worker logs that compaction skips an object, although nothing is lost. | Not reproduced. By reading, the next view has cleaned that object away, and only the message is wrong. |
| A stale recovery's load takes cleaned replies for lost ones. | Not reproduced. Clean-up passes a checkpoint only after a newer one, which needs every member's part, and such a load is cancelled once its worker reads of that. We did not rule it out for a worker that is evicted and cut off meanwhile. It would cost only `retry`. |
| Going back to fb3f8a36 with `--replicated --credentials` hangs on Ceph's 403. | Confirmed. The S3 user keeps the secret key of [K22](K22.md), which that release lacks. One start of this release without credentials puts the old key back, and fb3f8a36 then ran with every reply. The changelog now has that step. Without credentials, going back needs none. |
| `import` waits while the store is down. | It does: see [W55](W55.md). |
| `--keep-for` removes nothing while the time stands still. | True, and meant: no backup's age is known then. See [L44](L44.md). |
| The objects of write tests stay, and count towards `--store-limit`. | True by reading. They do take that room, and their names are few. Not run. |
| A long backup's lease holds back trims of the control log, and may fill a small disk. | Not tried. |

## Three later leads

**A long backup's lease holds back trims.** It does not. The control log is kept only from a pin's newest record, which is repeated. With an export stuck for over two minutes and 700 MB written, the log's folder shrank twice, and stayed under 530 MiB. Without the export it reached 526 MiB too.

**Clean-up skips a pinned checkpoint that one endpoint denies.** By reading, that takes a denial that [its listing repeats](K45.md). It costs only the command's checkpoint, so the command [starts over](B56.md) or fails.

**`rewriting_never_leaves_the_bundled_ceph_full` could fail on a busy machine.** With a load average of 85 and eight shared cores, it committed 5,578 profiles of the 2,400 that it needs, with at most 4.9 s of the allowed 30 between checkpoints. It was left as it is.

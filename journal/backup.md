# Backup and restore

## The problem

A backup needed a stopped cluster. Two of three copies of a running one would not start. A copy has to catch the log and the store at one moment, while clean-up deletes objects and the log is trimmed.

## What to copy

| option | for | against |
|---|---|---|
| A checkpoint, and the log after it | A restore to any moment. | The log must be copied without a gap for ever, and only the version that ran an epoch can replay it. |
| The live entries, written out anew | The smallest backup, with no dead data in it. | Every backup reads and decodes everything, so none is incremental. |
| **One checkpoint's objects, unchanged** | They are immutable, so the copy is consistent and incremental by itself. A restore decodes nothing. | It copies dead data, and copies live data again after a compaction has moved it. |

We built only the third. The command pins the checkpoint with the lease that `export` and `purge` use, so a backup that dies pins nothing after 30 seconds.

The dead data is real. Just after 200 MB of profiles were loaded, a backup had 476 MB, probably because a compaction was half done and the checkpoint named both its inputs and its outputs.
It also means that erasing personal data needs a purge before the backup, and not only a deletion.

## Telling objects apart

Our first plan was to skip an object if the backup had its name. But a name is unique only within one history. A restored cluster and its original both go on to write `v000007-w002-j00000003-0000.merged`,
and an operator who restores will keep the same scheduled job and the same folder. The next backup would then silently mix two histories, and the blocks' checksums would pass.

- **The log's identity in each name** misses a cluster that was copied with `cp -r`, and copies everything again after a restore.
- **A hash of each object's last kilobytes** costs a request for every object in every backup. It also misses values: an index has only keys and lengths.
- **A checksum in the manifest**, which we chose. The worker hashes each object as it writes it, and the backup's name for the object includes that hash.

It costs 8 bytes for each object in a manifest, and one pass of xxh3 over what a worker stores. It also made the check end to end: a backup refuses an object that rotted in the cluster's store,
and `verify` needs no decoder. And since the whole index is known before anything is copied, it can be written first, as the mark of a running backup.

## Starting a log from a backup

- **A second way to start**, in which workers find a backup in the store. Coordinators choose the secret and the partitions, and they cannot reach the store.
- **The original's view and cut, appended again.** That is several records, so a restore could die between them. Worse, gateways and spares dial a view's members.
  The original may still be running at those addresses with the same secret, and it would have answered the new cluster's reads.
- **One cut that announces a checkpoint of a view without members**, which we chose. It needed one rule in the control log and two lines elsewhere. After it, the cluster starts as it does after a crash.

Unfinished calls are one kind of entry in a snapshot, so dropping them means leaving that kind out of the manifests. The schema history and the version go into the cut, so another version is checked as in an upgrade.
The quarantine is left behind. A call that was set aside keeps its reply, but a repeat of it can cost a worker again.

**`restore --dir` starts no process.** We first meant to start the log there. But the ports and `--replicated` are options of `up`, and Kafka's ports are fixed at the first start.
So `restore` fills a folder, and the first `up` appends the cut before it starts any coordinator. With `--replicated` it first moves the folder into Ceph, which copies the data a second time.

## Positions after a restore

The contract asks only for positions above the backup's. The obvious next epoch would have repeated positions that the original gave out after the backup. An event's ID is made from its position,
and consumers use it as an idempotency key. So a payment provider would have answered a new charge with the result of an old one.

The restored epoch is therefore the Unix time in milliseconds. A cluster runs at most 500 epochs a second, so none overtakes that clock. A wrong clock at the restore cannot break the contract,
since the epoch is also above the backup's. The price is about three more bytes in each reply that is in memory.

Cursors had the same hole. They named the Kafka cluster and the topic prefix, so after a restore into new topics with the old names, an old cursor would have skipped events silently.
We found that while writing the guide. A cursor now also depends on the epoch of the restore.

## Removing backups without a lock

A lock in the backup's folder would outlive a command that died. Instead a running backup has a partial index, and a prune keeps every object that any index names. It removes a partial index only
when a later backup is complete. The slow backup notices that at its end, and fails.

Reading that rule again showed a bug in it. Two backups that began together got the same number and the same checkpoint, and so the same file. The second found its partial index gone,
took itself for removed, and deleted the index that the first had just reported as complete. Names now have a random part.

One race is left. A cluster that was restored from an old backup takes its first backup while another command is removing that old one, and reuses a file that is deleted just after its last check.
`list`, `verify` and `restore` then name the missing file.

## What it costs a call

    xtask/backups.py --seconds 80 --pause 7 --max-rates 100,0,50

Commit fb58596 ran the sale at 250,000 calls a second, three times for 80 s, on [one 32-core machine](../docs/benchmarks/one-machine.md) with Kafka, Ceph and 8 workers. Full backups of 2 to 3 GB alternated with periods without a backup.
They were written to the one disk that Kafka and Ceph also used. The table has the median of each second's p99, in ms. No call was refused.

| backup | first run | second run | third run | all runs | seconds measured |
|---|--:|--:|--:|--:|--:|
| none | 45.5 | 47.5 | 47.5 | 47 | 64 |
| 50 MB a second | 52.5 | 51 | 50 | 51 | 145 |
| 100 MB a second | 58 | 51 | | 54 | 17 |
| no limit, about 700 MB a second | 451 | 516 | 346 | 451 | 11 |

Over those three runs, the p99 of a second was:

| backup | median, ms | mean, ms | worst, ms |
|---|--:|--:|--:|
| none | 47 | 48.4 | 113 |
| 50 MB a second | 51 | 53.3 | 119 |
| 100 MB a second | 54 | 59.8 | 91 |
| no limit | 451 | 433.9 | 610 |

The target is a tenth. **We guessed wrongly** that 100 MB a second would be harmless on a disk that can write over 2,000, and made that the default at first. At 50 the cost is just about a tenth, and in the worst run it was
15% by the median and 23% by the mean. The default is now 40. We did not measure that rate on a quiet machine; in proportion it would cost about 8%.

We did not profile this. The likely cause is the one in [what the store costs a call](store-and-latency.md): Kafka keeps the one disk two thirds busy with flushes, and a backup adds Ceph's reads and its own synced writes of whole objects.
The measurement does not separate those two, and a backup to another disk or to S3 has only the reads. Writing an object in small paced pieces is the next thing to try.

A fixed rate is too low for an idle cluster or a large store. A rate that follows the cluster's latency would be better, but it would be a second controller, and we left it to the operator.

A restore copies files without decoding them, so the stores set its speed. These are for a backup of 3.3 GB that was in the page cache, in MB a second:

| three runs | Epochwright | a plain copy of the same files |
|---|---|---|
| into a folder | 2,035, 2,873, 2,409 | `cp` and `sync`: 385, 1,374, 485 |
| into Ceph | 590, 413, 176 | `curl`, 32 at a time: 203, 241, 604 |

Their order was random, and we do not know why Ceph varied so much. Into a folder, a restore was two to five times as fast as `cp` and `sync`,
because it writes 32 files at a time.

## How it is checked

- **The simulator**, with `--restores`, takes backups under faults, loses the whole cluster, and goes on from one of them under new faults. The oracle checks both histories as one, with timers and events.
  In 2,000 seeds it took 13,278 backups, and 809 more died. Of the restores, 503 dropped unfinished calls and 634 had unpublished events. It found no bug, and it finds each of six planted ones within 48 seeds.
- **The snapshot crate's tests** damage every file of a backup in seven ways, and fail a backup, a prune and a restore at every request in turn.
- **Real clusters** are backed up under load while a worker and a log node are killed. `bench check-restored` then sends the whole history to the restored cluster again, and gives both to the checker.
  The quick ones also pass with the Python Larkspur.
- **By hand**, a history of 1.1 million transfers passed that check after a restore from 4 workers to 7, and failed it when given another backup's position. A killed backup's checkpoint left the store after 31 s,
  and a backup that was paused for that long started again and finished. The Python Larkspur took over the Rust one's backup, and an unrelated application refused it.

# W114: a log that goes on from an older copy gives out its positions again

**Found** as [a lead](leads-log.md) by an independent check of the log.

**Seen.** One replica was down while 150 calls committed, and then the other two lost their disks. We followed the guide's remedy in three ways.

| besides the remedy | result |
|---|---|
| The other nodes ran on. | The log stopped as an old copy. |
| They were restarted. | The worker refused the log, because its folder or the store knew of later epochs. |
| They were restarted with empty folders, and the store had no later checkpoint. | The cluster went on with exactly the third replica's calls and events. An old cursor got 410, and no action got the ID of a lost one. |

So the remedy loses no more than it says, but the guide left out steps. And in the last case, 2 to 9 of 100 new events got the position and index of a lost one. A consumer that has handled the lost one drops the new one as a repeat.
One that uses the event's `id` does so only if entity, key and value are equal too.

**Cause.** The next epoch follows the last one in the log. Only a restore skips ahead.

**Options.** We built the second.

1. *Skip ahead, as a restore does.* A restore can because its cut has no predecessor, and its checkpoint is stored under the new epoch. In a running log each cut must follow the last, so it takes a change of the protocol and of the replay.
2. *Run the lost epochs again, empty.* They are few, since the remedy applies only if the store has no later checkpoint.

**Fix.** The remedy had emptied the workers' folders, which alone knew of the lost epochs. Now a worker's refusal names the last epoch that it has seen, and asks for `--accept-loss-through`.
Up to that epoch no call or timer runs, and epochs follow each other as quickly as they may. A worker notes an epoch before it publishes its events.

**Still open** if the workers' folders are lost too, or are behind after a power cut. Nothing that the cluster has then knows of the lost epochs: it is the same, byte for byte, as one that lost nothing. So only the operator can name them.

**Test.** `no_call_runs_in_an_epoch_that_the_log_has_lost`, which fails without the wait. In one run on real processes with the option, the lost events ended in epoch 133, the worker had seen 135, and new ones began in 137. `log-that-goes-back-reuses-positions.py` in `testing/known-bugs` removes the worker's folder, and is still expected to fail. It can pass by luck.

**Cost.** One option, and a wait at that start.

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

**Fix.** The guide now has all the steps, and says what consumers must forget. That is no fix for the positions.

**Still open.** After the operator has emptied the workers' folders, nothing that the cluster has knows of the lost epochs: it looks like any restart on new machines.
So it would have to skip ahead at every such start, or on an option. A restore can do that because its cut has no predecessor, and its checkpoint is stored under the new epoch. In a running log each cut must follow the last, so it takes a change of the protocol and of the replay. That was not built.

**Test.** `log-that-goes-back-reuses-positions.py` in `testing/known-bugs` is expected to fail. It can pass by luck.

**Cost.** None, since only the guide has changed.

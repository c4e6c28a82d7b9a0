# K1 to K4: disks that go back without a trace

**Found** in [L7](L7.md), [L10](L10.md) and [L13](L13.md), which argue that no protocol can tell. This is a second look at those arguments, by someone who did not write them.

## K1: a replica of the log is restored with its memory

A and B confirm a call while C lags. B goes away, A goes back, and A and C go on. The argument that A and C cannot tell is right. But it also says that B cannot, and that holds only for B's last records.
B knew of the earlier commits, and still let the new leader overwrite them.

**Fix.** A replica notes its commits on its disk ([B30](B30.md)). Before a leader sends a follower entries or a snapshot, it asks how far that one has seen the streams.
If a later run began with less, the leader refuses all clients, as for any old copy, and sends B nothing. An operator can then get the calls back from B's folder.

At first only the leader stored that alarm, so an election could end it. A replica that has it now passes it to each peer that shares its history, five times a second. A leader that dies before then keeps it to itself until it returns.

**Test.** `a_replica_that_knows_of_a_lost_commit_stops_the_log_and_keeps_its_copy` and `a_log_that_has_lost_a_commit_stays_stopped_until_each_alarm_is_deleted`. Each ends with one of the guide's two remedies, on the log alone.

**Cost.** One more round trip after an election.

**Still open.** A and C answer until B returns, unless a worker or the store knows better. B knows nothing of the last 25 ms before its crash, or of what a power cut takes from its note.
It cannot treat all its entries as committed, because every crashed leader has some that were not. `testing/known-bugs/replica-goes-back-with-its-memory.py` now deletes B's note, so that it always shows that case.

## K2: your own Kafka trusts an old disk

The argument holds for the brokers that go on. The absent one could tell by its high watermark, but Kafka cuts it short before any client can read it, and no code of ours runs there. Workers and the store are already asked.

## K3: the bundled Ceph

The argument holds. Only a note that is written before each acknowledgement could tell, and Ceph writes none. The loss is not silent, since the log names each checkpoint, and a recovery that misses an object stops.

## K4: the lone log

One survivor is not asked: a note in the machine's memory, like a replica's. But an old log that no node, worker's folder or snapshot contradicts is exactly a whole cluster that was put back from a copy, and that must start.
Such a note would refuse it, so we added none.

A review found that the guide's remedy overwrote the only log that fits the store, if the two had reached a checkpoint. The guide now keeps a copy, and says when the lost calls cannot be brought back.

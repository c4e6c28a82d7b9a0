# H181: a worker that is given one replica's address can leave calls unanswered

**Found** by reading. The documents say to give every node all three addresses, but nothing refuses one.

**Cause.** A worker that has one address takes the log for a lone one, so it starts no [extra reader](../three-steps.md#more-machines-than-shards). The others leave its machine's records to that reader, and nobody runs them.
It needs more owners' machines than shards, and lasts only while that replica leads, since the worker is evicted otherwise.

**Still open.** A replica should refuse a worker that names it alone, or the log's identity should say that it has replicas.

# H28: compacted consumers' offsets kept Kafka from starting

**How it showed.** Once Kafka had compacted `__consumer_offsets`, all three nodes waited for an operator after a reboot.

**Cause.** The comparison took the gaps that compaction leaves for damage.

**Fix.** A compacted log may have gaps, and its replicas are compared by their lists of epochs. Kafka does not sync its own topics, so if their replicas cannot be reconciled, the furthest is taken and nothing waits.

**Test.** `a_compacted_log_continues_one_that_is_not`, in `testing/infra/src/kafka/notes.rs`.

**Cost.** None.

**Attacked.** An independent check tried the case that first showed the bug again. Kafka started, with every committed call.

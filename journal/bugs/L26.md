# L26: a crash just after a purge of events restarted Kafka's partitions at offset 0

**How it showed.** An independent check ran `purge --events` up to a topic's end on the bundled Kafka, killed every node at once, and started them as after a reboot. In most runs, some partitions were then empty
on all three brokers, and began again at offset 0. `follow=false` got 503, since the topic ended before what the cuts had reported, and so did the reader's cursor.

**Cause.** A trim moves the start of Kafka's list of epochs at once, and the segment goes later. Since [L11](L11.md), the launcher removes `log-start-offset-checkpoint`, so the segment's records counted again, but no epoch was listed for them.
After a trim to the log's end, the only listed epoch began at that end, and Kafka dropped it on loading. A follower without an epoch cuts its log to the noted high watermark, which is up to five seconds old, and was 0 here.
When such a follower was elected before it had fetched the records again, the others cut theirs to match. Any log that was trimmed to its end was exposed, not only those of events.

**Fix.** Before every start, the launcher lists the epochs of all trimmed records that are still in a segment, from the batches themselves. The controllers' log is left alone, since its snapshot names its last epoch.

**Test.** `every_record_that_kafka_gets_has_its_epoch_listed`, in `testing/infra/src/kafka/notes.rs`. By hand, with the noted high watermarks set back to 0: before the fix, 16 of 24 replicas emptied themselves in two runs, and after it none of 36 in three.

**Cost.** A start reads each partly trimmed segment once more.

**Limits.** A trim whose segment still exists is undone by the restart, as before. Run an interrupted `purge` again.

# L26: a crash just after a purge of events restarted Kafka's partitions at offset 0

**How it showed.** An independent check ran `purge --events` up to a topic's end on the bundled Kafka, killed every node at once, and started them as after a reboot. In most runs, some partitions were then empty
on all three brokers, and began again at offset 0. `follow=false` got 503, since the topic ended before what the cuts had reported, and so did the reader's cursor.

**Cause.** Not traced. Each broker still had the segment, and its list of epochs already began at the trim, which `log-start-offset-checkpoint` did not have yet. The topic was a few seconds old.

**Still open.** No fix has been tried. Only purged events were seen to go. In two runs, partitions that were trimmed only in part kept all their events, and the interrupted purge was undone.

# One log: Kafka stops being one

The control log and the input could be kept on Kafka, or on our own replicas. Now they are kept only on ours. `feed`, `forward` and `move-log` out of Kafka stay.

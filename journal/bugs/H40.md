# H40: Each slow reader on Kafka took 60 MiB of a gateway

**How it showed.** Forty readers started from the oldest event of a 50 MB topic, and did not read on. Each took about 60 MiB of the
gateway's memory, under no budget.

**Cause.** Each reader has a Kafka consumer, which fetched a megabyte from every partition. Kafka counts that compressed, and the consumer
keeps it uncompressed.

**Fix.** A topic's consumer fetches 16 KiB from each partition, and queues 512 KiB. It is closed while its reader has taken nothing for 2 s,
and a new one goes on from the same offsets. A reader that takes nothing for 30 s is cut off (see V1). The same case now takes 6 MiB for
each reader.

**Test.** `crates/log/tests/log/reader_memory.rs`, in which each reader took 114 MiB without the fix.

**Cost.** A reader that is behind makes more fetches. One still read 44 MiB in 0.4 s. A reader that has paused waits for a new consumer.

**Still open.** The readers share no budget but their limit of 512, and Kafka delivers a whole batch of each partition however little is asked for. One that is far behind took up to 16 MiB,
so 120 or more that start together can take more than the Helm chart's 2 GiB. Give the gateway more memory, or spread such readers over gateways. A budget would have to make readers take turns.

**Attacked.** An independent check tried 500 readers at once on a topic of small events, on a busy machine. Of them 368 got 503, and the gateway grew by 1.7 GiB. It did not mend this.

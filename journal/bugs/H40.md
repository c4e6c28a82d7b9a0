# H40: Each slow reader on Kafka took 60 MiB of a gateway

**How it showed.** Forty readers started from the oldest event of a 50 MB topic, and did not read on. Each took about 60 MiB of the
gateway's memory, under no budget.

**Cause.** Each reader has a Kafka consumer, which fetched a megabyte from every partition. Kafka counts that compressed, and the consumer
keeps it uncompressed.

**Fix.** A topic's consumer fetches 16 to 64 KiB from each partition, and queues 512 KiB. It is closed while its reader has taken nothing for 2 s,
and a new one goes on from the same offsets. A reader that takes nothing for 30 s is cut off (see V1). The same case now takes 6 MiB for
each reader.

That left up to 16 MiB for a reader that is far behind, since Kafka delivers a whole batch however little is asked for. So such a consumer now needs one of 16 places, and gives it up after half a second if others wait.
A reader that keeps up needs none, and neither does the check of a cursor, of which a gateway runs 32 at once. A new reader waits behind at most 16 that have had a turn. Much of the rest was the allocator's, which kept about 8 MiB for each thread that had made large batches. Now a batch has at most 1,024 events, and a thread ends with its consumer.

With 500 readers from the start of 40,000 events, the gateway peaked at 1,239 MiB if they stalled, and at 1,457 MiB if they all read to the end. Before, the 98 of them that got in took it to 2,076 MiB.

**Test.** `crates/log/tests/log/reader_memory.rs`. Each of ten slow readers took 114 MiB without the first fix. Each of a hundred takes 4 MiB, and took 10 MiB without the places.
`neither_a_peek_nor_a_new_reader_waits_for_all_that_catch_up` is in `crates/log/src/kafka/events/turns.rs`.

**Cost.** A reader that is behind makes more fetches. One still read 44 MiB in 0.4 s before the turns. A reader that has paused waits for a new consumer, and each new consumer first asks where its partitions end.
With over 16 readers behind, each waits half a second for every 16 before it.

**Limits.** Readers that have kept up all receive a sudden large batch at once, and only then take turns. Bursts of 10,000 events to 340 of them took the gateway to 1,567 MiB. [K44](K44.md) fixes that.

**Attacked.** An independent check tried 500 readers at once on a topic of small events, on a busy machine. Of them 368 got 503, and the gateway grew by 1.7 GiB. That led to the turns.
Another asked for the last 19 events of a topic while others read it slowly. Beside 20 of them that took under 2 s. Beside 300 it took 23 s or got 503, since the check of its cursor and then the reader itself each waited for all of them.
That was on one partition, and led to the exceptions for checks and for new readers. On four partitions, at a load average of 140 on 32 cores, the request now takes under 1 s beside 300 such readers. At one of 300 it still got 503 after 5 s. So did five of six with a build from before the turns.
That cause was not traced. Each reader's questions about its topic, once a second, go through one Kafka client, which is the first suspect.

# K44: a burst to many readers on Kafka took gigabytes of a gateway

**Found** by the check of the fix for [H40](H40.md).

**Seen.** 340 readers had kept up with a topic when 10,000 events came at once. The gateway's peak rose from 821 to 2,157 MiB, and after 90 s some readers had none of those events.

**Cause.** Each reader had a consumer, with its own copy of each batch. Each also asked Kafka about its topic once a second, all through one client. In other runs, those questions timed out and broke off streams.

**Fix.** The readers that have reached a topic's end share one consumer. One that falls 64 batches behind it goes back to a consumer of its own, and so to the turns.
Readers also share their questions. Each takes only the answer to one that began after it wanted to ask, so no answer is staler than before.

| one run each, on a crowded machine | peak before the burst | after it | all readers had all events |
|---|--:|--:|---|
| before | 821 MiB | 2,157 MiB | not in 90 s |
| with a shared consumer | 485 MiB | 961 MiB | not in 90 s |
| and shared questions | 463 MiB | 832 MiB | after 4.5 s |

The load average was about 300 in the first two runs, and about 120 in the last.
Smaller batches from the publisher were not tried, since it has one request in flight, and they would limit its rate.

That left about 1 MiB of lines for each reader, and 16 MiB for a paused reader of each topic. A reader now holds two parts of 32 KiB for its client, and writes more only once one has left.
The shared consumers of all topics together keep 64 MiB. A reader whose next batch has had to go takes its turn with those that are behind.

**Test.** `few_lines_are_written_for_a_client_that_takes_none`, and those in `crates/log/src/kafka/events/tails.rs` and `crates/gateway/src/events/checks.rs`.

**Cost.** A reader's check may wait for the question before its own.

**Limits.** Each topic that is read has a consumer, which holds the batch that Kafka has just delivered. A gateway takes at most 640 readers.

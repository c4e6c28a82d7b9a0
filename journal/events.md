# Events

## The problem

Nothing outside the cluster could follow a commit. A function may run many times, on states that never become real, so it cannot send an email itself.
Users had to keep a list of things to do in a field, poll it, and clear it with another call.

The contract asks for a transactional outbox: every event of a committed transaction appears, none of an aborted one does, and each entity's events first appear in order.
Three of its details shaped the design. `index` counts the events of the whole transaction. A stream with `follow=false` must be complete. And an event may appear twice, which spares us a fence on the topics.

## Who numbers the events

A transaction's parts run on different workers. When a function drops a callee's result, its worker never runs the callee. It assumes that the call returns, and the callee's owner checks that.
So neither of them knows how many events came before a given one.

| option | |
|---|---|
| Keep events in the emitter's row, as timers and sorted maps are | The owner's check would produce them for nothing. But it can only number them within its own entity, and it would need a second exchange to learn the rest. Each event would also be written to the store, and then deleted. |
| Send all of a transaction's events to one place at the end | That numbers them. But one entity's events then leave from many workers, with no common order. The closing step has one hop, which can gather by transaction or by entity, and not both. |
| Have owners report their visits' events to the transaction's worker, as they report aborts | A callee's event would cost one more step, and no epoch. But every visit would have to carry its place in program order, also in applications without events, and a later pass could change a report. Not built. |
| **The worker that runs the transaction lists them, and an event is part of its visit's trace** | Chosen. The commit rule needs no new case: an owner that would emit something else finds the visit invalid, as it does for a call that nobody expected. |

The price is paid by callees. These are the shares of 10,000 calls that had finished after each number of epochs, on 8 engines in lockstep. Each call pays a shop:

| who emits | 1 epoch | 2 | 3 |
|---|--:|--:|--:|
| the payer, which the client called | 100% | | |
| a shop that no other call touches | 12% | 100% | |
| one shop for all calls, with the amount | 56% | 100% | |
| one shop for all calls, with its new total | 13% | 13% | 100% |

The 12% are the calls whose shop happens to be on the payer's worker. The last row goes through the serial lane, as any call does that uses a hot entity's changing result.
If applications turn out to emit mostly from callees, the third option is the one to build.

A wrong guess: counting an event as a use of the callee, so that its copy is fetched ahead, should have taken the third row to 100%. It changed nothing, because only copies that nobody writes are fetched ahead. It was removed.

## Where events wait

| option | |
|---|---|
| Nowhere: a checkpoint is complete only once its events are in the log | The least code. But one topic that Kafka refuses would stop all checkpoints, and after 20 s all calls. |
| In the row, in the sorted maps' storage | One mechanism for everything. But an event lives for milliseconds, and would leave a write and a tombstone in every checkpoint. No function ever reads one, so it needs none of a map's copying and ranges. |
| **In a queue of the emitter's partition, beside its deferred calls** | Chosen. A checkpoint stores only the difference from the one before, so nearly no event reaches the store. |

The queue moves with its partition, so one entity's events always pass through one queue.

**Removal is in the cut.** In each epoch's first step, every worker names the topics for which it has unpublished events, with the oldest epoch of each. The cut records the merged list, and all workers remove everything else.
So the outbox stays a function of the logs, and rollback, redo and replay need no special rule. An application without events adds two bytes to a cut.
One number for the whole cluster would have been simpler, but then one refused topic would block every topic.

**Order needs no fence.** A worker has one append in flight for each topic, and repeats it until it succeeds. A new view starts again from what the last cut had not reported.
An evicted worker may still be appending at that time. But every writer starts where the topic is complete, and leaves no gap, so the first copies are in order however the writers interleave.
Killing a worker at 20,000 events a second repeated 2,364 of them.

## A stream that ends

The obvious way is to ask the control log for its last cut, wait until that epoch's events are published, and ask the topic where it ends. Both questions can get a stale answer.
A Kafka broker that has been replaced, and does not know it yet, still answers them.

So the gateway asks neither. It appends a lookup to the input log, which only a real leader confirms, and waits for the cut that has taken it. And workers report in each cut how far their appends have reached.
The gateway believes a broker's end only if it is not before those. On an idle cluster with the embedded log, such a request takes 3 to 6 ms.

The reported ends are forgotten after an hour. Otherwise a topic that an operator has deleted would answer 503 until it had grown to its old length.
That let a stale broker through for a quiet topic. So the gateway now also has the brokers [agree on the leaders](bugs/U3.md) whose ends it takes.

## A log that stalls

A test with 150 open streams failed twice on an overloaded machine: one stream broke off, and a worker logged that the log did not answer.
We suspected the rewritten server of the embedded log, or the new checks of cursors. But the weakness was older than both. A quiet stream asks the log for the topic's bounds every second,
a connection to the embedded log must be answered within one second, and one failed question ended the stream, with nothing in the gateway's log. Freezing the log for a few seconds does the same.

Now a stream repeats its questions for 5 s, which is as long as a call waits, and logs why it gives up. Waiting for ever would keep clients at a gateway that has lost the log.
A longer timeout for connections would delay every node's reaction to a real failure.

## Topics

**One Kafka message is one event**, so that any consumer can read it. The embedded log does the same, which makes a cursor a list of offsets and a backlog a subtraction.
That costs the embedded log 8 bytes of memory for each kept event, which is too much for a day at 100,000 a second. It is meant for less.

**Each topic is a stream of its own** on the embedded log. One stream for all topics would have needed no new files. But the reader of a quiet topic would scan all the others,
and would get 410 once they were trimmed, although it had missed nothing.

**An application can make up topic names**, and each costs the log threads and files. A final abort for too many would need a list that all workers agree on.
Instead each worker lets in 256 names an hour, and sheds the calls that bring more. Shedding is in the plan already, so it need not be deterministic.

**A quiet stream gets a space**, not an empty line, which would break a reader that parses each line. The gateway has to write something, since it lets clients close their half of a connection and so cannot see one leave.

## The webhook

It could have run in the workers, with its cursor in the state. Then a dead receiver would hold memory there, and workers would need a way out to the internet.
As a separate reader of the HTTP API it needs nothing from the cluster, and its backlog is the topic itself. The price is one more process, and a cursor file whose loss repeats up to a day of events.

It never gives up on an event. A list of failed events would let the rest go on, but an entity's later events would overtake the failed one. The receiver can decide that better, by answering 2xx.

## Measurements

`payments-bench` sends calls open-loop, of which one in eleven aborts, and compares every event with its reply. The target was 100,000 events a second, reaching a reader within 100 ms of the reply at p99.
These are three runs each on a quiet 32-core VM with 8 workers, at 496279d with the example added. Each checked 1.5 or 2 million events.

| at 100,000 events a second, in ms | reply to event, p50 | p99 | longest | send to event, p99 |
|---|--:|--:|--:|--:|
| embedded log | 1.1, 1.0, 1.1 | **3.8, 3.9, 3.9** | 27 | 16, 17, 17 |
| Kafka and Ceph | 13, 14, 15 | **27, 31, 31** | 64 | 65, 76, 77 |

    cargo build --release -p payments -p larkspur
    target/release/payments up --workers 8 --replicated --launcher target/release/larkspur &
    target/release/payments-bench --duration 15s --warm-up 5s http://127.0.0.1:7400 http://127.0.0.1:7401

In turns with those runs, the sale at 250,000 calls a second on the embedded log had a p99 of 17.3, 16.3 and 17.1 ms without this change, and 16.3, 16.8 and 15.8 with it.

The worse runs:

- On a machine that was busy with other work, at a load average of about 100, six runs on Kafka had a p99 of 33, 38, 75, 155, 181 and 2,726 ms. In the last, the replies were as late.
- At 250,000 events a second on the quiet VM, replies were 1.5 and 2.5 s late at p99, and a third run did not end. Repeated on the busy machine, that showed the benchmark's one sending thread to be the limit, with the engines a quarter busy.
  With four senders, on the busy machine, two runs kept up with a p99 of 257 and 319 ms.
- A frozen Kafka broker delays events by up to 2 s, and calls by up to 1 s. The producers and consumers of topics wait for librdkafka's own timeouts, and do not share the streams' quicker search for a new leader.

Nothing was measured on more than one machine. With many workers, each makes its own synced append to a topic's four partitions, so those are the likely limit.

## Checks

- **The simulator** with `--events` runs random applications that emit from any depth, on topics that refuse appends or store only a part of one. It compares the topics with a serial run,
  and each cut's report with what the topics held. 600 seeds passed, with 72,000 events and 32,000 repeats. It finds each of 17 planted bugs within 60 seeds.
- **Chaos** with the workload `hold` compared 150,000 events through 10 rounds of faults on the embedded log, and 241,000 through 13 rounds on Kafka and Ceph. None was missing, out of order or from an abort.
- **`payments-bench --probe`** reads a stream to its end after each of its calls. All 633 were complete while each broker, a worker and a gateway were frozen in turn, and a broker was killed.

# A Kafka node that is frozen or slow

## The problem

At 250,000 calls a second, a frozen Kafka node paused commits for up to 2.3 s, and 250,000 calls got `retry`. A node
with a slow disk slowed every commit until somebody stopped it. The aims were a pause of 1 s with no call refused, and
normal latency within 3 s of a disk becoming slow.

Three things had to change. The first two are in the runtime, and so help with any Kafka.

## A pause is not overload

A gateway took a wait of 1.5 s for congestion, and then held half a second of the cluster's recent work. In a pause that
is nothing, so it refused everything. Now the time in which no call is answered is added to the 1.5 s, up to 3.5 s in
all. The allowance shrinks with the wait, and in any case within eight times the pause.

That alone was wrong. In simulated time, a flood of twice the capacity right after a pause had 120,200 calls time
out. So the allowance also ends once the backlog is more than the cluster does in 3.5 s, and none time out.

A higher threshold for every wait was the simpler choice. But it would [let in more of every flood](gateway.md#admission).

## Clients that ask a frozen broker

With the node fenced after 0.5 s, commits still took 1.8 s. Our first change had each client ask for the leaders
while its record was late, and it did not help. librdkafka's trace showed why: it asks the broker that it used last,
which is the frozen one, until a request times out. It looks for timeouts only once a second.

| | |
|---|---|
| A shorter `socket.timeout.ms` | Not tried, because of that second. |
| Close the socket, or address another broker, through librdkafka's C interface | Not built. It needs unsafe code, and rests on its internals. |
| **Ask with another client, and replace the one whose leader has changed** | Built. A new client never finishes connecting to a frozen broker. |

This replaced the search that followed a lost connection. Its price is that a change of leader now fails the appends
that were late, where librdkafka used to repeat them. Every caller already appended again after a failure.

[Previews](previews.md) then put three more waits in a row. The producer of cuts was idle during the fault, so it
learned of the new leader only when its next cut was late. A new producer sometimes waited 500 ms for its ID. And a
reader whose late record had failed waited up to 1 s to append it again. Now an idle producer is replaced too, a new one
keeps asking for metadata, and the reader tries again at once.

## Fencing a frozen node

[The lookout](lookouts.md) only connected to its peers, and the kernel of a frozen node accepts. Now it asks a question.
A broker that gives neither peer an answer in 300 ms is fenced, which covers a machine without power too.

A broker that is merely starved can look the same. That mistake costs one change of leader. It cannot cascade, since
a node is fenced only while both others answer and are in sync for every partition.

## A slow disk

The runtime can do nothing here. Kafka's admin API can only take the replica away, which leaves too few, and every
partition has the same three nodes. So each lookout times an fsync on its own disk, ten times a second. If that mostly takes
over 20 ms, and four times as long as on both others, it has its own broker fenced.

Fencing it whenever it was in sync again was not enough. Its next heartbeat lets it back, and at 10,000 calls a second it
caught up every 300 ms, for a p99 of up to 1.4 s. So the lookout repeats the fence every 20 ms while the disk is slow.

The lookout grew by about 65 lines for these two faults, though we had meant the launcher not to grow.

## Measured

`chaos --replicated --workers 8 --rate 250k --fans 300k --repeat 3`, on a quiet 32-core VM, with each node in turn. The
figure is the time to the first commit of a call sent after the fault. No call was refused in any trial.

| in ms | frozen | killed | cut off |
|---|---|---|---|
| before, on another machine | 1,842, 1,908, 2,290 | 447, 308, 650 | |
| with lookouts, before previews | 483, 715, 755 | 201, 1,031, 1,176 | 478, 899, 753 |
| without lookouts, before previews | 2,154, 991, 2,371 | 1,046, 2,555, 1,841 | |
| with lookouts and previews, at 3,000 a second on a busy machine | 581, 828, 746 | 455, 867, 1,094 | |

So a kill can still miss the aim of 1 s. In the second row over half of that pause came after the fence, from a cause that we did not trace there. A node that is the active controller costs 0.3 s more, for the election. Without lookouts the pause is Kafka's own: a
second for the election, and another for the session. That is with [our settings](../crates/local/src/kafka/node.properties).

For the slow disk, each fsync of one node took 45 ms more, one at a time, for 10 s, at the same load and before previews:

| slow node | seconds with a p99 over 100 ms | the worst p99 |
|---|--:|--:|
| first | 5, the last of them 5 s after the first | 934 ms |
| second | 2 | 758 ms |
| third | 0 | 92 ms |

No call was refused. The first misses the aim of 3 s, and we did not find out why it kept stalling. No real slow disk
was tried, and nothing here was run on separate machines.

# A Kafka node that is frozen or slow

## The problem

At 250,000 calls a second, a frozen Kafka node paused commits for up to 2.3 s, and 250,000 calls got `retry`. A node
with a slow disk slowed every commit until somebody stopped it. The aims were a pause of 1 s with no call refused, and
normal latency within 3 s of a disk becoming slow.

Three things had to change. The first two are in the runtime, and so help with any Kafka.

## A pause is not overload

Workers now [decide this](overload.md), by a similar rule.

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
keeps asking for metadata, and a late record [goes into the cut](previews.md#late-records-go-into-the-cut).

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

The lookout grew by about 65 lines for these two faults, though we had meant the launcher not to grow. We won them back later. Lookouts had a UDP
protocol of their own, and now ask through the lender's port. With that and some shared helpers the launcher has 1,842 lines, where it had 1,847 before this work.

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
second for the election, and another for the session. That is with our settings.

For the slow disk, each fsync of one node took 45 ms more, one at a time, for 10 s, at the same load and before previews:

| slow node | seconds with a p99 over 100 ms | the worst p99 |
|---|--:|--:|
| first | 5, the last of them 5 s after the first | 934 ms |
| second | 2 | 758 ms |
| third | 0 | 92 ms |

No call was refused. The first misses the aim of 3 s, and we did not find out why it kept stalling. No real slow disk
was tried, and nothing here was run on separate machines.

## Measured again

This is with late records in the cut, on a 32-core VM that compilers and tests kept at a load of 40 to 145.
[The figures](earlier-figures.md#at-250000-calls-a-second) for a killed, frozen or cut-off node are now all under 1 s, one of them barely.
We traced three kills of the active controller, at 20,000 calls a second:

| | ms |
|---|--:|
| from the kill until a lookout finds the port closed | 229, 148, 231 |
| the controllers' election, and the fence | 457, 400, 295 |
| from the fence to a new call's commit | 65, 147, 50 |

Without lookouts the pause is 1.0 to 2.9 s. It is Kafka's session timeout, and before it an election if the node was the active controller.
A client cannot shorten either. We left both at 1 s, since shorter ones would fence brokers that are only busy.

For the slow disk, each node in turn had the same 45 ms for 8 s. The table has the worst p99 of a tenth of a second, in ms, for each second of the fault:

| calls a second | first node | second | third |
|---|---|---|---|
| 25,000 | 1,835, 913, 438, 360, 659, 57, 668, 221 | 692, 87, 98, 95, 104, 141, 57, 63 | 868, 89, 59, 79, 59, 75, 158, 131 |
| 250,000 | 1,753, 1,475, 1,393, 967, 688, 204, 125, 90 | **12,452, 11,403, 5,079, 8,716, 8,520, 7,471, 6,390, 3,113** | 938, 893, 664, 99, 66, 1,933, 2,605, 2,687 |
| the same, with the fix below | 1,343, 1,753, 1,376, 668, 234, 200, 96, 590 | 1,057, 1,450, 1,294, 709, 144, 104, 72, 133 | 1,171, 1,368, 1,163, 590, 105, 85, 145, 121 |

The second row refused 3.6M calls, and showed a bug. A reader looked for a new leader only if the silence before the present one had been short. A slow leader
delivers a late record or two, so the control log's readers stayed with it for 5 s after its fence. Now a reader looks for 3 s after its stream was last
busy. This may be what had kept the first node stalling earlier. The other rows refused nothing.

The aim of 3 s is still missed at peak. Finding the disk takes 1.1 s, in which hardly anything commits, and a busy machine then needs 3 to 4 s for that backlog.
We did not shorten the 1.1 s, because we have no real disks on which to count the false alarms. The late stalls of the first and third node are not explained.

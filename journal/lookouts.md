# A lookout beside each Kafka node

Two faults of one Kafka node cost more than they should.

- **A node that nobody could reach, but that could still connect out, stopped all commits** until it was
  stopped. [An independent check](promise-check.md) found that. Kafka judges a broker by the heartbeats it sends.
- **A killed node paused commits for 2.1 s at peak**, and 386,000 calls got `retry`. An earlier trial had taken 1.0 s.

## No sign of a regression

We suspected the client's settings and the holding of appends, which had both changed between the two trials.
But each was one trial, and they need not have killed the same kind of node. Killing all three in turn gave
1.0, 1.8 and 3.0 s, and the last was the active controller. Its death costs an election, 1.3 s in that trial,
and then the new controller gives every broker a whole session of 1 s. Clients add up to 1 s more.

## Who should act

| | |
|---|---|
| Coordinators move the leaders through the admin API | Not built, though it would have served other people's Kafka too. librdkafka cannot reorder replicas. And an election picks only from the in-sync set, which a leader that no follower reaches shrinks to itself. |
| The node exits, or is stopped for a second | Not built. It is still a good follower, since followers only connect out. Nothing may restart it, and waking it would undo an operator's own stop. |
| The node tries its own port | Not built. That passes behind any firewall on another machine. |
| Shorter timeouts | Not tried. They would fail over on a machine that is merely busy, and do nothing for the first fault. |
| **Say what the node would have said** | Built. |

Kafka's protocol has a heartbeat that asks to be fenced, and a message with which a controller resigns. Each
does at once what a timeout would do. Kafka still picks the successor, among replicas that hold everything, so
a mistake costs one change of leader. That is why we chose it.

A small process beside each node connects to the other two brokers ten times a second, and asks their lookouts
whether they can connect to its own. If all that answer say no for a second, and its broker leads anything, it has
it fenced. If a peer that was serving refuses a connection, it is dead, and is deposed and fenced at once. Only
the kernel answers a connection, so a broker that is starved or frozen is not blamed.

## The clients

With the fence at 0.3 to 0.5 s, commits still took up to 1.5 s. librdkafka asks for the leaders once when it
loses a connection, which is too soon, and then every 500 ms. Its trace showed a second wait: the thread of the
dropped broker takes the partition away from its new leader, until the next answer. Our clients now ask every
50 ms for 2 s after losing a broker. Against librdkafka's mock cluster, twelve appends followed the change of leader
by 17 to 460 ms before, and by 3 to 49 after.

## Measured

`chaos --replicated --workers 8 --rate 250k --fans 300k --fault kill-log --repeat 3`, one run of each, with
compilers on the same machine. The third victim was the active controller each time.

| | resumed, ms | told to retry |
|---|---|---|
| before (6065e3a) | 1,019, 1,765, 2,953 | 0, 74,509, 441,531 |
| lookouts | 1,005, 1,170, 558 | none |
| and clients that ask (3ccdeb0) | 261, 320, 737 | none |

About 200 ms of that is the killed JVM's exit, before its port refuses. A machine that loses power refuses
nothing, and takes as long as a frozen node.

Under `cut-log-inbound` at 2,000 calls a second, commits resumed after 2.0 and 1.9 s, and did not pause for the
third node. The independent check's case for this fault passes. With lookouts that never act on it,
`a_kafka_node_that_nobody_can_reach_gives_up_its_partitions` would fail: its command waited until the cut was healed, 31 s.

## A companion that dies alone

The lookout runs in a process beside the JVM, which also lends out the node's files. We first left it at
"restart the node if that process is killed". An independent check killed it, and nothing showed until a later
fault, which then never ended. Restarting it would take a third process, which could die too. So the JVM
now holds a pipe whose closing kills it, and half a node is always a plain crash.

## What is left

- A broker that its peers reach and its clients do not. Frozen nodes and slow disks [came later](log-failover.md).
- Somebody else's Kafka has no lookouts.
- They trust any datagram, as this Kafka trusts any connection.

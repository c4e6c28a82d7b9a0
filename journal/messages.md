# Messages between machines

## The problem

On the virtual machines of [the benchmarks](where-the-time-goes.md), a message cost its two machines about 0.5 ms of CPU time, and all of a machine's traffic shares one tunnel.
With quiet owners the sale's p99 was still six times the limit, and the tables could not say what the slowest 1% had waited for.

## The questions for many machines

Loopback has neither that cost nor the hosts' noise, and teams need nine machines or more. So these use the 25 machines.

1. Which messages does each machine send, and how long does each kind take to cross?
2. What holds up the calls of the slowest 1%: a handover, an owner, the log's leader, a gateway, the load's machine, or TCP?
3. What does each cut below gain in messages, and in the time of a step and of a cut?

## The first runs

Five runs of 20 s at 250,000 calls a second, with four steps, took 19 core-hours. One build without link-time optimization had a switch for each change. Every check passed.
A packet socket on each machine noted the headers of the product's TCP packets. A connection's first bytes give its kind, and the two ends' notes give each packet's crossing.

The hosts were much quieter than before, and grew noisier from run to run. So the latencies of these runs cannot be compared with each other. The counts can.

| run | p50 / p99, ms | median epoch | cores stolen from the worst owner | handovers |
|---|--:|--:|--:|--:|
| no change | 35 / 63 | 12.1 | 0.4 | 0 |
| the first four cuts below | 36 / 77 | 11.7 | 0.3 | 0 |
| those, and fewer records, feeds and timings | 46 / 100 | 16.5 | 0.9 | 0 |
| the same with Cubic | 48 / 117 | 15.7 to 21 | 0.8 to 1.6 | 1 |
| no change | 57 / 133 | 15.5 to 22 | 0.5 to 1.5 | 3 |

### What each machine sent and received

Packets a second, in the first run and the second. A third of them were bare acknowledgements.

| | the log's leader | an owner's machine | a standby's | a gateway's |
|---|--:|--:|--:|--:|
| cuts, to their readers | 18,500; 3,300 | 1,460; 190 | 1,440; 190 | 370 |
| probes of the log | 5,500; 1,400 | 450; 110 | 460; 120 | |
| pings | | 2,070; 1,460 | 2,060; 1,480 | |
| heartbeats | | 730; 690 | 840; 720 | 3,200; 2,800 |
| feeds | | 2,400 | 1,300 | |
| steps' frames | | 2,500 | 50 | |
| replies, timings and keepalives | | 1,300; 1,500 | 190 | 2,200; 2,500 |
| input: appends, previews and reads | 6,700; 7,500 | 1,600; 1,800 | | 2,300; 2,700 |
| Raft | 7,100; 6,200 | | | |
| clients | | | | 4,800 |
| the store | | 750 | 700 | |
| all, with the rest | **39,900; 20,600** | **13,700; 12,000** | **7,300; 5,100** | **12,900; 13,300** |
| MB/s sent | 58; 48 | 53; 38 | 3.5 | 18 |

The second run's clients used all three gateways, and the first run's mostly two. That is why it has more input and replies.

### What made the slowest 1%

We took each run's eight worst stretches of 50 ms or more, and looked at the packets of those moments.

- **A handover.** Each took the p99 of its moment to 150 to 260 ms, where the pause between epochs was 10 to 46. No part of a cut was sent for up to 80 ms, and a backlog followed.
- **A noisy gateway,** in all eight stretches of the quietest run. Its packets took up to 33 ms. Clients had a rule against that, but it let the gateway have up to 30% of the calls.
- **A noisy leader of the log,** in all of the second run's. Its host took 0.7 cores, and the slowest calls waited 41 ms for their cut, against 19.
- **Not TCP.** No connection timed out, under 0.1% of the packets on a call's path were sent again, and BBR held back no packet of a burst.
- **Not page faults of the workers,** who had under 50 a second on a machine.
- **No epoch waited for a gateway.** While one stalled for 57 ms, the parts of cuts came as usual. A record's append leaves before its preview, and both use one tunnel.

On quiet hosts a packet crossed in 0.8 ms, and the tunnel used 27 µs of CPU time for each. A hub then took 0.9 ms from the last frame of a step to its first of the next.
So there a step is half wire and half wake-ups, and the half millisecond for each message belongs to busy hosts.

## The cuts

| change | what it saves by itself |
|---|---|
| Spokes get cuts from their hub. The protocol had that, but only the log on Kafka had ever honoured it. | 15,000 packets and 10 MB a second at the leader |
| A probe of the log keeps its connection for 5 s, and asks the followers only if none has answered for 100 ms. Each had opened a connection and cost a round of Raft. | 4,100 packets at the leader, and 360 of its 410 new connections a second |
| A member that takes no part in steps hastens nobody's pings or heartbeats. Any answer that took 10 ms had made its prober ping all its peers five times as often, and those members are the late ones. | 600 packets on each machine on quiet hosts. It grows with the noise. |
| A teammate gets an output as it was compressed for the log. | 16 of an owner's 53 MB a second |
| A spoke's timings go with its hub's replies. Each reader of a shard had sent its own to every gateway in each epoch. | two thirds of the messages from workers to gateways |

**We did not ping by machine.** The hubs' pings are already that, and the choice of owners needs them. The other 16 of a machine's 27 go to spokes, and an eviction needs two probers that have asked in vain.
With fewer, a frozen spoke would be found later. All pings and heartbeats together cost a machine 0.08 cores.

## Clients and a noisy gateway

[Clients leave out a slow gateway](way-in-and-out.md#clients-leave-out-a-slow-gateway). They compared the means of the probes' times, which took a second or two to move, and which the distance to the gateways diluted.
We replayed the five runs' probes through other rules. These are the shares of the probes to gateways in use that took over 12 ms:

| rule | first run | second | third | fourth | fifth |
|---|--:|--:|--:|--:|--:|
| none | 4.3% | 1.6% | 2.5% | 6.6% | 8.6% |
| the mean of 16 | 1.5% | 1.6% | 2.5% | 1.0% | 0.8% |
| **the mean square of 8, beyond each round's quickest** | **0.7%** | **1.5%** | **2.4%** | **0.6%** | **0.4%** |
| the same of 16, against the best gateway, leaving out up to two | 0.0% | 1.4% | 2.4% | 0.4% | 0.4% |

In the second and third run the noise was on the load's machine. The last rule is a little better, but can put all calls on one gateway, so we kept the limit of half.

# Replacing a late owner within a few epochs

## The problem

[The tail's episodes](tail-episodes.md) were mostly the wait before a handover. In three runs of ce73e74d on 96 workers, each episode was 0.3 to 0.5 s of epochs of 50 to 84 ms, and the pause itself took 4 to 20 ms.
A handover then swapped three or four machines of four. A silent machine took four views, two of them with every member as an owner.

The wait was the sum of five delays. A heartbeat told of the pings of the round before (100 ms), as a mean of four (200 ms). The coordinator averaged that (250 ms), and then ran up a debt. A cut tells of the epoch before its own, so long epochs showed two epochs late.

## What shows a late machine

| option | |
|---|---|
| Whose frame ends each step | Not built. It is exact and needs no packet, but a hot key makes its owner last too, and would be passed round the team. |
| Late timers of the health thread | Not built. No network's delay shows there, and we had no figures from VMs. |
| More pings | Not built. They would load the machine that is already late. |
| **Each prober's newest round trip, and the gaps between cuts** | Chosen. Eleven machines probe each one at different times. The gaps say that time is lost, and the pings say who may have lost it. |

## The changes

Each has a test among the coordinators' or the workers' scenarios. We saw those of 1 to 8 fail without them. Only those tests tell the changes apart.

| | change | in its test |
|---|---|---|
| 1 | The newest round trips and the gaps between cuts charge the debt. | With epochs of 60 ms an owner goes within 180 ms, against up to 550. |
| 2 | Pings that are a quarter later count, if the epochs overrun. | Within 500 ms, against never. |
| 3 | An owner is compared with its own heirs, only it moves, and that widens nothing. | It goes although another team is as late. |
| 4 | What a machine showed as an owner counts for about 12 s while it stands by. | The next heir is the third machine. |
| 5 | The other owners' word is enough for a silence, which needs no quiet time after a handover. | Within 70 ms, twice in a row. |
| 6 | A standby reads from the log what a former owner never fed it. | After 250 ms, against the next checkpoint. |
| 7 | An eviction or a return names its first owners. | One view, against two, and no other owner changes. |
| 8 | Worker 0 drops its planned trims if another has announced a checkpoint after a handover. | It no longer cleans behind a checkpoint that is gone. |
| 9 | A view's first five epochs charge nobody. | An heir stays through its backlog. |

For 7 we weighed a handover that is appended right behind the view. But a rival coordinator's record could come between, and the handover would then name the wrong members.
A keeper that is a standby from the start must store what an abandoned checkpoint had, so a standby now joins that to its next one. The simulator finds three planted bugs of 6 and 7 within ten seeds.

## Wrong guesses

- **We took twice the usual round trip as the least sign of trouble.** On the VMs 2.2 ms of it is the wire's. An owner that lost 0.7 cores had pings of 3.2 to 3.8 ms, and epochs of 21 ms against 16. At 4.5 ms they took 25 to 40, and it stayed for over a second. Hence change 2.
- **We excused an heir for 250 ms.** Its backlog's epochs took 100 ms each, and made its pings late. One team had four handovers in 1.8 s. Hence change 9, which has not run on VMs.
- **We looked for a lost call behind those of 11 and 18 s,** and found none. On real processes with handovers, no gateway sent a call again as overdue. On the VMs, most slow calls that we looked at were the benchmark's repeats of old IDs, and took seconds while the store was degraded.
  A new call also waits for the store if its ID matches an old one by chance, about once in a million at that size. That fits "a few calls", but those runs' logs are gone, so it is an inference.

## What it gains

The sale at 250,000 calls a second on 96 workers. These are single runs on hosts whose noise varied, so they do not rank the builds.

| build | p50 / p99, ms | handovers under load |
|---|--:|--:|
| ce73e74d | 44 / 121, 49 / 130, 38 / 142, 40 / 71 | 1, 1, 2, 0 |
| changes 1, 4, 5 and part of 3 | 51 / 123, 46 / 100 | 2, 1 |
| changes 1 to 8, but for returns | 36 / 72 | 0 |

In one recording the pings of an owner rose at 14.21 s, and its handover was proposed at 14.30.

| fault, one run each | ce73e74d | changes 1 to 8 | aim |
|---|---|---|--:|
| a silent owner | 302 ms, four views | a pause of 86 ms, and 212 without a reply at the clients | 200 |
| a silent zone | 287 ms, four views | 107 and 173, with three owners of four in it | 400 |
| the later eviction | | a pause of 20 to 26 ms, with the same owners | none |

Twelve pretended machines on one host of 32 cores, at 100,000 calls a second with a folder as the store and no link-time optimization. Four machines were stopped for 40% of the time, and one of the four changed every 5 s. Three seeds, in turns:

| | p50 against quiet | p99 against quiet | longest gap for a frozen owner, ms |
|---|--:|--:|--:|
| ce73e74d | 0.9, 1.1, 0.9 | 1.8, 2.2, 2.1 | 118, 84, 103 |
| changes 1 to 8 | 1.0, 1.2, 1.0 | 2.1, 2.6, 2.4 | 78, 81, 78 |
| the aim | 1.3 | 2 | 60 |

**The p99 gains nothing there, and may have lost.** The host was itself busy in four of the six runs, most of all in the one with 1.8. In the two quiet runs the p99 was 94 ms before and 90 after, and the ratios differ by their quiet p99s.

## What stands in the way

- **A handover still delays calls for about 200 ms,** to 100 to 190 ms. The epochs in flight are lost, the pause takes 20 ms, and the first epoch 40 to 120 with the backlog. So two in 30 s make the p99. Nothing here makes one cheaper.
- **An eviction is still a view,** and costs as much as a handover.
- **A set-up's strain can outlast it.** One run of the earlier rule stayed on eleven machines for all of its load. [A later entry](episodes.md#owners-that-stayed-wide) has its likely cause.
- **A slow audit can outlast a handover,** while the next worker 0 cleans past its checkpoint. One seed of 400 with faulty disks showed that. It reported a loss that was none, [which is fixed](bugs/B310.md).
- **The rule has more cases than before,** and no fewer settings.
- **Pings and heartbeats still go by worker.** We count about 1,600 packets a second for a calm machine, of the 20,000 that a standby has and the 68,000 of an owner. The quick rule needs the hubs' pings.
  Those totals are the kernel's count of TCP segments in and out, which has each one on loopback twice. [A capture](messages.md#what-each-machine-sent-and-received) found 5,100 between a standby's machine and the others, and 2,200 of those were pings and heartbeats.
- **The experiments that tell a bad worker from a bad store are still there.** A handover leaves a keeper its partitions, so it cannot replace them.

# Elections that nobody planned, and slow ones

## The problem

[On 25 virtual machines](tail-episodes.md), an election twice came about 0.5 s after a transfer of the log's lead. Once it chose the worst replica, which led for 6 s, and that run's p99 was 3 s.
And when a zone was cut off, the log needed 0.85 s for a leader. Elections logged nothing, so we looked for causes in the code, and tried each on local processes.

## What we found

The figures are from the log's tests, on a busy machine of 32 cores, in one or two runs each.

| cause | how it showed | before | after |
|---|---|--:|--:|
| A follower took its own stalls for gaps of the leader, and raised its timeout. An election needs both followers, so it waited for the longer timeout. | One follower is stopped for 120, 220 and 420 ms, and then the leader is frozen. Appends pause for: | 801 ms | 111 ms |
| A new leader's table of open files had to grow. | A frozen leader, behind a link of 3 ms. This has all of the changes. | 396 ms | 173 to 179 ms |
| No leader handed over in its first 5 s. | A leader that is under a second old gets 50 ms added to its round trips. It leads for: | 4.3 s | 1.1 s |

**The first matches the 0.85 s.** Now the time in which a replica did not run counts neither as silence nor as a gap. That cannot see a stall of its machine's network, so a second rule covers both: when two followers miss the leader, the lower of their timeouts holds.
A slow leader or network raises both. A former leader has measured nothing and would always have the lower one, so it doubles its own if it was deposed alive.

**The second is our best explanation of the election after a transfer, but we did not reproduce that election.** Linux doubles a process's table of files at 64, 128, 256 and so on. With several threads, each doubling waits until every core has passed through the scheduler.
That took 22 to 32 ms here, and must take longer where a host holds cores back. A follower has about 110 connections. As a leader it gets 230 more within 100 ms, and another 200 [that are opened ahead](handover-cost.md) within 300 ms.
So its one thread stopped two or three times within 0.3 s, which is when those elections began. Gateways already grew their table at the start, and now replicas, workers and coordinators do.
The queue of new connections also had room for only 128, and a client that finds it full tries again after a second. It now has the system's limit.

**A new leader now hands over for a gain of 5 ms,** and for 1.5 ms only after its first 5 s. One stall adds at most 3 ms to a mean, and a mean now needs 32 echoes.
The winner of an election that is late no longer multiplies its heir's patience, since no transfer has failed. Its round trips are known when it wins, so by the rule it goes after 0.6 s. The 1.1 s above includes finding out, and a transfer over the slow link.

Both followers now log an election with the length of the silence and their timeouts. A transfer logs the three round trips, and a replica logs each of its own stalls of over 100 ms.

## Wrong guesses

- **Heartbeats wait for the follower's disk.** We built an excuse for that, and its test passed without it. The library answers a heartbeat without waiting for later entries.
- **A lease or a timer that a transfer leaves behind.** We found only the heir's patience, which outlived a transfer that came to nothing. It now lapses after 5 s.
- **Heartbeats behind bulk data.** They have their own connection, and each entry counts as one.

## What is left

- An election still prefers the higher number, and not the better replica. While one replica is away, the other two cannot tell which of them is late.
- A leader that loses half a core may stay: in one run on the virtual machines, cuts then took 14 ms against 10. We did not record its round trips, but they must have been within the margin of about 2.4 ms.

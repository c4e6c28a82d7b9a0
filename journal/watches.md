# Watches, and reads that share a run

## The problem

A fans' application on b852ea0f needed 200 lines of plumbing to keep a page live, and one forgotten `emit` left a wallet stale. Polling was no way out:
a read of 2,000 entities was answered 100 times a second, and 35 times when 5,000 were offered, since equal reads shared nothing and one that had begun could be shed.

Any read had to be watchable with no declaration. The workers' cost must not grow with the watchers, and must be nothing while nothing changes. And owners may change every second.

## Who notices a change

Only the last option was built. The others' costs are arithmetic.

| option | |
|---|---|
| Poll each distinct watch | Simple, and it is what we fall back on. But 250,000 fans who each watch their own wallet would be 500,000 reads a second, with nothing changing. |
| Register each watch at the owners of what it read | It sends the fewest bytes. But registrations are state that a view loses: each handover would run every watch again, or they would have to be handed over too. Every write would pay a lookup on the engine's thread. And a notice that is lost is a stale watch for ever. |
| Workers send each gateway the hashes of all that they write | 8 bytes a write, and no registry. But it is one more message from each machine to each gateway in each epoch, at about 0.5 ms of CPU time each, and gaps need a protocol. |
| Put those hashes in every cut | The sale would pay for them with no watch open. |
| **The gateway reads the cuts' outputs** | Chosen. |

A cut's outputs have every write, because a recovery needs them. So no kind of write can be forgotten: maps, indexes, timers, deletions and erasures needed no code. They are ordered and durable, so a broken connection
goes on from its offset. Workers only add a list of hashes to a read's reply, and know nothing of watches. No rule about views, handovers or failovers was needed.

We had assumed that gateways read the outputs already. They do not: outputs are attachments, which a reader must ask for. So each gateway with watchers costs the log's leader another copy, about 14 MB/s at 250,000 purchases a second.
That is this design's price. It is a reader of its own, so that no reply waits behind it, and it is open only while there are watchers.

**The answer comes late.** A run's sources are known only some epochs after its position, and a change may lie between. Running every new watch twice would do, but a watch with unstable keys would then never rest.
A table of last writes by hash has false positives, and a read of 2,000 entities would nearly always meet one. So the gateway keeps the hashes of the epochs since its oldest run began, and goes through them once for each batch of answers that has new sources.

**When in doubt, everything has changed.** That covers outputs in pieces, a new version, a trimmed log and a gateway whose cuts are half a second late. A silent log is told from a stopped cluster by one probe a second, or each long failover would run every watch again.

## Sharing

Equal reads wait for the run in flight, and share the next. Joining the one in flight would be stale, and a planted bug shows that the simulator notices. A lone read waits for nothing. A second run starts after 500 ms, or two runs of a slow function would outlast a reader's deadline.

A run is made in the name of its first caller. If it looks at the caller, the group is divided. Running first with no caller would never put one user's value in a shared group, but would cost every private read a second round trip.
The flag and the answer are one message, so a lost frame cannot leave a private answer looking public. A read that was set aside counts as private, since nobody knows what it looked at.

## To the clients

A value is written out once. Each connection thread gets one message for an epoch, and each watcher has one slot, which a newer value replaces. A stream writes at most every 100 ms, 16 streams at a time, so that calls on the same thread are served between.

An idle watcher on a connection of its own took **30.0 kB** inside hyper. hyper also does not notice a closed connection while it only writes, so a user's closed watches would have counted against their limit for up to ten seconds.
The gateway now takes the socket from hyper once the response is a watch. The benchmark then shows **6.6 to 6.9 kB**. A development build, with a script that opened 14,000 connections, grew by 12.0 kB for each.

**A client's own calls.** A value that is older than the client's last call cannot simply be dropped: if that call did not change it, no other comes. Showing a fresh read in its place is wrong too. The stream has A, the read shows B, and the state goes back to A before the gateway looks, which then sends nothing.
So the read is only a check. The stream's value is shown once a read agrees with it.

A client's watches are the lines of one request, which is sent again when they change. A session that takes additions would save first values, but needs a second request to reach the same gateway through any proxy.

## Figures

[The benchmark's page](../docs/benchmarks/crowd.md) has the method and every run.

| | target | measured |
|---|---|---|
| an idle watcher | 16 kB | 6.6 to 6.9 kB, or 0.6 on a shared connection |
| 250,000 watchers on 8 cores | 500,000 messages a second, 500 ms old at p99 | all 1,000,000, at 122 to 130 ms, on 2.4 cores, over 10,000 connections |
| the workers, from 2,000 watchers to 250,000 | no rise | 4.3 cores, and 3.7 to 3.9 |
| reads of one map of 2,000 entities | 50,000 a second | 49,000 when 50,000 are offered, counting the time of the last answers, on 0.2 cores of the gateway |
| the sale's p99 beside 250,000 watchers | 10% higher | at another gateway 15% higher, 3% lower and the same. **Missed at the same gateway:** 21 to 34% higher |

The first build met the other targets, except for memory, so we did not profile it. Sharing and finishing begun reads were measured only together.

**What slows the sale.** Our first runs showed 12 to 68% at another gateway, and 52 to 123% at the same. Their cores waited for their host for 18 to 35 s in a run, and the crowd's phase came first, on a new cluster.
We repeated them at ec35a6d5, with no change to how values are sent, on a machine whose cores waited for 0.6 to 0.8 s in a run of a minute. The table has that row, from three runs.

- At another gateway, the median p99 is 13.7 ms beside 250,000 watchers, and 13.7 in the six phases without any, which range from 11.9 to 24.1. Five cores that only spin, in the crowd's place, gave 13.7 to 14.2.
  So the earlier miss probably came from the host. Phases of 6 s cannot show a rise of less than about 10%.
- At the same gateway, the p50 rises by 1.1 to 1.3 ms and the p99 by 2.5 to 4.5. The workers do about the same work as at another, so the time is lost in the gateway, whose threads then use 2.9 cores instead of 0.5.
  By our reading, a call's request and its reply can each wait behind a turn of 16 writes and an epoch's values. We did not profile that. Fewer streams in a turn, or threads of their own for the connections that only watch, are the next things to try.
- Beside the large read the p50 rises by 4 ms, since its runs follow each other with no rest, on the thread of one worker that every step waits for.

## How it is checked

The simulator's `--watches` checks every value against the serial run, and also each value that a gateway takes for current, at the newest epoch that it has noted. The last values alone would hide a missed change behind any later one.
The first 324 seeds passed, with 360,000 such checks. Each of 11 planted bugs was found within the first 19 seeds.
Those runs have no end users, so a model in `cluster::shared_reads::tests` covers callers. Its three planted bugs have not been run yet. A test on real processes records 72 watches while workers, gateways and the log are killed or frozen.

## What is left

- A watch depends on whole entities. Many watches of single entries of one busy map all run at each change, and so do all watches that query any index. A run knows which spans it read, and outputs have the entries' keys, so this can be narrowed.
- An output in pieces runs every watch again. The gateway could fetch the pieces.
- A large read that is asked for all the time runs back to back. It could rest as a watch does, at the price of its latency.
- Over HTTP/2, a watch is a stream inside hyper, and is charged about 8 kB of a port's 512 MiB. We did not measure it. Large crowds need `POST /v1/watch` or HTTP/1.1.
- The clients cannot watch an index's query directly, only a function that makes it.
- Nothing was measured on separate machines, with TLS, or with users' tokens.

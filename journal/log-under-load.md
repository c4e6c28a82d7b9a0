# The replicated log on a full network

## The problem

[On 25 VMs](separate-machines.md), the log's leader sent 120 to 240 MB/s, and appends took 22 to 31 ms instead of 14. One run collapsed for 48 s, with 15 elections and no fault. A frozen leader paused calls for 616 ms.

One machine's kernel had no `netem`, so the tests got a link of their own (`slow_link.rs`): a proxy with a rate, a delay and one queue for all connections. It showed two ingredients of the collapse.

| debug builds on a busy machine, one run before and two after | before | after |
|---|--:|--:|
| a round trip of 200 ms | **nothing commits** | it goes on |
| a cut behind 32 MB of input on a link of 30 MB/s, median | 2 s, and one election | 311 and 314 ms, and none |
| a frozen leader, with a round trip of about 7 ms | 462 ms | 284 and 303 ms |

**The collapse itself** came back with a whole cluster of three workers in its own network namespace, where `tc`'s `htb` gave the replicas' ports 20 Mbit/s in all, and `sale` sent 10,000 calls a second.
The old log reached its 30th term in 90 s, with no fault, and the run had not ended after 100 s. The new one stayed in its first term in both of two runs. We stopped one after 75 s, and the other ended and passed its check.
Its link was full throughout and its p50 was 14 s, in a debug build on a badly overloaded machine. So too little bandwidth still makes calls very slow, and we did not trace what filled the link.

## Why a slow log became a stopped one

We had blamed heartbeats that queue behind entries. They have their own connection, and pre-votes were on. The causes were elsewhere.

- **The leader stopped taking appends once a round trip took 55 ms.** The library refuses writes without a lease, which it measures from the sending of the last answered message. It equals the longest election timeout, so quick elections meant a short lease.
- **Everything that was late was sent again.** A gateway repeated a stalled append on another shard. A reader copied a late record into the cut, and a worker did the same with a late output.
  That helps on Kafka, where shards have different leaders. Here all wait in one queue, and a cut goes to about 17 readers.
- **A cut could queue behind 64 MB of input.**

Now a gateway repeats an append only when it has failed or been overtaken, and previews nothing while appends take over 80 ms. Workers give a piece of an output 2 s. The leader admits 2 MB of uncommitted input and events, and TCP holds back the rest.
We did not measure these three rules one by one, nor on separate machines.

## Elections

The library's timeouts cannot change while it runs. So its lease is now 1 s, its timers are off, and `elections.rs` decides when to stand and when a vote may override the lease. No read trusts the lease, so safety is untouched.
A replica stands only if a peer has lost the leader too and would vote for it. So the replica with the shorter journal no longer wastes a round, and the connections are opened while the timeout runs out.

Two first versions were wrong.

- **Every election doubled the timeout.** Leaders that were killed one after another then cost 276, 479 and 905 ms. Now only a gap between two messages of the *same* leader counts.
  A leader that was deposed by mistake is heard again, and a dead one is not. The same test then gave 178 to 297 ms.
- **With syncs of 300 ms, an election took 64 s.** A candidate that was storing its vote had "lost the leader" too, and agreed to its own voter's candidacy. The time for storing a vote no longer counts as silence, and it takes 2.9 s.

## Bytes and CPU time

`xtask/log_cost.py` on a quiet 32-core machine, with 12 workers and 2 gateways: `sale` for 5 s, three runs each, all checked. The switches are in commit 5e8367fb.

| | at 250,000 a second: the leader's bytes a call | the replicas' cores | p50, ms | at 200: cores | p50, ms |
|---|--:|--:|--:|--:|--:|
| before | 424–433 | 2.3–2.6 | 17–24 | 0.84–0.86 | 5.9–6.1 |
| compressed input, and outputs attached to cuts | 182–185 | 1.8–1.9 | 14–16 | 0.79–0.82 | 5.8–6.0 |
| **chosen**: that, on one thread instead of four | 181–188 | 1.4–1.6 | 13–16 | 0.61–0.64 | 5.9–6.1 |
| that, with fewer disk requests for each sync | 181–188 | 1.4–1.6 | 12–16 | 0.61–0.62 | 5.9–6.1 |
| or with calls that ride, and records 1 ms apart instead of 2 | 184–191 | 1.5–1.6 | 13–16 | 0.37–0.41 | 5.8–6.3 |

The second row has two changes, which we did not separate. Its lower p50 should be that of the attachments. Idle replicas take 0.05 to 0.06 cores instead of 0.10.
With the leader frozen for 1.5 s, commits paused for 169 to 251 ms before, and for 142 to 167 ms with the fourth row. The p99 of those runs fell from 256–285 ms to 156–177.

- **Writers compress input** with zstd at level 1, in the log's client. Replicas never look inside, Kafka keeps its own lz4, and a lone log's records are as before.
- **Filtering outputs for the readers of input** is in commit 225d4e6b, unfinished. Attachments took the outputs out of the shards, and made it needless.
- **Readers still get input that they have had as a preview**, and only from the leader. That is under a third of what it sends, since each follower gets the same input and the outputs too.
  Followers learn of a commit only with the next message, so reading from them would delay each cut.
- **Fewer disk requests**: zeros written ahead, so that a sync changes no file's length, and a segment's header confirmed only every 256 entries. It gained nothing on a file system without a journal. One with a journal may differ.
- **Calls that ride** are only previewed, and their cut contains them. That halves the appends at a light load, but no call got quicker: the input's append was already hidden behind the epoch. It adds a way to lose 50 ms, so we left it out.
  The goal of 5 ms at 200 calls a second is missed, and the input's path is not the cause.

**The goal of 3 µs for a call is missed: it takes 6.** The cost is in appends, not in bytes. Leaving out 200 small appends a second saved 0.23 cores, so one that has a round to itself costs the three replicas 1.1 ms.
In a profile at that load on one thread, syncs took 24%, sending 14%, waiting for sockets 8%, and all code of ours and the library's 32%, with no function over 1%. Much of the kernel's share is waking virtual CPUs.
So 0.75 cores buy about 700 rounds a second, and two gateways and the cuts want about twice as many. Input would have to wait for the next cut's round, which trades every call's latency for less than one core. We did not make that trade.

# Bursts, pauses and floods

## The problem

[The overload controller](overload.md) decided within 0.2 s, because only refusing calls could keep the others quick. So it refused bursts that
the cluster would soon have served, and sometimes the backlog of a failover. Yet it was too slow for a flood: 0.2 s of 2,000,000 calls a second
were already in the log, and other calls waited behind them. No threshold fixes both.

## The design

We separated protecting other calls, which must be quick and harms nobody, from refusing calls, which can wait.

- **Readers queue flows fairly.** An epoch may take any calls of any waiting record, and the cut names the parts. This replaced the light and heavy flows.
- **The gateway decides what is overload.** Its count of unanswered calls covers every queue. Overload is a count that keeps reaching new highs while replies
  are coming. This replaced the readers' test of arrival rates and the gateway's separate test of its queue for the log.
- **While that count grows, late calls give way.** So the calls that run in the meantime are quick. When the growth stops, the oldest go first again.
- **A gateway appends only 1.5 calls for each reply**, beyond a first 16,384, and holds back its longest queue.

We considered keeping the quick decision, and having the gateway hold refused calls and send them again. We did not build it: after every hiccup it would send the backlog through the log twice.

The last rule came from a measurement. With only the first three, other calls' p99 beside a flood's start was 441 and 927 ms on a busy machine, against 622 before.
Accepting the flood was the harm. It took the CPU time of the log and the readers, and then 400,000 calls had to be refused by the slow path. With the rule it was 129 and 158 ms.

## Figures

Three runs in turns on a 32-core VM, of a753529 and of a18216f before it was rebased. The host was busy during the third pair. The cluster had 8 workers, Kafka and Ceph, and for TPC-C 4 workers and the embedded log.

| | before | after | target |
|---|---|---|---|
| transfers' p99 over 12 s beside a flood of 2,000,000 a second, ms | 338, 195, 234 | 68, 56, **221** | twice the next row |
| the same alone | 153, 62, 61 | 55, 69, 98 | |
| `sale` served of 2,000,000 a second, thousands | 399, 464, 201 | 505, **477**, **258** | 90% of the next row |
| the same of 550,000 | 550, 550, 301 | 550, 550, 330 | |
| p99 of that overload's first second, ms | 223, 182, 397 | **283**, **253**, 237 | 250 |
| its worst later second | 281, 166, 498 | 176, 193, 246 | 250 |
| calls refused at 250,000 a second, with a frozen worker and then a killed Kafka node | 0, 0, 622,930 | 0, 0, 0 | 0 |
| the p99 of those 12 s, ms | 264, 218, 2,363 | 251, 259, 679 | |
| TPC-C with one warehouse at 16,000: p99 of the first second, ms | 889, 175, 184 | **702, 409, 918** | 250 |
| its worst later second | 180, 151, 180 | 122, 116, 140 | 250 |
| TPC-C at 6,000 with retries: commits a second before a worker is killed | 4,760, 5,270, 3,870 | 4,550, 5,720, 3,820 | |
| the same from 1 to 5 s after | 3,160, 3,950, 2,010 | 4,520, 5,370, 4,010 | |

These are single runs on a busy machine, on 4 workers. Each batch has 10,000 reports of 30 wallets.

| calls refused | before | after |
|---|--:|--:|
| 16 batches at once | 155,672 | 0 |
| 4 clients that each send 6 batches in turn | 129,045 | 2,832 |

We did not find out why those 2,832 were refused. One failover on a machine with a load average of 110 also refused 2,290. We suspect the time budgets, which took one preempted
run for the usual cost of an entity's calls. They now leave out the longest run, and none of the three runs since refused a call.

**TPC-C was never tipped.** 6,000 a second is more than four workers could do before the kill, so the retries made a real overload. We watched a recovery at 3,000 a second. The engines' CPU time
did not rise. For about four seconds the new owners fetched large values from the store, 6, 2.7, 1.2 and 0.6 MB, and 1 to 3% of calls took a fourth epoch.

## The simulator's seeds

Seeds 3517, 8049 and 9040 each had a burst of 10,000 calls at a slow entity. We had blamed the shedder's eagerness. There were five causes.

1. **The simulator gave every input record a read time of zero.** So from 3.5 s on, any queue looked as if its clients had given up. It now gives the real time.
2. **An entity had 6 ms of each epoch, even of one that waited 60 ms for the log.** Its budget is now half of that wait, between 6 and 24 ms. The wait includes the time between epochs.
3. **One shard got an eighth of the quota, although the others were idle.** It now shares with the backlogged shards only, once it has been backlogged for three epochs.
4. **A replay fetched one large value in each round.** One epoch of seed 9040 waited 47 times for the store. A replay now asks for all that a run lacks, and for all that the plan's hints name.
5. **A cluster that waited for checkpoints took one epoch's quota every 0.5 s.** An epoch may now use the quota of up to three before it that took no input.

The three seeds passed with the fixes for 2 to 4 alone, but seeds 99 and 6416 then failed until we found the first cause. Of the first 20,000 seeds, with this work on top of a753529, **12335 and 18214 fail**.
Neither has a long queue. Both have no memory for large values, and in both some calls wait for a value from the store for 512 epochs, are shed, and wait again. Values are fetched and dropped hundreds of times, so we suspect that each is dropped before the call has all the others.

## What we got wrong

- **We rounded each flow's share up to a whole call.** With 13 flows and 8 shards, TPC-C took 100 calls where the quota was 32. A flow now repays what it overdraws.
- **We divided a function's time by the calls that it finished.** Repeated IDs run and do not finish, so a retried burst looked thousands of times dearer than it was.
- **We looked for hot entities in 256 samples.** TPC-C's districts have a tenth of the calls each, so some always seemed hot. It is now 1,024.
- **We counted a record's throttled calls when it had run.** Late records do not run, so a flood was noticed 370 ms late.

## What it leaves

[Later work](bytes-as-work.md) counts large values as work, and limits reads.

- **The code is longer**: 1,080 lines where it had 827. Fair queueing and the limit on appends take more than the rules that they replaced.
- **An overload's first second is slower**, and its first refusals come up to a second late. That is the price of serving bursts. It is worst for a client with few batches in flight, such as
  our Rust client: late calls keep its batches open, so it sends no newer calls, and the late ones run after all.
- **A flood of large values still takes others down.** The gateway now counts bytes when it chooses a flow to throttle, and in that flow's least rate. But beside 2,000 rewrites a second of 200 KB,
  on a busy machine, the sale had a p99 of 8.3 s against 11.5 s before, and most of its calls were refused. We believe that the disk is the limit, and that checkpoints then stop all input.
  Nothing charges a flow for the bytes that it makes a checkpoint write.
- **Gateways do not throttle reads**, which are bounded by their own backlog and time budgets. **Python applications have not been measured in overload.**
- **Slow functions** have one run, on a busy machine. Beside 6,000 reports a second of 500 wallets each, on 4 workers, transfers had a p99 of 31 to 77 ms against 13, and none was refused. We did not get the reports' own figures.

# Where the time goes

The sale's p99 on 96 workers was many times what its machines need, and we could not say why without patching the code. Now [one command](../docs/benchmarks/where-the-time-goes.md) prints the tables below.

## The questions for many machines

One machine has neither the network nor the wandering noise of shared hosts, so these need the 25 machines of [the benchmarks](../docs/benchmarks/many-machines.md#the-machines).

1. How far is the sale on 96 workers from the limit, and where does its time go, with the commit path of b852ea0f?
2. Does the trace change what it measures, and does our short program for the limit agree with the larger model that it came from?
3. Does a fresh choice of owners keep the worst owner quiet under the product's own load? [It does](quiet-owners.md).

The three took 76 core-hours.

## The commit path of b852ea0f

96 workers ran on 12 machines, with three replicas of the log, 12 shards, three gateways, and Ceph on six machines. The load was 250,000 calls a second, with one promoter and 1,024 partitions.
**Smaller than the target:** each run lasted 30 s, and had only the 9.8M wallets and seats that it touched, with no profiles. So the state was far below 300 GB. No machine failed.
The machines were virtual, on busy hosts, with tunnels between them that use their own cores. The log was on their root disks.

**The limit** is a call that passes a gateway and one worker, does no work, and is synced on two replicas of three. We measured it for 5 s on the same machines at the same rate, before and after each run.

| p50 / p99, ms | the sale | the limit before | after | times the lower limit |
|---|--:|--:|--:|--:|
| traced | 196 / **546** | 13 / 47 | 6.4 / 22 | 31 / 25 |
| b852ea0f itself | 255 / **777** | 7.9 / 57 | 6.3 / 28 | 40 / 28 |
| traced again | 189 / **622** | 17 / 237 | 8.1 / 40 | 23 / 16 |

Every check passed, and no call was refused. For most of the second run one machine had been relieved, and for most of the third two. The tables below are those of the first.

**The machines mostly waited, so the way they coordinate must change.**

- Until 90% had finished a phase, the engines computed for 5% of the time. They waited for the wire for 39%, for another machine for 32%, and for their own machine for 18%. The workers' disks were idle.
- The tails after the 90% were a third of the time. The median tail was under 2 ms, so a few long ones make up most of that.
- The last machines had no more work. The one that was last most often had the least, and its host took the most cores from it.
- Step 2 only checks IDs, and took 9 ms. Step 3 runs every call, and took 10. So a step costs its crossing, and not its work.
- A cut took 26 ms from the last machine's end of the epoch until all had read it.

### Single calls

From a call's arrival in its gateway. The last two columns add up. At the client, the mean was 216 ms.

| stage, ms | median | mean | slowest 1% |
|---|--:|--:|--:|
| gateway | 0.2 | 0.8 | 2.6 |
| append_wait | 0.0 | 0.6 | 4.8 |
| input_append | 4.5 | 6.0 | 7.4 |
| input_read | 0.9 | 1.6 | 4.1 |
| epoch_wait | 25 | 33 | 131 |
| deferred | 0.0 | 0.1 | 5.7 |
| step_1 | 11.5 | 15.5 | 65 |
| step_2 | 9.2 | 12.8 | 38 |
| step_3 | 11.8 | 14.8 | 43 |
| step_4 | 8.9 | 11.3 | 22 |
| step_5 | 8.3 | 10.9 | 21 |
| apply | 0.5 | 0.7 | 1.5 |
| cut_append | 32 | 37 | 133 |
| cut_read | 0.0 | 0.8 | 2.3 |
| reply | 4.1 | 6.3 | 9.6 |
| total | 133 | 153 | 492 |

### Phases of an epoch

When half, 90% and the last of the machines had finished, since the first worker began the epoch. The first four figures are medians over 559 epochs, and the others are means over the longest 1%. The mean epoch had 96 workers on 12.0 machines.

| phase, ms | half | 90% | last | tail | longest 1%: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|
| begun | 1.9 | 4.7 | 7.0 | 1.5 | 3.5 | 19.0 | 51 |
| step 1 sent | 2.5 | 5.5 | 7.9 | 1.8 | 4.8 | 23 | 53 |
| step 1 delivered | 11.5 | 14.0 | 16.2 | 1.5 | 70 | 81 | 94 |
| step 2 sent | 11.8 | 14.4 | 16.9 | 1.6 | 71 | 83 | 96 |
| step 2 delivered | 20 | 22 | 25 | 1.7 | 103 | 112 | 118 |
| step 3 sent | 21 | 24 | 27 | 2.0 | 106 | 116 | 126 |
| step 3 delivered | 30 | 32 | 35 | 1.5 | 133 | 139 | 150 |
| step 4 sent | 31 | 33 | 36 | 1.6 | 133 | 141 | 152 |
| step 4 delivered | 38 | 41 | 43 | 1.3 | 156 | 161 | 168 |
| step 5 sent | 38 | 42 | 43 | 1.4 | 157 | 163 | 170 |
| step 5 delivered | 47 | 50 | 52 | 1.4 | 175 | 183 | 206 |
| applied | 48 | 51 | 53 | 1.6 | 176 | 188 | 212 |
| cut queued for the log | 56 | 56 | 56 | 0.0 | 237 | 237 | 237 |
| cut read | 74 | 77 | 79 | 2.1 | 268 | 276 | 287 |

### What the owners' engine threads did

Until 90% had sent each step or applied the epoch, and from then until the last had. Those tails were 34% of the time.

| share of their time | up to 90% | in the tails |
|---|--:|--:|
| computing | 5.3% | 1.0% |
| receiving frames, input and feeds | 1.5% | 0.9% |
| sending frames and replies | 1.1% | 0.2% |
| blocked: disk, page fault or lock | 0.1% | 0.1% |
| runnable, but without a core | 3.4% | 2.1% |
| waiting for its own machine to send | 11.8% | 4.6% |
| waiting for another machine to send | 32% | 89% |
| waiting for frames on the wire, and for their reader to wake | 39% | 1.6% |
| waiting for its hub to hand them out, and to wake | 5.9% | 0.8% |
| waiting for the next epoch | 0.0% | 0.0% |

### Why the last ones were last

How far the last to send in a step was behind the mean, and what it had more of.

| ms | mean step | worst 1% |
|---|--:|--:|
| it read the step before's frames later | 2.7 | 24 |
| its busiest thread ran for longer | 0.5 | 2.7 |
| a thread of its was blocked or had no core | 1.6 | 11.9 |
| its threads slept for longer, or woke later | 0.9 | 2.0 |
| **behind by** | 5.7 | 41 |

### Who was last

Its work is the transactions and visits that it ran, against the mean owner's. Cores are stolen by its host, here while it was an owner.

| name | owner in | last in | by, ms | its work | cores stolen |
|---|--:|--:|--:|--:|--:|
| worker-10 | 100% | 27% | 7.1 | 0.94 | 2.3 |
| worker-3 | 100% | 13.4% | 3.8 | 1.03 | 1.2 |
| worker-1 | 100% | 11.2% | 3.9 | 1.03 | 1.6 |
| worker-7 | 100% | 9.5% | 4.9 | 1.03 | 1.5 |
| worker-9 | 100% | 8.4% | 6.1 | 0.94 | 1.3 |
| worker-4 | 100% | 8.3% | 5.6 | 1.03 | 1.4 |
| worker-2 | 100% | 7.8% | 7.9 | 1.03 | 1.3 |
| worker-6 | 100% | 4.9% | 3.7 | 1.03 | 1.0 |
| worker-0 | 100% | 3.2% | 6.1 | 1.03 | 0.4 |
| worker-8 | 100% | 2.8% | 2.8 | 0.94 | 0.5 |
| worker-11 | 100% | 2.3% | 11.4 | 0.94 | 0.7 |
| worker-5 | 100% | 1.4% | 3.8 | 1.03 | 0.6 |

### Views

A pause lasts from the last epoch of one view to the first new epoch of the next.

| view | from second | workers | machines | epochs | pause, ms | first epoch | median | longest | most cores stolen from an owner |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.0 | 96 | 12 | 559 |  | 47 | 53 | 303 | 2.3 |

### Machines

Means over the load, for all of a machine's processes.

| name | role | cores busy | cores stolen | disk busy | MB/s sent |
|---|--:|--:|--:|--:|--:|
| gateway-0 | gateway | 1.1 | 1.3 | 0.0% | 18.0 |
| gateway-1 | gateway | 1.0 | 0.0 | 0.0% | 21 |
| gateway-2 | gateway | 1.0 | 0.6 | 0.0% | 19.3 |
| log-0 | log | 0.7 | 0.1 | 21% | 0.2 |
| log-1 | log | 1.4 | 0.0 | 28% | 47 |
| log-2 | log | 0.6 | 0.1 | 21% | 0.2 |
| worker-0 | worker | 2.1 | 0.4 | 0.0% | 33 |
| worker-1 | worker | 1.9 | 1.6 | 0.0% | 19.4 |
| worker-2 | worker | 1.8 | 1.3 | 0.0% | 19.1 |
| worker-3 | worker | 2.2 | 1.2 | 0.0% | 19.6 |
| worker-4 | worker | 1.8 | 1.4 | 0.0% | 19.2 |
| worker-5 | worker | 1.6 | 0.6 | 0.0% | 18.8 |
| worker-6 | worker | 1.9 | 1.0 | 0.0% | 19.7 |
| worker-7 | worker | 1.8 | 1.5 | 0.0% | 19.2 |
| worker-8 | worker | 1.8 | 0.5 | 0.0% | 17.9 |
| worker-9 | worker | 1.8 | 1.3 | 0.0% | 18.0 |
| worker-10 | worker | 1.8 | 2.3 | 0.0% | 17.8 |
| worker-11 | worker | 1.7 | 0.7 | 0.0% | 18.0 |

## How we measure

### The trace

| option | |
|---|---|
| Hooks wherever the protocol does something | Our first trace had 28 kinds of records, from 23 files of five crates, and followed each epoch's critical path into the log. It cost the engine's thread 5%. It assumed one view, five steps and one writer of cuts, and all three were about to go. |
| Only metrics | They have no times of single steps, so they cannot say who was last, or what a thread waited for. |
| **Hooks at the state machine's boundary** | Chosen. Seven calls in the driver's loop see every frame and observation, and the protocol has none. The price is that the log is one opaque stage, and that the wire includes its reader's wake-up. |

The first trace also wrote files, which four scripts gathered from every machine. Now the tool asks each worker's metrics port once a second, so nothing runs on the other machines but the limit's node. A worker that dies loses only its last second.
A recording of 96 workers for 30 s has 30 to 39 MB.

**We could not see the trace's cost.** The median machine of workers used 1.8 and 2.0 cores in the traced runs, and 1.9 in the other, which was the slowest. That is three runs in heavy noise, so it rules out only a large cost. We did not time the branches that remain while it is off.

### The limit

The model had 41 variants in 2,800 lines, and every node needed all the hosts. We kept the one variant, in about 500 lines. Its nodes have no settings, so the load can measure any subset of machines, such as the owners.
Run between the sales, the model gave 5.2 / 47 and 8.8 / 65 ms. The nearest figures of ours were 6.4 / 22, 7.9 / 57 and 6.3 / 28. They agree within the noise, which moves the p99 by a factor of three from one minute to the next.

Like the model, it appends to a file. In the model, overwriting one took 1.5 ms less.

### What we got wrong

- **We first measured the limit between the set-up and the load,** as in the table above. Its p99 then reached 237 ms, probably because the cluster was still storing ten million new entities. A high limit flatters us. It is now measured before the set-up, and a run is compared with the lowest of its limits.
- **We did not watch the load's machine.** Mean calls took 30 to 63 ms longer at the client than in the gateways, where the limit's whole path takes 6. In later runs that gap followed the cores that a host took from the load's machine: 7 ms at 0.7 cores, and 43 ms at 4.3. The tables now show it.

## After the changes

The questions for the same 25 machines:

1. Do teams and handovers work with 96 workers and real noise, and what do they gain before the outputs go straight to the log?
2. What are the sale's p50 and p99 with all the changes, in turns with b852ea0f, and where does the time go then?

### Teams, before the outputs went straight to the log

Commit 2820dc8f has teams, four steps and replies that wait at the gateways. It ran three times, on other machines than those above, for 19 core-hours. Every check passed.

| | p50 / p99, ms | the lowest limit | owners | refused |
|---|--:|--:|---|--:|
| 250,000 calls a second for 30 s | 52 / **280** | 6.9 / 59 | 32 workers on four machines | 0 |
| the same for 40 s, with an owner's machine cut off for 10 s | 94 / **688** | 9.5 / 34 | 32, then 80 to 88 | 0 |
| 1,000,000 a second for 10 s | 1,042 / **8,479** | 10 / 147 | 32 | **5.7M** |

- **With quiet owners, the tail moved to the log and the gateways.** An epoch took 13 ms. The slowest 1% of calls spent 16 ms in their steps, but 107 reaching a worker and 148 waiting for their cut. A host took 1.7 of one gateway's four cores.
- **The silent machine stopped commits for at most 250 ms,** and a teammate took over. But its eviction, 6 s later, made all 88 other workers owners, among them a machine that was losing 4.5 cores. Epochs took 263 ms for 2 s, and then 47 ms for 18 s.
- **At 1,000,000 a second the owners never widened,** although their machines each sent 160 to 180 MB/s and epochs took 58 ms. It answered about 750,000 calls a second.
- **The tool had a fault.** The machine that was cut off lost the last second of its trace, so the table showed that pause as 1,082 ms. A view now ends with the last epoch that any worker traced.

### With all the changes, in turns with b852ea0f

Commit 2f9d6a5f also sends each machine's outputs straight to the log, and its replies by way of its hub. The set-up was as above, with the same small state, on a third set of machines, for 31 core-hours.
Both were release builds, and the new one ran first in each turn. Only the new one was traced. Each used its own `bench`, and the new one leaves out a slow gateway. Of two machines for the load, we took the quieter before the first run.

| p50 / p99, ms | b852ea0f | its limit | 2f9d6a5f | its limit | its handovers |
|---|--:|--:|--:|--:|--:|
| first turn | 329 / **2,163** | 6.6 / 28 | 94 / **416** | 8.7 / 75 | 4 |
| second | 227 / **764** | 7.3 / 37 | 55 / **220** | 9.2 / 110 | 2 |
| third | 253 / **940** | 14 / 89 | 63 / **314** | 8.0 / 51 | 6 |

Every check passed. The new build's first run refused 16,507 calls at first, about when a handover paused for 164 ms. The old build's third lost the connections of 7,372. We never ran the new build with all 96 workers as owners.

**That is four times quicker at p50, and three times at p99, but still six times the limit in the median run.** The limit's own p99 ranged from 28 to 196 ms in these twelve minutes, so the second turn's factor of two is luck.
The limit's p50 was steadier, and the new build took 6 to 11 times that.

What stands in the way, by the tables below, which are those of the third turn:

1. **Owners that are noisy or changing make the slowest 1%.** Those calls spent 102 ms as `deferred`, 77 waiting for an epoch and 56 in the first step. In the other turns `deferred` took 612 and 122 ms. We suspect calls that an old owner took and its heir took again, but did not trace single calls.
   Pauses were 10 to 164 ms, and a view's first epoch took 34 to 104 ms, where the median epoch of a quiet view takes 14 to 25.
2. **The log takes as long as a whole quiet epoch.** From the last part to the last reading of the cut took 15 ms, and 18 in the second turn. The limit crosses five links and syncs in 8 or 9.
   Before the parts, that was 17 ms from the epoch's end, on other machines. So these runs show no gain from the parts alone. In the first turn, the leader stayed on the log's noisiest machine, and `cut_append` took 40 ms.
3. **A step is still a crossing.** The threads computed for 14% of their time, and waited for the wire for 42%. There are four steps, and the first costs as much as the one that runs the calls.
4. **The choice is only as good as the best of three.** Some chosen owners lost two or three cores. The gateways and the load lost up to 1.3.

#### Single calls

From a call's arrival in its gateway. The last two columns add up. At the client, the mean was 82 ms.

| stage, ms | median | mean | slowest 1% |
|---|--:|--:|--:|
| gateway | 0.1 | 0.4 | 0.3 |
| append_wait | 0.5 | 0.7 | 0.4 |
| input_append | 5.5 | 6.3 | 6.1 |
| input_read | 0.9 | 1.7 | 9.3 |
| epoch_wait | 7.0 | 11.7 | 77 |
| deferred | 0.0 | 1.3 | 102 |
| step_1 | 5.9 | 9.4 | 56 |
| step_2 | 6.2 | 8.3 | 17.4 |
| step_3 | 4.1 | 5.7 | 23 |
| step_4 | 3.4 | 4.4 | 8.1 |
| step_5 | 0.0 | 0.2 | 2.5 |
| apply | 0.7 | 0.9 | 3.1 |
| cut_append | 16.6 | 21 | 70 |
| reply | 1.6 | 2.7 | 14.4 |
| total | 56 | 75 | 389 |

#### Phases of an epoch

When half, 90% and the last of the machines had finished, since the first worker began the epoch. The first four figures are medians over 1286 epochs, and the others are means over the longest 1%. The mean epoch had 32 workers on 4.0 machines.

| phase, ms | half | 90% | last | tail | longest 1%: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|
| begun | 1.6 | 2.2 | 3.4 | 1.0 | 3.3 | 4.7 | 18.2 |
| step 1 sent | 2.0 | 2.7 | 4.0 | 1.1 | 4.5 | 6.2 | 21 |
| step 1 delivered | 7.3 | 8.0 | 9.1 | 0.8 | 41 | 44 | 55 |
| step 2 sent | 8.4 | 9.2 | 10.5 | 1.0 | 45 | 49 | 63 |
| step 2 delivered | 12.5 | 13.0 | 13.8 | 0.6 | 70 | 72 | 81 |
| step 3 sent | 13.1 | 13.6 | 14.6 | 0.7 | 72 | 74 | 88 |
| step 3 delivered | 16.2 | 16.6 | 17.5 | 0.6 | 93 | 94 | 99 |
| step 4 sent | 16.6 | 17.0 | 18.0 | 0.7 | 94 | 95 | 101 |
| step 4 delivered | 20 | 21 | 22 | 0.8 | 106 | 107 | 115 |
| applied | 21 | 22 | 23 | 0.9 | 110 | 112 | 123 |
| cut queued for the log | 21 | 22 | 24 | 1.0 | 110 | 112 | 125 |
| cut read | 36 | 37 | 39 | 1.0 | 174 | 176 | 181 |

#### What the owners' engine threads did

Until 90% had sent each step or applied the epoch, and from then until the last had. Those tails were 29% of the time.

| share of their time | up to 90% | in the tails |
|---|--:|--:|
| computing | 13.7% | 3.2% |
| receiving frames, input and feeds | 2.3% | 1.8% |
| sending frames and replies | 1.8% | 0.9% |
| blocked: disk, page fault or lock | 0.2% | 0.2% |
| runnable, but without a core | 5.2% | 3.9% |
| waiting for its own machine to send | 15.6% | 16.4% |
| waiting for another machine to send | 10.6% | 70% |
| waiting for frames on the wire, and for their reader to wake | 42% | 1.9% |
| waiting for its hub to hand them out, and to wake | 8.0% | 1.6% |
| waiting for the next epoch | 0.5% | 0.0% |

#### Why the last ones were last

How far the last to send in a step was behind the mean, and what it had more of.

| ms | mean step | worst 1% |
|---|--:|--:|
| it read the step before's frames later | 0.6 | 6.8 |
| its busiest thread ran for longer | 0.2 | 1.1 |
| a thread of its was blocked or had no core | 0.6 | 6.1 |
| its threads slept for longer, or woke later | 0.3 | 1.6 |
| **behind by** | 1.7 | 15.6 |

#### Who was last

Its work is the transactions and visits that it ran, against the mean owner's. Cores are stolen by its host, here while it was an owner.

| name | owner in | last in | by, ms | its work | cores stolen |
|---|--:|--:|--:|--:|--:|
| worker-7 | 73% | 25% | 1.6 | 0.97 | 1.3 |
| worker-1 | 83% | 24% | 1.2 | 1.00 | 0.9 |
| worker-5 | 62% | 19.3% | 1.6 | 1.03 | 1.0 |
| worker-9 | 27% | 15.0% | 2.0 | 0.97 | 2.0 |
| worker-3 | 79% | 6.2% | 0.9 | 1.00 | 0.2 |
| worker-6 | 9.3% | 4.4% | 2.1 | 1.03 | 1.6 |
| worker-0 | 17.3% | 4.2% | 3.8 | 1.00 | 1.5 |
| worker-4 | 29% | 1.5% | 1.9 | 1.03 | 0.1 |
| worker-2 | 21% | 0.9% | 2.2 | 1.00 | 0.3 |
| worker-10 | 0.0% | 0.0% |  |  |  |
| worker-11 | 0.0% | 0.0% |  |  |  |
| worker-8 | 0.0% | 0.0% |  |  |  |

#### Views

A pause lasts from the last epoch of one view to the first new epoch of the next.

| view | from second | workers | machines | epochs | pause, ms | first epoch | median | longest | most cores stolen from an owner |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 0.0 | 32 | 4 | 65 |  | 8.4 | 40 | 166 | 2.6 |
| 7 | 2.7 | 32 | 4 | 89 | 67 | 88 | 25 | 94 | 2.0 |
| 8 | 5.0 | 32 | 4 | 10 | 54 | 69 | 69 | 198 | 3.4 |
| 9 | 5.7 | 32 | 4 | 256 | 20 | 104 | 25 | 104 | 2.0 |
| 10 | 11.8 | 32 | 4 | 119 | 31 | 52 | 23 | 136 | 1.6 |
| 11 | 14.5 | 32 | 4 | 38 | 72 | 53 | 31 | 111 | 1.8 |
| 12 | 16.0 | 32 | 4 | 709 | 66 | 76 | 21 | 151 | 1.0 |

#### Machines

Means over the load, for all of a machine's processes.

| name | role | cores busy | cores stolen | disk busy | MB/s sent |
|---|--:|--:|--:|--:|--:|
| gateway-0 | gateway | 1.2 | 0.1 | 0.0% | 19.4 |
| gateway-1 | gateway | 1.3 | 0.2 | 0.0% | 19.4 |
| gateway-2 | gateway | 1.7 | 0.3 | 0.0% | 18.5 |
| load | load | 2.0 | 1.2 | 0.0% | 31 |
| log-0 | log | 0.9 | 1.5 | 35% | 0.2 |
| log-1 | log | 1.1 | 0.7 | 30% | 0.3 |
| log-2 | log | 1.7 | 0.0 | 29% | 53 |
| worker-0 | worker | 1.6 | 1.1 | 0.0% | 16.4 |
| worker-1 | worker | 2.4 | 0.8 | 0.0% | 44 |
| worker-2 | worker | 1.4 | 0.8 | 0.0% | 16.5 |
| worker-3 | worker | 2.3 | 0.2 | 0.0% | 43 |
| worker-4 | worker | 1.7 | 1.1 | 0.0% | 24 |
| worker-5 | worker | 2.2 | 0.9 | 0.0% | 33 |
| worker-6 | worker | 1.7 | 2.5 | 0.0% | 9.7 |
| worker-7 | worker | 2.3 | 1.3 | 0.0% | 40 |
| worker-8 | worker | 1.8 | 4.1 | 0.0% | 4.7 |
| worker-9 | worker | 1.7 | 1.9 | 0.0% | 18.3 |
| worker-10 | worker | 1.7 | 3.4 | 0.0% | 4.6 |
| worker-11 | worker | 1.6 | 2.7 | 0.0% | 4.7 |

## With three steps, and a leader that moves

The questions for the same 25 machines, and a second one for the load:

1. What are the sale's p50 and p99 now, in turns with b852ea0f, and what makes the slowest 1%?
2. What are they with all 96 workers as owners, and at 1,000,000 calls a second?
3. How long do commits pause when an owner's machine goes silent, and when a zone does?

They took 59 core-hours. Commit 5f24c6cf and b852ea0f were release builds, with the small state above, and the new one ran first in each turn. [The earlier figures](earlier-figures-at-scale.md#the-sale-beside-the-limit) have every run.

| p50 / p99, ms | b852ea0f | 5f24c6cf | its lowest limit | p99 of its median 50 ms | cores stolen from the load's machine |
|---|--:|--:|--:|--:|--:|
| first turn | 169 / **540** | 41 / **287** | 6.3 / 24 | 53 | 0.5 |
| second | 243 / **687** | 50 / **402** | 7.1 / 33 | 69 | 3.3 |
| third | 237 / **1,629** | 53 / **148** | 9.6 / 39 | 77 | 3.3 |

**The p99 is 4 to 12 times the limit, and no better than that of 2f9d6a5f above,** which ran on other machines. The p50 is 6 to 7 times the limit.
The load's machine was noisy in two turns. In those the mean call took 18 ms longer at the client than in the gateways. We had taken the quieter of two before the first run.

### What stands in the way

1. **Owners are chosen while the cluster is idle, and a host's noise shows only under load.** In the first two runs, one of the four lost three cores as soon as the load began, and epochs took 50 ms.
   It was replaced after 1.2 and 1.9 s, because [a handover must first be worth its pause](when-to-hand-over.md). Those seconds had a p99 of 470 to 1,100 ms, and they are more than 1% of a run. In the first run no later second passed 144 ms.
   A machine that is this late should go within a few epochs, and what a machine did under the last load should count for more than its idle pings.
2. **A handover still costs more than the p99 allows.** Its first epoch took 114 to 141 ms, and the calls around it 440 to 570. That includes the backlog that the late owner had left. We did not split that epoch.
3. **A quiet stretch only just misses the target.** The first run's median 50 ms had a p99 of 53 ms, or 2.2 times its limit. A typical call spent 10 ms reaching an epoch, 14 in it, and 10 waiting for its cut.
   [Half of a step is wake-ups within a machine, and three steps take as long as four did](messages.md). The engines computed for 14% of their time.
4. **The owners can widen at 250,000 calls a second, and then stay wide.** In two of six such runs they went to nine machines in the load's first 0.2 s. Epochs then took 19 to 30 ms, against 13 to 16 on four.
   We suspect that the opening burst looks like strain. Up to three more handovers followed, since any of nine machines can turn late.
5. **With all 96 workers as owners, the noisiest machine decides,** as it did in b852ea0f. That run took 132 / 1,161 ms, with a median epoch of 53 ms and an owner that lost 2.8 cores.

**At 1,000,000 calls a second** the owners widened to nine machines at once, and their median epoch took 39 ms. But the typical call waited 103 ms for its cut. The log's leader sent about 210 MB a second through one tunnel, whose one thread carried no more than 390 on the load's machine.
In a run of an earlier build, parts left 60 ms after their epochs, which they do only while their input is not yet back from the log. Refusals then add retries.
After 7.5 s the owners took in the three late machines too, and epochs took 144 ms. So input should move off the one leader, and late machines should stay out.

**A silent machine** was one of nine owners. It was evicted, without a handover first, 171 ms after it was last heard, in two views. Commits paused for 454 ms, against the aim of 200. The eviction made all 88 other workers owners for 5 s.

**A silent zone** had the log's leader, a gateway and two of the four owners. There were three pauses, against the aim of one of 400 ms:

| second | no epoch for, ms | why |
|---|--:|---|
| 24 | 887 | A handover was proposed after about 0.15 s, but the log had a new leader only after 0.85. The heirs then needed 8 ms. |
| 31 | 926 | The zone's eviction redid 426 epochs from the log, which is nearly all since the handover. So some new owner's copy had not followed them. |
| 35 | 1,204 | A handover's heirs were still recovering when the next view replaced it. We did not find out why. |

The 18,583 calls that lost their connection were sent again. The zone's workers had not rejoined 20 s after it was back, when the run ended.

The tables are those of the first turn.

#### Single calls

From a call's arrival in its gateway. The last two columns add up. At the client, the mean was 52 ms.

| stage, ms | median | mean | slowest 1% |
|---|--:|--:|--:|
| gateway | 0.1 | 0.3 | 0.4 |
| append_wait | 0.5 | 0.5 | 0.7 |
| input_append | 4.7 | 4.5 | 8.2 |
| input_read | 0.2 | 0.9 | 47 |
| epoch_wait | 4.4 | 7.5 | 54 |
| deferred | 0.0 | 0.2 | 16.9 |
| step_1 | 7.4 | 9.5 | 34 |
| step_2 | 2.8 | 4.5 | 53 |
| step_3 | 2.9 | 4.0 | 22 |
| step_4 | 0.0 | 0.1 | 3.4 |
| apply | 0.5 | 0.6 | 3.0 |
| cut_append | 10.3 | 12.4 | 64 |
| reply | 1.2 | 1.6 | 11.7 |
| total | 37 | 46 | 319 |

#### Phases of an epoch

When half, 90% and the last of the machines had finished, since the first worker began the epoch. The first four figures are medians over 2013 epochs, and the others are means over the longest 1%. The mean epoch had 32 workers on 4.0 machines.

| phase, ms | half | 90% | last | tail | longest 1%: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|
| begun | 1.0 | 1.4 | 2.5 | 0.7 | 3.8 | 5.3 | 10.9 |
| step 1 sent | 2.6 | 3.3 | 5.5 | 1.9 | 9.1 | 12.9 | 22 |
| step 1 delivered | 7.6 | 7.9 | 8.6 | 0.3 | 31 | 33 | 38 |
| step 2 sent | 8.0 | 8.3 | 9.2 | 0.4 | 35 | 40 | 47 |
| step 2 delivered | 10.5 | 10.7 | 11.6 | 0.5 | 52 | 53 | 57 |
| step 3 sent | 10.7 | 11.0 | 12.1 | 0.7 | 53 | 56 | 62 |
| step 3 delivered | 13.9 | 14.3 | 15.1 | 0.6 | 67 | 69 | 72 |
| applied | 14.5 | 14.9 | 15.9 | 0.7 | 71 | 72 | 76 |
| cut queued for the log | 14.7 | 15.1 | 16.3 | 0.8 | 71 | 73 | 78 |
| cut read | 25 | 25 | 27 | 1.3 | 103 | 105 | 111 |

#### What the owners' engine threads did

Until 90% had sent each step or applied the epoch, and from then until the last had. Those tails were 39% of the time.

| share of their time | up to 90% | in the tails |
|---|--:|--:|
| computing | 13.8% | 7.0% |
| receiving frames, input and feeds | 3.2% | 2.4% |
| sending frames and replies | 2.2% | 1.0% |
| blocked: disk, page fault or lock | 0.3% | 0.2% |
| runnable, but without a core | 5.5% | 5.0% |
| waiting for its own machine to send | 17.0% | 18.3% |
| waiting for another machine to send | 9.2% | 63% |
| waiting for frames on the wire, and for their reader to wake | 42% | 1.4% |
| waiting for its hub to hand them out, and to wake | 6.7% | 1.2% |
| waiting for the next epoch | 0.0% | 0.0% |

#### Why the last ones were last

How far the last to send in a step was behind the mean, and what it had more of.

| ms | mean step | worst 1% |
|---|--:|--:|
| it read the step before's frames later | 0.3 | 2.8 |
| its busiest thread ran for longer | 0.3 | 2.0 |
| a thread of its was blocked or had no core | 0.7 | 6.4 |
| its threads slept for longer, or woke later | 0.3 | 1.6 |
| **behind by** | 1.5 | 12.7 |

#### Who was last

Its work is the transactions and visits that it ran, against the mean owner's. Cores are stolen by its host, here while it was an owner.

| name | owner in | last in | by, ms | its work | cores stolen |
|---|--:|--:|--:|--:|--:|
| worker-0 | 99% | 62% | 2.0 | 1.00 | 1.8 |
| worker-3 | 99% | 15.0% | 0.8 | 1.00 | 0.3 |
| worker-8 | 100% | 12.5% | 0.6 | 0.97 | 0.1 |
| worker-6 | 99% | 9.6% | 0.6 | 1.03 | 0.1 |
| worker-1 | 1.1% | 0.5% | 5.4 | 1.00 | 2.7 |
| worker-2 | 1.1% | 0.4% | 7.6 | 1.00 | 3.1 |
| worker-4 | 1.1% | 0.2% | 3.2 | 1.03 | 0.7 |
| worker-10 | 0.0% | 0.0% |  |  |  |
| worker-11 | 0.0% | 0.0% |  |  |  |
| worker-5 | 0.0% | 0.0% |  |  |  |
| worker-7 | 0.0% | 0.0% |  |  |  |
| worker-9 | 0.0% | 0.0% |  |  |  |

#### Views

A pause lasts from the last epoch of one view to the first new epoch of the next.

| view | from second | workers | machines | epochs | pause, ms | first epoch | median | longest | most cores stolen from an owner |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 | 0.0 | 32 | 4 | 22 |  | 50 | 46 | 171 | 3.1 |
| 4 | 1.2 | 32 | 4 | 1991 | 74 | 141 | 15.8 | 141 | 1.8 |

#### The slowest moments

The stretches whose p99 was furthest above the whole run's, and what happened while their calls were under way.

| second | new views | p50, ms | p99 | longest epoch | longest wait for a cut | cores stolen: worst owner | log | gateways | load |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.0 to 0.2 |  | 303 | 465 | 123 | 45 | 2.7 | 1.0, 0.1, 0.0 | 0.1, 0.0, 2.2 | 0.7 |
| 0.8 to 1.0 |  | 293 | 330 | 171 | 68 | 3.7 | 0.3, 0.1, 0.0 | 0.1, 0.0, 2.2 | 0.5 |
| 1.0 to 1.3 | 4 | 393 | 477 | 171 | 70 | 3.0 | 0.1, 0.1, 0.0 | 0.1, 0.0, 2.2 | 0.3 |

#### Machines

Means over the load, for all of a machine's processes.

| name | role | cores busy | cores stolen | disk busy | MB/s sent | TCP packets a second | resent |
|---|--:|--:|--:|--:|--:|--:|--:|
| gateway-0 | gateway | 1.6 | 0.1 | 0.0% | 30 | 83697 | 3.6 |
| gateway-1 | gateway | 1.6 | 0.0 | 0.0% | 29 | 83503 | 4.5 |
| gateway-2 | gateway | 0.6 | 2.2 | 0.0% | 0.4 | 16102 | 30 |
| load | load | 1.5 | 0.5 | 0.0% | 31 | 59996 | 0.1 |
| log-0 | log | 0.7 | 0.5 | 22% | 0.2 | 10729 | 1.5 |
| log-1 | log | 0.6 | 0.1 | 13.6% | 0.2 | 11335 | 1.8 |
| log-2 | log | 1.8 | 0.1 | 32% | 64 | 126334 | 6.8 |
| worker-0 | worker | 3.1 | 1.7 | 0.0% | 34 | 68019 | 6.5 |
| worker-1 | worker | 1.3 | 1.0 | 0.0% | 6.5 | 22508 | 5.5 |
| worker-2 | worker | 1.6 | 2.6 | 0.0% | 6.5 | 22116 | 10.4 |
| worker-3 | worker | 2.6 | 0.3 | 0.0% | 34 | 67630 | 7.6 |
| worker-4 | worker | 1.1 | 0.4 | 0.0% | 6.1 | 22322 | 4.0 |
| worker-5 | worker | 1.3 | 0.5 | 0.0% | 5.5 | 20742 | 5.2 |
| worker-6 | worker | 2.2 | 0.1 | 0.0% | 35 | 68844 | 6.5 |
| worker-7 | worker | 1.4 | 2.0 | 0.0% | 5.1 | 20132 | 10.1 |
| worker-8 | worker | 2.4 | 0.1 | 0.0% | 34 | 69734 | 5.1 |
| worker-9 | worker | 1.1 | 0.3 | 0.0% | 4.8 | 20266 | 5.0 |
| worker-10 | worker | 1.6 | 2.5 | 0.0% | 4.5 | 19315 | 6.4 |
| worker-11 | worker | 1.6 | 2.8 | 0.0% | 4.7 | 19749 | 16.1 |

## With the changes for episodes and for a million calls

The questions for the same 26 machines. Loopback has neither their noise nor their cost of a message.

1. What is the sale's p99 with [those](tail-episodes.md) [changes](million.md) together, and what causes each episode of its slowest 1%?
2. What binds at 1,000,000 calls a second now?
3. How long do commits pause for a silent owner, and for a silent zone?
4. What does each of the next changes gain by itself, in turns with the commit before them?

They took four clusters and 125 core-hours. The builds lack link-time optimization, and every check passed. Each run had 250,000 calls a second for 30 s, unless the row says otherwise.
The limit was measured on all twelve machines of workers, and then on the last owners alone. Noisy standbys raise the first.

| cluster | build | p50 / p99, ms | p99 of its median 100 ms | the limit's lowest p99: all | owners | handovers |
|--:|---|--:|--:|--:|--:|--:|
| 1 | ce73e74d | 44 / **121** | 61 | 28 | 13 | 1 |
| 1 | ce73e74d | 49 / **130** | 67 | 20 | 11 | 1 |
| 1 | ce73e74d | 38 / **142** | 52 | 21 | 11 | 2 |
| 2 | ce73e74d | 40 / **71** | 54 | 116 | 71 | 0 |
| 2 | a quicker choice of owners | 51 / **123** | 65 | 15 | 12 | 2 |
| 2 | the same | 46 / **100** | 60 | 130 | 54 | 1 |
| 2 | [outputs to the followers](outputs-to-followers.md), which widened to ten machines at 19 s | 67 / **271** | 90 | 87 | 57 | 10 |
| 2 | the same, on four | 49 / **151** | 65 | 97 | 82 | 2 |
| 2 | switches in [the steps](steps.md), for 60 s | 49 / **218** | 66 | 24 | 12 | 6 |
| 2 | the same | 46 / **100** | 62 | 133 | 154 | 0 |
| 3 | more such switches, for 60 s, on ten or eleven machines | 51 / **155** | 69 | 17 | 9 | 5 |
| 3 | switches in the cut's way, for 60 s | 36 / **64** | 50 | 15 | 14 | 0 |
| 3 | the choice of owners as it landed | 36 / **72** | 51 | 44 | 29 | 0 |

Two more runs of switches had only four machines of workers to choose from, and took 91 / 250 and 53 / 132 ms.
**Whole runs differ by more than any of these changes gains,** so the entries of the changes take their figures from switches within a run. The second cluster had older processors, and something in it stalled for over 100 ms again and again.

### What made the slowest 1%

1. **An owner that loses two cores or more.** This gave the highest p50 of each of the first three runs. Epochs took 50 to 84 ms for 0.3 to 0.5 s before the handover, whose own pause was 18 and 78 ms in the two that we could measure.
2. **Checkpoints.** They come every 3.2 s. In eight runs of the first two clusters, epochs were longer for about 0.6 s from each, by 15 to 65% in the worst 0.2 s. Two episodes with epochs of 58 ms had no other cause that we could see.
   Most of the extra time came before the first step's frames left. In the third cluster's two runs without a handover, the effect was at most 2 to 3 ms. We did not find out whether the encoding or the upload does it.
3. **A load's first half second.** The owners were chosen while idle, and the first checkpoint begins then too.
4. **A few calls wait for 0.9 s in any backlog,** between their append and their epoch. We infer from the figure that late records give way to newer ones, which is meant for overload.

### Faults

| | ce73e74d: pause, ms | p99 of the run | with the new choice of owners: pause | longest time without a commit | p99 of the run |
|---|--:|--:|--:|--:|--:|
| An owner's machine goes silent for 11 or 12 s. | 302 | 672 | 86 | 212 | 273 |
| A zone with three of the four owners does, for 11 or 15 s. | 287 | 415 | 107 | 173 | 259 |

At ce73e74d each took four views, and made all other workers owners for a moment. Now each takes one handover, and one eviction 6 s later. Neither zone had the log's leader.
In ce73e74d's run with the zone, a few calls took up to 48 s while the store was degraded. We infer that they waited for a check of their IDs.

The logs also showed a bug. A worker that had been the first owner went on cleaning the store after a handover, by an old checkpoint, every 5 s. That is fixed.

### Higher rates

| calls a second, for 12 s | build | p50 / p99, ms | refused at first | what the log's leaders sent, MB/s |
|--:|---|--:|--:|--:|
| 1,000,000 | ce73e74d | 3,219 / 14,918 | 9.6M | 127 |
| 600,000 | ce73e74d, in the second cluster | 653 / 4,915 | 3.0M | 123 |
| 600,000 | outputs to the followers | 297 / 1,825 | 85,000 | 49 |

At 1,000,000 a second the log no longer bound. The owners widened after 0.6 s, changed eight more times, and took 134 to 235 ms for an epoch at first. One machine had 1.5 times the mean work.
The benchmark then sent each refused call again after 20 ms, until its machine sent 622 MB a second, and only 560,000 calls a second were answered. It now waits for 250 ms, as our clients do.

### What we got wrong

- **The table of views showed a pause of -175 ms.** If a handover replaces all four machines, no frame ties the two sets of clocks together, and the tool takes it that their traces began at once. It had started them one after another.

## With quick handovers, and outputs sent to the followers

Release builds of 2660dcc3 and b852ea0f took turns on a fifth set of machines, the old one first. [The benchmarks](earlier-figures-at-scale.md#its-short-sale) have the figures of both. Every check passed, and no call was refused.
The limit was measured for 3 s each time. The whole sale was loading on other VMs meanwhile, which may have shared their hosts. We copied programs to the machines during b852ea0f's first run, so that run may be too slow.

| | p50 / p99, ms | its lowest limit | times that | p99 of its median 100 ms | its slowest moment |
|---|--:|--:|--:|--:|---|
| first turn | 34 / **69** | 6.1 / 23 | 3.0 | 49 | None stood out. In the slowest eight, an owner lost 0.9 to 1.9 cores. |
| second | 30 / **94** | 5.3 / 33 | 2.9 | 43 | An owner lost 2.4 cores. For 0.5 s around its handover, the p99 was up to 287 ms. |
| third | 35 / **95** | 5.6 / 43 | 2.2 | 49 | The set-up had left nine machines as owners, for the first 0.5 s. The load's machine lost 3.2 cores then. |

**A typical moment now meets the target, and a whole run does not.** The limit's own p99 is loose, since it includes noisy gateways and replicas that the product avoids. The p50 is still 5.6 to 6.3 times the limit's.

### What stands in the way

1. **One bad owner in 30 s is more than 1% of the calls.** In the second run it cost half a second, although the handover paused for only 15 ms. The noise must first be seen, and then its backlog is run in epochs of 75 to 90 ms.
   To stay under 1%, all of that would have to end within 0.3 s. More machines would clear a backlog sooner, but make every other epoch slower.
2. **The typical call takes 27 ms, which leaves little room for any noise.** It spends 8 ms reaching an epoch, 9 in it and 9 waiting for its cut and its reply. That is three steps, a replicated append and half an epoch's wait, where the limit has one append.
   The engines computed for 17% of their time, and waited for the wire for 41%.
3. **Checkpoints lengthen epochs,** as above.

**At 1,000,000 calls a second** it answered 775,000. The owners stayed four for 1.5 s, and then changed six times among seven to nine machines. The median epoch of their longer views took 50 to 99 ms, and the typical call waited 97 ms for its cut.
No machine used over half of its cores, except the gateways with up to 2.9 of four. The log's leader sent only 68 MB a second, and each owner's machine up to 109. We did not find out what the cuts waited for.

The tables are those of the second turn.

#### Single calls

From a call's arrival in its gateway. The last two columns add up. At the client, the mean was 34 ms.

| stage, ms | median | mean | slowest 1% |
|---|--:|--:|--:|
| gateway | 0.1 | 0.3 | 0.4 |
| append_wait | 1.6 | 1.5 | 1.6 |
| input_append | 1.9 | 2.2 | 3.3 |
| input_read | 0.0 | 0.2 | 10.6 |
| epoch_wait | 4.8 | 5.8 | 29 |
| deferred | 0.0 | 0.0 | 0.7 |
| step_1 | 4.8 | 5.9 | 42 |
| step_2 | 1.8 | 2.2 | 10.1 |
| step_3 | 1.8 | 2.2 | 8.5 |
| step_4 | 0.0 | 0.0 | 3.8 |
| apply | 0.3 | 0.4 | 2.0 |
| cut_append | 7.9 | 8.7 | 32 |
| reply | 0.8 | 1.0 | 5.9 |
| total | 27 | 30 | 150 |

#### Phases of an epoch

When half, 90% and the last of the machines had finished, since the first worker began the epoch. The first four figures are medians over 3223 epochs, and the others are means over the longest 1%. The mean epoch had 32 workers on 4.0 machines.

| phase, ms | half | 90% | last | tail | longest 1%: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|
| begun | 0.6 | 0.8 | 1.4 | 0.5 | 1.5 | 2.1 | 5.9 |
| step 1 sent | 1.6 | 2.0 | 3.3 | 1.1 | 4.0 | 5.4 | 17.2 |
| step 1 delivered | 4.6 | 4.8 | 5.2 | 0.2 | 21 | 21 | 23 |
| step 2 sent | 5.0 | 5.2 | 5.7 | 0.3 | 22 | 22 | 25 |
| step 2 delivered | 6.5 | 6.7 | 7.1 | 0.2 | 27 | 27 | 29 |
| step 3 sent | 6.7 | 6.9 | 7.5 | 0.3 | 27 | 28 | 31 |
| step 3 delivered | 8.5 | 8.7 | 9.1 | 0.2 | 33 | 33 | 35 |
| applied | 9.1 | 9.4 | 10.0 | 0.4 | 35 | 35 | 39 |
| cut queued for the log | 9.3 | 9.6 | 10.3 | 0.5 | 35 | 35 | 39 |
| cut read | 17.6 | 17.8 | 18.7 | 0.6 | 49 | 49 | 53 |

#### What the owners' engine threads did

Until 90% had sent each step or applied the epoch, and from then until the last had. Those tails were 37% of the time.

| share of their time | up to 90% | in the tails |
|---|--:|--:|
| computing | 16.7% | 8.6% |
| receiving frames, input and feeds | 3.6% | 2.6% |
| sending frames and replies | 2.9% | 1.4% |
| blocked: disk, page fault or lock | 0.1% | 0.1% |
| runnable, but without a core | 3.3% | 3.5% |
| waiting for its own machine to send | 15.9% | 19.8% |
| waiting for another machine to send | 9.4% | 63% |
| waiting for frames on the wire, and for their reader to wake | 41% | 0.7% |
| waiting for its hub to hand them out, and to wake | 6.8% | 0.6% |
| waiting for the next epoch | 0.1% | 0.0% |

#### Why the last ones were last

How far the last to send in a step was behind the mean, and what it had more of.

| ms | mean step | worst 1% |
|---|--:|--:|
| it read the step before's frames later | 0.1 | 0.0 |
| its busiest thread ran for longer | 0.3 | 2.4 |
| a thread of its was blocked or had no core | 0.4 | 4.9 |
| its threads slept for longer, or woke later | 0.1 | 0.9 |
| **behind by** | 0.9 | 8.2 |

#### Who was last

Its work is the transactions and visits that it ran, against the mean owner's. Cores are stolen by its host, here while it was an owner.

| name | owner in | last in | by, ms | its work | cores stolen |
|---|--:|--:|--:|--:|--:|
| worker-3 | 73% | 45% | 1.4 | 1.03 | 0.1 |
| worker-6 | 100% | 20% | 0.6 | 1.00 | 0.1 |
| worker-2 | 100% | 16.3% | 0.6 | 1.03 | 0.1 |
| worker-10 | 100% | 13.9% | 0.6 | 0.94 | 0.1 |
| worker-5 | 27% | 4.9% | 0.6 | 1.03 | 0.2 |
| worker-0 | 0.0% | 0.0% |  |  |  |
| worker-9 | 0.0% | 0.0% |  |  |  |
| worker-1 | 0.0% | 0.0% |  |  |  |
| worker-4 | 0.0% | 0.0% |  |  |  |
| worker-7 | 0.0% | 0.0% |  |  |  |
| worker-8 | 0.0% | 0.0% |  |  |  |
| worker-11 | 0.0% | 0.0% |  |  |  |

#### Views

A pause lasts from the last epoch of one view to the first new epoch of the next.

| view | from second | workers | machines | epochs | pause, ms | first epoch | median | longest | most cores stolen from an owner |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 0.0 | 32 | 4 | 871 |  | 11.9 | 7.2 | 69 | 0.3 |
| 7 | 6.0 | 32 | 4 | 2352 | 14.6 | 75 | 10.9 | 90 | 0.1 |

#### The slowest moments

The stretches whose p99 was furthest above the whole run's, and what happened while their calls were under way.

| second | new views | p50, ms | p99 | longest epoch | longest wait for a cut | cores stolen: worst owner | log | gateways | load |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 5.8 to 6.3 | 7 | 197 | 287 | 90 | 34 | 2.4 | 0.2, 0.5, 0.2 | 0.0, 0.7, 0.0 | 0.0 |
| 6.4 to 6.6 |  | 75 | 97 | 46 | 19.6 | 0.4 | 0.2, 0.6, 0.2 | 0.1, 0.9, 0.0 | 0.0 |

#### Machines

Means over the load, for all of a machine's processes.

| name | role | cores busy | cores stolen | disk busy | MB/s sent | TCP packets a second | resent |
|---|--:|--:|--:|--:|--:|--:|--:|
| gateway-0 | gateway | 1.9 | 0.0 | 0.0% | 24 | 61566 | 1.1 |
| gateway-1 | gateway | 1.2 | 1.0 | 0.0% | 8.5 | 35298 | 2.0 |
| gateway-2 | gateway | 1.3 | 0.0 | 0.0% | 25 | 63637 | 1.2 |
| load | load | 1.3 | 0.0 | 0.0% | 31 | 59748 | 0.0 |
| log-0 | log | 0.9 | 0.2 | 22% | 0.3 | 13444 | 0.4 |
| log-1 | log | 0.8 | 0.3 | 21% | 0.3 | 13254 | 0.6 |
| log-2 | log | 1.5 | 0.3 | 26% | 29 | 84241 | 2.4 |
| worker-0 | worker | 1.2 | 0.3 | 0.0% | 5.1 | 22643 | 1.1 |
| worker-3 | worker | 3.7 | 0.2 | 0.0% | 37 | 62880 | 1.2 |
| worker-6 | worker | 2.6 | 0.1 | 0.0% | 45 | 74683 | 1.2 |
| worker-9 | worker | 1.5 | 1.1 | 0.0% | 4.8 | 22266 | 1.3 |
| worker-1 | worker | 1.7 | 2.5 | 0.0% | 5.0 | 22369 | 5.4 |
| worker-4 | worker | 1.5 | 0.6 | 0.0% | 5.3 | 22911 | 0.9 |
| worker-7 | worker | 1.4 | 0.2 | 0.0% | 5.3 | 22840 | 0.5 |
| worker-10 | worker | 2.5 | 0.1 | 0.0% | 42 | 72718 | 1.1 |
| worker-2 | worker | 2.8 | 0.1 | 0.0% | 46 | 77539 | 0.6 |
| worker-5 | worker | 1.5 | 0.7 | 0.0% | 13.7 | 34842 | 2.4 |
| worker-8 | worker | 1.5 | 1.8 | 0.0% | 4.8 | 22227 | 5.4 |
| worker-11 | worker | 1.3 | 0.2 | 0.0% | 4.9 | 22699 | 1.0 |

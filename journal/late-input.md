# Why the whole sale was slower than a short one

## The problem

Between its faults, [the whole sale](whole-sale.md#where-the-time-went) had a p50 of 79 ms at 55,000 calls a second and 151 at the peak. Short sales had 34. Parts of cuts left 11 ms after their epochs, against 0.3.
We suspected its 74M rows and 300 GB: work that grows with the state, rows that move to the disk, or a limit that had locked into a slow state. **All those guesses were wrong.**

## It was the hosts

We fitted the p50 of each quarter second to the cores that the hosts took just then, by least absolute errors. Faults and the moments around handovers are left out.

| ms of p50 for each core that was stolen from | at 55,000 a second | the mean cores | at 250,000 | the mean cores |
|---|--:|--:|--:|--:|
| the worst owner | 15 | 2.2 | 30 | 1.6 |
| the other three together | 2 | 1.7 | 10 | 1.1 |
| the log's best replica | 12 | 0.25 | 31 | 0.13 |
| its second best | 6 | 1.0 | 7 | 0.9 |
| **the p50 with none stolen anywhere** | **20** | | **44** | |

The fit also has the gateways, the load's machine and the owners' bytes, and explains half of the variance. The peaks are only 231 samples.

- **A part waits until its input is in the log.** In most of the 30 traced seconds, all three replicas lost two cores of four. An append of input then took 20 to 29 ms, which is longer than an epoch. It took 2.9 ms in the same run while two replicas were quiet.
- **The state costs little.** An engine computed for about a quarter longer for each call than in short runs, on other machines. A handover's recovery took as long as with a small state.
- **A run on quiet hosts agrees.** With the same 300 GB, 10 s at each rate had a p50 and p99 of 29 and 56 ms.

But the noise set off four things that are ours.

## Late input went to every worker

At second 141 the p50 was 1.6 s, with no fault. The log's leader sent 127 MB in that second, against 25 in others, and then 98, 92 and 43 MB in three more bursts. After the frozen leader, its successor sent 60. The workers counted late records each time.

A previewed record that is 100 ms late [goes into its cut](previews.md#late-records-go-into-the-cut). So any stall of the log puts up to a megabyte into the next cuts. Each of the 84 spokes had those from its hub, and was also sent them as a slow reader.
That filled the leader's link, more records were late, and it began again.

| option | |
|---|---|
| Wait longer while the whole log is silent | Not built. An election loses appends, which must go into the cut anyway. |
| Compress late records | Not built. It changes a stored format. |
| A slow reader tells the log how far its worker is | Not built. It would save the bytes too, but needs a new message in both directions. |
| **Slow readers take turns for batches of over 64 kB, at 32 MB/s in all** | Chosen. |

Hubs, gateways and coordinators still get such a cut at once, which is a sixth of the copies. A view can now reach a slow reader seconds late, behind a large cut. Its worker has it from the hub, and reads quickly if that falls silent.

We stopped the log for 200 ms every 4 s, and one build used the turns after every other stop. These are medians of six stops each way, over the 2 s from each. The builds lack link-time optimization.

| without the turns, and with them | MB that the log sent in the first 0.3 s | the worst p99, ms | the mean p50 |
|---|--:|--:|--:|
| 96 workers on one quiet machine at 150,000 calls a second, with a lone log behind a link of 1 Gbit/s | 32, **17** | 420, **342** | 97, **81** |
| 96 workers on noisy virtual machines at 250,000, with all three replicas stopped | not recorded | 478, 448 | 125, 119 |

Those machines confirm the cause. Their leader sent about 45 MB in 2 s, and 132 to 149 in the 2 s of a stop. With the turns it sent 94 to 99, and the rest in the next 2 s.
**On the virtual machines the gain is within the noise,** and no stop led to a second burst of latency there. On the one machine one stop did, without the turns. So we have shown the smaller burst, and not that it ends episodes like that of second 141.

## The log's lead moved for nothing

That stall was a [transfer of the lead](best-leader.md), between replicas whose round trips were 19, 26 and 20 ms. Another followed 18 s later, with 29, 21 and 26.
Neither made appends quicker, and the samples of 2 s before and after show no better replica. The run's other two transfers before second 400 followed differences that lasted.

A transfer takes about seven round trips, which was 110 to 170 ms there. So a leader must now be late for a hundred of the shortest round trip, if that is over half a second. Those two would have needed 2 s.
Nothing changes below 5 ms. It has a unit test, and no measurement.

## A few waiting calls widened the owners

In the quiet run with reads of cold profiles, four owners' machines became ten, 0.8 s into a peak. The p50 had been 61 ms. It was then 150 to 390 for over a second, through three more handovers, and 55 to 90 afterwards.

[An epoch counted as backlogged](how-many-owners.md) if one call waited or was refused, or if a gateway had lately seen one shed. Beside a function that the store holds back, that is every epoch. Coordinators do not log which rule fired, so this cause is an inference.
A backlog must now have a sixteenth as many calls as the epoch ran, and a gateway's word needs a call that has waited for 80 ms. Long epochs and busy engines widen the owners as before.

With it, 1,000,000 calls a second still widened the owners, though only after 5.7 s on very noisy hosts. We have no run of those hosts without it.

## Strained owners could not widen

In a rehearsal with profiles in use, one peak collapsed with no fault, and 1.6M calls were refused. Two of the four owners lost 2 to 3 cores, and epochs took 250 to 500 ms for ten seconds. Each machine sent at most 68 MB/s, and its engines were a seventh busy.

- **Their teammates were late too,** and a late machine joined only if the engines were three quarters busy. But one that is no later than the owners slows no step further, and takes half of a load.
  So while a strain is remembered, each team keeps two owners, unless the second is clearly later than the strained owners were, or over 30 ms late.
- **Both teammates of the worst owner were resting,** after a failed turn each. It stayed for 11 s with 3.1 cores stolen, while they came down to about one. Strain now ends all rests.

Each has a test among the coordinators' scenarios. **Neither has run on virtual machines.**
They would not have saved a second rehearsal, in which all three machines of one team lost 3 to 5 cores. Its handovers came every second or two, and each began the search for strain anew.

## Is each handover worth it?

Of that sale's handovers, 64 replaced one machine outside the worst faults. These are the mean cores that their hosts took:

| | 3 to 0.5 s before | the last 0.5 s | 1 to 3 s after | 3 to 10 s after |
|---|--:|--:|--:|--:|
| the owner | 1.8 | 2.7 | 2.0 | 1.8 |
| its heir | 1.4 | 1.3 | 1.7 | 1.5 |

Owning costs a machine about 0.35 more, so a handover gained about 0.6 cores. Nearly half went to an heir that was already losing 1.4 or more.

We replayed the recorded steal through other rules. Each quarter second got the latencies that the run had with such owners, or those around its handovers. A rule hands over once the owner's excess over its heir, less a margin, adds up to a debt.

| margin, cores | debt, core-seconds | handovers | p50 / p90 / p99, ms |
|--:|--:|--:|--:|
| the product's choices | | 64 | 69 / 135 / 346 |
| 0.5 | 0.3 | 69 | 64 / 125 / 346 |
| 0.5 more than the heir loses | 0.3 | 39 | 67 / 130 / 320 |
| 1 | 1 | 29 | 67 / 125 / 296 |
| 1 | 3 | 17 | 69 / 130 / 284 |
| never | | 0 | 99 / 185 / 296 |

**Handovers gain a third of the p50, and nothing of the p99.** A quarter as many would gain 18% of it. But the model charges each handover with the stall that caused it, and [a longer debt has lost on real machines](when-to-hand-over.md). So we left the rule as it is.

## The heirs' trial of functions

[A new function's trial](episodes.md#a-handover) now counts its runs in the step too. With 50 calls in each epoch, it ends after 3 epochs instead of 128. An heir's engines had been blocked for 0.2 to 1.4 ms in each of those. We have no trace of a handover with it to show that gone.

## Wandering noise

[The twelve pretended machines](quick-handovers.md#what-it-gains) ran again with all these changes, on a quiet host and with a store in memory. These are three seeds:

| | | aim |
|---|--:|--:|
| p50 against quiet | 0.9, 1.0, 1.0 | 1.3 |
| p99 against quiet | 2.1, 2.6, 1.8 | 2 |
| longest gap for a frozen owner, ms | 86, 80, 79 | 60 |

**Both misses remain.** Each run had eight or nine handovers in its minute. A silence must last over 30 ms to count, and the append, the recovery, an epoch and its cut follow.

## What stands in the way

1. **A team whose three machines are all noisy,** and a log whose replicas are. The worst owner lost 2.2 cores on average, after the best choice that its team had. Only a copy on a fourth machine would help.
2. **A handover under 250,000 calls a second delays the calls of about 0.4 s,** which is over 1% of a short run. In two traces an epoch took 0.5 to 0.6 times as long as its calls had taken to arrive, so a backlog only halves with each.
   Its opening took 2 to 14 ms. Gateways send again only calls that have run without a reply. We found no part to shorten without a new protocol.
3. **Nothing of the old rules for slow workers is dead.** [The relief is gone](no-relief.md). CPU probes still find a slow worker where there are no teams, and the tests of the store find a keeper that cannot save, which no handover mends.

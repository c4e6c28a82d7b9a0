# The mix in overload, and an epoch's size

## The problem

Functions get equal time, so an overloaded TPC-C lost most NewOrders and no Payments. [Weights at the readers](placement.md#the-mix-in-overload-tried-and-not-kept) had not cured that.
An epoch's time was also divided by the square of a call's runs. But TPC-C takes two runs in an epoch of any size, and a cold shop reruns each first read of a show. Both got small epochs for nothing.

## The mix

At one moment, a dear function in a mix looks just like a flood beside bystanders. So we built no rule without a memory: shares by calls, or by demand, would let a flood starve the others.
The earlier attempt had its memory at the readers, which do not see what gateways refuse, and it needed a least weight for new functions.

Now the gateway compares each function's offered rate with its own median. Those that have grown like a throttled function are limited to the same part of their calls. All others are left alone, so no least weight is needed.
Those refusals are not reported to workers, which would take them for a flood. In the gateways' test bed, two functions that cost 4 and 1 each get 18,000 calls a second at 1.25 to 3.5 times the capacity.

## The size

If conflicts grow with the square of an epoch's calls, most calls finish when the conflicts take as long as the epoch's fixed wait. So an epoch's work is that wait, divided by the part of the runs that a smaller epoch would spare.
Epochs that leave no queue show how many runs cannot be spared. The other design always takes the largest epoch allowed.

Commit c209ffdb has all three rules, and `xtask/sizes.py`. These are three runs on a 32-core VM, whose host was busy during part of the second. The smaller clusters ran side by side, on ten cores each.
Both new columns include the rule for the mix. We did not time the two apart, but the shop and the transfers have no past to compare with, so only the size acts there.

| | before | by spared runs, kept | always largest |
|---|---|---|---|
| TPC-C, 100 warehouses, 120,000 offered: % of NewOrders refused | 77, 75, 68 | 56, 59, 64 | |
| % of Payments refused | 4, 4, 1 | 53, 54, 55 | |
| thousands of NewOrders committed in the run | 78, 82, 106 | 148, 138, 122 | |
| thousands of commits a second, of any kind | 75, 75, 80 | 51, 48, 44 | |
| one warehouse, 20,000 offered: % of NewOrders refused | 45, 42, 44 | 31, 34, 39 | 22, 30, 34 |
| % of Payments refused | 0, 0, 0 | 28, 30, 34 | 15, 22, 27 |
| thousands of NewOrders committed | 31, 33, 31 | 39, 38, 35 | 44, 40, 38 |
| p99 of the overload's first second, ms | 238, 213, 201 | 206, 196, 297 | 324, 302, 314 |
| worst p99 of its last three seconds | 105, 105, 102 | 103, 103, 105 | 140, 150, 140 |
| skewed, tight transfers: thousands a second | 152, 138, 132 | 147, 134, 134 | 141, 146, 142 |
| their p99 | 193, 194, 198 | 198, 203, 205 | 245, 249, 237 |
| the shop, cold, 20 workers, 50,000 offered: p99 | 3,625, 1,149, 4,000 | 2,705, 192, 1,971 | |
| the same in its fourth second | 426, 68, 479 | 159, 58, 85 | |

The largest epochs finish 5 to 13% more NewOrders with one warehouse, for a p99 that is a fifth to a half higher. We kept the lower latency.

## Goodput beyond capacity

[An earlier measurement](gateway-cost.md#overload-a-miss) shared eight cores between the cluster and its load. Here the sale on three workers got 230,000 and then, on a new cluster, 700,000 calls a second, which is five times its capacity.
The first gave 134,000 to 140,000 commits a second. It is itself an overload, and we did not search for a better rate.

| | goodput at 700,000, against that |
|---|---|
| all on eight cores | 90, **45**, 90% |
| the generator on cores of its own | 104, **52**, 103% |
| the gateways too | 97, **79**, 103% |

So on a quiet host the loss is the generator's CPU time. A refusal was not made cheaper: an offered call still costs the connections 1.2 to 1.7 µs.

## An independent check

Three Python workers got a flood of one function or of two, beside bystanders whose calls came at random: singly, or in six batches of 40 a second. No bystander starved, even when it began together with two floods.
But **the steady sender of batches lost 3 and 4% of its calls** in two of four runs, and none before this change. The margin for chance assumed single calls, so three batches in one window counted as growth.
The margin now comes from how much the function's own rate has varied between neighbouring windows. Its plain variance would count the overload's unnoticed beginning as noise.
The price is that a function with uneven traffic must grow more before it keeps the mix. We have not measured TPC-C again.

A bystander that began with two floods lost 5 of 1,156 calls in one of three runs, on a starved machine. [K69](bugs/K69.md) has the likely cause.

### Large batches beside a flood

The check also found that workers shed a modest function's large batches. In the test bed, two batches of 400 a second need under 1% of the cluster, yet 1,467 of their calls were refused in five seconds.
A reader called a flow heavy by the length of its queue alone. A batch lands on one reader, where a throttled flood's queue is short.

Now a queue counts only if its function's rate is at least a quarter of the highest. We tried two measures of that rate. These are the batches' refused calls in five runs together, beside a flood of 1.4 times the capacity, and of ten times:

| batches | by the reader's own rates | by the cluster's time on each function (chosen) |
|---|--:|--:|
| 400, twice a second | 105 and 0 | 0 and 0 |
| 1,000, twice a second | 21,902 and 2,865 | 0 and 0 |
| 4,000, every two seconds | 18,504 and 12,928 | 0 and 0 |

The first passed the failing test, but a few batches are a high rate for one reader of eight. Every worker already hears the cluster's costs, so the second needs no message. The test bed's figures for goodput and latency did not change.

Two queues count whatever their rate. One is the longest so far, since the limit on a flood lowers its rate. The other has a call that has waited for 1.75 s, since calls that never run have no rate.
So a batch that takes longer than that at its reader's fair share can still be shed. No test covers that bound.

Three Python workers then got batches of 400 or 1,000 twice a second, beside a flood of 2.5 times their capacity. None of 57,600 such calls was refused in four runs. But the old rule refused none there either, so only the test bed shows the gain.

An independent check read the rule that spares a quiet function's batches, and found no fault. Its test keeps the earlier cases and assertions. That check ran no load.

## What it leaves

- **A load that begins above capacity keeps no mix**, since it cannot be told from a flood that begins together with its bystanders.
- At ten times the capacity, the test bed kept the mix but served only 60% as much in the third and fourth second. We suspect that workers still take the first second's queue for a flood.
- The cold shop still misses 100 ms by far, so the size was only one cause. Its collapse in overload [had another](retries-as-demand.md).
- At 3.5 times the capacity, the test bed's fast cluster has a p99 of 322 ms in the first second. We blamed the removal of `work_per_wait` and put it back, which changed only the tenfold case, from 243 to 178 ms.
- **The code is longer**, by about 190 lines. `Admission` gathers the reasons to stop input, but none of them went. The readers' own limit on shedding did, since their limit on bytes already bounds it.
  Two of 24 tuning values are now multiples of others, and the mix has two new constants.

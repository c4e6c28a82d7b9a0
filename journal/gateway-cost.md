# A cheaper gateway and load generator

## The problem

At a million calls a second, each microsecond of a call is a core. The gateways and the generator took about six, on the machine that the workers need.
[On separate machines](separate-machines.md), a call also took 15 to 17 ms from its gateway to a worker. And beyond capacity, goodput should stay at 90% of the best.

**The roofline**, by arithmetic. A purchase is a line of about 110 bytes, 60 in the log, and a reply of 120. Reading the line and its arguments takes 0.1 µs, three short hashes 0.02,
compression 0.15, writing the reply 0.05, and the kernel's copies 0.05. That is about 0.4 µs for the gateway, and 0.3 for the generator. Neither includes a wake-up.

## What changed

- **A scanner for plain JSON.** `serde_json` was the largest part of both profiles, so we reversed [an earlier decision](gateway.md). The scanner takes only valid JSON without
  escapes or exponents, and all other text still goes to `serde_json`. Tests compare the two on every short text, and on every small mutation of a reply, so the generator's check is as strict.
  Its first version found each name's end and then matched it, and that loop led the profile. Names are now compared as constants.
- **Strings are searched eight bytes at a time**, also for the canonical form, and a short integer is copied as it is.
- **A refusal parses its line once**, where it parsed it again for the ID. It reads no clock, and writes no counter that threads share.
- **The dispatcher works once for each submission** where it worked for each reply: its age, its stage times and the counters.
- **The generator finds a reply's call by arithmetic**, where a binary search over large entries missed the cache.
- **Records leave three times as often on the embedded log.** Their spacing of half an append, and at least 2 ms, was made for Kafka's fsyncs. This log shares one fsync among all appends,
  so the spacing is now a sixth, and at least 0.5 ms. Without any, all eight shards would be busy at once, and later calls would wait for a whole append.
- **A preview leaves before its record is compressed**, and before the dispatcher turns to replies.

## What it gave

`xtask/gateway_cost.py`, on a 32-core VM whose host withheld up to 3 of them. Three alternating runs of 4 s, with 12 workers, two gateways and three replicas. Every answer was checked.
The earlier build is 3cc8956e, so its workers and its log differ too, and only the CPU time of connections and of the generator can be credited to these changes. We did not time each change by itself.

| µs for each offered call | dispatchers | connections | generator |
|---|---|---|---|
| `all-buy`, 1,000,000 a second, before | 1.03 to 1.27 | 2.13 to 2.38 | 2.34 to 2.70 |
| after | 1.03 to 1.07 | 1.51 to 1.69 | 1.70 to 1.89 |
| `sale`, 250,000, before | 2.54 to 2.62 | 3.36 to 3.50 | 3.06 to 3.21 |
| after | **3.09 to 3.31** | 2.80 to 3.11 | 2.43 to 2.55 |
| `sale`, 2,000,000, after, one run | 0.55 | 1.47 | 1.68 |
| single calls over HTTP/1.1, 20,000, two workers, before | 23 to 24 | 57 to 61 | 39 to 45 |
| after | 22 to 29 | 60 to 63 | 43 to 57 |
| profiles of 100 kB, 1,000, two workers, before | 344 to 369 | 247 to 285 | 199 to 217 |
| after | **485 to 493** | 239 to 258 | 187 to 209 |

The last two loads shared the machine with three other clusters only in the later build's runs, so their latencies cannot be compared. The dispatcher now also [compresses](log-under-load.md), which large calls feel most.

In the sale, the mean wait for a record fell from 1.6 to 1.8 ms to 0.2 to 0.4. All stages from a call's arrival until a worker has it took 1.3 to 2.9 ms, where they had taken 4.7 to 5.5.
We did not try separate machines. One generator offered 2,000,000 calls a second, with a lag of 5 ms at p99. Offered 1,000,000 purchases, the cluster committed 530,000 to 750,000 after its first second, and had done 400,000 to 690,000.

## Overload: a miss

Three workers, with the log, the gateways and the generator, on eight cores. Thousands of commits a second, from the second second on:

| offered | three runs | against the first row |
|---|---|---|
| 200,000, a little over capacity | 176, 155, 186 | |
| 330,000 | 116, 154, 161 | 66, 99, 87% |
| 660,000 | 117, 121, 122 | 66, 78, 65% |

At 660,000 the gateways and the generator take 2.5 of the eight cores, and at 200,000 about one. That leaves the rest 78% as much, which would explain most of the loss.
We did not repeat it with the generator and the gateways on cores of their own, so the controller is not cleared.

## What it leaves

We expected parsing to be most of the cost. But a call costs the gateway six to fifteen times the roofline, and half as much at 1,000,000 a second as at 250,000, though some of those are refusals. So most is probably paid for each
request, record and frame: system calls and wake-ups, which are dear on a VM. More records and shorter epochs add to that. Not built:

| | |
|---|---|
| Gather a machine's replies at its hub | Fewer frames for 96 workers, but one more hop for every reply, at the hub that each step waits for. |
| Hold replies until the epoch's other workers have sent theirs | One write for each batch, but every call would wait for the slowest worker. It may pay under overload only. |
| Refuse a batch unread | The cheapest refusal, but a gateway must read a line to know whether it belongs to the flood. |
| Compress on another thread | Two more wake-ups for each record. It would pay for large calls, which now hold up the dispatcher by perhaps 0.3 ms for each 100 kB. |
| Let the generator send more often than each millisecond | Half a millisecond less in the mean, for twice the requests. |

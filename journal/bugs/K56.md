# K56: two stalls made a function look slow

**Found** by a reproduction that failed in its set-up. See [the reproductions](../reproductions.md#put-down-to-the-load).

**Seen.** With a worker stopped for 80 ms at a time, 49 of 60 trivial calls once got `overloaded`.

**Cause.** A time budget judges a function after three charged runs, and forgave only the longest. Two stalls among them gave an estimate of 40 ms a call.

**Fix.** It forgives the two longest. So calls are shed only after three slow runs in one step. [K69](K69.md) is the same mistake at the shards' readers.

**Test.** `two_stalls_do_not_make_a_function_look_slow`, in `crates/engine/src/commit/budget.rs`. The trial with a stopped worker was not repeated.

**Cost.** A function whose runs vary widely may have more calls waiting before some are shed.

**Still open.** In an overload, a large batch of a quiet function can be shed in part. It lands on one reader and gets only that reader's fair share, so its last calls would miss their deadline.
We tried two changes in the gateway's test bed. These are the refused calls of one batch:

| calls in the batch | 1,100 | 1,500 | 2,500 | 4,500 |
|---|--:|--:|--:|--:|
| as it is | 0 | 184 | 1,302 | 3,420 |
| An old queue counts only if many newer calls are behind it, or after 3.5 s | 0 | 184 | 1,302 | 3,420 |
| Also, a quiet function gets its share of the whole cluster at one reader | 0 | 0 | 0 | 1,882 |

We had blamed the rule that counts a queue after 1.75 s, and the second row shows that this was wrong. The third only moves the limit. It also lets each reader hand out the whole cluster's share at once, which would lengthen epochs in an overload, so we kept neither.
`a_flood_costs_nothing_to_a_quiet_functions_batch_that_waits_for_long` is expected to fail.

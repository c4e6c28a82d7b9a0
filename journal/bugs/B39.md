# B39: a few seeds of the simulator draw limits that are too small for their load

**Found** when the runs of `--indexes` and `--poison` got back the load that had been [made lighter](../promise-check.md) after a failure.

**Seen.** Four seeds miss a time limit, although epochs never stop. None gives a wrong answer. The other seeds that we ran passed: 419 of `--indexes`, 1,800 of `--poison` and 1,499 of `--pieces`.

| seed | its limit | effect |
|---|---|---|
| 188 `--indexes` | An epoch takes one record. | The cluster reads about five records a second, and clients repeat their calls faster than that. |
| 101202 `--poison` | The same, and no epoch records its outputs, so input waits for a checkpoint after each. | A new call waits for over 30 s behind repeats. It passes or fails by chance. |
| 4001381 `--pieces` | An epoch fetches one large value. | The audit reads hundreds, at about five epochs a second. It passed after unrelated changes of the engine. |
| 9110657 `--actions` | An epoch takes one record, and a call may queue for 2 ms. | The audit sends every earlier call at once, and they are [shed again and again](B37.md). Answers keep coming, but take over 50 s. |

Seed 1544 of the ordinary run later met the third limit, at commit b830a01a. A burst of up to 600 calls was screened for 10 s after the faults. It then committed about 16 calls a second, and its clients ended 44 s after the faults. Epochs and checkpoints never stopped.
With a window of 1 MiB from the tenth second on, and the same run until then, they ended after 19 s. Letting every window hold two values would about double the rate, but also the memory that the longest values take in a real worker, so we did not.

**Cause.** The simulator sets those two limits to one byte, so that a few hundred calls reach them. A real worker's are at least hundreds of kilobytes, and no option lowers them.

**Still open.** A floor under each limit would make these seeds pass. But it would change nothing in a real cluster, and the simulator would no longer reach those limits. So the seeds keep their load and their time, and fail.

**Test.** `a_record_for_each_member_is_read_in_time_by_epochs_of_one_record` runs seed 188 at two epochs a second, and is expected to fail. At the seed's own pace, a change of timing had let it pass. The other seeds have no such test, since any change of timing can decide them. All three passed after the fix for [H95](H95.md), which does nothing about their causes.
The tests of single seeds of `--poison` record every epoch, as they did before.
Seed 101202 then still failed by chance, since [each view ran the same records again](B12.md#it-came-back). That is fixed, but we have not measured it with epochs that record nothing.

Seed 620433 of `--handovers` also missed its time, as one of 20,000 at commit 550b51da. It has the third limit, no room to keep values, and bursts of 600 calls whose runs seem to take about 8 ms each.
Its clients end 42 s after the faults, or 29 s with a wide window from the seventh second on. So the window is only a part of the cause, and the rest is the engine's.

A call that waits for a large value runs again in every epoch, and each such run is charged to its function's budget of 24 ms. The oldest three or four calls so take all of it, and only their values are fetched.
After the faults, calls were deferred 182,000 times for the budget and 15,000 times for the store. A real cluster can meet this too, with a slow function on values that are not in memory.

| option | |
|---|---|
| Do not charge a run that ends in a wait | Not built. Up to 1,024 calls may wait, so one step could take seconds |
| Keep the call's footprint, and run it only once its values have come | Not built yet. It is the right fix, but the worker that runs a call does not know when another's values have come |

`calls_that_wait_for_the_store_do_not_use_up_their_functions_budget` in `crates/engine/tests/limits.rs` shows that cause without a seed, and is expected to fail. Seeds 1544 and 9110657 still passed when this was traced.

# B12: commits did not resume in one simulated run with poison

**How it showed.** `epochwright-sim run --poison --first 101202 --seeds 1` failed: a new call had no answer 30 s after the faults.

**Cause.** While a backlog grows, late records give way to newer ones, and only those of heavy flows are shed. The shard's first
record so never ran. A cut's `ends` stop at the first record that has not run, so each new view read the whole shard again and ran
all its repeats. The poison ended a view every few seconds, before the reader had reached the new call.

**Fix.** Once the oldest record has waited for 0.9 s, it goes first in every second epoch, unless all its calls are of heavy flows.

**Test.** `a_backlog_of_repeats_is_not_run_again_in_every_view`, which runs that seed.

**Cost.** In a backlog that is nearly a second old, some of every second epoch goes to calls that are already late.

**Attacked.** An independent check found that the first fix also served the oldest calls of heavy flows. A load equal to the capacity after a pause then made calls
time out, and the gateway's `a_pause_does_not_excuse_the_overload_that_follows_it` failed every time. Those calls now wait to be shed, as they did before. Both tests pass.

## It came back

[Copies from peers](../copies-from-peers.md) gave the seed another course, and the test failed. It was first changed to run without copies. That was wrong, and has been undone.

**Copies were not the cause.** Two of twelve continuations had failed with them, and none without. But those began at the end of the faults, when the two runs already differed.
We therefore kept the seed's settings, and drew all else anew from the first moment, 100 times for each row. The wait is the longest of any new call in a run, and counts as 30 s at most.

| | runs that miss the 30 s | mean wait, ±0.8 s |
|---|--:|--:|
| without copies | 14 | 17.7 s |
| with copies | 13 | 18.2 s |
| with copies, and the second fix | 0 | 14.5 s |

**Cause.** The first fix let the shard's end move, but only in every second epoch, and not past heavy flows. All other epochs ran newer records, which the next view ran again.
In the failing run, one view answered calls for 3 s while the end stayed at offset 3. The new call got no reply of any kind.

**Second fix.** While workers keep failing, so that input is screened, no late record gives way. Every epoch's work then moves the end. Flows keep their fair shares, and an overload still sheds.

| other options | |
|---|---|
| Each cut lists the records behind its ends that have run | Not built. It would also help a single failover, but changes the stored format. |
| No giving way at all | Not built. It keeps the calls that do run quick in an overload. |

**Cost.** In an overload within 10 s of such failures, the calls that run have waited longer. We have not measured that.

**What remains.** With these limits, the slowest tenth of the runs still wait 25 s. That is [B39](B39.md).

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

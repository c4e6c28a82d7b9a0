# H45: an evicted worker stayed out on a crowded machine

**How it showed.** In two recorded checks, at load averages of 140 and 430 on 32 cores, one worker had not rejoined 150 s after the network was mended. It had been evicted several times, and it read every new view. The others went on committing.

**Cause.** A spare had to pass every check for its whole wait, which grows to 32 s. So one slow probe of its CPU or its links began the wait again, and a crowded machine has such a probe every so often. Commit 3d6868b has the same rule.
A test reproduces the symptom that way. That it was the cause in those two runs is inferred, since coordinators do not log why they keep a spare out.

**Fix.** While a spare is slow, its wait runs backwards instead of beginning again. So it joins if it keeps up for most of the time. Losing the log, the store or a member still restarts the wait.

**Test.** `a_worker_rejoins_although_one_of_its_probes_is_slow_now_and_then`, which failed before. `a_worker_that_is_slow_for_most_of_the_time_stays_out` guards the other side.

**Cost.** A worker that is slow for under half of the time now comes back, and may be evicted again.

**Attacked.** An independent check read it. A spare that has been healthy for long keeps that credit, so it can join on one good probe after it has turned slow. It is then evicted like any slow member.

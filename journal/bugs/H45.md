# H45: an evicted worker stays out on a crowded machine

**How it showed.** In two recorded checks, at load averages of 140 and 430 on 32 cores, one worker had not rejoined 150 s after the network was mended. It had been evicted several times, and it read every new view. The others went on committing.

**Cause.** Not confirmed, since coordinators do not log why they keep a spare out. A spare must pass every check for its whole wait, which grows to 32 s. So one slow probe of its CPU or its links begins the wait again, and a crowded machine has such a probe every so often. Commit 3d6868b has the same rule.

**Fix.** None yet. A spare could be required to keep up for most of its wait, instead of all of it. That must not let in a worker which would be evicted as slow again.

**Test.** `a_worker_rejoins_although_one_of_its_probes_is_slow_now_and_then` shows that rule keeping a worker out for 150 s, and is expected to fail.

**Cost.** None.

**Still open.** All of it. A restart gives the worker a new record, without a wait.

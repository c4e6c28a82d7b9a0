# B43: each upgrade took new ports for its runners

**Found** as a lead by an independent check of the operator's tools, and reproduced by the test below.

**Seen.** Four upgrades with two runners took eight ports. `up` has 1,000, so it would have run out after about 490 upgrades, or 14 with 64 runners, and then have left the cluster without runners.

**Cause.** The old runners finish their attempts while the new ones start, so those got new names and ports. Nothing ever gave the old ones back.

**Fix.** An upgrade first restarts runners that have stopped, as `scale` does with workers.

**Test.** `upgrades_use_the_ports_of_stopped_runners_again` in `testing/apps/editions`.

**Cost.** A runner's log file can hold the output of several versions, as a worker's does.

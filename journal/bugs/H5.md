# H5: workers without the store held up a recovery for 30 s

**How it showed.** Half of the workers lost the store, and another worker died. The first half were given its partitions, and commits paused for 31 s.

**Cause.** Many workers without the store are taken for an overloaded store, and get 30 s. That also applied while a recovery waited for them.

**Fix.** When a recovery waits for a member that does not reach the store, and the store works for another worker, all members without it are evicted together after about 8 s. A member whose load advances stays. See [H1](H1.md).

**Test.** The simulator's `--stalls` runs, in `testing/sim/src/stalls.rs`: `SharedStoreCut`.

**Cost.** The first view after the death still gives them partitions, so such a pause lasts about 8 s.

**Attacked.** An independent check tried 50 new seeds of `SharedStoreCut`, and read the rule. It found nothing.

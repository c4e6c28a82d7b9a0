# H55: a store that was flaky for everyone got most workers evicted

**How it showed.** An independent check lost 92 of 94 workers on separate machines, and 15 of 16 on one, with no commit for 76 to 86 s. A total outage evicted nobody.

**Cause.** A member was blamed for as long as *some* worker passed at each moment. That could be a different worker every time.

**Fix.** [Witnesses](../one-detector.md#witnesses): the same workers must have done much better for the whole time.

**Test.** `tests/coordinator/shared_faults.rs`, and the simulator's `--flaky` runs. With real processes, nobody was evicted in 110 s when 60% of the requests of 16 workers failed, nor in 60 s when the store answered each of 24 in turn. The longest time without a commit was 1.0 s. A second round, at a load average near 170, evicted nobody either, but two of its runs had gaps of 6.6 and 12.1 s, which we did not trace. 1,760 new seeds passed: 600 of `--flaky`, 560 of `--stalls` and 600 mixed.

**Cost.** Three flags in each heartbeat. If most workers really lose the log or the store, they go after up to 24 s, and no longer after 1.5 to 8.

**Limits.** In the first seconds, chance can fail one worker and spare the rest, mostly in a cluster of two. That costs one eviction, and does not spread.

# K48: a log or store that is flaky for everyone can get a worker evicted

**Found** by the simulator, with seed 4208348 of `--flaky`.

**Seen.** Each worker's link to the log was down 93% of the time, and one of nine workers was evicted as `BlockingOnLog`.

**Cause.** By chance that worker failed its probes of the log for 24 s on end, while another did well enough to be its [witness](../one-detector.md#witnesses).

**Still open.** A coordinator sees the same if most workers have really lost the log, and commits must then resume within 30 s. So the wait cannot be longer. The eviction costs one change of view, and the worker returns.
Evictions for [slow objects](K32.md) had another cause, which is fixed.

**Test.** `a_log_that_nearly_always_fails_evicts_nobody` is expected to fail.

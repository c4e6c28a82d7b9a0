# K48: a log or store that is flaky for everyone can get a worker evicted

**Found** by the simulator, with seed 4208348 of `--flaky`.

**Seen.** Each worker's link to the log was down 93% of the time, and one of nine workers was evicted as `BlockingOnLog`.

**Cause.** By chance that worker failed its probes of the log for 24 s on end, while another did well enough to be its [witness](../one-detector.md#witnesses).

**Fix.** We first held that a coordinator sees the same if most workers have really lost the log. It does not: the one witness is then sound, and here it failed most of its own probes.
A witness that has lately failed for over a quarter of the time now counts for less, and from 40% on for a quarter of its span. A first form began only at half, and seed 4208590 still failed. Only the first 3 s of a failure count towards that, so an outage for all does not weaken the witnesses after it.
Evictions for [slow objects](K32.md) had another cause.

**Test.** `a_worker_that_is_only_lucky_with_a_failing_log_gets_nobody_evicted`. The seed itself passes or fails by chance. Of 600 seeds with links that are down 88 to 95% of the time, one failed without the fix, and none with its first form.
`a_log_that_nearly_always_fails_evicts_nobody` runs 25 such seeds.

**Cost.** While a service fails for everyone much of the time, a worker that has really lost it goes up to four times later.

**Still open.** Chance can fail one worker for many seconds, and the others only now and then. That is the very input on which another test demands an eviction, so no rule passes both. With six workers and a log that is down 60 to 89% of the time, one seed of 900 had an eviction in its minute.
`a_worker_that_is_only_unlucky_with_a_flaky_log_stays` is expected to fail.

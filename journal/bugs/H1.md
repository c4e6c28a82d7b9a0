# H1: a worker that answers pings and makes no progress was never evicted

**How it showed.** Nothing committed for as long as one worker had a wrong MTU, a full output pipe, stalled reads of the log or a stopped engine thread.

**Cause.** Coordinators judged workers only by probes. Those run on their own thread and use small packets, so they passed.

**Fix.** Each heartbeat says what the worker waits for, what it has sent, and what its engine's thread is doing. `coordinator/stalls.rs` follows those waits to the member that holds up the others, and that member is evicted 8 to 20 s after the last progress. A member is blamed only while another process shows that the same thing can be done. Running functions, loading and receiving a large frame count as progress. An evicted worker must get one large ping through to its peers, and waits 4 s or more before it returns.

Each recovery can meet another stuck worker, and such pauses added up to over 30 s. So the timeout of a stall now shrinks with the time that stalls have taken since the last cut, to a twelfth after 16 s. It is that short at once for a worker that has the same stall within 10 s of its return, so a lasting fault costs under 2 s at each return, not 8.

**Test.** The simulator's `--stalls` runs, in `testing/sim/src/stalls.rs`, keep each of twelve such faults in place for 40 s, often with a crash on top. Two more stop all writes to the log or the store, and must evict nobody. `tests/coordinator/stalls.rs` checks that long work evicts nobody.
`stalls_that_show_one_after_another_take_under_30_seconds_in_all` has ten in a row, and `a_worker_that_returns_with_the_same_stall_goes_at_once` has the lasting fault. With real processes, eight workers whose output pipes filled in turn stopped commits for 24 s.

**Cost.** Heartbeats have more fields, so the protocol's number was raised to 2, and later to 3. An idle engine wakes four times a second. While a member waits for the log, coordinators append the current view again every two seconds, which changes nothing. A step that computes for 19 s outside the application's functions, while another worker waits, now costs its worker its place. After long stalls with no cut since, a worker that stands still for 2 or 3 s is evicted too. One that may be loading or computing gets at least as long as its view had lasted.

**Limits.** A fault that shows only in a later recovery is a new fault, and takes a second or two to notice. So more than a dozen in a row can still add up to over 30 s, though not from the last of them. Only work can show such a fault, so its worker returns after at most 32 s, as promised.
If a single link is stuck, its two ends look alike, so the first eviction may hit the healthy one. A step that computes for 19 s outside the application's functions, or a first listing of the store that takes 20 s longer than another worker's, looks like a stall too. Such evictions end with the last worker, which nobody waits for.

**Attacked.** An independent check tried 700 new seeds of `--stalls`, which passed, and two faults at once. An endless step followed by an heir that got nothing from the store stopped commits for over 30 s. A member whose recovery makes no progress, and that fails its own test of the store, now goes after 8 s and not 20.
`two_workers_with_different_stalls_are_both_gone_in_time` failed without that. The rules for slow functions, long replays and a lone worker were only read.
A second check tried a store whose reads take 3 s, after one long stall. The shorter timeout evicted healthy workers that were still loading, and could do so again in each recovery. Such a wait now gets as long as the recovery had taken: `a_slow_recovery_after_a_long_stall_evicts_nobody`. It read that an outage of the whole log or store blames nobody, however short the timeout is.
A third check only read that mend, and found nothing.

# H1: a worker that answers pings and makes no progress was never evicted

**How it showed.** Nothing committed for as long as one worker had a wrong MTU, a full output pipe, stalled reads of the log or a stopped engine thread.

**Cause.** Coordinators judged workers only by probes. Those run on their own thread and use small packets, so they passed.

**Fix.** Each heartbeat says what the worker waits for, what it has sent, and what its engine's thread is doing. `coordinator/stalls.rs` follows those waits to the member that holds up the others, and that member is evicted 8 to 20 s after the last progress. A member is blamed only while another process shows that the same thing can be done. Running functions, loading and receiving a large frame count as progress. An evicted worker must get one large ping through to its peers, and waits 4 s or more before it returns.

**Test.** The simulator's `--stalls` runs, in `testing/sim/src/stalls.rs`, keep each of twelve such faults in place for 40 s, often with a crash on top. Two more stop all writes to the log or the store, and must evict nobody. `tests/coordinator/stalls.rs` checks that long work evicts nobody.

**Cost.** Heartbeats have more fields, so the protocol's number is 2. An idle engine wakes four times a second. While a member waits for the log, coordinators append the current view again every two seconds, which changes nothing. A step that computes for 19 s outside the application's functions, while another worker waits, now costs its worker its place.

**Still open.** If the fault lasts and no probe shows it, the worker returns after at most 32 s, as promised, and commits pause for about 8 s each time. Only work can show such a fault. If a single link is stuck, its two ends look alike, so the first eviction may hit the healthy one.
A step that computes for 19 s outside the application's functions, or a first listing of the store that takes 20 s longer than another worker's, looks like a stall too. Such evictions end with the last worker, which nobody waits for. Workers with different faults may be found one after another, usually 8 s apart.
`testing/known-bugs/stuck-workers-are-found-one-by-one.py` shows that such pauses add up to over 30 s, with eight workers whose output pipes fill in turn. With five they took 28 s. The other cases have no script.

**Attacked.** An independent check tried 700 new seeds of `--stalls`, which passed, and two faults at once. An endless step followed by an heir that got nothing from the store stopped commits for over 30 s. A member whose recovery makes no progress, and that fails its own test of the store, now goes after 8 s and not 20.
`two_workers_with_different_stalls_are_both_gone_in_time` failed without that. The rules for slow functions, long replays and a lone worker were only read.

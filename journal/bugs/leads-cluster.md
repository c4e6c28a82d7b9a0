# Leads about workers and coordinators

An independent check of the core had no time to follow these. Unless a row says more, we only read the code.

| lead | what we found |
|---|---|
| A stalled `--data-dir` paused all commits for 7 s. | Real: with one of three workers' file systems frozen, commits paused for 7.1 s, and that worker rejoined after the thaw. Nothing was changed. The engine writes two mapped files there, and a page fault can wait for the disk. The worker is then evicted as blocked, within the promised 30 s. |
| A worker that wakes from a pause logs that no worker could recover. | Real, and fixed as [B51](B51.md). |
| Input that kills a lone worker at once may be excused as an outage. | Ruled out. That excuse needs an eviction, and the loss of the only member leads to a bootstrap. |
| A redo of 2 GB took 20 s on busy cores, so one of 5 GiB may miss the 30 s. | Not settled. We [measured](../partly-slow-store.md) six times that rate. A lower limit would stop a heavy load on a partly slow store again. |
| A crash just after a takeover with `--accept-replay-through` needs the option again. | Real, and fixed with [K18](K18.md). It is needed again only after a replay, which an earlier release's epochs can require. |

# B201: an endless call on a busy entity blocks that entity for several times `--call-time`

**Found** by [the check of slow functions](../slow-functions-check.md).

**Seen.** A Python call read a field that another client kept changing, and then looped. With a `--call-time` of 2 s on a crowded machine, it was set aside after 29 s and two restarts. The other client's calls to that entity waited for up to 9.7 s.
One that read the time first took 15 s and two restarts.

**Cause.** Passing a limit in a helper is final only if a serial run gets the same replies. These calls never do, so they use up the limit in helpers, in part with the entity's turn, and then twice more in workers.

**Still open.** Time that a call has lost in helpers should count towards its limit.

# K17: a clock that is under seven days ahead is believed

**Found** as the limit of the fix for [W44](W44.md).

**Seen.** A cluster on one machine sets a timer for tomorrow, and is started again with its clock two days ahead. The timer runs at once. `until:` IDs expire by the same time, which never goes back.

**Cause.** [The time](../cluster-time.md) follows most machines' clocks by up to seven days, and one machine is its own majority.

**Still open. No rule can be right and also go on by itself.** Take two histories. In one, the machines are off for two days. In the other, they are off for a minute and boot with clocks that are two days ahead.
The disks, the wall clocks and the monotonic clocks are then the same, so the cluster does the same in both. The timer must run within 30 s in the first, and must not in the second. Only a witness outside those machines can tell them apart.

**Nor does a witness on the same machine help.** We designed one: each cut would keep a machine's boot ID and `CLOCK_BOOTTIME`, and the time would stand still if the wall clocks had gone a minute further than that.
It fails on another pair of histories. In one, right clocks jump two days ahead. In the other, clocks that were two days behind are set right, or a paused virtual machine resumes and sets its clock.
Every clock and every disk shows the same in both. But in the second most clocks are right, and the time must then be within 2 s of them. So any rule that protects the first history breaks that promise in the second, and we did not build it.

Asking for `confirm-time` after a much smaller jump breaks the same promise, after every night with the machine off.

**Test.** `test_a_start_with_a_clock_two_days_ahead_runs_no_timer_early` is expected to fail.

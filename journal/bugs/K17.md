# K17: a clock that is under seven days ahead is believed

**Found** as the limit of the fix for [W44](W44.md).

**Seen.** A cluster on one machine sets a timer for tomorrow, and is started again with its clock two days ahead. The timer runs at once. `until:` IDs expire by the same time, which never goes back.

**Cause.** [The time](../cluster-time.md) follows most machines' clocks by up to seven days, and one machine is its own majority.

**Still open. No rule can be right and also go on by itself.** Take two histories. In one, the machines are off for two days. In the other, they are off for a minute and boot with clocks that are two days ahead.
The disks, the wall clocks and the monotonic clocks are then the same, so the cluster does the same in both. The timer must run within 30 s in the first, and must not in the second. Only a witness outside those machines can tell them apart.

**The fixes to try.** No code was tried for either.

- Store the boot's ID and `CLOCK_BOOTTIME` with the time. If the machine has not rebooted, they say how long a stop really was, so the time could stand still when the wall clock has gone further.
  That does not cover a reboot. It would also stop the time when a clock that was behind is set right, or a paused virtual machine resumes.
- Make the operator the witness, and ask for `confirm-time` after a much smaller jump. That bounds the error by the smaller limit, but timers would then wait for a command after every night with the machine off.

**Test.** `test_a_start_with_a_clock_two_days_ahead_runs_no_timer_early` is expected to fail.

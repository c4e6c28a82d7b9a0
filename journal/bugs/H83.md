# H83: `upgrade` waited silently beside an old `drain`

**Found** by a review of the operator's commands.

**Seen.** A `drain` was left running through an upgrade. After a going back, `upgrade` said that the version had taken over, and then hung.

**Cause.** A drain names a version, and repeats its request until it is ended. So it drained that version again, and no gateway became ready.

**Fix.** `drain` ends once another version has taken over. `upgrade --dir` also says when it waits for a drain or for stopped workers.

**Test.** `a_drain_that_was_left_running_does_not_stop_its_version_again`. The same steps by hand hang without the fix, and finish with it.

**Cost.** None.

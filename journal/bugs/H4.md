# H4: the wait for an unheard worker doubled with each view

**How it showed.** One machine lost the coordinators and the log, and three other workers were then killed. Commits paused for 41 s.

**Cause.** The wait began again with each view, and doubled with each view that made no cut, up to 80 s.

**Fix.** The wait is 10 s from the last cut, or from the last step of a replay. New views neither restart nor lengthen it. See [H1](H1.md).

**Test.** `other_failures_do_not_delay_evicting_a_member_that_no_coordinator_hears`, and `Unheard(Log)` in the simulator's `--stalls` runs.

**Cost.** A member that only its peers can hear is evicted if its own load takes 10 s longer than all the others'.

**Attacked.** An independent check tried new seeds of `Unheard(Log)`, and one failed. The worker that was cut off read a shard, and its hub relayed the cuts to it. Cuts went on, so it was never evicted, and the calls in its shard were never answered.
Now a member that neither the log nor a coordinator has answered for 5 s begins no epoch, and is evicted 10 s later. So while no coordinator runs, a worker that lacks any part of the log stops all commits, and not just those of its shards.
`a_reader_without_the_log_and_the_coordinators_is_evicted_although_its_hub_relays_the_cuts` failed without that.

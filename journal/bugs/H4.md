# H4: the wait for an unheard worker doubled with each view

**How it showed.** One machine lost the coordinators and the log, and three other workers were then killed. Commits paused for 41 s.

**Cause.** The wait began again with each view, and doubled with each view that made no cut, up to 80 s.

**Fix.** The wait is 10 s from the last cut, or from the last step of a replay. New views neither restart nor lengthen it. See [H1](H1.md).

**Test.** `other_failures_do_not_delay_evicting_a_member_that_no_coordinator_hears`, and `Unheard(Log)` in the simulator's `--stalls` runs.

**Cost.** A member that only its peers can hear is evicted if its own load takes 10 s longer than all the others'.
A report that some member is cut off does not name it, so any other member that no coordinator hears is evicted with it.

**Attacked.** An independent check tried new seeds of `Unheard(Log)`, and one failed. The worker that was cut off read a shard, and its hub relayed the cuts to it. Cuts went on, so it was never evicted, and the calls in its shard were never answered.
Now a member that neither the log nor a coordinator has answered for 5 s says so in its epochs. Its peers' heartbeats pass that on, and it is evicted 8 s later.
`a_reader_without_the_log_and_the_coordinators_is_evicted_although_its_hub_relays_the_cuts` failed without that.
At first such a member began no epoch instead. That broke the promise that commits go on without coordinators, which commit 3d6868b had kept here: one worker that had lost the log stopped all commits, even if it read no shard.
`cuts_go_on_without_coordinators_although_a_worker_has_lost_the_log` shows that.
A second check cut off two to five of six simulated workers at once, in six combinations of hubs and spokes. Each time just those were evicted, and commits had resumed after 13 to 14 s.
`several_workers_without_the_log_and_the_coordinators_are_evicted_together` keeps one of those cases.

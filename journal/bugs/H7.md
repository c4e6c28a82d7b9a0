# H7: a planned move gave a worker more than it could hold

**How it showed.** An idle cluster scaled itself from four workers to one. The last could not preload the state, the move went ahead after two minutes, and nothing committed again.

**Cause.** A worker gave up a preload that did not fit, and told nobody. Coordinators took that for a slow preload.

**Fix.** A worker reports that an intent does not fit. A member does so as soon as it is short of memory, since calls are refused from then on. Coordinators never force such a move, so the leaving workers stay. A newcomer that is too small is left out of the plan. A member that is out of memory after a start or a failure is evicted if all others have over twice its memory.

Only a finished preload shows that a move fits, so one that releases a worker is never forced before it is ready, however long that takes. If a leaving worker fails during a `scale`, or commits stop for 10 s, `up` starts those that have left again, and tells them to stop once they are back.
Calls were then still refused in half of the trials. A load had briefly taken a worker over 85% of its memory, and the shortage ended only under 80%. Now it also ends after 5 s under 85%: `a_brief_peak_does_not_get_calls_refused_for_good`.

**Test.** `a_move_that_does_not_fit_waits_for_more_memory`, `a_newcomer_that_is_too_small_stays_out_and_does_not_keep_others_out` and `a_member_that_is_out_of_memory_is_evicted_if_the_others_have_much_more`. `a_worker_that_was_told_to_stop_stays_until_the_others_have_room` has real workers, in the simulator.
`a_slow_preload_does_not_end_in_a_move_that_may_not_fit` and `a_move_waits_until_it_is_ready_however_long_that_takes` have the slow preload. They replace two tests that expected the forced move. `a_leaving_worker_that_fails_is_started_again_if_the_rest_cannot_take_over` has real processes.

**Cost.** Heartbeats have two more fields, in protocol 2. A worker that was told to stop may stay until it is killed. The preload is tried again every 30 s, and each attempt gets calls refused for a moment. A newcomer whose preload is stuck holds up other changes for 45 s.

**Limits.** A worker learns that a move does not fit only by loading it. So `scale` may ask for such a move, and reports an error after five minutes. Without `up`, or with `--no-restart`, whoever stops the workers must start one again if the rest cannot hold the state.

A member whose preload was stuck used to hold up its move for ever. Members now report the progress of their preloads. After 20 s without any, and once the other preloads are ready, the move is planned again and gives that member nothing new. If the others have no room for that, it is asked again.
We do not evict it, since it still commits, and nothing shows that the rest could hold its partitions. If it is the only one that stays, the leaving worker stays too.
A move that only adds workers is no longer forced if a newcomer would have less memory for each partition than any member has. Such a newcomer joins only once its preload is ready, and makes way for other changes as a stuck one does.
The tests are `a_member_whose_preload_is_stuck_leaves_its_gains_to_the_others`, `a_stuck_member_is_asked_again_if_the_others_have_no_room_for_its_gains` and `a_small_newcomer_is_not_forced_in_and_does_not_hold_up_other_changes`.
With real processes, and one member's reads hanging, the leaving worker left. It costs a field in the heartbeat, in protocol 4, and an uneven placement until that member's reads work again.

A coordinator recognizes that a move avoids a stuck member by the plan before it, which the log soon drops. Once all coordinators had restarted, that member was never asked again, and the leaving worker stayed for good.
So a coordinator now assumes that the first intent it reads may be such a move. If that does not fit, it plans the move once more. No format has changed.
The tests are `a_stuck_member_is_asked_again_after_both_coordinators_have_restarted`, which was expected to fail, and `restarted_coordinators_do_not_plan_a_move_that_does_not_fit_over_and_over`.

**Attacked.** An independent check tried killing the leaving worker while `up` waited for an automatic move that did not fit. Nothing restarted it, and commits stopped for good. Now `up` takes back its own change to fewer workers if nothing commits for 10 s, or after 290 s, and stays above that size for an hour.
Commits then resumed after 12.5 s. A move is also no longer forced before its preload could have filled the worker's memory. That keeps old objects in the store for longer, and `up` no longer shrinks a cluster whose move takes over 290 s.
The test is `a_shrink_that_does_not_finish_is_taken_back_and_not_repeated_for_an_hour`. The earlier test in the simulator was seen to fail without its change.
A second check found that a newcomer whose preload was stuck now kept every other worker from joining or leaving, for ever. A spare's preload now reports progress. After 45 s without any, it drops out for 32 s, if other changes wait only for it: `a_newcomer_whose_preload_is_stuck_does_not_hold_up_other_changes`.
With real processes, it killed the leaving worker during `scale`, once and over and over, also with `--no-restart`, and paused the log for 14 s. Each `scale` ended within 23 s, with the right processes.
A third check only read that mend, and found nothing.
A recorded check on a starved machine then saw two returning workers preload for 145 s without getting ready, since no move was forced any more. So one that only adds workers is forced again after two minutes, unless a newcomer's preload is stuck: `a_newcomer_joins_although_its_preload_never_catches_up_but_not_if_that_is_stuck`. An independent check read that mend. It found that such a move could stop commits if a newcomer was too small and loaded at under 32 MB/s, which is mended above.
A later check lost one of two coordinators just after a move had been planned around a stuck member. If the others then had no room, that member was never asked again, since only the proposer knew of the detour.
Every coordinator now recognizes it in the log: `either_coordinator_asks_a_stuck_member_again`. The placement evens out once the member's reads work: `a_member_that_was_stuck_gets_its_share_once_its_reads_work`.
Another check restarted the coordinators one by one during such a move. One restart does no harm. After both, the move was blocked for good, which is mended above.
The check that mended it also read how a detour is recognized in the log. A false match costs only one more plan, and a coordinator that misses records in a trim is now covered like one that restarts.
Another check read that mend and ran its tests. A restarted coordinator doubts only the first intent that it reads, and plans anew only if memory is lacking and the plan differs. It found nothing.

# H7: a planned move gave a worker more than it could hold

**How it showed.** An idle cluster scaled itself from four workers to one. The last could not preload the state, the move went ahead after two minutes, and nothing committed again.

**Cause.** A worker gave up a preload that did not fit, and told nobody. Coordinators took that for a slow preload.

**Fix.** A worker reports that an intent does not fit. A member does so as soon as it is short of memory, since calls are refused from then on. Coordinators never force such a move, so the leaving workers stay. A newcomer that is too small is left out of the plan. A member that is out of memory after a start or a failure is evicted if all others have over twice its memory.

**Test.** `a_move_that_does_not_fit_waits_for_more_memory`, `a_newcomer_that_is_too_small_stays_out_and_does_not_keep_others_out` and `a_member_that_is_out_of_memory_is_evicted_if_the_others_have_much_more`. `a_worker_that_was_told_to_stop_stays_until_the_others_have_room` has real workers, in the simulator.

**Cost.** Heartbeats have two more fields, in protocol 2. A worker that was told to stop may stay until it is killed. The preload is tried again every 30 s, and each attempt gets calls refused for a moment.

**Still open.** The autoscaler does not know the state's size, so it still asks for such a move, and none of the leaving workers goes. A preload that takes over two minutes to fill the memory is still overtaken by its move.

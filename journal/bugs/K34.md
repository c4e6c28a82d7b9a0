# K34: two workers whose uploads hung were never evicted

**Found** while [the rule for objects that hang](../same-object.md) was designed.

**Seen.** If the parts of workers on two machines hung while their tests of the store passed, commits stopped after 24 s, until an operator stopped those workers.

**Cause.** That looks like a store in which some objects hang, and only a lone worker went on a guess.

**Fix.** Commits [go on without checkpoints](../partly-slow-store.md) until memory or the size of a redo stops them. The tests now write through the same client as checkpoints, so they miss fewer faults. Up to half of the workers go on a guess after about 20 s, if [a survey](../partly-slow-store.md#the-survey) finds all of the store prompt. That holds for their loads too. If some names are slow, it takes 150 s.

**Test.** `two_workers_whose_parts_hang_for_good_go_although_they_pass_every_test`, and the same for loads.

**Cost.** Objects that hang for 150 s can cost one eviction of several healthy workers.

## The second guess

**Seen.** There was no second guess before a checkpoint. So a worker whose hidden fault began just after another's eviction stayed until an operator stopped it.

**Fix.** A guess may be repeated after a pause, which doubles each time. It is 12 s if calls wait for the checkpoint, since the next view's parts have new names. Otherwise it is five minutes, or an object that hangs would take its heirs in turn.

**Test.** `a_second_worker_whose_parts_hang_goes_once_calls_wait_for_it` and `a_second_worker_whose_parts_or_loads_hang_goes_in_the_end`.

**Cost.** An object that holds up a recovery for an hour now costs four evictions instead of one.

**Still open.** A second worker whose loads hang holds up its recovery for those five minutes. `a_second_worker_whose_loads_hang_goes_within_30_seconds` is expected to fail.
A coordinator sees the same as in `the_heirs_of_an_object_that_hangs_are_not_evicted_in_turn`, which forbids the eviction for two minutes. A peer could read the very object that hangs, but heartbeats do not name it. That has not been tried.

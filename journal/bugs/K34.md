# K34: two workers whose uploads hung were never evicted

**Found** while [the rule for objects that hang](../same-object.md) was designed.

**Seen.** If the parts of workers on two machines hung while their tests of the store passed, commits stopped after 24 s, until an operator stopped those workers.

**Cause.** That looks like a store in which some objects hang, and only a lone worker went on a guess.

**Fix.** Commits [go on without checkpoints](../partly-slow-store.md) until memory or the size of a redo stops them. The tests now write through the same client as checkpoints, so they miss fewer faults. Up to half of the workers go on a guess after about 20 s, if [a survey](../partly-slow-store.md#the-survey) finds all of the store prompt. That holds for their loads too. If some names are slow, it takes 150 s.

**Test.** `two_workers_whose_parts_hang_for_good_go_although_they_pass_every_test`, and the same for loads.

**Cost.** Objects that hang for 150 s can cost one eviction of several healthy workers.

**Limits.** There is no second guess before a checkpoint, as the guarantees say. Otherwise an object that hangs would take its heirs in turn.

# W99: a purge succeeded while a stuck job held a deleted key

**Found.** An independent check suspected it from reading, and [it was then confirmed](leads-snapshots.md). At first only the guide was changed.

**Seen.** An entity started a job, which got stuck. The entity was deleted, and `purge` exited with 0. The store still had the entity's key.

**Cause.** A job's record has the key of the entity that started it, and its lanes have the keys that it has found. An action's record has its entity's key too. To the store all of that is live state.

**Fix.** `purge` first reads the jobs and the actions in a checkpoint, and looks for the entities that they name (`held_keys.rs`). An entity that awaits a continuation keeps its ID until it is deleted, so one that was deleted and has returned is found too.
It waits up to a minute for the holders to end, and not at all once one is stuck. It then does the rest of its work, fails, and names them by their IDs.

Erasing the key was rejected. An action's `undo` still has to run on that entity, and a lane that forgets a key could call its entity twice.
Failing for every unfinished job was rejected too, since one stuck job would then fail every scheduled purge, although nothing of it was deleted.

A review broke the first version: see [W108](W108.md).

**Test.** The tests in `testing/apps/rogue/tests/containment/held_keys.rs` run real processes. They fail without the fix.

**Cost.** Each purge takes one more checkpoint, and reads its segments' indexes. If jobs or actions are unfinished, it also reads the entities of the types that they name, without large values.
The state cannot show that an entity never existed. So a job that calls such a key counts as a holder, and so does any work that such an entity has started.

**Limits.** While its entity exists, what a job or an action was given is the application's copy, as a timer's arguments are. That includes the bound from which a job reads on.

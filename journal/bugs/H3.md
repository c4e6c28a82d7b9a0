# H3: a worker without the store and the coordinators was never evicted

**How it showed.** An independent check cut one worker off from both. Empty epochs went on, no checkpoint completed, and calls were refused until the cut ended.

**Cause.** A member that no coordinator hears was blamed only when cuts stopped.

**Fix.** The rule of [H2](H2.md) also blames a member that cannot be heard, when a checkpoint is late and another member can write to the store.

**Test.** The simulator's `--stalls` runs, in `testing/sim/src/stalls.rs`: `Unheard(Store)`.

**Cost.** A coordinator that cannot hear a healthy member may evict it, if a checkpoint is 15 s late for another reason.

**Attacked.** An independent check tried new seeds of `Unheard(Store)`, also with false alarms from audits. In one, the worker that was cut off had just found the checkpoint incomplete, and calls were refused until the cut ended. That is meant, since its memory may hold the only copy. See [H2](H2.md).

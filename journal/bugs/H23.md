# H23: a repeated ID ran before it was checked

**How it showed.** A function that would never end on the state that it had left was sent again with its ID. Each repeat hung a
worker, although it then got its first reply.

**Cause.** A new call runs at its root in the same step in which the owner of its ID checks it.

**Fix.** The root's owner remembers about its last two million calls, in 4 MiB. One that it has seen is held back for the check,
and so is not run if it is a repeat.

**Test.** `a_repeat_is_not_run` in `crates/engine/tests/limits.rs`.

**Cost.** 4 MiB for each worker, and one memory access for each call. One new call in 65,000 is mistaken for a repeat, and takes
one more epoch.

**Still open.** A repeat still runs first if its root's partition has been loaded by another process since, or if its slot has
been taken by a later call. The root's owner could know every repeat only from a second list of all IDs ever used, or from the ID's owner. That adds a step to the three of an epoch, and every call would pay it.
`testing/known-bugs/repeat-runs-after-restart.py` shows it. The repeat still gets its first reply, and has no effect.

One attempt failed, and was undone. After a load, a worker held back its next 4,096 new calls for the check. So cuts admitted bad calls before any had run,
and each recovery met them again in its replay: beside hundreds of hanging calls, another call waited for 91 s. It also slowed every failover by an epoch, and a later repeat still ran.

**Attacked.** An independent check tried a repeat after a restart, which does run. It read that a replay ignores the filter. The
filter had also hidden most repeats that run, and are then cancelled, from the tests. So about half of the seeds in
`serializable.rs` now run a second time and empty it before each epoch, and the transcript `forgotten_repeat` has the earlier case of `repeat`.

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
been taken by a later call. Only checking every ID before any call runs would close that, and it would add a step to every epoch.
That has not been built.
`testing/known-bugs/repeat-runs-after-restart.py` shows it. The repeat still gets its first reply, and has no effect.

**Attacked.** An independent check tried a repeat after a restart, which does run. It read that a replay ignores the filter. The
filter had also hidden most repeats that run, and are then cancelled, from the tests. So about half of the seeds in
`serializable.rs` now run a second time and empty it before each epoch, and the transcript `forgotten_repeat` has the earlier case of `repeat`.

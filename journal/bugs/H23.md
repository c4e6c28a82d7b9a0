# H23: a repeated ID ran before it was checked

**How it showed.** A function that would never end on the state that it had left was sent again with its ID. Each repeat hung a
worker, although it then got its first reply.

**Cause.** A new call runs at its root in the same step in which the owner of its ID checks it.

**Fix.** The root's owner remembers about its last two million calls, in 4 MiB. One that it has seen is held back for the check,
and so is not run if it is a repeat. After a worker has loaded a partition, it holds back its next 4,096 new calls in the same way, since clients send calls again just then.
It does not while input is [suspected of killing workers](../bad-input.md): the simulator showed that strikes cannot keep out a call that is already deferred.

**Test.** `a_repeat_is_not_run` in `crates/engine/tests/limits.rs`.

**Cost.** 4 MiB for each worker, and one memory access for each call. One new call in 65,000 is mistaken for a repeat, and takes
one more epoch. So do the first 4,096 on each worker after a recovery, a move or a restart.

**Still open.** A repeat still runs first if it comes after those 4,096 calls and its first attempt came before the load, or if its slot has been taken by a later call.
It gets its first reply and has no effect. If it hangs a worker, that is contained like any run on guessed state, and the restarted worker holds calls back again.
The root's owner could know every repeat only from a second list of all IDs ever used, or from the ID's owner, which adds a step to the three of an epoch. A step takes 4 to 8 ms between machines, and every call would pay it.
`testing/known-bugs/old-repeat-runs-before-its-check.py` shows it.

**Attacked.** An independent check tried a repeat after a restart, which does run. It read that a replay ignores the filter. The
filter had also hidden most repeats that run, and are then cancelled, from the tests. So about half of the seeds in
`serializable.rs` now run a second time and empty it before each epoch, and the transcript `forgotten_repeat` has the earlier case of `repeat`.

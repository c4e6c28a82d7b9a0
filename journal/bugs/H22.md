# H22: with full memory even the deletion that would free it was refused

**How it showed.** Timers that multiplied filled a worker. From then on every call got `retry`, including the deletion of their
entity.

**Cause.** While any worker was short of memory, no new call was admitted.

**Fix.** New calls are admitted and run. One that is seen to free nothing is refused at once, as before. The others go to the
serial lane, where all their writes are known before they count. There a call finishes only if it leaves less state than it found,
or removes something and adds nothing. A deletion no longer copies long values, so it needs little memory itself: see
[H10](H10.md).

An entity could still set more timers than one deletion can remove, and those without a name cannot be cancelled. So the guide's
limit of a million is now enforced: a call that would give an entity over 1,024,000 aborts with `too_many_timers`. A worker that
has only some of the entity's timers asks for the names that it cannot count, and only near that limit.

**Test.** `while_memory_is_short_only_calls_that_free_some_commit` and `an_entity_with_a_million_timers_can_be_deleted`, in
`crates/engine/tests/limits.rs`.

**Cost.** Some refusals take one or two epochs longer. The protocol changes. A log of an earlier build cannot be replayed if it
sets a timer beyond the limit after its last checkpoint.

**Limits.** A sorted map with over a million entries must be emptied over several calls, which also commit while memory is short.

**Still open.** A checkpoint notes each removed timer with its entity's key, so fewer can be removed if that key is long: 68,000
with a key of 1,000 bytes. Timers do not run while memory is short. If the arguments of such an entity's timers fill a worker, the
worker needs a higher limit until they have run. A lower limit on such timers would break the guide's promise of a million. A fix
needs snapshots that can delete a range of keys. `testing/known-bugs/too-many-timers-to-delete.py` shows it.

**Attacked.** An independent check tried small timers instead of large ones. With 2.7 million of them, the deletion aborted with
`transaction_too_large`, which led to the limit. It read the rest. Of one function's calls that free memory only on other workers,
a worker looks at four in an epoch, and the others get `retry`.
A second check let 18 callers on two workers race for an entity's last three places, with each name set three times. Nine committed, and replays on one and on three workers agreed.

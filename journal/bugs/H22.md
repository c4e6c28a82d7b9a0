# H22: with full memory even the deletion that would free it was refused

**How it showed.** Timers that multiplied filled a worker. From then on every call got `retry`, including the deletion of their
entity.

**Cause.** While any worker was short of memory, no new call was admitted.

**Fix.** New calls are admitted and run. One that is seen to free nothing is refused at once, as before. The others go to the
serial lane, where all their writes are known before they count. There a call finishes only if it leaves less state than it found,
or removes something and adds nothing. A deletion no longer copies long values, so it needs little memory itself: see
[H10](H10.md).

**Test.** `while_memory_is_short_only_calls_that_free_some_commit` in `crates/engine/tests/limits.rs`.

**Cost.** Some refusals take one or two epochs longer. The protocol changes.

**Still open.** An entity with over a million timers cannot be deleted in one transaction, and timers do not run while memory is
short. If such an entity fills a worker, the worker needs a higher limit, until the timers have run. Removing them at once would
take more memory than is left, since a checkpoint notes each one. A fix needs snapshots that can delete a range of keys.
`testing/known-bugs/too-many-timers-to-delete.py` shows it.

**Attacked.** An independent check tried small timers instead of large ones. With 2.7 million of them, the deletion aborts with
`transaction_too_large`, as described above. It read the rest. Of one function's calls that free memory only on other workers,
a worker looks at four in an epoch, and the others get `retry`.

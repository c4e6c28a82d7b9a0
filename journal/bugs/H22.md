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

**Still open.** An entity with more timers than one transaction may remove, which is several hundred thousand, cannot be deleted.
That takes more memory, so that its timers can run.

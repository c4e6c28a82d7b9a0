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

That was not enough with a long key, since each removed timer was noted with its entity's key: only 68,000 could be removed with a key of 1,000 bytes. Now the notes for a checkpoint, a redo and a rollback
hold that key once for all the entries that one write removes. In a snapshot, blocks of removed entries grow with their keys, so that compression leaves little of those. A removed timer therefore counts only 1/128 of its entity's key,
and a million without a name fit even with the longest key.

**Test.** `while_memory_is_short_only_calls_that_free_some_commit` and `an_entity_with_a_million_timers_can_be_deleted`, in
`crates/engine/tests/limits.rs`. For long keys, `removed_timers_take_little_room_however_long_their_entitys_key_is` there, and its namesake for entries in `crates/snapshot/tests/snapshots/bounds.rs`.

**Cost.** Some refusals take one or two epochs longer. The protocol changes, and so do the redo logs. A log of an earlier build cannot be replayed if it
sets a timer beyond the limit after its last checkpoint, or has such a deletion that aborted. A checkpoint sorts 48 bytes for each write, instead of 32.
It still compresses the whole key of each removed timer, which is 1 GB for a million with the longest key that a client can send.

**Limits.** A sorted map with over a million entries, or fewer under a long key, must be emptied over several calls, which also commit while memory is short. So must hundreds of thousands of timers with long names be cancelled.

**Attacked.** An independent check tried small timers instead of large ones. With 2.7 million of them, the deletion aborted with
`transaction_too_large`, which led to the limit. It read the rest. Of one function's calls that free memory only on other workers,
a worker looks at four in an epoch, and the others get `retry`.
A second check let 18 callers on two workers race for an entity's last three places, with each name set three times. Nine committed, and replays on one and on three workers agreed.
A third check deleted a million timers under a key of 1,024 bytes, on workers with 512 MiB, and killed their owner just afterwards. No worker took over 420 MiB.
It compared 3,400 clears, deletions and rewrites of maps under keys of 1 to 1,024 bytes with a model, through twelve crashes of workers or of the whole cluster.
It also deleted and refilled entities with keys of 1 and 8 KiB while the store was down, and recovered them from spilled redo logs and then from a backup. Nothing was lost, and no deleted timer ran.
A log of commit 161bbe7 replayed to the same replies. With a deletion that had aborted there, the replay stopped, as **Cost** says.

# H10: a committed deletion ran every owner out of memory

**How it showed.** One call deleted 130 entities with 100,000 map entries each. It committed, and every worker that applied or
replayed that epoch was killed for memory.

**Cause.** The owner notes each removed entry for the checkpoint, the redo log and the rollback, each time with the entity's key.
None of that counted towards a limit or a time budget. A write to an entry also left out the entity's key, and copied the old
value, of up to 1 MiB, without counting it.

**Fix.** Clearing a map and deleting an entity count each removed entry and timer towards the 64 MiB, so that call aborts with
`transaction_too_large`. A copy of a map carries the weight of the entries that it lacks, so the count is the same on every
worker. The same bytes are charged to the time budgets, and an account is exhausted after 64 MiB, so many such calls are spread
over epochs. A write counts its entity's key. A long old value is kept for a rollback without being copied.

**Test.** `removed_entries_count_towards_the_limit`, `many_large_deletions_are_spread_over_epochs` and
`written_entries_count_their_entitys_key` in `crates/engine/tests/limits.rs`.

**Cost.** One transaction can remove a million entries, and fewer if an entry's key and its entity's key together have over about
100 bytes. A larger map must be emptied over several calls. For an entity's timers,
see [H22](H22.md). Copies of maps changed, and with them the protocol. An unfinished log of an earlier build with a larger deletion after its last checkpoint
cannot be replayed by this one.

**Attacked.** An independent check tried to delete an entity with the million timers that the guide allows. That aborted, since the
fix had room for only 600,000. A short entry now counts a flat 64 bytes, and `an_entity_with_a_million_timers_can_be_deleted`
fails without that. It also sent the 130 deletions as separate calls in one batch: all committed, and no worker passed 727 MiB.
But 13 calls that each deleted a million entries brought the bug back: workers were killed nine times in 90 s. The deferred ones
went on while the input was paused for a checkpoint, and each sublane had a budget of its own. Now a transaction that removes over
about 4,000 entries waits while any worker has too much unsaved. In the serial lane it needs the undivided lane, where such
removals share 64 MiB in an epoch. That can cost it an epoch, or a `retry`. The same 13 calls then took 12 s and at most 792 MiB.
`large_removals_wait_while_too_much_is_unsaved` and `sublanes_together_remove_no_more_than_one_transaction_may` fail without that.
Large writes had the same hole: 40 calls in one batch that each wrote 60 MB got a worker of 1 GiB killed ten times in 45 s. So a
transaction that produces over 1 MiB waits in the same way, and all 40 then commit within 849 MiB. Its test is
`large_writes_wait_while_too_much_is_unsaved`.

# H100: each new view forgot that the store was crowded

**Found.** By an independent check of the fix for [H34](H34.md).

**Seen.** 50 MB were rewritten in a store of 256 MiB, with `--store-limit`. After two or three kills of a worker the disk was full, and no call committed again.

**Cause.** Each view began as if the store were empty, and listed it only after its first checkpoint and a pause. Until then neither input nor compaction waited. Even then, the last view's garbage counted as nobody's.

**Fix.** The store's size and the wait now belong to the process. A new process takes the size from a listing before its first view.
No worker can tell what the last view has left to clean-up. So input that was waiting goes on waiting while the store is crowded, for up to 8 s after the view's first listing. In a full store, compaction waits as long.

Making every view wait for its first listing was rejected, since a failover must need nothing from the store.
A first version also stopped compaction from 75% on. The store then stayed at 97 of 128 MiB, but with a kill every 5 s no merge ever ended.

**Test.** `no_change_of_view_takes_the_store_past_its_limit` kills a real worker every 5 s. The store held up to 115 of 128 MiB, and 318 without the fix. `a_new_view_waits_for_the_last_ones_garbage` is beside the code.

**Cost.** With `--store-limit`, a worker lists the store once more when it starts. In a crowded store, a failover can pause calls for about 9 s.

**Still open.** Each view stores its recovered writes, and clean-up needs two of its checkpoints. So views that all end within about two seconds can still add a sixteenth of the limit each.
`views_that_announce_no_checkpoint_leave_nothing_behind` is expected to fail.

A view could delete at once what was stored by the views since its own checkpoint. That was worked out only on paper. Those objects are also what shows that [a log has gone back](L7.md), so the rule needs a test in the simulator before it may delete anything.

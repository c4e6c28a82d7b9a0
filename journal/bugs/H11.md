# H11: the reply to a transaction that is too large differed in a replay

**How it showed.** One call aborted with `transaction_too_large`, the cluster crashed, and no worker could replay that epoch.

**Cause.** The message gave the size at which the run had stopped. If the limit was passed on entering an entity, that size
included the entity's small fields only if the worker had a copy of it.

**Fix.** The message names only the limit. Whether the limit is passed does not depend on the copies: a run that lacks one aborts
only if it is too large without it.

**Test.** `the_reply_to_a_transaction_that_is_too_large_does_not_depend_on_placement` in `crates/engine/tests/limits.rs`.

**Cost.** An unfinished log of an earlier build that has such an abort after its last checkpoint cannot be replayed by this one.
An upgrade is not affected, since it starts from a checkpoint.

**Attacked.** An independent check tried the random applications with tiny limits again, after the change to H10's count, and read
the fix. It found no reply that differs in a replay.

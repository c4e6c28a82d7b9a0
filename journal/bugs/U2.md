# U2: an unused `force-trust` file vouched for a later rollback

**How it showed.** By reading. A test then confirmed it.

**Cause.** The file was removed only when it was used. One that came too late stayed in the folder, and in every copy of it.

**Fix.** The file counts only if it appears while the replica waits. An older one is removed at the start, with a warning.

**Test.** `trust_is_forced_only_while_the_node_waits`, in `testing/infra/src/disk/mod.rs`.

**Cost.** The file can no longer be created before the replica is started.

**Attacked.** An independent check tried to find another way for an old file to count, only by reading. It found none.

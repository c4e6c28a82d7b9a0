# K53: a read whose keys keep changing starves beside heavy writes

**Found** by an independent check of [B2](B2.md), which has an earlier attempt.

**Seen.** A read followed 60 keys that depend on its time, while other calls overwrote 30 MB in each epoch. It never finished.

**Cause.** Once an owner held 64 MiB of old versions, it dropped a read's whole state. Nearly all those bytes were large values of entities that the read never came to.

**Fix.** An owner first drops only the rows that keep large values or parts of maps, and remembers their keys. A read starts again only if it comes to one of those.

**Test.** `a_read_whose_keys_keep_changing_finishes_too` in `crates/engine/tests/limits.rs`, which was expected to fail.

**Cost.** One pass over the kept rows whenever they pass the limit.

**Still open.** A read still starves if each attempt comes late to another entity whose large values have just been overwritten, or if one worker overwrites over 64 MiB of small rows during each.
With bounded memory, either it or the calls must then give way. `a_read_whose_keys_keep_changing_may_end_at_what_is_being_overwritten` is expected to fail.

# W102: an index's bound gave wrong pages for keys with many NULs

**Found** by an independent check on real processes.

**Seen.** Eight keys were 960 NULs and a letter. With such a bound, `start` and `starts_with` found none of them, and `stop` found all.

**Cause.** The fix for [W63](W63.md) relies on a bound being no longer than an entry's stem of 1,900 bytes. The limit of 1 KiB was checked before packing, which doubles each NUL. So the bound's end was compared with the entry's hash.

**Fix.** A bound that is longer than a stem once it is packed is refused, like one of over 1 KiB. Answering it would need a second way to filter a stem's entries, for keys that are nearly all NULs.

**Test.** `a_bound_with_many_nuls_is_right_or_refused` in `crates/epochwright/tests/indexes.rs`.

**Cost.** Such a query gets `bad_query` or `bad_request`. Those keys are still listed, and cursors pass them.

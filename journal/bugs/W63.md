# W63: an index misorders long keys

**Found** by an independent check on real processes.

**Seen.** Keys that shared their first 1,900 bytes came in no useful order.

**Cause.** An entry has only that much of a key, its stem, and then a hash. Queries sorted by the entries.

**Fix.** Queries sort by the stem and then by the whole key. A page that begins or ends within one stem reads all its entries, and the cursor has the whole key. Stored entries are unchanged.
Refusing such keys would have broken programs that use the documented 8 KiB. Longer entries would have needed a new format.

**Test.** `long_keys_are_in_order_across_pages` in `crates/epochwright/tests/indexes.rs`.

**Cost.** A cursor at such a key is up to 16 KiB longer. A page that meets thousands of entries with one stem aborts with `transaction_too_large`.

# U4: a successor could not load a large sorted map that its predecessor had held

**How it showed.** It is real. A worker of 1 GiB held a map of 12 million entries in 620 MiB. After a crash, each attempt to load
it passed the limit and was cancelled, and no call committed in 70 s. A cancelled load did free its memory.

**Cause.** A load is cut into slices of 16 MiB as they are stored, and a whole slice was decompressed at once. This map compressed
about 30 times, so one slice held nearly all of it. The map was also gathered in one buffer before its tree was built.

**Fix.** A merge decompresses one block of each piece at a time, in loads and in compaction alike. A tree is built as its entries
arrive. The same restart now takes 2 s and 542 MiB. The deletion that first killed the worker is [H10](H10.md).

**Test.** `a_block_is_decompressed_only_when_its_entries_are_needed` in `crates/snapshot/src/merge.rs`, and
`a_map_that_is_being_loaded_is_not_held_twice` in the engine.

**Cost.** A merge copies each key once more. That was not measured.

**Attacked.** An independent check tried the random edits of snapshots in `testing/fuzz`. A damaged entry at the start of a short
block made the new merge panic, where it should report the damage. That is mended, and
`a_damaged_entry_at_the_start_of_a_short_block_is_an_error` covers it.

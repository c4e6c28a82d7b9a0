# B67: a flattened `HashMap` with a fixed hasher is taken for an ordered map

**Found** by a review of the fix for [W125](W125.md), on real processes.

**Seen.** A typed Rust client refused 18 of 100 such maps that had a key `id`, inside a struct with a member `id`. With a thousand such maps, one call took 6 s in a debug build. fb3f8a36 takes them all.

**Cause.** To tell colliding keys from a kept order, the client renames one key. It does so in the whole text, so the outer member is renamed too, and the failed read counts as a kept order. It also reads the whole argument again for each map.

**Fix.** None was built. The renaming would have to follow the map's path.

**Test.** `a_flattened_map_with_a_fixed_hasher_may_have_a_key_that_names_an_outer_member` in `crates/epochwright/tests/passed_values.rs` is expected to fail.

**Cost.** None, since nothing has changed. The refusal is itself a cost of the fix for W125.

**Still open.** Nothing is sent, the error is clear, and the usual hasher avoids it, as the changelog says.

# W125: a flattened `IndexMap` arrived sorted beside a `HashMap` with its keys

**Found** by a review of the second fix for [W105](W105.md), on real processes.

**Seen.** The function got `amy` first, although `zed` was. The other way round, 18 of 100 flattened maps with a fixed hasher were refused.

**Cause.** The client compared lists of keys, whichever map they came from. And a hash map keeps the order of keys that collide.

**Fix.** A map is known by its path in the value. One that seems ordered is read again with its first key renamed, which ends a collision.

**Test.** `a_flattened_map_is_refused_only_if_it_keeps_an_order_that_a_gateway_would_change` in `crates/epochwright/tests/passed_values.rs`.

**Cost.** A refused argument is read 150 times.

**Limits.** Keys such as an enum's cannot be renamed, so such a flattened map with a fixed hasher can still be refused.

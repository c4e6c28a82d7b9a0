# W105: an `IndexMap` in a plain struct still arrived sorted

**Found** by an independent check on real processes.

**Seen.** A typed client sent a queue in which `zed` was first, inside a struct with serde's derives. The function got `amy` first.

**Cause.** The fix for [W95](W95.md) found such a map by the parameter's declaration, and that struct has none. Its `==` ignores the order too.

**Fix.** For a type without a declaration, the client lists the keys of each `IndexMap` that the value serializes, before and after the gateway's form. Comparing the order of the whole value would have refused every `HashMap`.

**Test.** `a_client_does_not_send_a_map_that_a_gateway_would_sort` in `crates/epochwright/tests/passed_values.rs`.

**Cost.** A client walks such an argument once more.

**A second fix.** Serde does not show a map's type under `#[serde(flatten)]`, so such a map still arrived sorted. The client now goes by what the map does. If its keys are not sorted, it reads both forms of the JSON,
and refuses the call if the map takes the order of the text 50 times in a row. A `HashMap` usually fails that at the first try.
The test is `a_flattened_map_is_refused_only_if_it_keeps_an_order_that_a_gateway_would_change`. The first case and a flattened one are refused on real processes.

A review found [two mistakes](W125.md) in that.

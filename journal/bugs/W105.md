# W105: an `IndexMap` in a plain struct still arrived sorted

**Found** by an independent check on real processes.

**Seen.** A typed client sent a queue in which `zed` was first, inside a struct with serde's derives. The function got `amy` first.

**Cause.** The fix for [W95](W95.md) found such a map by the parameter's declaration, and that struct has none. Its `==` ignores the order too.

**Fix.** For a type without a declaration, the client lists the keys of each `IndexMap` that the value serializes, before and after the gateway's form. Comparing the order of the whole value would have refused every `HashMap`.

**Test.** `a_client_does_not_send_a_map_that_a_gateway_would_sort` in `crates/epochwright/tests/passed_values.rs`.

**Cost.** A client walks such an argument once more.

**Limits.** Serde does not show a map's type under `#[serde(flatten)]`, so there only a `#[value]` is checked.

# W95: a Rust client's `IndexMap` arrived sorted by key

**Found** by a review of the fix for [W85](W85.md), on real processes.

**Seen.** A function got `amy` first, for a queue in which `zed` was.

**Cause.** A gateway sorts every object's members, and the client read back only its own JSON.

**Fix.** If the parameters have an `IndexMap`, the typed client and the test kit also read back the gateway's form, and refuse a value whose order has changed.

The review also saw `1.0` arrive as `1` in a `serde_json::Value`. That stays: the HTTP API defines them as one number, and refusing it would fail a correct program whenever a float happens to be whole.

**Test.** `a_client_does_not_send_a_map_that_a_gateway_would_sort` in `crates/epochwright/tests/passed_values.rs`.

**Cost.** Such a function must take a list of pairs.

# W451: a client's whole float arrived as an enum's integer variant

**Found** as [a lead](leads-untried.md), and confirmed in the test kit.

**Seen.** With an untagged `enum Discount { Cents(u32), Factor(f64) }`, a typed Rust client sent `Factor(2.0)` without an error, and the function got `Cents(2)`.

**Cause.** The client read back its own JSON. A gateway writes `2.0` as `2`, which fits the first variant.

**Fix.** A client reads back what the gateway will write, if the arguments have a float and their declarations do not prove the round trip. It refuses the call if a float is then gone.
Comparing the whole value came first, and also refused each `-0.0`, which arrives as `0.0`. Calls between functions pass no gateway, and are as before.

**Test.** `a_client_does_not_send_a_whole_float_that_would_arrive_as_another_variant` in `crates/epochwright/tests/passed_values.rs`.

**Limits.** That leaves out a function with an argument that is not fully declared, as in [K14](K14-rust.md). A `serde_json::Value` makes the same calls of serde as such an enum, so every `json!(2.0)` would be refused.

# B190: no user could watch at a gateway with credentials

**How it showed.** With `--credentials`, a user's watch got 200 and ended at once, with no value. Calls, reads and anonymous watches worked.

**Cause.** A stream took any token but the call token and the admin token for a named one, and ended unless `tokens.json` had it. No test had both credentials and an issuer.

**Fix.** It looks there only for a caller that was admitted with a named token's grant.

**Test.** `a_user_can_watch_at_a_gateway_that_has_credentials`, in `crates/gateway/tests/http/watches.rs`.

**Cost.** None.

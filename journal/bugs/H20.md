# H20: `gather` and `all` ran on past the transaction's limits

**How it showed.** A `gather` over 10^12 keys hung two workers and was set aside, where the same plain loop aborts with
`transaction_too_large`.

**Cause.** Both go on past a pending call, to ask for the other entities too, and end only at an abort. Once a run was pending,
the engine answered every call with "pending", also beyond the limits.

**Fix.** A pending run that has passed 64 MiB or a million calls, or has been stopped a million times in any way, gives its
function an abort. That ends the loop. The run's own outcome is still pending, so only a run that had all its entities decides the
reply.

**Test.** `a_loop_that_goes_on_past_pending_calls_ends_at_the_limits` in `crates/engine/tests/limits.rs`, as an ordinary call and
as an isolated retry.

**Cost.** None.

**Attacked.** An independent check tried the original case in Rust, `all` over 1.5 million keys through the test kit. It ends at the
limit.

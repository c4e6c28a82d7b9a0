# W6: a call to a function that the workers lack used up its ID

**How it showed.** A gateway of the next version started before the upgrade. A call of a new function through it was `aborted`
with `unknown_function`, also when it was sent again after the upgrade.

**Cause.** The engine made a final reply of something that depends on which version the gateway has. Arguments that only the
gateway's version takes had the same effect, with `unreadable_arguments`.

**Fix.** When an epoch closes, a client's call that aborted for either reason is shed instead, and the plan records that. The
client gets `retry` with a message about the versions, and the ID stays unused. Reads get the same answer. It is not `rejected`,
because a gateway may have logged the attempt twice, and the second copy can still run after the upgrade.

**Test.** `a_call_or_a_read_for_another_version_gets_retry_and_leaves_its_id_unused` in `crates/engine/tests/limits.rs`, and
`calls_that_waited_for_functions_that_have_changed_are_rejected` on a real cluster, which used to expect the aborts.

**Cost.** Workers have one more answer for gateways, so the protocol changes.

**Attacked.** An independent check tried to make a gateway of the workers' own version give `retry` for ever, with deeply nested
arguments, colliding sets and a callee's bad arguments in Python. Each got a final answer. A gateway of an old version does keep
answering `retry` for a function that is gone, until it is replaced. It cannot know whether it or the workers are behind.

# H39: Calls that kept getting `retry` stalled a whole client

**How it showed.** Seventy calls emitted to a topic that took no events. An unrelated call through the same client waited until they had
timed out.

**Cause.** A client had 64 slots for batches, and a batch kept its slot through all its retries. Late replies could hold the slots too, also
in the TypeScript client, and a repeated ID held up the calls behind it.

**Fix.** A batch is sent once. Its unanswered calls go to a separate queue for the next gateway, where they share batches. If no slot is
free within 0.1 s, a batch leaves without one. A call whose ID is in a batch already lets the calls behind it pass.

**Test.** `calls_that_keep_getting_retry_hold_up_no_other` and `calls_whose_replies_are_late_hold_up_no_other` in
`crates/client/tests/gateways.rs`, and `clients/typescript/test/scripted.test.ts`.

**Cost.** While replies are late, a client may have more than 64 connections: up to ten more for each second of lateness and each queue.

**Attacked.** An independent check tried 3,000 concurrent callers through one client, while two gateways, a worker and the log were killed and a third gateway was frozen. All 43,603 deposits were confirmed, within 3.1 s each, and the balances matched.

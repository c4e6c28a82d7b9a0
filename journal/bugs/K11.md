# K11: an aborted call's change to a global stayed

**Found** by the review of [W46](W46.md), which left it to the guide.

**Seen.** A function changed a module's dict and aborted. Later calls on that worker saw the change. So it went with a result that was cached while loading, and with a mutable default in a call through `self`.

**Cause.** All runs share one interpreter, and a transaction knew only of fields.

**Fix.** A call through `self` gets its own copy of a default. The test is `test_each_call_has_its_own_default`.

**Tried and undone.** A worker [put the application's globals back](../globals.md) after every function, from commit d3a5c6bc on. A review found that it made correct programs answer wrongly:

- Putting back a constant `defaultdict` under a caller's loop made the loop skip an entry, and 30 of 100 cents vanished.
- A table that is filled on first use was emptied, while its unwatched flag stayed set. Equal calls committed 119 and then 100. Any undoing that is partial has this flaw.
- One missing key in a `defaultdict` of 300,000 rows cost 0.3 s a call.

That is worse than the bug, which takes a program that the guide forbids.

**Still open.** `test_an_aborted_calls_change_to_a_global_is_not_seen` is expected to fail. Left to try: only notice a change, abort the call, and restart the worker. Nothing protects a Rust static.

# W17: A `msgspec.Raw` result could forge another call's reply

**How it showed.** A function returned stored text as `msgspec.Raw`. A truncated text gave a final reply that was not JSON, and a hostile
one made an aborted call of the same batch look committed.

**Cause.** msgspec copies a `Raw` into its output unchecked, and the gateway built the reply around that. An event's value went the same
way.

**Fix.** A Python function whose result is not JSON aborts with `unreadable_result`, and one whose event is not aborts with `bad_event`. If
such a result was stored before, the gateway gives it as a JSON string.

**Test.** `python/tests/test_json_boundary.py`, and `a_stored_result_that_is_not_json_cannot_forge_a_reply` in
`crates/gateway/src/outcome.rs`.

**Cost.** Each result is scanned once more in the gateway, and in Python also in the worker.

**Attacked.** An independent check tried raw results with a forged member, a forged line, a line break in a string, `NaN`, a lone surrogate and 300 levels, alone and inside a list. Each aborted, or came back as valid JSON.

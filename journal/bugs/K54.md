# K54: the Python client slowed a function's calls behind 20,000 stuck ones

**Found** by the check of [H48](H48.md)'s second fix.

**Seen.** While 20,000 calls kept getting `retry`, further calls of that function went a few at a time.

**Cause.** Stuck calls kept their places until they timed out.

**Fix.** A full room still lets one call in after 0.1 s without an answer. If that call is the first to be answered, the others are stuck and not merely slow, and no longer count.
In an outage, or an overload in which answers keep coming, the room paces its caller as before.

**Test.** `test_stuck_calls_no_longer_count_once_a_later_one_is_answered` in `python/tests/test_client_processes.py`.

**Cost.** If some keys are stuck and others are not, only the timeout bounds how many stuck calls a client holds, as in Rust and TypeScript.

**Still open.** The first calls behind each 20,000 stuck ones wait for 0.1 s and one answer. Until then the client cannot tell them from a flood: in both, 20,000 calls are open and none has an answer.
A client that sends them at once therefore has no bound at all, and a loop that queues millions of calls would use up its memory and their timeouts. `test_a_burst_behind_stuck_calls_is_sent_at_once` is expected to fail.

# H48: calls that kept getting `retry` filled a Python client

**How it showed.** An independent check queued 20,000 calls that kept getting `retry`. A call of another function then waited until they had timed out.

**Cause.** To bound its memory, a client made any request wait while 20,000 were open.

**Fix.** The bound applies to each function by itself, and to all other requests together.

**Test.** `test_a_function_whose_calls_fill_the_client_holds_up_no_other`, in `python/tests/test_clients.py`.

**Cost.** A client may hold 20,000 calls for each function.

**A second fix.** The next call of the same function still waited until the others had timed out. Now a blocking call never waits, since each thread has only one. Nor does a call from a future's callback, which could wait for its own thread.
For `queue` and the async client, a full room lets one more call in every 0.1 s, and that call passes its place on (`_rooms.py`). So memory grows by at most ten calls a second for each thread, until their timeouts end them.
The tests are `test_stuck_calls_hold_up_no_other_call_of_their_function` and the two after it, in `python/tests/test_client_processes.py`.
Behind 20,000 stuck calls, the next one waited 0.06 to 0.15 s, instead of their whole timeout. The Rust and TypeScript clients have no such bound, and a call behind 50,000 stuck ones waited up to 0.16 s.

**Later.** A burst of further calls of that function still went a few at a time. That is [K54](K54.md).

**Attacked.** An independent check saw the test fail without the fix, and reran the first case. The other call waited 0.1 s.
Another tried the second fix with room for 20 calls. It cancelled half of 5,000 waiting tasks at random, and forked and closed clients whose calls were stuck. No place was lost, no caller hung, and a full room grew by ten calls a second for each thread.
The first fix's test had come to pass without separate rooms, so it now runs without the extra places. A further check saw it fail again with one room for all functions.

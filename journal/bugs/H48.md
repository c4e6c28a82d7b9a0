# H48: calls that kept getting `retry` filled a Python client

**How it showed.** An independent check queued 20,000 calls that kept getting `retry`. A call of another function then waited until they had timed out.

**Cause.** To bound its memory, a client made any request wait while 20,000 were open.

**Fix.** The bound applies to each function by itself, and to all other requests together.

**Test.** `test_a_function_whose_calls_fill_the_client_holds_up_no_other`, in `python/tests/test_clients.py`.

**Cost.** A client may hold 20,000 calls for each function.

**Limits.** The next call of the same function still waits for room, as the [guide](../../docs/guide/clients.md#batching-and-failover) says. Any bound on memory has to make some caller wait.

**Attacked.** An independent check saw the test fail without the fix, and reran the first case. The other call waited 0.1 s.

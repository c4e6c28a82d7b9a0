# H41: An `Abort` while a result was decoded hung the Python client

**How it showed.** A result's `__post_init__` raised `Abort` in the client. That call and all later ones never finished.

**Cause.** `Abort` is not an `Exception`, so it ended the one thread that delivers answers. A callback that raised `SystemExit` did the
same.

**Fix.** Such a call fails with a `ValidationError` that says it committed. The thread survives whatever a decoder or a callback raises.

**Test.** `test_whatever_decoding_a_result_raises_fails_only_that_call` in `python/tests/test_client_processes.py`.

**Cost.** None.

**Attacked.** An independent check tried to find another way to end the delivering thread, by reading the code only, and found none.

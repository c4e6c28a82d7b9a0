# W31: a closed Python client ended its events as if they were complete

**How it showed.** An independent check closed a client while another thread read `events(follow=False)`. The stream ended without an error, and without its event.

**Cause.** Closing gave an empty batch, which also marks the end.

**Fix.** Such a stream raises `ValueError` if it ends after the client was closed. One that follows still ends quietly.

**Test.** `test_events_that_are_cut_short_by_closing_do_not_pass_for_all` in `python/tests/test_client_processes.py`.

**Cost.** None.

**Attacked.** An independent check closed the async client during a stream, and closed a client before a stream and between two of its batches. No stream passed for complete.
One that follows ends quietly only if it is waiting when the client closes. Otherwise it raises `ValueError` too.

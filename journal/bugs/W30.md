# W30: Python gave an event another ID

**How it showed.** An independent check found that one event had one `id` in the Python client, and another in the Rust client, the webhook and earlier Python clients. A consumer that was upgraded could act on it twice.

**Cause.** The fix of [W27](W27.md) quoted the value before the ID was hashed from it.

**Fix.** The ID is taken first.

**Test.** `test_an_event_has_the_id_that_other_clients_give_it` in `python/tests/test_events.py`.

**Cost.** Python's IDs change once more, back to what they were.

**Attacked.** An independent check worked the ID out from the gateway's own lines, for values with spaces, escapes, `1e999` and 50 digits, and a key with a slash and an accent. Python's was the same each time.

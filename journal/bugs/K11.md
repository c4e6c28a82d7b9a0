# K11: an aborted call's change to a global stayed

**Found** by the review of [W46](W46.md), which left it to the guide.

**Seen.** A function changed a module's dict and aborted. Later calls on that worker saw the change. So it went with a class's attribute, a mutable default, and a result that was cached while loading.

**Cause.** All runs share one interpreter, and a transaction knew only of fields.

**Fix.** Every function finds the application's modules as they were loaded. A worker [compares their objects and undoes what differs](../globals.md).
A change lasts until its function returns. Drawing from a shared iterator or `Random` aborts. A gateway's checks of arguments are undone in the same way.
Earlier attempts gave wrong answers and failed correct programs, and that page says why.

At first a global counter so gave every call the same number, with only a warning, and a program issued duplicate tickets. A function that has changed a global is now [run a second time](../globals.md#counters) on what it has left, and aborts if its outcome then differs.

**Test.** `python/tests/test_module_state.py`, `test_global_counters.py`, and `test_each_call_has_its_own_default`.

**Cost.** A memo of the application's own no longer saves work between calls, so an expensive table that is filled on first use is filled in each. A function that changes a global runs twice, and every run keeps a copy of what it reads. `python/benches/purchase.py` took 47 to 48 µs with that, and 43 to 44 before, in three runs each on a busy machine. A watched row takes up to 1 KB more.

**What was left.** The second run is of the same call. A change that matters only to another function, to other arguments or to the hundredth call is undone with a warning, and the test kit fails a test that counts on it. A limit on a global count of sales cannot be told from a cache's statistics.

State that a library or C code holds is not watched, such as a queue or a NumPy array. Nor are over 50,000 mutable rows of one table, or [a Rust static](K11-rust.md).
To undo only a part of a change gives wrong answers. So all changes stay if the function can reach such state, and some stay if the application has a thread.
A set-up [is undone in part](W118.md) if its flag is a global, and a helper hides what it changes in one of Python's own classes or settings.
A busy gateway may undo a validator's change to a table's row late. [Neither undoing nor refusing such changes can be right](../globals.md#why-the-rest-stays).

**Final fix.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts), so nothing has to tell a cache from a counter. The stock is in `test_a_stock_a_validator_and_a_field_that_holds_a_global_abort`, in `python/tests/test_module_state.py`.

**Still open.** What a library keeps in its own modules, classes and objects is not watched, nor is [a Rust static](K11-rust.md). If a set-up has its flag there, only its first call aborts, and later ones find its table empty. `test_an_aborted_calls_change_to_a_librarys_module_is_not_seen` is expected to fail.

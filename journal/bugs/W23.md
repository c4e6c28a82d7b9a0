# W23: arguments, results and events changed silently on their way

**How it showed.** In Rust, `Some(NaN)` and `Some(None)` reached another function or a timer as `None`, an untagged variant as another, and a skipped member as its default. An event or an export had `null` for a NaN. A timer committed although its function could never read its arguments. In Python a subclass lost its members, an `int` was rounded, an offset lost its seconds, and a timer took arguments of the wrong type.

**Cause.** These values travel as JSON, and only fields were read back and compared ([L4](L4.md)).

**Fix.** The caller reads each argument back from its JSON, and aborts with `unreadable_arguments` if that is another value. A function does the same with its result. A client may well be meant to get a result that hides a member, so such a result is only marked, by a space at its end. A caller that is a function then aborts with `unreadable_result`, and a reply leaves the space out. A NaN or an infinity in a result or an event always aborts. `export` prints one as text. Python lets a value take the declared type, as a list for a tuple, and looks only for losses.

**Test.** `crates/epochwright/tests/passed_values.rs`, the test in `crates/epochwright/src/export.rs`, and the last two tests of `python/tests/test_json_boundary.py`.

**Cost.** Each argument between functions, and each result, is decoded once more and compared. That has not been measured. A Rust result with a NaN used to commit with `null`.

**Limits.** A client and a topic get a value's JSON, which has `null` for `Some(None)`, and in Python an offset in whole minutes. A Python `dict` that is passed for a record is read as a client's would be, without the keys that the record lacks. A Python `datetime` arrives with a fixed offset in place of its `ZoneInfo`, a subclass without members of its own as the declared class, and a record without the attributes that are not its members. An earlier release's log cannot be replayed if it has a call that now aborts.

**Attacked.** An independent check passed about 40 kinds of value between functions, and restarted a killed cluster of commit 40d9e87 on this code. It found these, all fixed:

- The space reached replies, so the replay of the earlier release's log differed and the recovery stopped (`a_result_that_is_only_for_clients_is_answered_as_plain_json`).
- In Python, a call aborted if it passed a list for a set of records with different union members, or tuples nested 600 deep. So did a client's call whose result its class's `__post_init__` refused. And a set that was passed for a list could still lose a subclass's members. The cases are in `python/tests/test_json_boundary.py`.

A later check passed about 70 kinds of value in Python. Five arrived changed, and now abort: a record whose `__post_init__` changes it again, a private member of `attrs`, a subclass inside a member that `==` ignores, a `time` with a `ZoneInfo`, and an `OrderedDict` that was reordered.
`==` no longer decides that two values are the same, and values of one type must be equal. The cases are in the same file.
Records whose `__post_init__` tidies their members, and so changes nothing the second time, still pass. A check tried structs, dataclasses and `attrs`.

# W8: A set in the arguments made a repeat look like another call

**How it showed.** A Python call with a fixed ID and a `set[str]` committed. The same line in another process was `Rejected` with
`id_reused`.

**Cause.** A set was sent in the order of its members' hashes, which differs between processes.

**Fix.** The client sorts every set in the arguments, at any depth and in defaults too. Integers and strings are sorted by value, and
anything else by its JSON.

**Test.** `test_a_set_is_sent_in_the_same_order_by_every_process` in `python/tests/test_client_processes.py`.

**Cost.** The client walks the arguments once more. A call that an earlier client sent with a set in another order still counts as a
different call.

**Attacked.** An independent check tried sets of enums, of tuples in a dict, of values that hold sets and of mixed types, and a set given for a list, from four processes with different hash seeds. The call ran once.

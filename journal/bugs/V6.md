# V6: a colliding set passed the gateway's check

**How it showed.** One argument took so long to decode that two workers restarted. It had 120,000 empty members, and 700 large ones with equal hashes.

**Cause.** Every member earned 100 steps, and a comparison cost 8 however large the two members were.

**Fix.** Comparisons of members that differ have a second limit, in bytes. It grows with the argument's size, and a comparison costs more than in proportion to the members' size. So the check's work is bounded by the size of the argument, which is at most 1 MiB.
It counts work and not time, because workers make the same check and must agree.

**Test.** `test_small_members_do_not_pay_for_comparing_large_ones` in `python/tests/test_collisions.py`.

**Cost.** None.

**A second fix.** One argument could keep the application's own `__post_init__` or pattern busy for ever, and a regular expression holds the interpreter's lock, so the whole gateway stopped. Only a signal on the main thread interrupts it.
So a gateway now runs such checks there, with a time limit (`_check_limit.py`). A stopped check gives `retry`, which no worker can contradict. A batch yields to other connections every 20 ms.
The test is `python/tests/test_slow_checks.py`. Each check of a function with such code now passes between two threads, and a check that always needs over 2 s of CPU time never passes.

**Limits.** A C extension that ignores signals could not be stopped, until [V10](V10.md). A set that a function builds from a client's list is the function's own work, like any other slow loop: a call that hangs a worker is set aside.

**Attacked.** An independent check tried the tests on Python 3.12.1 and 3.13.0, and read the limit for ordinary arguments that it might refuse. Only members that differ and have the same hash use it up.
A second check sent three valid calls whose checks took 1.1 s each. One never passed, because its own retries kept the reserve empty. Now a stopped check runs again only once it can get more time.
The limit was also in wall time, which a busy machine uses up. It is now in CPU time, and ten times that for a check that blocks. The tests are at the end of `test_slow_checks.py`.

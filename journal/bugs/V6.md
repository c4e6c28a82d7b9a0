# V6: a colliding set passed the gateway's check

**How it showed.** One argument took so long to decode that two workers restarted. It had 120,000 empty members, and 700 large ones with equal hashes.

**Cause.** Every member earned 100 steps, and a comparison cost 8 however large the two members were.

**Fix.** Comparisons of members that differ have a second limit, in bytes. It grows with the argument's size, and a comparison costs more than in proportion to the members' size. So the check's work is bounded by the size of the argument, which is at most 1 MiB.
It counts work and not time, because workers make the same check and must agree.

**Test.** `test_small_members_do_not_pay_for_comparing_large_ones` in `python/tests/test_collisions.py`.

**Cost.** None.

**Still open.** The application's own `__post_init__` methods and patterns have no time limit at a gateway, as the guide says. A limit in time would let gateways and workers disagree.
`testing/known-bugs/slow-check-of-an-argument-stops-a-gateway.py` shows it.

**Attacked.** An independent check tried the tests on Python 3.12.1 and 3.13.0, and read the limit for ordinary arguments that it might refuse. Only members that differ and have the same hash use it up.

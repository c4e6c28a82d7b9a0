# H6: of two machines, the reachable one was evicted

**How it showed.** The first of two machines dropped incoming connections. The second was evicted, and no gateway could reach the workers that were left.

**Cause.** Both ends of a broken link counted the same, and the tie went against the later one in the view.

**Fix.** A member that none of its probers reaches is evicted before one that some prober reaches. If only such members are left, no gateway is connected to them and a spare cannot reach them either, the spares take over after 7 s.

**Test.** `of_two_machines_the_one_that_takes_no_connections_is_evicted`, and `a_spare_takes_over_from_a_last_member_that_takes_no_connections`.

**Cost.** Heartbeats have one more field, in protocol 2. A worker closes any connection on which nothing is acknowledged for 3 s, as it did for its peers. While no gateway runs, two sets of workers that cannot reach each other take turns every 7 s.

**Attacked.** An independent check tried the test of the takeover without its rule, and saw it fail. It only read the rest, and found nothing beyond the cost above.

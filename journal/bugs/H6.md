# H6: of two machines, the reachable one was evicted

**How it showed.** The first of two machines dropped incoming connections. The second was evicted, and no gateway could reach the workers that were left.

**Cause.** Both ends of a broken link counted the same, and the tie went against the later one in the view.

**Fix.** A member that none of its probers reaches is evicted before one that some prober reaches.

**Test.** `of_two_machines_the_one_that_takes_no_connections_is_evicted`.

**Cost.** None.

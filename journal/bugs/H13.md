# H13: the circuit breaker refused every function

**How it showed.** While about 1,000 bad calls a second arrived, an unrelated function went without a commit for as long as they
came. The bug was in a callee, or in three functions.

**Cause.** A worker that died while it checked a visit named no function, and a report without one opened the breaker for all. So
did reports of three different functions.

**Fix.** A check names the function that is visited. The breaker applies only to functions that a report names, however many they
are. It also sheds a transaction before a visit to such a function runs.

**Test.** `the_breaker_keeps_every_call_from_a_bad_callee_and_refuses_no_other_function`, and
`the_breaker_sheds_the_suspects_functions_until_the_cool_down_is_over`.

**Cost.** Each bad function must now crash a worker once before its calls are shed.

**Attacked.** An independent check read the change, including that a replay sheds no visit by itself, and ran its tests and the
simulator's seeds with poison. It found nothing.

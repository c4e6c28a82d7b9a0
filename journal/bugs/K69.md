# K69: a bystander beside a flood had calls shed on a starved machine

**Found** by an independent check of [the mix in overload](../overload-mix.md#an-independent-check), which lost 5 of 1,156 calls.

**Seen** again in the gateways' test bed, once a worker stalled within a run of the bystander's function. With a stall of 300 ms each second, 4 of its 800 single calls were refused, and 483 of 800 in batches of ten.
The first run kept no costs, so this is its likely cause, and not a proven one.

**Cause.** The stall counted as the function's cost. A few waiting calls then weighed as much as a flood's queue, and the function seemed to take much of the cluster's time.

**Fix.** A function's calls count as at most four times dearer than usual, until its next epoch agrees. An epoch's size still follows the time that was really taken.

**Test.** `a_stall_within_a_quiet_functions_run_gets_none_of_its_calls_shed_beside_a_flood`, which failed without the fix.

**Cost.** A function that really becomes slow is believed one epoch later. One with rare slow calls counts as cheaper than it is.

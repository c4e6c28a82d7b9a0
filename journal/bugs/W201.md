# W201: a call whose first import was in a helper aborted with `too_deep`

**Found** by `test_the_first_import_has_the_outcome_of_all_later_ones`, which failed once, and by reading in [the check of slow functions](../slow-functions-check.md).

**Seen.** A slow Python function held a global lock while it first imported a module. It aborted with `too_deep`, where a worker without helpers commits it.

**Cause.** A run that is out of stack is judged by two more, which rely on the caches and modules that it has filled. They could now go to another process, or repeat the first run's dialogue and with it its abort.

**Fix.** Once a run or a check is out of stack, its request stays in the step. If it may have used a helper, it is made again there first.

**Test.** `test_a_first_import_in_a_helper_has_the_outcome_of_all_later_ones`.

**Cost.** A slow call that is out of stack holds up all calls, as it did before there were helpers.

# K68: a long call that was reported late was not set aside

**Found** by one failure of `a_call_that_crashes_after_thousands_of_reads_is_set_aside`. It then [passed 25 times under load](../executable-version.md#an-independent-check), and its logs were lost.

**Seen.** The call had no final reply after 120 s. We got the same by freezing the worker of such a call until it was evicted. That this is what happened the first time is likely, but cannot be shown.

**Cause.** A suspect's isolated retry finds its entities by [looking ahead on guesses](H12.md), up to where the call did harm. Each further report cut that reach to an eighth, on the belief that looking ahead had done the harm.
But if a worker is evicted before it reports, its heir runs the call as usual and reports too. The retry then had to find 17,500 of 20,000 entities one at a time.

**Fix.** A report says whether its run was looking ahead, and only such a report cuts the reach.

A wrong guess: the reports also said that the run had been given predictions, so we thought that the function's ban on guesses stopped the look ahead. Lifting that ban changed nothing.

**Test.** `a_long_call_that_is_reported_only_after_its_heir_has_begun_it_is_set_aside` waited in vain for 120 s without the fix, and takes 8 s with it. `a_long_suspect_guesses_as_far_after_a_second_usual_run` has the rule.

**Cost.** One optional field in a crash report, which earlier releases skip.

# W61: a cancelled job ends as not cancelled

**Found** by an independent check on real processes.

**Seen.** `cancel_job` committed before the continuation, which still got `cancelled=False`.

**Cause.** A cancellation did nothing after the last step. That also held while the continuation was stuck.

**Fix.** A cancellation always marks the job.

**Test.** `a_cancellation_after_the_last_call_reaches_the_continuation` in `crates/epochwright/tests/jobs.rs`.

**Cost.** None.

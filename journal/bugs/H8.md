# H8: one spare that kept stalling prevented a bootstrap

**How it showed.** All workers crashed. Two came back healthy, and one stalled for 0.6 s in every 2.5 s. No view was ever made.

**Cause.** A bootstrap waits 3 s for missing workers, and every change in the set of spares started that wait again.

**Fix.** Only a worker with a name that this bootstrap has not seen starts the wait again, and only in its first 12 s.

**Test.** `a_spare_that_keeps_stalling_or_restarting_does_not_prevent_a_bootstrap`.

**Cost.** Workers that start over a span of more than 12 s may begin without the last ones, which then join as usual.

**Attacked.** An independent check tried to find a way to restart the wait for ever, by reading only. It found none.

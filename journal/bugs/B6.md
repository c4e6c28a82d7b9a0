# B6: a healthy timer waited for a whole sweep of blocked ones

**How it showed.** The log refused one topic, and 60,000 timers of 1 ms that emitted to it were due. One more timer of that
function, which emitted nothing, had not run after 100 s.

**Cause.** Only a run shows that a timer is blocked. A sweep tries every due timer of a function once, oldest first, and the
healthy one was last.

**Fix.** During a sweep, half of the function's quota goes to the timers that fell due in the last two seconds and have not been
tried.

**Test.** `a_timer_does_not_wait_for_a_sweep_through_slow_ones_that_are_blocked`.

**Cost.** A sweep takes up to twice as long while new timers fall due.

**Limits.** A healthy timer that falls due at the same moment as very many blocked ones of its function waits until those
before it have been tried once. Nothing tells them apart without a run.
That is the promise's own exception, of more timers
being due than the cluster can run.

**Attacked.** An independent check tried 15,000 blocked timers on a very busy machine. A healthy one that fell due a millisecond
after them ran at once. Of 40 that fell due at the same moment, the last ran after 48 s, and after 41 s when nothing was blocked.

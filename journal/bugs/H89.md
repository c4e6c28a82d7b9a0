# H89: a call that screening had held could kill workers for ever

**Found** by one failure of `calls_that_end_their_process_without_a_trace_are_set_aside`, whose logs were kept.

**Seen.** A call of `_exit` had no final reply after 120 s. It killed a worker after each hold, and the workers said that no function was to blame.

**Cause.** A worker notes the running call in a file, so that its next process can report it. It did so only in a view's first 256 epochs, since such a call comes again just after a recovery.
But screening holds a call for 2.5 s or more, which is over 256 epochs. So once the call had been held, no worker named it again, and it never got its isolated retry.

Usually two reports come before screening begins. In this run two workers restarted together, and the later view's report came first, so the other did not count. Screening that kills from outside have begun does the same.

**Fix.** Workers also note the running call for as long as any input is screened.

**Test.** `a_call_that_vanishes_is_set_aside_although_screening_has_held_it`. Without the fix it waited in vain for 120 s, with the same lines in the log.

**Cost.** While input is screened, each run writes to a mapped file in `--data-dir`.

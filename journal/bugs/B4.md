# B4: timers were a minute late beside slow calls

**How it showed.** 400,000 cheap timers fell due while eight clients made calls of 0.3 s. The last ran over a minute late, though
the cluster can run them all in a few seconds.

**Cause.** Timers got at most 20 ms of an epoch however long it was, and 2 ms while calls queued.

**Fix.** Timers that are over 3 s late get more time, in proportion to their lateness and to what the busiest worker spends on
calls: as much as the calls at 6 s, and three times as much from 12 s on. The time budgets of entities and functions, and the
limit on an epoch's timers, give way to that time.

**Test.** `timers_gain_on_calls_with_their_lateness` and `late_timers_use_all_the_time_that_they_are_given`.

**Cost.** While timers are late, an epoch takes up to four times as long as its calls do, and at most 2 s longer. An overloaded
cluster then refuses more calls. The frames between workers have a new field.

**Attacked.** An independent check read the change, including that blocked timers earn no time and that an epoch grows by at most
2 s, and ran its tests. It found nothing.

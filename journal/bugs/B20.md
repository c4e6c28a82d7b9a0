# B20: a timer was late while the log did not take its events

**How it showed.** The log refused the topic `lapses`, and calls went on committing. After 5 s no hold lapsed any more, until the
log took that topic again. The guide listed that as an exception to the 30 s in which a timer runs.

**Cause.** A topic is blocked once an event has waited for 5 s, so that clients soon get `retry`. That also stopped timers, which
have no client, although the outboxes were nearly empty.

**Tried and undone.** Timers could emit to a blocked topic until one worker held 32 MiB of events. Holds then lapsed on time, and an independent check with 200 repeating timers and three crashes found each of 210,000 events once.

But it brought back [B6](B6.md). In that bug's script, 60,000 timers of 1 ms emit to a refused topic. They now all ran, and a healthy timer behind them had not run after 100 s on a busy machine. A timer that does not use the topic should not pay for it, so the fix was undone.

**Fix.** Each worker has a reserve of 16 MiB for the events that timers emit to blocked topics. Using it begins a sweep, as shedding a timer does. The first attempt had lacked that: with no timer shed,
nothing gave the timers that had just fallen due their half of the quota.

**Test.** `timers_emit_to_a_blocked_topic_until_their_reserve_is_used_up`. B6's test runs both with the reserve and without it.
That fix had left `timers_that_emit_to_a_blocked_topic_delay_no_others_and_run_once_it_is_unblocked` with a reserve of 0 only. It now also runs with the usual reserve, both where that lasts and where it runs out.
[B45](B45.md)'s test shows on real processes that other timers, actions and jobs go on.

**Cost.** Up to 16 MiB more on each worker, and as much again after each of its restarts while the topic stays blocked.

**Still open.** Timers wait once the reserve is used up, which takes about 100,000 small events on one worker. Every system has such a bound: a timer that runs must keep its event, the log may refuse
it for any length of time, and memory and the store are finite. `a_timer_runs_without_a_reserve_too` and `testing/known-bugs/timers-wait-for-a-refused-topic.py` are expected to fail.

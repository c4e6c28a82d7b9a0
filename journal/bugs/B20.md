# B20: a timer was late while the log did not take its events

**How it showed.** The log refused the topic `lapses`, and calls went on committing. After 5 s no hold lapsed any more, until the
log took that topic again. The guide listed that as an exception to the 30 s in which a timer runs.

**Cause.** A topic is blocked once an event has waited for 5 s, so that clients soon get `retry`. That also stopped timers, which
have no client, although the outboxes were nearly empty.

**Tried and undone.** Timers could emit to a blocked topic until one worker held 32 MiB of events. Holds then lapsed on time, and an independent check with 200 repeating timers and three crashes found each of 210,000 events once.

But it brought back [B6](B6.md). In that bug's script, 60,000 timers of 1 ms emit to a refused topic. They now all ran, and a healthy timer behind them had not run after 100 s on a busy machine. A timer that does not use the topic should not pay for it, so the fix was undone.

**Still open.** A timer waits while its topic is blocked. A fix would let such timers run only after all others, and up to a bound. Every system has one: a timer that runs must keep its event, the log may refuse
it for any length of time, and memory and the store are finite. `testing/known-bugs/timers-wait-for-a-refused-topic.py` shows it.

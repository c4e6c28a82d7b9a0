# B20: a timer was late while the log did not take its events

**How it showed.** The log refused the topic `lapses`, and calls went on committing. After 5 s no hold lapsed any more, until the
log took that topic again. The guide listed that as an exception to the 30 s in which a timer runs.

**Cause.** A topic is blocked once an event has waited for 5 s, so that clients soon get `retry`. That also stopped timers, which
have no client, although the outboxes were nearly empty.

**Fix.** Timers, and the reports of failed ones, may emit to a blocked topic until one worker holds 32 MiB of events. That counts
all topics together, and 1 KiB for each partition's events of one epoch, so neither many topics nor small events pass the bound.

**Test.** `a_hold_lapses_while_the_log_does_not_take_its_event`, and `many_topics_and_small_chunks_count_towards_one_limit`.

**Cost.** The frames between workers have one more field. While a topic is blocked, a worker can hold more events in its memory
and its checkpoints. If the log takes a topic's events more slowly than timers emit them, the topic stays blocked for calls.

**Still open.** Beyond that bound the timers wait. Every system has one: a timer that runs must keep its event, the log refuses
it for any length of time, and memory and the store are finite. To stop all calls instead would keep the promise only by its
letter. `testing/known-bugs/timers-wait-for-a-full-outbox.py` shows it.

**Attacked.** An independent check ran 200 timers that repeat every 50 ms and emit to a refused topic, on two workers, with small events and with ones of 2 KB, which filled the outboxes. It killed one worker, and twice both, with their disks.
The other calls that it timed took at most 32 ms, commits resumed within 0.5 s, and no worker passed 290 MB. Once the log took the topic, a call could emit to it after 0.5 s, and each of the 210,000 events was there once, in order.
It did not try a log that is slow. By the code, calls lose their turns only while an append takes seconds, or timers emit more than the log can take.

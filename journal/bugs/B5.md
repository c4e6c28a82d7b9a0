# B5: a timer waited for up to an hour once calls had used 256 topics

**How it showed.** Calls emitted to 256 topics, and a timer that emitted to another did not run.

**Cause.** Calls, timers and the reports on `failed_timers` shared one worker's 256 topics.

**Fix.** Calls have their 256 topics, the timers of each function have as many, and `failed_timers` counts among neither.

**Test.** `a_timer_has_its_topic_however_many_calls_have_used` in `crates/engine/tests/limits.rs`.

**Cost.** An application can have more topics.

**Still open.** The timers of one function that themselves emit to over 256 topics in an hour still wait. Letting them in would
let one function take the log down, and aborting them would lose them.
`testing/known-bugs/timers-of-one-function-need-many-topics.py` shows it. Keeping their events back instead, as was tried for [B20](B20.md), would only move the limit, since every cut lists each topic that has
unpublished events. A real fix would keep many topics in one of the log's, and Kafka's own consumers could then no longer read a topic by its name. Neither has been tried.

**Attacked.** An independent check tried 257 timers of one function, each with its own topic. The last had not run after 30 s.
Another measured on Kafka what letting more in would cost. On a very busy machine, the brokers had created 75 of the first 256 topics after a minute, and calls took up to 3 s meanwhile.
Each topic took about five open files of a broker, and nothing ever deletes one. So it found no fix: a higher limit only moves the wait, and without a limit the files run out. It changed no code.

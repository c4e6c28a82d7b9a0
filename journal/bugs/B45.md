# B45: actions waited behind continuations that emit to a blocked topic

**Found** by reading what else waits when a topic is blocked, as in [B20](B20.md).

**Seen.** The log refused `news`. Forty actions had continuations that emit to it, and three others of that action, which do not, never ran.

**Cause.** A report calls its continuation in the same transaction, so it got `retry`, and its action kept its slot of `concurrency`. When the lease ran out, an attempt whose result the runner still held counted as lost.

**Fix.** A runner whose report is refused for a topic sends it again without the continuation. That stores the outcome and frees the slot. A later claim calls the continuation, after 0.5 to 15 s.

The first form did that after any `unavailable`. A review found that a call which is still running after 5 s gets that too, so a slow continuation was cancelled again and again.

A report that had been deferred also waited for about 2 s before it was refused, and held its slot meanwhile. It is now refused at once.

**Test.** `test_a_refused_topic_holds_up_no_other_timer_action_or_job` in `python/tests/test_blocked_topics.py`.

**Cost.** A continuation may come that much after its topic is back. A report has one more optional member.

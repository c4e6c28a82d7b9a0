# B3: a timer was shed for as long as its entity was overloaded

**How it showed.** An auction got more bids than it could take for 45 s. Its closing timer ran only when they stopped.

**Cause.** A timer comes after the epoch's new calls, and shares their entity's time budget. So it always found too long a
backlog, was shed, and came back last in the next epoch.

**Fix.** A timer is deferred where a call would be shed for overload. It then goes before all newer calls.

**Test.** `a_timer_runs_while_its_entity_is_overloaded`.

**Cost.** None.

**Attacked.** An independent check read the change, and ran its test. It found nothing.

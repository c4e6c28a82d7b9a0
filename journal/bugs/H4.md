# H4: the wait for an unheard worker doubled with each view

**How it showed.** One machine lost the coordinators and the log, and three other workers were then killed. Commits paused for 41 s.

**Cause.** The wait began again with each view, and doubled with each view that made no cut, up to 80 s.

**Fix.** The wait is 10 s from the last cut, or from the last step of a replay. New views neither restart nor lengthen it. See [H1](H1.md).

**Test.** `other_failures_do_not_delay_evicting_a_member_that_no_coordinator_hears`, and `Unheard(Log)` in the simulator's `--stalls` runs.

**Cost.** A member that only its peers can hear is evicted if its own load takes 10 s longer than all the others'.

**Attacked.** An independent check tried 50 new seeds of `Unheard(Log)`, and read the rule. It found nothing.

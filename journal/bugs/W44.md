# W44: one start with a wrong clock left the time a year ahead

**How it showed.** A cluster on one machine was started once with its clock a year ahead. Tomorrow's timer ran. After the clock was set, new timers did not run and new `until:` IDs
were already expired, and that would have lasted for a year.

**Cause.** One machine is its own majority, and the time followed a majority by any amount.

**Fix.** [The time moves only on evidence](../cluster-time.md). Rather than jump by over seven days, it stands still until the clock is set or an operator runs `confirm-time`.
For a cluster that is already ahead, `confirm-time --ahead` lets the time run on from there, so timers work again.

**Test.** `a_jump_of_all_clocks_changes_no_answer_and_moves_the_time_only_if_an_operator_confirms_it`, with real processes, and `python/tests/test_standstill.py`.

**Cost.** A cluster that was stopped for over seven days, or is restored from a backup of that age, needs that one command. `up` prints it.

**Limit.** On one machine, a clock that is ahead by under seven days is still believed. It looks exactly like a stop of that length.

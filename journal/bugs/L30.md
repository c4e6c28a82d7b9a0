# L30: an upgrade destroyed pending timers

**Seen.** An upgrade renamed one function and removed another, while 200 timers for them were pending. It was accepted, and all 200 failed for good. `failed_timers` did not have their arguments, so nobody could make the calls again.

**Cause.** The check of an upgrade refused only arguments that would be misread ([L23](L23.md)). It let a timer through that would fail, on the ground that a failure is visible. But a timer is stored data, and it was lost.

**Fix.** The upgrade is refused if a pending timer's function is gone, or does not accept its arguments. The check is the engine's, so it holds in Rust and in Python, and for timers that are set while the upgrade runs.
Declaring a type `dropped` still gives up the timers that it set and those that call it. An export runs no timers, so it no longer checks their arguments.

| a way to rename | result |
|---|---|
| `stored_as` on functions, and a list of dropped functions | Two more declarations in each language, and changed parameters would need a third. |
| Rewrite the timers during the upgrade | The handover would grow with the state, and going back would need the reverse. |
| **Keep the old function, and have it call the new one** | Chosen. It needs nothing new, can convert arguments, and with an empty body gives the timers up. The check says when it may go. |

**The report** of a failed timer now has `args` and `target`. Each is left out when there is nothing to say, so the report of a timer without arguments on its own entity is unchanged.

Adding them looked harmless, but events are part of an epoch's digest. A cluster that crashed under commit cd38d0cb just after such a timer had failed would not have opened.
Leaving the new members out of the digest would let it open, but could publish one event twice with two values. So the replay of an earlier release's epoch makes the earlier report.

**Cost.** The check now parses every pending timer's arguments, also if their types are unchanged. Going back is refused while a timer needs a function that only the later version has.
A timer that an earlier upgrade had already orphaned blocks the next one, until a function of its name is added.

**Tests.** `a_pending_timer_needs_its_function_but_not_to_be_exported`, `test_a_renamed_function_keeps_its_timers_through_the_old_name` and `a_timer_that_aborts_is_spent_and_reported`.
The crashed clusters of `cargo test -p fixture` each have a failed timer in an epoch that must be replayed.

**An independent check** found no fault. With timers pending on another type, a Python cluster refused eight upgrades: the function was renamed, made private or made static, its parameter was removed, renamed or narrowed in two ways, and its type was renamed.
After all workers were killed, `up` refused the renamed function too. A fitting version then ran all 100 timers.

# W10: a cancelled timer ran after its type was renamed

**How it showed.** A type that had timers and no fields was renamed without `stored_as`. The upgrade was accepted, `cancel` no longer reached the timers, and one of them charged a wallet.

**Cause.** The upgrade's check looked only at the fields that the history lists, and timers are not among them.

**Fix.** A timer is data of the type that set it, so that type must be kept, renamed or dropped by declaration. The same holds for the type that it calls. A timer of a dropped type could not be cancelled either, so it now fails with `unknown_function`, also if it calls another type.

**Test.** `a_timer_is_data_of_its_type_and_needs_the_type_that_it_calls` and `the_timers_of_a_dropped_type_call_nothing` in `testing/apps/chains/tests/upgrades.rs`.

**Cost.** None.

**Attacked.** An independent check read the check of timers, and ran the two tests. It found nothing.

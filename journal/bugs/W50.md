# W50: an upgrade misreads a running action's result

**Found** by an independent check on real processes.

**Seen.** An upgrade put a new member at the front of an enum while attempts ran. New workers read the old runners' DECLINED as APPROVED, in 9 of 68 orders.

**Cause.** The check of an upgrade compares stored values. A result that a runner has yet to report is not stored.

**Fix.** While an action may still get a result, `then` and `undo` must read every possible value as before: the shapes are equal, apart from new members of enums. That covers a running attempt, and one in doubt, because a result counts even after its lease.
Dropping an old runner's report would lose the result of an effect that happened. Sending the shape with each report would find the mismatch only when no version can run the continuation.

The first fix compared only shapes, and two independent checks broke it. `int` and `str` have the same shape, so ten charged orders got stuck. And a stored result was compared under its parameter's new name,
so a renaming hid a changed enum, and five declined cards were paid. Each checkpoint now records the JSON Schema of every parameter that can take a result, and a parameter's name no longer counts.
A runner of a lost cluster could also report to its restored copy, in which the action had only been waiting. So a late result now counts only for an action that is in doubt. [All that is in flight](../in-flight.md) has the other cases.

**Test.** `test_an_upgrade_may_not_misread_the_result_of_a_running_attempt` in `python/tests/test_actions.py`, and `testing/apps/chains/tests/results/mod.rs`.

**Cost.** Some harmless changes are refused too while attempts run, such as a new optional member of a result.

**Limits.** Earlier releases recorded no schemas, so the first upgrade from one compares only shapes. That upgrade must change no function anyway. A Rust type without a JSON Schema is also compared only by its shape.

A review found that the recorded types grew exponentially with records that refer to each other: with 16, a worker passed 2 GB. Each is now listed once, as `records_that_all_refer_to_each_other_are_listed_once` checks.

**Validators.** A validator is in no schema, so a new one could refuse a result whose effect had happened, and its action got stuck.
While an attempt may report, a new or edited one [must be declared](../declared-changes.md). The test is `the_result_of_a_running_attempt_gets_no_new_validator`.
A declared edit that refuses a result is like an edit that makes the continuation abort: the action is stuck with its result, and `actions retry` runs the continuation once the code is mended.

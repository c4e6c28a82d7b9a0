# K32: one slow machine of the store stopped commits

**Found** in [two whole sales](../whole-sale.md#sale-b-one-slow-machine-of-the-store).

**Seen.** Commits stopped for 39 s and for about 70 s, and healthy workers were evicted as `BlockingOnStoreWrites`.

**Cause and fix.** Slow requests were given up for ever, input stopped after 24 s without a checkpoint, and a lone late worker was evicted on a guess. [The design](../partly-slow-store.md) replaces each of those rules.

**Test.** `a_patient_client_takes_a_late_answer_and_still_replaces_a_lost_request`, `a_single_slow_part_evicts_nobody`, `input_does_not_wait_for_a_compaction_that_waits_for_a_slow_object`,
and the simulator's `calls_commit_through_minutes_without_a_checkpoint_and_a_crash_at_their_end`.

Seven tests of the coordinators wanted a lone late worker gone although it passed every test, which is this bug. In six, that worker now also fails the large test, as one whose large writes hang does, and their limits are unchanged.
`an_eviction_that_did_not_help_is_not_repeated_before_a_checkpoint` is about the guess itself, and now waits 150 s for each.

**Cost** and **still open:** see [the design](../partly-slow-store.md#what-it-costs-and-what-is-left).

A review of the changed tests found that the simulator's random runs keep the old limit on unsaved time, and so never use this default. Six tests of stalls now also need the worker to fail the large test, and one waits 154 s for an eviction instead of 16 s.

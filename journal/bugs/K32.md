# K32: one slow machine of the store stopped commits

**Found** in [two whole sales](../whole-sale.md#sale-b-one-slow-machine-of-the-store).

**Seen.** Commits stopped for 39 s and for about 70 s, and healthy workers were evicted as `BlockingOnStoreWrites`.

**Cause and fix.** Slow requests were given up for ever, input stopped after 24 s without a checkpoint, and a lone late worker was evicted on a guess. [The design](../partly-slow-store.md) replaces each of those rules.

**Test.** `a_patient_client_takes_a_late_answer_and_still_replaces_a_lost_request`, `a_single_slow_part_evicts_nobody`, `input_does_not_wait_for_a_compaction_that_waits_for_a_slow_object`,
and the simulator's `calls_commit_through_minutes_without_a_checkpoint_and_a_crash_at_their_end`.

On real processes, `a_partly_slow_store_stops_no_commit_and_evicts_nobody` delays a tenth of the names, all listings and one worker's parts by 50 s.

**The first fix went too far.** It kept every lone late worker for 150 s, and seven tests of the coordinators were loosened to pass. Their input was the same as that of a slow object, so no rule could pass both without more evidence.
That evidence is now [a survey of many names](../partly-slow-store.md#the-survey). The seven tests are as they were.
`a_worker_whose_parts_alone_hang_is_evicted_although_it_passes_every_test` shows it on real processes.

**The second fix did not go far enough.** A survey misses a store with very few slow names, and `a_single_slow_part_evicts_nobody` had been given other slow names to pass.
The late worker now [tries another name itself](../partly-slow-store.md#very-few-slow-names), and that test has only one slow name again. It must tell its rig that the fault is the name's, since the seven tests hold up a checkpoint in the same way.
`a_store_with_one_slow_name_evicts_nobody` needs no such hint, as it runs real processes. `an_eviction_that_did_not_help_is_not_repeated_before_a_checkpoint` watches for 260 s again.

The simulator and the workers' scenarios also ran only with the old limit on unsaved time. Half of the simulator's seeds now have the default, and so has every scenario that is not about that limit. `calls_without_checkpoints` is about the default.

**Cost** and **limits:** see [the design](../partly-slow-store.md#what-it-costs-and-what-is-left).

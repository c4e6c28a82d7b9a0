# U14: tests that could pass for a wrong reason

**Found** by reading the tests that came with mirrors, and with the check of a map's order.

**Seen.** No run failed.

**Cause and fix.**

- `an_object_that_compaction_finds_damaged_is_saved_again_from_memory` damaged the first file by name. That had become a mirror, so the object stayed sound. It now damages both.
- The expected failures of [L47](L47.md) and [H108](H108.md) took any 2 s without a reply for their bug. They now count only a call that waits after a worker has logged a missing large value.
- Two tests in `passed_values.rs` took any panic or error for the refusal of an ordered map. They now want that refusal's words.

**Test.** Those five. We also took the stop out of a worker that knows of a loss, and `a_loss_stops_calls_for_as_long_as_it_cannot_be_saved_again` then failed in 12 of 12 runs with `calls go on`.

**Cost.** None.

# L38: going back after a purge lost a dropped type's timers

**Found** by an independent check on real processes. It came from the fix of [K25](K25-engine.md).

**Seen.** A type had a pending timer and no stored field. It was dropped, purged and taken back. All three commands succeeded, and the timer never ran.

**Cause.** A purge left its mark only for erased fields, so the check had nothing to refuse.

**Fix.** Erased timers and awaited continuations leave a mark too, which refuses any version that takes the type's data back.

**Test.** `a_purge_erases_the_timers_of_a_dropped_type` in `testing/apps/chains/tests/upgrades.rs`.

**Cost.** Such a type can return only empty, by staying among the dropped ones.

# L23: a pending timer's arguments were misread after an upgrade

**How it showed.** A timer was set with `PAID`, of an `auto()` enum. An upgrade reordered the enum, and the timer committed with `CANCELLED`.

**Cause.** Only fields had shapes.

**Fix.** The history also records the shape of each function's arguments, in both languages, and keeps it while the function is absent. An upgrade reads each pending timer's arguments by both shapes, and is refused if they would mean something else, or lose a member, a digit or a repeated item. Arguments that no longer fit at all still fail when the timer falls due.

**Test.** `the_arguments_of_a_pending_timer_keep_their_meaning`, in `testing/apps/chains/tests/upgrades.rs` and in `python/tests/test_upgraded_values.py`.

**Cost.** A cut that announces a checkpoint grows by the shapes of the functions that take records, enums, floats or sets. The format is unchanged. Earlier checkpoints have none, so a timer whose arguments need one is refused as a field is in [L6](L6.md), with the same remedies.

**Attacked.** An independent check found that an upgrade could still round a timer's number, as from `f64` to `f32`, or merge the items of its list in a set. Shapes now mark floats and sets. The test is `a_pending_timer_loses_no_digit_and_no_item`, in both files.

# W117: `import` ran a renumbered row twice if its ID was also its key

**Found** by an independent check of the fix for [W112](W112.md), on real processes.

**Seen.** With `--id number --key number`, a row was inserted and the numbers were filled again. A payment of 30 credited 60. So it did if the number was also a member of a nested record.

**Cause.** `import` guessed what a new row's call had been under its old ID, by putting that ID into one argument at a time. Any part of a call can be made from the ID, so no such guess is complete. This was the third failure of it, after [W106](W106.md) and W112.

**Fix.** A committed ID whose call differs now, or whose row is malformed now, counts as a missing row. So no row starts. The comparison of pairs and its limit are gone.
If every committed call is in the file under its own ID, no other row can be one of them. Refused and aborted rows have not committed, so fixing them stops nothing.

**Test.** `nor_if_the_calls_are_made_from_those_ids` failed before the fix. `refused_rows_with_ids_can_be_fixed_beside_new_ones` shows what still works.
Two tests expected new rows to run beside an edited or malformed committed one. They now expect that only with `--partial`.

**Cost.** After an edit of a committed row, the others go on only with `--partial`, by which the operator vouches for the IDs. The file of refusals says so.

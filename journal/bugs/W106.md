# W106: `import` ran a row twice after the IDs were numbered again

**Found** as a lead by an independent check of clients and connectors.

**Seen.** A row was inserted at the top of a file, and its `--id` column was filled with 1, 2, 3 again. The first two rows were refused with `id_reused`, and the last ran a second time.

**Cause.** A row counted as missing only if its ID had left the file.

**Fix.** If a file has both rows that have run and others, `import` first finds the committed IDs whose rows now differ. No row starts if a new row is the very call that one of those IDs ran (`intake/import/renumbering.rs`).
The cluster keeps only a hash of each call, so each pair takes a request. Beyond a million pairs, or four for each row of the file, no row starts either.

**Test.** `no_row_starts_after_the_ids_were_numbered_again`.

**Cost.** A resumed import with `--id` sends two more requests for each row that has run.

[W117](W117.md) has since replaced the comparison of new rows with one rule, which needs no guess.

# W137: `import` ran an NDJSON row twice that had lost its `id` to another row

**Found** by an independent check of the clients, on real processes. A review had suspected it.

**Seen.** Two rows committed under the IDs 1 and 2. In the next file a new row had 1, the first had 2, and the second had none. Its deposit of 5 ran again.

**Cause.** The comparison of [W117](W117.md) was left out if every row with an ID had run, since no row could then start. But a row without an ID still could.

**Fix.** It is left out only if every row also has an ID.

**Test.** `test_a_row_that_has_lost_its_id_to_another_does_not_run_again` in `python/tests/test_import.py` failed before the fix.

**Cost.** A later run of a file with both kinds of row sends those with IDs once more.

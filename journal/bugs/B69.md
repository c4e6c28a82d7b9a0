# B69: one of two equal imports halted for a row that never ran

**Found** by `frozen_imports_of_two_forms_of_a_file_run_only_one_of_them`, which failed once in a full run.

**Seen.** An import was interrupted, one of its unsent rows was edited, and the new file was imported twice at once. One of those said that the file "lacks a row that has run". No row ran twice, and the other import finished the file.

**Cause.** Both read the notes, in which the old row still had its ID. One then withdrew that ID and used it up. The other found it used, and by its older notes that meant a committed row.

**Fix.** A plan that starts rows already stood only if the notes had not changed. Now so does a plan that halts. A withdrawal is noted before its ID is used up, so whoever has seen the use then finds the note.

**Test.** `a_frozen_import_takes_no_id_that_a_rival_has_withdrawn_for_a_row_that_ran` freezes that import at each of its writes. It failed at the fifth without the fix.

**Cost.** One more read before a halt.

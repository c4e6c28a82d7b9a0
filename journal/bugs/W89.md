# W89: `import` called a committed row malformed, and ran it again once it was fixed

**Found** by an independent check of the upgrade from fb3f8a36.

**Seen.** That release imported a row with text after a closing quote. This one listed the unchanged row as refused, and said how to fix it. The fixed row ran too.

**Cause.** The refusals of [W56](W56.md) and [W75](W75.md) came before a row had an ID, so nobody asked whether it had run.

**Fix.** Such a row is now *flawed*: it gets no new ID, but keeps one under which it has run. It then counts as committed, and editing it halts the import like any other edit. The same holds for a row that ran with an empty `id`.

The first version let a flawed row take the ID of a well-formed twin, which then ran again. A review found that. Well-formed rows now choose first.

**Test.** `a_row_that_an_earlier_release_ran_is_neither_run_again_nor_called_malformed` and `a_malformed_row_does_not_take_the_id_of_its_twin`. Each fails without its fix.

**Cost.** A few more requests for each flawed row.

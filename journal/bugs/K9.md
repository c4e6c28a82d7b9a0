# K9: `import` ran a row again after a spreadsheet had changed it

**Found** by [a check of imports](../import.md).

**Seen.** A row that had committed ran again once its key `007` was saved as `7`, a date was rewritten, or a parameter was renamed.

**Cause, fix, test and cost.** It is the same bug as [W55](W55.md), and was fixed with it: no row starts while a committed one is missing from the file.

**Still open** are W55's two cases. Each has a test that is expected to fail, in `python/tests/test_known_issues.py`:

- `test_an_edited_row_that_an_earlier_release_ran_does_not_run_again`. A deposit of 5 is edited to 50, and both commit.
- `test_a_row_whose_id_a_spreadsheet_changed_does_not_run_again`. The `--id` `007` becomes `7`, and the deposit commits twice.

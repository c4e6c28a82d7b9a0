# K9: `import` ran a row again after a spreadsheet had changed it

**Found** by [a check of imports](../import.md).

**Seen.** A row that had committed ran again once its key `007` was saved as `7`, a date was rewritten, or a parameter was renamed.

**Cause, fix, test and cost.** It is the same bug as [W55](W55.md), and was fixed with it: no row starts while a committed one is missing from the file.

**With `--id`,** a row ran again if the spreadsheet had rewritten its ID. W55's rule does not help there, since several files may share a name.

| option | outcome |
|---|---|
| Require every committed row, as without `--id`. | It is sound, but refuses overlapping exports, for which `--id` exists. |
| Compare IDs by their digits, with a list of the ways to shorten them. | Tried. A review ran ten other rewritings twice, and had real dates and 16-digit order numbers refused. |
| **Refuse a new ID of a new shape, if a row with the same call has gone from the file.** | Chosen. Between plain numbers, only the same number is refused. Both of the review's cases pass. |

No request ID changes, and a suspect row is only refused. `a_row_that_could_mean_two_things_is_refused` fails without it. Each numeric ID is noted in the cluster, in up to 53 bytes, and each run reads its name's notes.
A real new row is refused if it repeats a call under an ID of a new shape, such as `10/1/2027` after `9/1/2027`. It then needs a new name.

**Still open.** Each case has a test that is expected to fail, in `python/tests/test_known_issues.py`:

- `test_an_edited_row_that_an_earlier_release_ran_does_not_run_again`, through `--gateways`.
- `test_a_row_whose_id_and_key_were_both_rewritten_does_not_run_again`. Such a row has nothing in common with the one that ran, so nothing tells it from another file's row.

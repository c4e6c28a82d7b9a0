# K9: `import` ran a row again after a spreadsheet had changed it

**Found** by [a check of imports](../import.md).

**Seen.** A row that had committed ran again once its key `007` was saved as `7`, a date was rewritten, or a parameter was renamed.

**Cause, fix, test and cost.** It is the same bug as [W55](W55.md), and was fixed with it: no row starts while a committed one is missing from the file.

**With `--id`,** a row ran again if the spreadsheet had rewritten its ID. W55's rule did not apply there, so that several files could share a name.

| option | outcome |
|---|---|
| Compare IDs by their digits, with a list of the ways to shorten them. | Tried. A review ran ten other rewritings twice, and had real dates and 16-digit order numbers refused. |
| Refuse a new ID of a new shape, if a row with the same call has gone from the file. | Tried. A row whose key was rewritten too ran twice, and `10/1/2027` was refused after `9/1/2027`. |
| **Require every committed row, as without `--id`.** | Chosen. We had rejected it at first, since it refuses overlapping exports. |

The file `7,ada,5` after the file `007,ada,5` is either a second payment or the first one saved again. The bytes are the same, so no comparison can be right for both, and only the user knows. So the default is to refuse, and `--partial` says that it is another file. Both comparisons are deleted.

Own IDs are now noted like the others (`own_ids.rs`). One that leaves the file before it has run is used up, so that a run which is still sending cannot commit it beside its new form. If it returns, it is sent as `2id:…` in place of `id:…`. Otherwise a refused row that was left out for one run could never run.

**Test.** `no_row_starts_while_a_committed_id_is_missing` and `an_id_that_has_not_run_may_leave_the_file_and_return`. They replace the part of `a_row_that_could_mean_two_things_is_refused` that tested the comparison.
A review found that a committed row counted as missing if another of its cells had become malformed, as `1,000` is. Its ID now counts: `a_malformed_row_that_keeps_its_id_is_not_missing`.

**Cost.** Files that share a name need `--partial`. Each own ID is stored once more, in the notes.

**Limits.** With `--partial`, a rewritten ID is a new one.

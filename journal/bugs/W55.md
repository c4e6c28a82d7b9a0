# W55: `import` ran committed rows twice

**Found** by an independent check of imports. K9 and the first half of K10 are the same bug.

**Seen.** A refused row was fixed, and a similar row that had committed ran again. An upgrade changed a parameter from `int` to `bool`, and the whole file ran again. So did a row whose key `007` a spreadsheet had saved as `7`.

**Cause.** A row's ID was a hash that left out some spelling, and a count. Rows with one hash could differ, so it mattered which had which number. And no normalization covers every edit.

| option | why not, or why |
|---|---|
| Normalize more. | It had failed in four ways. |
| A file of progress beside the input. | It is wrong after a rename or a restore, and on another machine. |
| Store only the count of committed rows at a run's end. | A killed run leaves none, so its file could not be fixed. |
| Keep notes in stored replies. | A token that may not look up requests could not read them. |
| **Note the IDs in the cluster before sending any.** | Chosen. The notes are restored together with the effects. |

**Fix.** The notes say which exact call has each ID. They are pages that are written once, in the built-in type `$imports`. Of two runs that write the same page, one plans again. A run starts no row if a noted row that is absent from its file has committed. If that row has not run, its ID is first used up by a call that does nothing, so that another run cannot commit it later.

An import of fb3f8a36 has no notes. So each run has the used IDs listed, as described below. It sends the row's call under such an ID, which cannot take effect, and the reply says whether it is the same call. A used ID that no row matches counts as a missing row.

**A first fix failed its review.** It gave new rows IDs with an exact hash. An `import` of fb3f8a36 that ran beside it then ran every row again. A row that was edited while another run was sending committed in both forms. And a token that may not look up requests could not fix an aborted row. So the IDs keep their form, absent rows' IDs are used up, and aborts are noted. A second review found committed rows among the refused: the twin of a fixed row, and in a halt those with IDs of their own. `a_committed_row_is_never_listed_as_refused` shows both.

**Test.** `no_row_starts_while_a_committed_one_is_missing`, `an_import_that_an_earlier_release_began_goes_on`, `another_run_cannot_commit_a_row_a_second_time` and `test_a_row_runs_once_however_it_is_spelled_or_typed`. The last now gives each of its files a name of its own.

**Cost.** A new row takes 52 stored bytes. The file is copied and read twice. Several files can no longer share a name without `--id` and `--partial`.

**Rows of fb3f8a36.** A row that it ran, and that was edited before this release first read the file, still ran again. No gateway can list IDs, but the store keeps replies sorted by them. So at first, a run with `--dir` that found no notes listed its name's IDs in a fresh checkpoint.
`a_row_that_an_earlier_release_ran_is_neither_run_again_nor_called_malformed` fails without that.
A review found that this listing failed after any loss of replies, and waited for ever for a user who may not read the store. It was made to pass over lost replies, and left to the folder's owner. Through `--gateways`, the edited row still ran again.

Now a worker makes the listing, for every run, and a gateway passes it on (`GET /v1/imports/…`). The gateway could not do it alone, since its `--store` is optional. The checkpoint is pinned, or else an object that was just cleaned away would pass for a lost one.
That replaced the probing of up to 17 likely IDs for each new row. The end of `no_row_starts_while_a_committed_id_is_missing` fails without it.
Each run costs a checkpoint and a read of the indexes of all lasting replies, and waits while the store is down. A worker makes one listing at a time, in about 32 MB. Workers take one more kind of connection.

**Limits.** A row of fb3f8a36 whose reply the store [has lost](L33.md) is not listed. For a changed `--id`, see [K9](K9.md).

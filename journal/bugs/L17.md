# L17: `backup --keep` destroyed backups

**How it showed.** After one LIST that got status 200 with an error in its body, the command deleted the files of every backup, and exited 0. It also deleted those of a second backup that ended while the folder was being listed.

**Cause.** A file was deleted if one listing showed no backup that used it. An error body was read as an empty bucket. And a listing takes time, so it can miss both a partial index that is being deleted and the complete one that replaces it.

**Fix.** A page of a listing counts only if it says that it is the last, or gives the token of the next. Whatever decides on the absence of a backup uses two listings, of which only one can miss it. A prune also checks that the newest backup is whole before it removes older ones. [U3](U3.md) closes a third way to the same loss.

**Test.** `no_single_listing_that_leaves_something_out_harms_a_backup`, in `crates/snapshot/tests/snapshots/backup.rs`, and `a_listing_counts_only_if_it_says_that_it_is_complete`, in `crates/snapshot/tests/stores.rs`.

**Cost.** A backup lists its destination five times instead of three, and a prune up to six times instead of two.

**Attacked.** An independent check tried to find, by reading only, a single bad listing or an overlapping backup that makes a prune delete a used file. It found none.

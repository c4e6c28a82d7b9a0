# U3: six leads from earlier entries of this journal

## A prune could race the first backup of a restored cluster

**How it showed.** Real. A cluster that was restored from an old backup needs objects that no newer backup has. If its first backup began while a prune was deleting those, it found them, succeeded, and then lost them.

**Cause.** A prune decided once what was unused, and nothing told a later backup of that decision.

**Fix.** A prune stores a notice of what it will delete, and reads the indexes again. A backup stores its partial index, and reads the notices. Either the prune spares the objects, or the backup fails and says why.

**Test.** `a_backup_that_succeeds_during_a_prune_is_whole_afterwards`, in `crates/snapshot/tests/snapshots/backup.rs`.

**Cost.** A destination has one more kind of file, while a prune runs. If that prune dies, and the next backup needs just those objects, an operator must delete the notice, as the message says. Otherwise the next prune deletes it.

## A new backup trusted a damaged file that was already there

**How it showed.** Real. A backup succeeded, and could not be restored.

**Cause.** Without `--repair`, a file with the right name and size was not read.

**Fix.** Every backup reads and checks the files that it shares, and copies damaged ones again. `--repair` is still accepted, and changes nothing.

**Test.** `damage_to_any_file_is_refused_by_name_and_can_be_repaired`, in `crates/snapshot/tests/snapshots/backup.rs`, now covers the only way to take a backup.

**Cost.** A backup reads all of its shared files from the destination. It reads no more than before from the cluster's store.

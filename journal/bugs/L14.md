# L14: the embedded log confirmed records on top of pages that never reached the disk

**How it showed.** The log was killed during an `fdatasync` that failed. It restarted and went on, and after a reboot it refused to start, because an acknowledged record was missing.

**Cause.** The kernel marks a page as clean when its write has failed. The restarted log found whole records in the page cache, synced the file, which wrote nothing, and confirmed them.

**Fix.** A start writes every record beyond the confirmed end again before it syncs. It also syncs each folder before it relies on the names in it, and the truncation that undoes a failed append is now synced.

**Test.** `a_restart_writes_again_what_it_cannot_know_to_be_synced`, in `crates/log/tests/log/bad_machine.rs`.

**Cost.** One more sync for each stream at a start.

**Attacked.** An independent check tried to find, by reading only, a crash or failed sync between the steps of a start or a roll that loses a record. It found none.

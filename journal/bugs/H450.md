# H450: a replica that was killed while it started lost its note

**Found** as a limit of [H109](H109.md), by reading.

**Cause.** A replica that starts removed its note in the machine's memory, and then made a new one. After a kill in between it had none, and waited for both others as after [a reboot](K27.md).

**Fix.** It writes the new note under another name, and renames it.

**Test.** `a_replica_that_starts_has_its_note_at_every_moment` in `crates/log/src/embedded/replica/witness.rs` reads the note during 2,000 starts. It kills no process.

# H78: `up` could not open a folder that had crashed under another protocol

**Found** while recording the stored data of fb3f8a36, after [W59](W59.md) had raised the protocol.

**Seen.** `up` recovered with the copy of the old program, and then logged "the other node speaks protocol 6" for ever.

**Cause.** It drained those nodes over its own connection.

**Fix.** It runs the `drain` command of the program that recovers.

**Test.** `the_previous_program_drains_its_own_cluster`.

**Cost.** One more process during such a recovery.

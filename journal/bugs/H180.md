# H180: a folder that had crashed under b852ea0f did not open

**Found** by [killing such a cluster under load](../transfers-check.md), and running the new `up` in its folder. The tests' archives do not hold the old program, so they never start it.

**Seen.** `up` failed with `the previous version has failed`, and the workers said `unexpected argument '--cgroup-shares'`. A folder that was stopped cleanly opened. No release had this.

**Cause.** It is [H101](H101.md) again, with the next new option. That fix had asked the old program about one option only.

**Fix.** For a recovery, `up` leaves out every `--option=value` that the old program's help does not list, on all nodes. Options of two words are always passed, so credentials are never dropped.

**Test.** `a_program_of_an_earlier_release_gets_no_option_that_came_later` also fixes the list of a worker's other options, so a new one of two words fails it. The whole case was run by hand, before and after.

**Cost.** A recovery under another version starts that program four times more, and other runs once less.

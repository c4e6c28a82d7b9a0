# U15: the tests of a slow store failed if their kill interrupted an upload

**Found** by a full run, in which `workers_start_although_the_name_that_they_probe_is_slow` failed in its set-up. So did another test of that file, in one of seven runs on a crowded machine.

**Seen.** The set-up failed with `Missing { object: "v000001-w001-e000000000009.checkpoint#1" }`.

**Cause.** It kills the workers, and copies their folder into an S3 service. A worker that is killed in an upload leaves a file `name#n`. A folder's listing has such files on purpose, so that clean-up finds them, but they cannot be read as objects. The fault was the test's.

**Fix.** The copy leaves them out. No assertion has changed. The only other test that reads a whole listing, in `purge.rs`, already passes over them, and searches them as files.

**Test.** With such a file planted before the copy, the set-up passes.

**Cost.** None.

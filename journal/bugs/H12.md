# H12: one isolated retry stopped all commits for minutes

**How it showed.** A report that took 1.2 s and read 100 wallets stopped all commits for over a minute, when it crashed and also
when its workers were killed once. So did a Python loop over a list field of 60,000 keys.

**Cause.** An isolated retry may not guess, so each run found one more entity. An epoch gave it 32 runs, however long each took.
One kill was enough to make a call a suspect. The Python loop became a suspect because the whole list was examined for changes
before each call.

**Fix.** An epoch gives isolated retries further runs only until they have taken 50 ms. The suspect is then deferred with the
copies that it has found, and other calls commit. A run that has stopped still notes the entities of the calls that `gather` goes
on to make, without running them, so those come in one round. One kill no longer leads to an isolated retry. Python saves a
mutable field when its function ends or when a call [comes back for it](H53.md), and not before every call.

An isolated retry that needed a run for each of 20,000 entities outlasted its suspicion, and so was never set aside. A crash report now says how many calls and reads of maps the transaction had made, if it was 256 or more.
A retry that lacks an entity then goes on once more with guesses, and stops short of that point. So it finds up to eight times as many entities with each run. A crash in such a run is no evidence, and moves the point back to an eighth.
The suspicion lasts one more epoch for each of those calls, which is enough even where no guess helps.

**Test.** `other_calls_commit_between_the_runs_of_a_long_isolated_retry`, `one_kill_leads_to_no_isolated_retry`, and
`python/tests/test_callers.py`. Also `a_call_that_crashes_after_thousands_of_reads_is_set_aside` in `testing/apps/rogue`, and `a_long_suspect_lasts_for_its_reach_and_guesses_less_after_each_harm`.

**Cost.** A suspect that finds many entities one after another needs an epoch for each slow run, and other calls wait for that run
in each. A call that gets its worker killed needs one more recovery before it runs alone. A Python function that puts a value of
the wrong type into a mutable field aborts when it ends, and no longer at its next call. A long call that also does harm on guesses can stop up to five more workers.
Crash reports and the suspects in a checkpoint's metadata have a new form, in protocol 3. The old forms still load.

**Limits.** Where each key really comes from the result before, guesses do not help. The retry then takes a run for each entity, as [the call's first run did](B2.md), and other calls commit between them.

**Attacked.** An independent check tried Python calls that crash after 300, 5,000 and 20,000 reads in a row. Other calls never
paused for over a second. The first was set aside after 2 s, and the others had no final reply after 40 s. What follows the expiry
was read in the code, and not run.
A later check ran the call with 20,000 reads again, which was set aside after two crashes. One that found each of 1,500 keys from the last was too, after 47 s in a debug build on a busy machine.

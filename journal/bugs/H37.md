# H37: long epochs escaped the bound on a replay

**How it showed.** During an outage of the store, calls of 1.8 s were taken for far longer than the 20 s that are allowed. Losing
one worker then stopped commits for 39 to 88 s.

**Cause.** An epoch counted for at most 1 s of unsaved time, on the assumption that a longer one had been waiting.

**Fix.** An epoch counts for its workers' busy time as well as for up to 1 s of waiting. The limit of H38 applies too.

**Test.** The scenario `long_epochs`.

**Cost.** Slow calls are refused sooner while the store is down.

**Still open.** The limit bounds the replay, and not the calls that have queued behind it. The first reproduction took 24 to 35 s in nine runs at de1c71ba, on a busy machine, and 22 and 31 s at 40d9e87. In those that we looked at, the replay took 16 to 18 s.
The rest seems to go to slow calls that were already in the log, and that run before any new one. No fix has been tried. `testing/known-bugs/slow-calls-queue-behind-a-replay.py` shows it in some runs.
In one of those runs, a lookup just after the recovery differed from the first reply. The script did not keep it, and would count a `retry` as a difference. Seven runs that would have printed it had none.

**Attacked.** An independent check read the change and ran its scenario. It also tried long epochs on sixteen workers, with the result
that [H38](H38.md) gives.

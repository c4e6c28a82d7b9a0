# H37: long epochs escaped the bound on a replay

**How it showed.** During an outage of the store, calls of 1.8 s were taken for far longer than the 20 s that are allowed. Losing
one worker then stopped commits for 39 to 88 s.

**Cause.** An epoch counted for at most 1 s of unsaved time, on the assumption that a longer one had been waiting.

**Fix.** An epoch counts for its workers' busy time as well as for up to 1 s of waiting. The limit of H38 applies too.

**Test.** The scenario `long_epochs`.

**Cost.** Slow calls are refused sooner while the store is down.

**Attacked.** An independent check read the change and ran its scenario. It also tried long epochs on sixteen workers, with the result
that [H38](H38.md) gives.

# B13: the checker reported a correct history as out of order

**How it showed.** `bench` reported `RealTimeOrder` in runs with IDs that expire, although every reply was right.

**Cause.** The checker took the time at which a call was first sent only from attempts with a final reply. If the first attempt took effect but ended as `id_expired`, the call seemed to have been sent later than it was.

**Fix.** An attempt with the same ID and the same call also counts if it ended unanswered or expired. That is the contract's rule: a call is first sent by its earliest attempt.

**Test.** The two tests in `examples/larkspur/bench/src/check/mod.rs`. The second shows that no later attempt, lookup or other call with the ID excuses a position.

**Cost.** None.

**Attacked.** An independent check tried, by reading only, to find a wrong order that the new rule excuses. It found none: only an attempt of the same call that may have taken effect counts.

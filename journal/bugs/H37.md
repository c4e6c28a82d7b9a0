# H37: long epochs escaped the bound on a replay

**How it showed.** During an outage of the store, calls of 1.8 s were taken for far longer than the 20 s that are allowed. Losing
one worker then stopped commits for 39 to 88 s.

**Cause.** An epoch counted for at most 1 s of unsaved time, on the assumption that a longer one had been waiting.

That was not all. The first fix stopped only new input, and two epochs late, since it used the busy time of the second before. Slow calls that their time
budgets had deferred went on running. After the replay, the calls that had queued in the log ran before any new one, although their clients had given up.
The first reproduction then still took 24 to 35 s, of which 16 to 18 s were the replay.

**Fix.** An epoch counts for its workers' busy time as well as for up to 1 s of waiting. The limits of [H38](H38.md) apply too, which count slow calls
exactly, and also stop the deferred ones. When a recovery ends, the calls that have waited at a reader for over 3.5 s are not run. Their gateways are
asked to append them again, and do so if a client still waits. That happens once in each view. As a general rule it would starve calls while epochs are
long, or while each checkpoint lets in only one epoch.

**Test.** The scenarios `long_epochs`, `slow_calls_after_a_gap` and `calls_behind_a_long_recovery`. The first reproduction now takes 9 s, of which 8 s are the replay.

**Cost.** Slow calls are refused sooner while the store is down. After a long recovery, a waiting call may need one more append.

**Limits.** A short recovery runs the whole backlog, as the cluster would have without the failure. New calls pass it, but each waits for an epoch with slow calls.

**The lookup that differed.** One early run reported a changed reply, and did not keep it. Its script compared the whole body of each lookup with the first
reply, so a `retry` counted as a change. A lookup goes through an epoch, and with that backlog an epoch takes up to 3.6 s, of the 5 s that a gateway waits.
With the old build and every differing lookup printed, one got `retry` after 5 s although the recovery had ended, and all final replies were the same.
A final reply cannot change there: a lookup is answered from the stored reply, and a replay that differs from its cut's digest stops the worker.

**Attacked.** An independent check read the change and ran its scenario. It also tried long epochs on sixteen workers, with the result
that [H38](H38.md) gives.
A second check followed the calls that waited through a recovery. Only a shard's reader decides, on its monotonic clock, and the cut's plan records each refusal, so all workers and replays agree. A purge's erasures are not refused.
But a gateway appended every such call again, also one that it had already answered with `retry`. After a recovery of 9 s with real processes, all 20 abandoned calls ran. Now none does, and the 20 that still had a client commit.
The test is `a_call_that_its_client_has_given_up_is_not_sent_again`. A call's age counts only from when its reader has it, so one that waited while no worker ran is still run after a short recovery.
A third check read that change, and found no way to drop a call that a client waits for. Each submission has its own tickets, so one with the same ID is resent by itself. A submission is abandoned only once all its
open calls have been answered with `retry`, or its client is gone.
A fourth check ran it with real processes, through three recoveries of 4 to 9 s. Forty clients gave up after 0.3 to 10 s and tried again, in pairs that used the same IDs, and half of them in batches with a repeated line.
Workers asked for 158 calls again. All 17,334 IDs committed exactly once, no reply changed, and no client waited longer than the longest recovery.

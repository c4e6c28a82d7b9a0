# K56: two stalls made a function look slow

**Found** by a reproduction that failed in its set-up. See [the reproductions](../reproductions.md#put-down-to-the-load).

**Seen.** With a worker stopped for 80 ms at a time, 49 of 60 trivial calls once got `overloaded`.

**Cause.** A time budget judges a function after three charged runs, and forgave only the longest. Two stalls among them gave an estimate of 40 ms a call.

**Fix.** It forgives the two longest. So calls are shed only after three slow runs in one step. [K69](K69.md) is the same mistake at the shards' readers.

**Test.** `two_stalls_do_not_make_a_function_look_slow`, in `crates/engine/src/commit/budget.rs`. The trial with a stopped worker was not repeated.

**Cost.** A function whose runs vary widely may have more calls waiting before some are shed.

**Still open.** In an overload, a batch of a quiet function that waits at its reader for over 1.75 s can be shed. `a_flood_costs_nothing_to_a_quiet_functions_batch_that_waits_for_long` is expected to fail.

# U18: two tests of long calls failed if evictions left one worker

**Found** by repeating `runs_add_up_however_short_they_are` while its nodes were paused at random, for up to 1.5 s each. It failed in 2 of 14 runs.

**Seen.** Two of the three workers were evicted within 3 s, and the call then committed instead of being set aside.

**Cause.** The call needs a thousand runs only because its chain of entities lies on several workers. A lone worker has the whole chain, and rightly commits it in one run. `a_call_whose_runs_add_up_to_too_long_is_set_aside_with_advice` assumed the same.

**Fix.** If the call commits, and a view of one worker has begun meanwhile, the tests wait for a second worker and send it under a new ID. Any other commit fails them, and they pass only with `set_aside`.

**Test.** Both passed 38 of 38 runs under the same pauses. Both fail if a worker charges a call no time.

**Cost.** None.

**Limits.** Two other tests each failed once, and are unchanged. `a_call_that_spins` wants its first run to be reported as hung, but a worker that gets under a fifth of a core for 10 s reports it as starved. `workers_that_freeze_in_quick_succession_start_no_screening` waits for six workers at once, which pauses that never ended did not allow.

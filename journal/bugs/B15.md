# B15: a flood of a slow function got other functions' calls refused

**How it showed.** Two clients sent batches of 1,500 calls of 2 ms, on a busy machine. A third sent one light call of another function at a time, and 1 to 20% of those got `retry` with `overloaded`.

**Cause.** Once any call had waited for 3.5 s, a gateway that held 1,000 calls refused all new ones, until the workers had shed the late calls. That rule is meant for a long pause.
But a batch that holds over 3.5 s of work meets it too, while other calls pass that batch. A busy machine only makes a smaller batch enough.

**Fix.** While workers answer, the gateway refuses only the flows of the late calls. It refuses all calls if no worker has answered for 1.25 s.

**Test.** `batches_of_a_slow_function_get_no_other_call_at_their_gateway_refused`, in simulated time, had up to 246 light calls refused without the fix. The earlier tests gave the light calls a gateway of their own.
`calls_that_are_about_to_time_out_close_only_their_own_flow_unless_nothing_is_answered` covers a hot entity and a pause.
On a busy machine, two Python workers got eight batches of 5,000 slow calls. Commit 40d9e87 refused 43 of 5,225 light calls, and the fix none of 5,081.

**Cost.** Just after a long pause, calls of flows that are not late are accepted sooner, and join the backlog.

**Limits.** A function is never interrupted. So a call that runs for over 1.25 s pauses the cluster, and the rule for a pause applies.

**Attacked.** An independent check sent 860,000 calls of 2 ms in 100 s, in eight concurrent batches, to two Python workers. The gateway's memory stayed at about 430 MiB after the first 15 s, and all 2,567 light calls committed.
It read that the limits on the backlog's calls and bytes still hold for all flows.

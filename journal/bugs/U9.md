# U9: four doubts about the tests

**How it showed.** Real, in part. `chaos` reported a longest wait of 0.8 s for a trial in which commits resumed after 13.5 s. And the limit of a memory test had been raised from 320 to 448 MiB in commit 590c8f1.

**Cause.** `chaos` added up all the faults of a round, also those that had ended. If the sum was not survivable, it timed the round only from its final healing.

**Fix.** `chaos` also counts the 30 s from the last fault or the end of a timed one, if enough of the cluster is left then, and does not heal the rest before that time is over. The memory test has its limit of 320 MiB again, with the larger load of 590c8f1. In four runs on a busy machine, a worker took at most 276 MiB.

Mirrors are in the simulator's `--shared-reads` runs. They are often behind, short of room or dropped, and each answer must be exactly the bytes that were stored. Two planted bugs check that.

`a_call_that_spins` failed once on a busy machine, when a worker was evicted as slow. An evicted worker goes on with the call and reports it, and so does its heir. That is right, but the test allowed only one report. It now allows another only from a worker that was evicted first. `a_call_that_spins_while_its_worker_is_evicted` causes that on purpose.

The fence for a slow Kafka controller is part of the launcher, which the simulator leaves out. It now runs against three scripted controllers that speak Kafka's protocol. In one test they depose the slow node, in one they go on following it, and in one it is frozen. The second fails without commit 48e5720.

Four tests counted a cluster's workers at one moment. At a load average of 186, one of them failed because a worker had just been evicted as slow. They now wait for the missing worker, but only if a coordinator has evicted a live one. Another test looked every 50 ms for the absence of a worker that `up` may restart at once. It now waits for the end of that process.

The test of log lines once waited in vain for exactly three lines that name a call. An evicted worker may lose its last lines, and a warning that the call was slow makes a fourth. It now counts only the function's own lines, and starts a new cluster if lines are missing after a live worker's eviction. The test of slow functions does the same.

`a_read_that_spins` and `other_calls_commit_while_hundreds_hang` missed their 30 s at a load average of 196 and the lowest priority. A call counts as hung after 2 s of CPU time, and the workers needed 16 to 25 s to get that much. Both tests are unchanged.

`reads_pass_on_an_honest_cluster_and_a_stale_one_is_caught` failed once at a load average of 95. Its process stood still for most of its one second of load, so no call was answered before the reads were sent, and the planted stale read broke no order. The checker was right. It failed in the same way at a load average of about 150, when its calls took 2.9 s.
The planted read now misses the last call of the set-up, which is answered before any read is sent, and the assertions are unchanged. `a_read_is_stale_as_soon_as_a_later_call_has_been_answered` holds the checker to one microsecond.

`workers_that_cannot_read_the_state_write_nothing` once waited in vain for the second of two flawed workers to stop. That one had started 80 ms after the first, and the upgrade had begun and failed without it, so it rightly stayed a spare. The test now starts the upgrade once both wait for it, and asserts the same. An independent check read the logs and the change, and found it as strict as before.

The runner of the known bugs took a script that could not be compiled for a broken promise. And it waited for ever for a script that was out of time and ignored SIGINT, as every script does in a shell's background job. It now wants the verdict in the output, and kills such a script.

`conforms_over_tls_and_sasl_and_says_why_it_is_refused` failed now and then, for two reasons. It listened for a warning with a logger for its own task. While that is a process's only logger, `tracing` turns a message off for good if another thread reaches it first,
as a test does that waits for its own Kafka. It failed beside such a test, and passed with a logger for the whole process.
It also allows no append to fail, although its Kafka fails over after a stall of 1 s, and a new JVM once took over 5 s for its first appends on starved cores. So most tests that stop no broker now give Kafka its default timeouts, and first wait until every broker is in sync and has served traffic. Their assertions are unchanged.
An independent check confirmed the cause in `tracing`'s source, and gave the launcher's timeouts back to the one of these tests that injects a fault, a damaged record. The tests that stop brokers still start their traffic on a cold Kafka with those timeouts.
It also found that two listeners of one broker could draw the same port on different hosts, which Kafka refuses. No port is now given twice.

All 174 planted bugs were run, at or just after commit 161bbe7c, and two were not found. A report that is never sent again now only costs an eviction, which the simulator allows. That bug has moved to the transcripts, which find it. Nothing noticed that a worker was blamed for an outage of the log. `a_worker_that_cannot_append_is_blamed_only_for_the_time_in_which_others_could` now does.

**Test.** `commits_are_owed_once_the_store_is_back_although_a_worker_is_still_down`, in `testing/chaos/src/injection.rs`, and `values_four_times_the_limit_are_loaded_rewritten_and_read_back_through_a_kill`. The tests of the fence are in `testing/infra/src/kafka/watchdog.rs`.

**Cost.** None.

**Still open.** The four tests that failed at a load average of over 100 have not been traced.

**Attacked.** An independent check found that any later eviction of a worker excused its repeated report. Now the eviction must lie between the two runs. The test of erasures failed when workers ignored them.
A later check compared more changed tests with commit 161bbe7c. The four that count workers were looser, since any earlier eviction excused any missing worker. Now a worker that was evicted alive must itself be missing. Without such an eviction they are as strict as at first.
The coordinators' test rig only gained faults that are off by default, and the metadata that a restarted coordinator reads. `serializable.rs` and `upgrades.rs` each borrow a key differently in one line.
`upgrades.rs` moved to `testing/apps/chains` unchanged, and still runs with the workspace's tests. All of these are as strict as before.
Another check read that change, and ran the tests of `sale.rs` on the embedded log and store. They pass, and the count of workers is stricter than before.

They failed in the same way after jobs and indexes were added, which is no regression. Builds from before and after both took 43 s to set the spinning read aside, side by side on two busy cores.

**Two later failures** each came once, in the same full run.

- `an_osd_that_went_back_in_place_makes_no_majority_with_one_that_is_behind`: its first write, with two OSDs, timed out after 120 s. Twelve further runs did not repeat that, nor did eleven rounds of its kills with random gaps. We then forced five states. The write went through within 16 s if the returning OSD's disk counted as a copy, and in three states in which the surviving OSD had been marked down. It hung if both live OSDs were marked down before the dead one. That was a bug of the system, [H93](H93.md). The failed run kept no logs, so we cannot prove that it was the cause. Such a test now prints the nodes' logs, and which OSDs are up.
- `calls_that_end_their_process_without_a_trace_are_set_aside`: the calls of the case `vanish` had no final replies after 120 s. That was a bug of the system, [H89](H89.md).

`a_cluster_sells_without_a_zone_and_the_store_just_after_a_relief` once waited 90 s in vain for the relief that its set-up provokes, at a load average of about 60. That is not traced, and the test is unchanged. It [failed in the same way](../test-time.md#from-half-an-hour-to-twenty-minutes) beside the builds, after its slow worker had been evicted instead.

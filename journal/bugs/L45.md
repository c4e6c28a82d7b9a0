# L45: an accepted replay lost its events

**Found** by an independent check of the operator's tools.

**Seen.** A call had aborted under a version that was then lost. With `--accept-replay-through` it ran again and committed, but its event never appeared.

**Cause.** After each replayed epoch, a worker dropped the events that the cuts call published. Those cuts speak of the first run, whose events were others.

**Fix.** From the first epoch that differs, no event is dropped, so the new view publishes them all. Since [K18](K18.md), the case as it was found runs no call again. Only an earlier release's epochs are still replayed.

**Test.** The scenario `accepted_divergence_with_events`. We ran the first case again on real processes: the call stayed aborted, so no event was due. After a crash under fb3f8a36 the call did run again, and its new event appeared.

**Cost.** Those epochs' events can appear twice. The two runs' events may share a position and differ.

## A second crash

**Found** by reading, and then shown by the tests below.

**Seen.** A replay differed, and the cluster crashed again before its checkpoint. The next replay agreed with the first run after all. The events that the first run had not yet published never appeared.

**Cause.** The cuts between the crashes said that everything was published, but they spoke of the other replay's events. They have no outputs, so the recovery took them for idle epochs of its own state.

**Fix.** A view whose replay differed records no outputs before its checkpoint. So while the option covers an epoch since the checkpoint that may have been replayed, a recovery believes only those later cuts that have outputs. Each cut speaks of all earlier events, so skipping one loses nothing.
We first meant to have such a view repeat the first run's list of unpublished topics. That list lacks the topics of the last epoch.
We then applied the rule with or without the option. Three seeds of the simulator failed, since ordinary recoveries published events again that a cut had reported. Purges rely on that never happening.

**Test.** `a_second_crash_loses_no_event_whichever_result_the_next_replay_gives` and `nor_does_a_crash_after_a_replay_that_agreed_and_ran_more_calls`. Both failed without the fix.
On real processes, a version without a checkpoint crashed under fb3f8a36 between a call's cut and the append of its event. Another version's replay differed, and crashed while its store took no writes. The first version then came back, with the option.
Without the fix its event was lost, and with it the event appeared. That is one run of each, and the only check of a first run that had outputs but no recorded types.

**Cost.** With the option, and after two crashes in a row with no checkpoint between them, of which the first was under an earlier release, the last epochs' events can appear once more.

That left a loss if the option was taken away between the second crash and the next checkpoint, and the replay then agreed. Nothing in the log showed that a view's replay had differed.

We compared the control log after such a second crash with the one after a replay that had agreed. In the test's cluster they were equal, byte for byte. So without the option, a recovery had to treat both alike:

| it can | result |
|---|---|
| believe the blank cuts | That is the loss. |
| doubt them | That is the rule above, which failed three seeds. |
| refuse, and ask for the option | We built this. It stopped the loss, but also the cluster whose replay had agreed. So after a crash under an earlier release, a plain failover before the first checkpoint would stop the workers, until an operator gave up final replies. We left it out. |

**Fix.** A view whose replay differed says so in each cut until its checkpoint, and nobody drops events on such a cut's word. An older reader skips the field. The rule above stays for the cuts of earlier releases, which have no mark.

**Test.** `nor_does_it_if_the_option_has_been_taken_away` was expected to fail before.

**Limits.** If the replay that differed ran under an earlier release, keep the option until the next checkpoint.

## Standbys

**Found** by reading, and then shown by the test below. We did not run it on real processes.

**Seen.** After the two crashes, the first version came back with the option, and one of its workers died before it had published the first run's event. Its standby took over, and the event never appeared.

**Cause.** Only a recovery doubted the blank cuts. A standby follows them too if its version can redo the first run's outputs, and it began before them, as in a cluster that has no checkpoint yet.

**Fix.** The sweep of standbys asks the same question as a recovery, `Context::may_have_diverged`. Without the option nothing changes.

**Test.** `nor_does_a_standby_that_has_followed_the_cuts_of_a_replay_that_differed`, which failed without the fix.

**Cost.** None without the option.

## A standby that lags

**Found** by reading, and then shown by the test below. We did not run it on real processes.

**Seen.** The doubt ended with the next checkpoint. A worker that read of that checkpoint before its standbys had reached the blank cuts believed them. It then took over, and the first run's event never appeared.

**Fix.** If a view may have accepted a replay that differed, its first checkpoint makes each worker drop the standbys that are behind it. They are loaded from that checkpoint, so they never apply the cuts before it.

**Test.** `nor_does_one_that_reaches_those_cuts_only_after_the_next_checkpoint`, which failed without the fix.

**Cost.** With the option, some standbys are loaded once more. The same rule fixes [W135](W135.md).

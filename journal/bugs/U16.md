# U16: some of Larkspur's tests assumed that no running worker leaves the view

**Found** by reading, and by stopping the nodes of the tests' clusters at random, for 0.2 to 2 s.

**Seen.** `people_and_programs_can_call_a_cluster` did not find `worker-1` in the output of `status`, in one of seven such runs. `a_cluster_with_credentials_sells_and_shuts_strangers_out` looks for `worker-3` in the same way.
`a_cluster_reports_on_itself` failed in both runs in which we slowed a worker until it was relieved.

**Cause.** On a crowded machine a running worker may be evicted or relieved at any time. We saw an eviction after 97 ms of silence. [The tests that count workers](U9.md) allowed for an eviction but not for a relief, and the two that read `status` allowed for neither.

**Fix.** All of them wait for a missing worker, but only if a coordinator has evicted or relieved that very worker while it ran. Otherwise they fail at once, as before.

**Test.** With an eviction or a relief just before the look, they pass.

## A repeated event

**Seen.** With such stops, `a_purge_drops_events_only_up_to_a_cursor` found a second fan's name in the log after its purge, in one of about fifty runs.

**Cause.** A new view may publish the latest event again, as the documents say. The test took the second line for the second event, so its cursor was that of the first one's repeat, and the purge rightly kept the second. If the second event was the repeated one, the purge rightly refused the cursor.

**Fix.** The test purges up to the last copy of the first two events, and compares first copies. What is served after the restart must still be exactly what was served before it.

**Test.** We stopped a worker as soon as the first event was stored. The old test failed in that way in six runs of six, and the new one passed six, of which five had a repeat. With a kill after the second event, the old one failed six of eight runs, and the new one none of eight.

**Limits.** An evicted worker may also append one of the first two events after the third. No cursor then separates them, and the test fails. We have not seen that.

**Cost.** None.

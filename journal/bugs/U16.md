# U16: some of Larkspur's tests assumed that no running worker leaves the view

**Found** by reading, and by stopping the nodes of the tests' clusters at random, for 0.2 to 2 s.

**Seen.** `people_and_programs_can_call_a_cluster` did not find `worker-1` in the output of `status`, in one of seven such runs. `a_cluster_with_credentials_sells_and_shuts_strangers_out` looks for `worker-3` in the same way.
`a_cluster_reports_on_itself` failed in both runs in which we slowed a worker until it was relieved.

**Cause.** On a crowded machine a running worker may be evicted or relieved at any time. We saw an eviction after 97 ms of silence. [The tests that count workers](U9.md) allowed for an eviction but not for a relief, and the two that read `status` allowed for neither.

**Fix.** All of them wait for a missing worker, but only if a coordinator has evicted or relieved that very worker while it ran. Otherwise they fail at once, as before.

**Test.** With an eviction or a relief just before the look, they pass.

**Cost.** None.

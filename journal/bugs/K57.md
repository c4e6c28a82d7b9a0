# K57: returning workers wait for standbys that are loading

**Found** while [loading standbys before a move](../standbys-first.md) was measured.

**Seen.** Behind slow links, a zone was not back after 30 s in two runs of three. No relief begins meanwhile.

**Cause.** A coordinator wants one change at a time, and a resize came before a relief however long its loads took.

**Fix.** A relief that has waited for 12 s goes first, if it needs no load. The resize is then planned again.

**Test.** `a_relief_does_not_wait_for_a_newcomer_that_loads_slowly`.

**Cost.** Members load their gains of that resize again.

**Limits.** A return itself still waits for its standbys, [by design](../standbys-first.md). Commits go on meanwhile, and a failure just after it needs no store.

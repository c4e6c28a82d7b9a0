# K57: returning workers wait for standbys that are loading

**Found** while [loading standbys before a move](../standbys-first.md) was measured.

**Seen.** Behind slow links, a zone was not back after 30 s in two runs of three. No relief begins meanwhile.

**Still open.** No fix has been tried, and no test shows it.

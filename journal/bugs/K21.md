# K21: files and addresses that do not name their cluster (open)

**Found.** The journal admitted it, in [W29](W29.md), [L7](L7.md) and [B19](B19.md).

**Seen.** Snapshot objects and log files of earlier builds can pass for another cluster's. A program that reads a stale `cluster.json` itself can call another cluster.

**Cause.** Neither those files nor a gateway's address says which cluster it belongs to.

**Still open.** No fix was tried, and there is no test. Old snapshot objects could be checked against their manifest's checksum of the whole object, at the cost of reading all of each before any part is used.
The address needs a cluster's name in every request. Until then, separate credentials rule that case out.

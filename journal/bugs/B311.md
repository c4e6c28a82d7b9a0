# B311: a join that is placed by load leaves the others above their limit

**Found** by [the check of rows on disk](../rows-on-disk-check.md), on a starved machine.

**Seen.** A fifth worker joined four busy ones, which had 256 partitions each. The shares were then 25, 238, 252, 253 and 256. The guide promised at most 20% above the average, which is 245.

**Cause.** `by_load::deal` applies the limit only to a worker that takes a partition. A newcomer that takes a few hot partitions evens out the load, so the others keep the rest.

**Still open.** No worker gains partitions beyond the limit, so memory does not run short by this. But a worker that is added to a busy, skewed cluster may free little of it. The guide now says so.

# L12: a damaged log won the comparison

**How it showed.** After a power cut, one node had a flipped bit in the list of epochs of the controllers' log. The launcher found the damage, and all three nodes then copied that log, which had nothing left in it.

**Cause.** The logs were ordered by an epoch that could come from the list alone, and a damaged replica took part like any other.

**Fix.** A replica whose files contradict each other, or cannot be read, takes no part. The controllers' logs are ordered only by their records and snapshots. A replica counts only if it has the topic ID that the best controllers' log gives.
With two damaged replicas of one log, or one beside an empty disk, the nodes wait. A log that merely ends at a bad batch still counts up to there, because a power cut can leave that on every disk.

**Test.** `a_raised_epoch_in_the_list_is_no_progress` and `a_damaged_replica_never_wins`, in `testing/infra/src/kafka/log.rs`.

**Cost.** None.

**Attacked.** An independent check tried the case that first showed the bug again, and read the comparison. Nothing was lost.

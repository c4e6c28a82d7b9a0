# B56: a purge that was paused failed, and called an object lost

**Found.** `a_purge_leaves_no_trace_beside_frozen_purges_exports_and_drains` failed once in CI.

**Seen.** A purge was frozen for over 30 s while it looked for jobs and actions. It then failed, and told the operator to put an object back from a backup.

**Cause.** A pin expires while its command is paused, and clean-up then deletes the checkpoint. Only a backup and the last stage of a purge started over. A purge's four earlier reads did not, nor did an upgrade's check.
One of them, for the replies to runners, could instead take a deleted list of IDs for a lost one, pass over it, and wait too briefly.

**Fix.** All five now take a newer checkpoint if an object is missing, up to three in all (`starting_over`). A lost list of IDs counts as if it had a runner's.
An export cannot take back what it has printed, so it still fails and says to run it again. The console answers 503.

**Test.** `a_purge_starts_each_read_over_whose_checkpoint_has_left_the_store` hides the checkpoints from real commands at several points.

**Cost.** A command reports an object that is really lost after three checkpoints instead of one.

# B42: a restore refused its own record in the log

**Found** as a lead by an independent check of the operator's tools, and reproduced by the test below.

**Seen.** When the log's answer to its last append is lost, `restore` says to run it again. If the record had landed, that run failed because the log "has had records".

**Cause.** The check for an unused log made no exception for the restore's own record.

**Fix.** The command succeeds, and writes nothing, if the store has a finished restore of this backup and the control log has only that restore's record. Once a node has written to the log, it refuses as before.

**Test.** `a_restore_can_be_run_again_until_a_node_has_used_its_log` in `testing/apps/editions`.

**Cost.** None.

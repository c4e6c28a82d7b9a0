# H81: an interrupted `upgrade --dir` stopped the cluster

**Found** by an independent check of the operator's tools.

**Seen.** The gateway was paused during the handover, and the operator ended the command. `up` killed the new workers and forgot them, although only they could now run the cluster. Nothing committed until `up` was restarted.

**Cause.** `up` asked a gateway whether the new version had taken over, and took silence for no.

**Fix.** `up` kills the new workers, appends a record to the control log, and reads up to that record. If the new version has made a cut, its workers start again and the upgrade is finished.
If it has only the newest view, a cut may be on its way, so `up` waits up to 15 s for that cut or for another view.

The first fix waited until a gateway answered. That was too little, because a gateway that has lost the log goes on answering with the old version.

**Test.** `an_upgrade_is_finished_although_its_command_ends_while_no_gateway_answers` and `up_keeps_workers_that_have_taken_over_although_a_gateway_is_behind` in `testing/apps/editions`. The first fix failed the second.

**Cost.** After an abandoned upgrade, `up` takes no other request until the log answers.

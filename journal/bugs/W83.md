# W83: a stuck action from a backup was called refused

**Found** by an independent check of [W72](W72.md), on real processes.

**Seen.** An action was refused and stuck. After a backup, an operator retried it, and it charged a card. The restored cluster listed it with `"refused": true`.

**Cause.** Only the report of a new attempt allowed for a restore. A stored failure was listed as it was, and would have been given to its continuation so.

**Fix.** One rule puts an action from before the restore in doubt, with its stored failure. It applies when the action is listed, retried or given up, and before its continuation runs.

**Test.** `a_stuck_action_from_a_backup_is_not_called_refused` in `testing/apps/chains/tests/results`.

**Cost.** The commands ask for the cluster's status first.

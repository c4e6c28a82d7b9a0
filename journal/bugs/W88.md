# W88: `upgrade --check` passed on an old checkpoint

**Found** by an independent check of the operator's tools.

**Seen.** A call wrote a field, and the only worker was paused. `upgrade --check` approved a version without that field.

**Cause.** After 3 s without a cut, the command took the cluster for stopped, and read the newest checkpoint. That lacked the last calls.

**Fix.** It does so only if the last cut says that the workers have quiesced. Otherwise it waits for a fresh checkpoint, and fails if none comes.

**Test.** `a_check_waits_for_the_last_calls_of_paused_workers` in `testing/apps/editions`.

**Cost.** A crashed cluster cannot be checked until it has recovered.

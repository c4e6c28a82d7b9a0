# H68: two upgrades at once both waited for ever

**Found.** By an independent check of the operator's tools.

**Seen.** Two `upgrade` commands for different versions began together. Neither ended.

**Cause.** Each command repeats its request, and a coordinator remembered only the last one. So its plan changed before it was ever due.

**Fix.** A coordinator remembers every standing request, and follows the first that has enough workers. The other command then fails with "another upgrade has come first".

**Test.** `of_two_requests_at_once_only_the_first_is_carried_out` and `a_request_for_a_version_without_workers_does_not_hold_up_another`, in `crates/cluster/tests/coordinator/versions.rs`. Both fail without the fix. The case on real processes now passes.

**Attacked.** A review found that on a stopped cluster, a first request without workers held up the second. That is fixed too: `a_request_for_a_version_without_workers_does_not_hold_up_a_stopped_cluster`.

**Cost.** None.

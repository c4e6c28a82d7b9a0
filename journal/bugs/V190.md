# V190: the public reached a function whose mark an upgrade had removed

**How it showed.** A new version removed two functions' marks, and made them return a secret. Under `up`, each anonymous watch of one got that secret, since every watch runs again after an upgrade.
A user's calls of the other got it for 0.7 s. On separate machines that would last until the last gateway was replaced.

**Cause.** Only gateways check marks, and an old one checked its own version's.

**The first fix.** While the view's workers ran another version, a gateway gave the public `retry` and ended their watches. That had two faults.
At every upgrade the public waited until it reached a new gateway, whether or not a mark had changed: 0.57 s under `up`, and on separate machines for as long as the gateways took to roll.
And a call that was accepted before the handover, and waited in the log, still ran in the new version.

| option | |
|---|---|
| A hash of all marks in each view | Not built. It spares the public only if no mark changes at all, and does nothing for the calls in the log. |
| Workers check the marks themselves | Not built. They do not know a caller's roles, so they would have to guess when `SIGNED_IN` becomes `role("staff")`. |
| Drop the users' calls that are in the log at a handover | Not built. An old gateway can append one later. |
| **A gateway writes the hash of the function's marks after the arguments, and workers compare it with their own** | Chosen. It replaces the first fix. |

**Fix.** To a worker, a function with other marks is one that its version lacks. So the call gets `retry` without using up its ID, by a path that was there already, also if it was deferred. A watch ends with that reply, since the old gateway could only leave it stale.
The hash follows the arguments, so one comparison of the last byte tells a service's call from a user's. Fingerprints leave it out, or a repeat at a new gateway would be `id_reused`.

**Tests.** `test_an_upgrade_stops_only_the_functions_whose_marks_it_changes` holds three calls in the log of a real cluster, and keeps two watches open at an old gateway. The engine and the gateway have one each, with two planted bugs. The simulator's users write the hash, but its versions all have the same marks.

**Cost.** A user's call has 17 bytes more, and is encoded once more for its fingerprint. The hash is part of what makes reads equal, so the public no longer shares a run with services. A call that commit f6f27537 logged has no hash and is not checked, so drain that release before you leave it.

# K18: `--accept-replay-through` changes final replies

**Found** as what remained of [W40](W40.md).

**Seen.** A call returned 5. The cluster crashed, its build was deleted, and another version took over with that option. The same ID then returned 7. With the build kept and without the option, it still returned 5.

**Cause.** The option runs the calls since the last checkpoint again, and takes the new outcome. Without it the workers stop, and no reply changes.

**Fix.** The log has those epochs' [outputs](../recorded-outputs.md), but only their own version could apply them, since they would have bypassed the check of the schema. With the option, any version now applies them, and runs no call again.
Before it promotes a partition, it checks what they wrote as an upgrade would. If it cannot read that, it stops, and nothing has changed.

**Test.** `another_version_stops_until_the_operator_accepts_it_and_then_changes_no_reply`, and the scenario `lost_version`.

**Cost.** A version that cannot read the lost one's last writes is refused, where it used to run those calls in its own way.

## A version without a checkpoint

**Seen.** If the lost version had never stored a checkpoint, [its calls still ran again](L40.md), and a reply of 2 became 1. And a crash just after a takeover stopped the workers unless they had the option again.

**Cause.** Only checkpoints recorded a version's types. Only the option said that another version's writes might be taken.

**Fix.** The first cut with a write records the types of a version that has no checkpoint yet. The next version checks against those, and its own record builds on them, so several in a row can be lost.
A cut needs every member. So a version's own cut proves that it was allowed to take the writes before that, and has checked them.

**Test.** The scenarios `lost_version_without_checkpoint` and `lost_version`. On real processes, a version was lost while its store took no writes. One that lacked its new field was refused, and one that dropped the field repeated the same reply.

**Cost.** One cut of each version has one more field, which earlier releases skip. A version that cannot read such writes is now refused too, so going back may need a build that can.

## What is left

**Still open** for a version that crashed under an earlier release before its first checkpoint. Its types were never recorded, and its build is lost, so nothing can check its writes.
We considered taking them unchecked. But the log names a field only by a number. A version that had renamed a field or changed its type would leave writes that the next one ignores or misreads, and nobody would be told. Running the calls again changes only replies, and only with the operator's consent.

**Still open. A release that recorded no outputs crashed, with code that is not deterministic. No fix is possible.** Say that a call stored and returned 32 random bytes. The log has the call and a digest of 8 bytes, and no checkpoint has the result.
Many results fit the same disks, so no recovery can know which one the client got. It can only stop, which is the default, or go on with another. A clean stop before the upgrade avoids this.
The scenario `accepted_divergence` shows it, and `another_version_repeats_a_reply_that_an_earlier_release_gave` is expected to fail.

# K18: `--accept-replay-through` changes final replies

**Found** as what remained of [W40](W40.md).

**Seen.** A call returned 5. The cluster crashed, its build was deleted, and another version took over with that option. The same ID then returned 7. With the build kept and without the option, it still returned 5.

**Cause.** The option runs the calls since the last checkpoint again, and takes the new outcome. Without it the workers stop, and no reply changes.

**Still open,** in two cases. No code was tried for either.

- **The build is lost. A fix looks possible.** The log has those epochs' [outputs](../recorded-outputs.md), but `Cut::can_be_redone_by` lets only their own version apply them, since they would bypass the check of the schema.
  The fix to try: let any version apply them as bytes and store a checkpoint under the old schema, before it runs a call. Then check that state as an upgrade does.
- **A release that recorded no outputs crashed, with code that is not deterministic. No fix is possible.** Say that a call stored and returned 32 random bytes. The log has the call and a digest of 8 bytes, and no checkpoint has the result.
  Many results fit the same disks, so no recovery can know which one the client got. It can only stop, which is the default, or go on with another. A clean stop before the upgrade avoids this.

**Test.** `testing/known-bugs/accepted-replay-changes-a-reply.py` is expected to fail, and shows the first case. It passes if a checkpoint happens to come between the call and the crash.

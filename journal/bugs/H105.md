# H105: a timer whose writes never fit in the log ends one view after another

**Found** by an independent check of the core.

**Seen.** Another file left 36 MiB of the log's disk, and a timer that writes 61 MB fell due. In 35 s the cluster reached its tenth view, other calls paused for up to 11 s at a time, and the timer never ran. A small timer did.

**Cause, by reading.** The log refuses the epoch, and that ends the view. [The fix for H96](H96.md) sheds timers only while the log says that it is short. That does not depend on the size of the refused record, so the log has room again, and the timer runs again.
Nothing remembers which timer caused the refusal, and a timer is never given up.

**Fix.** None. We weighed two rules, and built neither.

| rule | why not |
|---|---|
| Shed all writers for a while after a refusal. | It stops every timer and call for the sake of one, and the view still ends after each wait. |
| Shed only what is too large for the log. | That is the right rule. But workers hear only one of three states from the log, and not its free bytes, so it changes the protocol. |

**Test.** `testing/known-bugs/timer-that-never-fits-ends-every-view.py` is expected to fail, and did in three runs of three.

**Cost.** None, since nothing has changed.

**Still open.** A disk of [the documented size](../../docs/operations/sizing.md#the-log) avoids it.

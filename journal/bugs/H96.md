# H96: deferred calls filled the log for good

**Found** by an independent check of the core. The fix for [K28](K28.md) had left it out.

**Seen.** One batch of 80 calls that each wrote 45 MB filled a log's disk of 1 GiB within 15 s. No cut could announce a checkpoint, so nothing was trimmed, and nothing committed again.

**Cause.** The log refused only the outputs of epochs that had started work. Deferred calls went on running, and their outputs took the room that a checkpoint needs.

**Fix.** A worker that knows the log to be short runs no call or timer, new or deferred. It sheds them, so calls get `retry` and timers stay due. The log may refuse the outputs of every epoch in which some worker did not know that.
Holding the deferred calls instead was rejected. Each adds to every cut, and calls that together never fit would end one view after another.

**Test.** `a_deferred_call_is_sent_back_while_the_log_has_no_room_for_its_writes`.

**Cost.** A refusal can now also roll back an epoch that would have announced a checkpoint. The next view takes another.

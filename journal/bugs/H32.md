# H32: one damaged file kept all three brokers waiting

**How it showed.** After a power cut, one node had a flipped bit in `quorum-state`. The two intact nodes waited forever.

**Cause.** A node that could not read one file showed no disk at all, and a comparison needs three.

**Fix.** A file that cannot be read makes its log, or its vote, count as lost. The node shows the rest, and is rebuilt from the other two.

**Test.** `a_file_that_cannot_be_read_does_not_hide_the_disk`, in `testing/infra/src/kafka/notes.rs`, and the tests of [L11](L11.md).

**Cost.** None.

**Attacked.** An independent check tried the case that first showed the bug again. The three brokers came back, with every committed call.

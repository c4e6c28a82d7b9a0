# K53: a read whose keys keep changing starves beside heavy writes

**Found** by an independent check of [B2](B2.md), which has an earlier attempt.

**Seen.** A read followed 60 keys that depend on its time, while other calls overwrote 30 MB in each epoch. It never finished.

**Cause.** Once an owner held 64 MiB of old versions, it dropped a read's whole state. Nearly all those bytes were large values of entities that the read never came to.

**Fix.** An owner first drops only the rows that keep large values or parts of maps, and remembers their keys. A read starts again only if it comes to one of those.

**Test.** `a_read_whose_keys_keep_changing_finishes_too` in `crates/engine/tests/limits.rs`, which was expected to fail.

**Cost.** One pass over the kept rows whenever they pass the limit.

**A second fix** is for a read whose every attempt comes late to another entity that has just been overwritten. With bounded memory, either it or the calls must then give way.
So a read that has lost its state may hold up the start of the next epoch for a second, and take its steps while nothing is written.
[An earlier attempt](B2.md) did that too, and was undone because each read had its own second. Now every worker times every hold, and asks for none for nine times as long. A read that its gateway has given up neither holds an epoch nor starts again.

| option | |
|---|---|
| The gateway sends such a read again as a call | Not built. A function that then writes would commit for a client that may only read, and the arguments and the reply would be stored. Avoiding both takes a new kind of input record. Its rounds would hold up the serial lane for a second in every epoch, without a ration |
| Keep the read's time when it starts again | Not built. `now()` would no longer be the time of the state, and keys can change with the state too |
| Keep more versions | Not built. It only moves the limit |
| **Hold an epoch, within a ration** | Built |

On two real workers, a read followed 700 keys that depend on its time, and then came to two of 64 entities of 3 MB that calls kept rewriting. Without holds, none of six such reads got an answer. With them five did, each from one state.
That is one run of each, of a debug build at a load average of about 80. Another client's longest wait was 1.9 s and 1.6 s.

The tests are `a_read_whose_keys_keep_changing_may_end_at_what_is_being_overwritten`, which was expected to fail, and `a_stream_of_such_reads_holds_up_few_epochs`. The first lets the read hold one epoch, for at most one step a key.
`ordinary_reads_of_what_is_being_overwritten_add_no_step` and the two tests of long reads that need no hold demand that no step is added.
The cost is that calls can wait for a second and one run of the read, for a tenth of the time. A step's summary has one more byte, so the protocol is 9. The simulator writes too little to cause a hold.

**Still open.** Such a read gets `retry` if its own runs and round trips take over a second. A longer hold would only move that limit, and stop all calls for as long. `such_a_read_may_need_over_a_second` is expected to fail.

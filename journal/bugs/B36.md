# B36: UTF-16 without a byte order mark did not get 415

**Found** by an independent check of the gateway.

**Seen.** A call got 400, and a batch 200.

**Cause.** Only the mark was looked for.

**Fix.** A body that starts with a printable character and a zero byte, in either order, counts too.

**Test.** The cases of encodings in the gateway's `batches.rs`.

**Cost.** None.

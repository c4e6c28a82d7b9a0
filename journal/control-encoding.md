# Control records that can grow

## The problem

Control records were postcard, which stores values by position. A field could be added only at the very end of a record, with a decoder that took any error for "absent".
That had been done twice, and no field could be removed. A cut's hash came from encoding the cut again, so two releases that knew different fields would have accepted different cuts.
Recorded outputs, the cluster's time and dropped events all needed new fields, and a later release should be able to join a running cluster.

## The options

Only the last was built, so the others have no figures.

| option | the price |
|---|---|
| Postcard, with a new format number for each change | A frozen copy of the types for each format, and a stop of all nodes each time. |
| Postcard, with a list of extensions at the end | Only the outermost type can grow, and nothing can be retired. |
| Protocol Buffers | A second set of types, with conversions in both directions. |
| MessagePack with names | Every name in every cut, and again for each member of a view. |
| Postbag: serde, with a number or a name and a length for each field | A less widely used library. Its format is specified, and we name the version of it that we use. |

A record also lists the features that a reader must know, because some fields decide the history and must not be skipped. A cut's hash covers its stored bytes.
Old records are read through frozen copies of their types, which translate them into the new encoding. So later changes need only the rules of the new one.

| a cut of 8 shards | postcard, bytes | postbag, bytes | to encode | to decode and hash |
|---|--:|--:|--:|--:|
| idle | 124 | 126 | 3 µs | 4 µs |
| with 80 input records | 620 | 707 | 14 µs | 28 µs |
| and a checkpoint of 96 workers and 1,024 partitions | 7,044 | 7,973 | 86 µs | 261 µs |

These are made-up cuts with only the fields that both formats have. The times are the best of 3,000 in a build with `opt-level = 1`, on a busy machine. Postcard was not timed.

## What an independent check found

The encoding itself held. Unknown fields of up to 3 MiB were skipped, also at the edges of postbag's blocks of 64 KiB. Every flipped bit and every truncation of an old and a new cut was reported as damage.
With the checksum made right again, none caused a panic, and no part of a new cut passed for a whole one. A new cut follows an old one only by the old one's stored hash.

The faults were all around it:

- **A command of the new build stopped the old cluster for good.** Commands talk to workers through the control log, and on Kafka no protocol number is exchanged. Even `upgrade --check` appended a lease, and
  the workers and coordinators of cd38d0cb then died at every start. Now no command appends while the last cut is in the old format. The check reads the newest checkpoint without a lease instead.
- **A refused upgrade said that the previous version could go on.** The old build cannot, because the new coordinator's view is already in the log. The message now says to build that version with the new release.
  Writing the old format until the first new cut would keep the way back, but only as code for old programs in every writer.
- **A worker that met a later release's record told its operator to repair the log from a backup,** which would have lost answered calls. It now says that the log needs no repair.
- **An intent's fingerprint still came from encoding its view again.** Once a view had gained a field, workers and coordinators of two releases would never have agreed that a planned move was ready.
  It now covers fields by name. This one and the next were found by reading.
- **Postbag has a compiler flag, `postbag_fast_compile`, with which it reads fields by position.** Cuts leave out empty fields, and an application's flags apply to our crates too. That flag is now a compile error.

## Limits

No test runs two releases of the new format together, since there is only one. Nothing but the rule in `encoding/mod.rs` keeps a later release from appending a new kind of record while older readers still run.
A backup's restore point lists no features, so a field that must not be skipped there needs a new format of the index.

# One change stream

## The problem

A row's write was encoded whole for the next checkpoint, and its key and old bytes again for a rollback. An epoch's [output](recorded-outputs.md) copied the first of those, and was copied once more to be encoded.
A reply was kept twice until its checkpoint was stored. Since every epoch appends its output to the log, a change of four bytes in a wide row also cost the log the whole row.

## The options

| | |
|---|---|
| Whole rows in the stream, as before | A record can be applied twice, and needs no base. But unchanged text does not compress. |
| Reversible patches, with the old and the new bytes | Not built. One record would serve a redo and a rollback, but the log would keep overwritten data for longer, and a snapshot needs whole rows. |
| A record for each changed field | Not built. It ties the stored stream to the encoding of rows. |
| **A patch in the stream, and the old row beside it in memory** | Built and chosen. The before-image that a rollback needs anyway is also the base from which the snapshot's thread makes the new row. |

A patch compares eight bytes at a time, from both ends. It finds every gap between changes until one of them changes a length, and from there it has all the bytes up to the last change.

Replies are not in that buffer. The chunks in which a partition stores them have the stream's form, so an output copies from them and a checkpoint shares them.
Large values, events and deferred calls go into the output only. Few of them last until a checkpoint, and keeping each version would take far more memory.

## Measured

One engine with 85 partitions ran epochs of 200 calls, and a second applied its outputs. The application was a stand-in, written against the engine's own interface.
Its *purchase* changes a seat and a wallet, and creates a ticket. Its *wide row* has ten random strings and two counters, like a row of stock in TPC-C.
Bytes are exact. Times are the thread's CPU time in µs for each call, from single runs on a machine with a load of 160, so differences under a fifth mean nothing.

| | purchase, before | after | wide row, before | after |
|---|--:|--:|--:|--:|
| bytes of output | 246 | 231 | 372 | **76** |
| the same after zstd | 54 | 52 | 178 | **35** |
| bytes held until the checkpoint | 346 | 259 | 679 | 386 |
| running the epoch | 6.7 | 6.7 | 3.4 | 2.2 |
| taking and compressing its output | 0.87 | 0.83 | 1.32 | 0.38 |
| applying it | 3.4 | 3.3 | 2.4 | 1.3 |
| rolling it back | 1.3 | 1.65 | 0.66 | 0.53 |
| making the snapshot | 1.5 | 1.35 | 1.9 | 1.45 |

**We expected the purchase to gain too, and it did not.** Its rows are short and mostly new, so a patch saves little, and the copies that went were the cheap ones.
In a profile the largest entries are finding a row in its page and the kernel's zeroing of new memory, and encoding the stream is about 2%. Its rollback may have become slower, since it now reads each row for its large fields.

## What it cost and what went

A patch on the wrong base gives a wrong row without any error. A redo already had to apply each reply exactly once, and the random programs compare a redone state and its next checkpoint with the original's.
Debug builds also check each before-image against the state.

The generations of large rows, the second encoding for removed entries, the count of entries and the comparison of split keys are gone.

## Not done

An epoch still works on copies of its rows, and writes them when it closes. Writing into the pages during its steps would need the before-images for reads, which run meanwhile on the last epoch's state.

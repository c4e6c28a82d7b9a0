# Untying the cluster crate

Every function of a worker took one `Context` with all its state, so a signature did not say what a
function could change. Over half of the files depended on each other in one circle. A table of over 200 tuning
values hid the few that two modules must agree on.

| | cd38d0cb | before (bcb0afa7) | after |
|---|---|---|---|
| fields of `Context` | 23 | 23 | 6 |
| functions that take it | 142 | 164 | 160 |
| files in the largest circle, of all | 53 of 93 | 37 of 121 | 7 of 120 |
| fields in `tuning`, with `Settings` | 215 | 222 | 113 |
| constants in other modules | 19 | 32 | 134 |
| assertions outside tests, and for 1,000 lines | 9, 0.7 | 38, 2.1 | 55, 3.1 |

A circle is a strongly connected set of files. A file depends on another if it names an item that the other
defines, with re-exports followed. Calls of methods are not counted.

## The context

Six fields are used nearly everywhere, and stayed. The other 17 went to the role that owns them. The relay, the
store's watch, the read queue and the load meter had functions that found their own state in the context; those
are now methods. The planned view belongs to the replicas, and a handover's drain to the running phase, so
nothing has to reset it. This alone took the circle from 37 files to 21.

The running phase drives most roles, so it still borrows much, as `Parts`. We did not try a borrowed struct for
each role. Most would have had the same six fields.

## The circle

We expected `tuning` to be the knot, but it no longer imported the coordinator. The knot was that `Event`
and `Effect` carried types which the roles defined. Moving seven small types took the circle from 21 files to 4.
The largest that remain are the control log's records with their encoding (7), and the detector with its parts (6).

## Tuning

The table is halved, but **the number of values that somebody chose is not**. 108 values had one module as their
reader and are now constants there. Eleven are derived from another, such as a lifetime from the interval of its
repeats, and two that had to be equal are one. None was dead, though the simulator set one, `overload_wait`, that no worker reads.
Fewer numbers would take fewer mechanisms, or merging values that differ, and either changes behaviour.

## Invariants

Worker 0 checks a cut before it appends it: its epoch is the next, neither the time nor a shard's end goes back, and a checkpoint is of
an earlier epoch of the same view. Readers repeat all of that only in debug builds, which include the simulator and the tests of old data. An accepted
cut cannot be taken back, so a failed check there would stop every worker at every start. A view's placement is checked where it is
built and where it is joined. Further assertions cover entering a view once, a recovery that ends at the last cut, and trimming behind the newest checkpoint.

## Evidence that nothing changed

The worker's transcripts are untouched. For the split, and again for the rest, 300 seeds of eight kinds gave
the same traces before and after, apart from the line that prints the settings. One planted bug, a drain that outlives a failed handover, could no longer be
written as it was, and now sets the drain's deadline instead.

# Fencing

A worker can be frozen at any instruction, be replaced, and wake up believing that it still owns its
partitions. It must then be unable to tell a client anything false, to fork the history, or to damage
what its successors need. This entry is argument and tests; there was nothing to measure but the wait.

## Not by leases

A lease would let a worker answer without asking anyone, until its clock says that the lease is over.
A pause between looking at the clock and writing the reply defeats that, and failover could never be
quicker than the lease. Kafka's own fencing needs transactions, which took 58 ms at the median
against 9 ms for an append, and the embedded log would have to imitate them.

## By the order of one log

Views and cuts share the control log. Anyone may append anything, and every reader applies the same
two rules: a view counts if it has the next number, and a cut counts if it is from the newest view
and names the hash of the last cut that counted.

An epoch's replies and its snapshot leave a worker only when that worker has read the epoch's cut as
counted. In the code they are private to a type that gives them up in exchange for a `Counted`, which
only the reader of the control log can make. A worker that wakes up late has unconfirmed epochs that
will never be confirmed, and it need not even know that it was evicted.

Every worker decides for itself, though a hub [may bring it the records](control-readers.md). Worker 0 could pass on the acknowledgements instead, but that
needs a message outside the steps, or waits for the next epoch; and everyone follows the log anyway,
for the views. From the end of an epoch to reading its cut took 0.7 to 1.1 ms on the embedded log,
with 1 to 8 workers on a busy machine. Execution does not wait for it, up to 64 epochs ahead.

## Appends whose outcome is unknown

Cuts are pipelined, so when one fails, later ones may be in the log without it. They name a cut that
is missing, and do not count. Worker 0 appends all unconfirmed cuts again, in order. If the failed one
did land, its repeat names a cut that is no longer the last, and does not count either. Nothing has to
find out what happened. Failures carry the number of their round, so that one outage of 64 cuts in
flight causes one more round, and not 64.

## Names that are never used twice

A view attempts each epoch once, so view and epoch name frames and snapshots for ever. That holds only
if no worker enters a view twice. A restarted process has a new incarnation, and so is a member of no
old view. A worker that loses its place in the control log, and finds itself in a view that it has
entered before, reports that it is stranded and waits for the next.

## Deleting

Worker 0 trims the logs and cleans the store, and it may be an evicted one. It deletes only what lies
behind a checkpoint that it has seen announced. Announced checkpoints only move forward, so a late
deletion removes less than a timely one would.

The converse is easy to miss. An evicted worker may be loading a checkpoint, or reading input, that
its successors have rightly deleted. A missing object must stop a worker loudly, but not that one. So
a worker that misses something first reads the control log to its present end. It stops only if its
view is still the newest.

## A reader that starts anywhere

The log was trimmed only up to an *anchor*, a counted cut that announces a checkpoint, so a new reader believed
the first announcement that it found. But Kafka's start offset may move back after a power cut. An independent check
showed a reader that then believed an evicted worker's late cut. A late proposal of view 1 did the same.

| option | |
|---|---|
| Trust the log's first offset | That was the bug. |
| Keep the trim's offset in the store | Gateways and coordinators have no store. |
| Believe a cut that a later one names as `previous` | An evicted worker appends a whole chain of cuts. |
| Append a summary record before each trim | Sound, but one more record, and the trim must wait for it. |
| **Each announcement names the newest anchor that its writer had read** | One number in a record that exists already. |

A writer names only what it has read as counted, so the name is true even in a cut that does not count. A reader
keeps the records that it cannot judge yet, and applies the rules from the first anchor that is named. That same
number is now where the log is trimmed, so the worker's own list of anchors is gone. All readers share this code.

`a_reader_from_any_offset_agrees_with_one_from_the_first` tries every start in random logs full of late records, and
failed before. The simulator's log moves its start back for one new reader in four. If something else trims away
every named anchor, workers log a warning and wait. We have not staged the power cut on a real Kafka.

## Versions

The first rule for workers with different builds was that any who differed from worker 0 stopped. One
new worker that happened to come first would then have stopped all the rest. Now those stop that
differ from the last cut.

The scenarios in `crates/cluster/tests/worker/scenarios` show most of this line by line.

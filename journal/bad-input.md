# Input that kills workers outside application code

## The problem

The [docket](bad-code.md) accuses the call that was running. When a worker dies between calls, as it
did over [large replies](large-replies.md), there is nobody to accuse. The input stays in the log and
kills each worker that takes over, also after a restart of everything. We fixed that cause. This is
for the next one.

## Options

- *A note on disk, as for calls.* The worker that dies is often not the one that read the input, and its
  disk may be gone. A cut that is too large kills nobody at all.
- *Skip the input that no cut covers.* Commits resume, until the gateway appends the call again 50 ms later.
- *Halve the suspects at each failure.* 4,096 requests would cost twelve more failures.
- *Lots, as in a storm.* They keep others committing, but never name the request.
- *List requests in the control log before running them.* It needs no disk and no word from the dead, and
  the simulator runs the real code. It costs a round trip to the log, so it cannot always be on.

## Choice

When screening starts and ends, and how much a batch holds, have [changed since](slow-calls.md#the-search-for-bad-input).

The last, with the lots as a fallback. Its state is part of the docket, so checkpoints carry it along.

After two short views in a row, the next view lists its input in *attempts* for 3 s. A view that ends with
an attempt open gives its requests a *strike*. They get `retry` for 2.5 s, and then run in groups of an
eighth of the size after each strike, and at last alone. One that is struck alone is quarantined for 10 s, and then for twice as long each time, up to 160 s.
From the fourth short view on, all calls also draw lots for 250 ms. That sheds deferred calls too, which a
counted cut has admitted but which have had no effect.

- **Two short views, not one.** One machine's failure can take two evictions. Screening its backlog would
  slow an ordinary failover.
- **A delay, never a verdict.** Workers die for other reasons too. So a strike gives only `retry`, and
  nothing is lost for good. The price is one worker every 160 s while a client insists on the request.
- **Strikes go by request ID,** so they hold when the request comes again through any gateway or shard.
  They stay after a request has passed, so a batch that kills only as a whole stays split up.
- **One request runs alone in the whole cluster.** Others go on listing while the victim dies, so innocent
  requests would share its strike. The log grants one such attempt at a time.
- **The reader decides, and the plan records it.** A refused call is one that was not admitted, so replays
  need nothing new, and workers need not agree.

## Input that kills only after its cut has counted

A confirmed epoch is never altered, so its replay must survive. The review's batch killed in the part of a
replay that the state does not need: answering repeats. So while input is suspected, a replay skips repeats
and lookups, runs no deferred call, and sends no replies. Gateways ask again, and those are new requests that can be struck. An
attempt stays open for two epochs after its cut, and until every worker has sent its replies. The request's
reply stays in the store, and it gets `retry` until the bug is fixed.

If the replay dies in what the state does need, such as running the admitted calls or writing them, nothing
here helps. The first run survived that work, so the likely cause is fewer workers or less memory. The cluster
stays down until it has those again, or a fixed program.

## Measurements

In `testing/apps/rogue`, one of 201 calls has its worker killed after the function has returned, and the batch is
sent again without end. A debug build, the embedded log and a busy machine, one run each:

| workers | until the quarantine | another client's longest wait |
|--:|--:|--:|
| 1 and 3 | 8.3 to 14.6 s | 2.6 to 3.4 s |

With 4 workers and eight clients sending batches of 1,000 for 35 s, 2.3 million calls committed, each once.
The longest time without a commit was 0.9 s. These workers hold little, so real recoveries take longer.

The simulator adds such a request to its usual faults, in two kinds: one kills after it has run, and one
before its reply is sent. `epochwright-sim run --poison` runs those. With the ordinary runs, they found four mistakes:

- A reply from the store leaves several epochs after its request, when the attempt was already closed. An
  attempt now stays open for up to 1 s while any worker waits for the store.
- Going from 32 straight to one took too many rounds. Groups of 4 now come between, for one more failure.
- Groups of a fixed size were too slow for 600 innocent calls that ordinary faults had struck: 6 runs of 2,000
  missed the 30 s. The size now follows that of the attempt. An accusation also takes back its view's strikes.
- After a clock had jumped, the cluster's time stood still, and each new view began the delay again. A worker
  now also measures it on its own clock, across views.

It also showed a mistake in the test. Its clients took up to 2.5 s to obey "come again", which a gateway does
at once, so four runs in 100 were too slow. They now obey at once.

The test with 300 endless loops found a fifth. Bad calls end views early too, and some of those views seemed
unexplained, since the accusation named an earlier one. The lots then held back every function, and an innocent
call starved. An accusation now sets the count of short views back to zero.

## Not covered

- A worker that hangs outside application code. Its input is struck only if the worker is evicted or killed.
- If four failures take over 30 s, as when memory fills slowly, commits resume later than that.
- A stream of new IDs that each kill gets only the lots, unless [its function](bugs/U3.md#a-stream-of-new-ids-that-kill-workers) gives it away.

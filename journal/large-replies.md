# Small requests for large replies

## The problem

An outside review sent one batch of 246 KB, with 4,096 identical lines whose reply was 1 MB. A worker
copied the reply for each line. Under a memory limit it died, and so did each worker that took over.

The size of an epoch's input bounds nothing here, because a lookup of 15 bytes can ask for 4 MiB. We
followed a reply from the store to the client, and found these places with no useful bound:

| place | before | now |
|---|---|---|
| repeats of one ID in an epoch | a copy each | one copy for each gateway |
| repeats of many IDs | a copy each | 32 MiB a worker, until written to the socket |
| cold lookups | 65,536 replies of any size | 32 MiB a worker, reserved before a large block is read |
| unconfirmed epochs | 64 epochs of any size | execution waits above 64 MiB |
| queues to gateways | 512 MiB for each gateway | 256 MiB for all |
| a frame to a gateway | an epoch's replies, refused above 1 GiB | 1 MiB and one reply |
| the gateway's lines | errors were not counted as large | errors count, and repeats share one line |
| a frame between workers | copied, and a panic at 4 GiB | a 64-bit length, and large parcels are shared |
| a cut over the log's 8 MiB | appended again for ever | the view ends, and [screening](bad-input.md) shrinks the next |

## Choice

A copy of a stored reply of over 256 bytes owns a reservation, which it gives back when it is dropped. A
request that finds no room is told to come again, and its gateway appends it again. That is safe because
the reply is stored, and no digest covers what is sent. Shorter replies need no room, so a flood of large
ones does not delay ordinary calls. The first copy of a new reply needs none either: the epoch's own budget
bounds those.

- *A budget for each epoch* was the first idea. But 64 unconfirmed epochs, a replay and the queues would
  each multiply it. A reservation follows the bytes wherever they wait, with no code in those places.
- *A budget alone, with no sharing,* would need 128 rounds for the review's batch. The gateway would also
  refuse all but 256 of its lines, each time that the batch was sent.

Two things followed from that choice:

- A writer that was stuck on a frozen gateway would hold its reservations for ever. Writes now time out.
- A gateway appended a whole submission again for each "come again". With many workers, each copy would
  cause several more. After the first time it now waits until the last copy has been executed.

## Measurements

Three workers, a debug build, the embedded log and replies of 1 MB. One run each, on a busy machine. Memory
is the highest resident size of any one process since its start.

| | worker, MiB | gateway, MiB | |
|---|--:|--:|---|
| 4,096 identical lines, before (release build) | over 1,024 | | 33 workers were killed at that limit, and nothing committed |
| the same, now | 74 | 63 | every line committed at the first try |
| 1,500 different IDs from the store, after a restart | 216 | 394 | all answered in 3.1 s; the client sent some twice |

## Left as it is

- A hub holds its crew's parcels of two steps, so its memory is the crew's size times what one worker may send.
- A redo supplies at most two logs of 32 MiB from each worker. A hub may relay those of its whole crew.
- A client that floods a worker with large repeats delays other clients' large repeats on that worker.

# IDs that expire, and the cluster's time

## The problem

Every call left a reply for ever, so at peak [the design's ten billion IDs](replies.md) were reached in 11 hours. Refusals must be
remembered too: if "sold" were forgotten and the seat refunded, a late copy of the call would charge a fan who was told that it had failed.
Systems that forget IDs after a time run such a copy again. Here the ID itself says when it expires, so it can be rejected for ever with no memory.

That makes the time matter. It was the greatest that worker 0's clock had ever shown, so one clock that jumped a year would have expired every ID.

## The time

| option | |
|---|---|
| Worker 0's clock, limited to the pace of its monotonic one | It cannot tell a jump from a restart after a day, and a new worker 0 brings a new error. |
| Clocks in heartbeats, and a median from the coordinators | Commits must go on without coordinators. |
| The median of all workers | One machine with most of the workers decides alone. |
| **The median of the machines, each the median of its workers** | Chosen. Clocks travel in the first step, at about 10 bytes a worker. |

Functions run only after the first step, so the vote costs no step. Of two middle values the earlier counts, since being behind can be undone.

## When a call expires

A gateway's clock never decides, because then one gateway could say `id_expired` while another's call is still in the log. The owner of the ID
decides by the epoch's time, and its answer waits for the cut like any other.

A deferred call was admitted earlier, and starts to run again before the epoch's time is known. Cancelling it would need a new case in the serial lane,
where a run is final at once. Instead it may finish in that epoch, and is dropped if it does not. Either way the cut that releases the first
`id_expired` is the last that can hold the call. A request that waits for the store is checked again when the answer comes, since the reply may have been dropped meanwhile.

Replies are forgotten by the time of a checkpoint whose cut has counted, never by the running epoch's. That epoch may not count, and the view
that replaces it may have slower clocks.

## In memory

| for the hashes | bytes an ID | |
|---|--:|---|
| The pages of ordinary IDs, one set for each period | 3.4, and 32 KB a period and partition | Too much for a lifetime of a day, or for few calls. |
| A hash table for each 16 s | 8, but 130 at under 64 calls a second | One second for all IDs makes one table, whose growth is a pause. |
| **One ordered set of second and hash** | about 14 | The same at any rate and for any lifetimes. Expiry cuts off its start. |

These are estimates, and only the last was built. So an ID that lives for days costs more memory in that time than an ordinary one.

Recent replies stay in one queue with ordinary ones. A chunk knows when its first reply expires, and is then evicted with all before it. That may evict
a reply early, which costs a repeat one trip to the store.

## In the store

A stack for each period of expiry would age out with no merge at all. But the manifest lists every stack in every checkpoint, and clients with
mixed lifetimes would make hundreds of tiny segments each time. So there is one more stack for each partition, and each segment says when its first reply, a
quarter of its bytes and its last reply expire. A manifest drops it after the last. Merges leave out what has expired. If a quarter has expired and the rest would last
four times as long again, the segment is rewritten, which evenly spread IDs never cause.

## Does it level off?

`bench transfer --rate 14k` for 240 s on four workers and the embedded log, with a worker killed at 60 and at 120 s, on a busy machine. Both runs passed the check.

| at, in seconds | 45 | 90 | 135 | 180 | 225 |
|---|--:|--:|--:|--:|--:|
| store in MB, ordinary IDs | 27 | 53 | 97 | 106 | 131 |
| store, `--id-lifetime 20s` | 17 | 19 | 21 | 17 | 15 |
| all workers' memory in MB, ordinary IDs | 499 | 777 | 773 | 787 | 831 |
| memory, `--id-lifetime 20s` | 444 | 579 | 619 | 632 | 637 |

The steps in memory come with the kills, when survivors load more partitions. The embedded log deletes whole files, so its size is a sawtooth up to 270 MB with either kind of ID.

## Checking

A call whose ID expires may take effect with no client ever hearing how, so the simulator's judge could not replay the history. It is now told every
outcome in an epoch that counted. `--additions` gives IDs up to four seconds, and sets whole machines' clocks wrong by up to three, beside the usual faults.

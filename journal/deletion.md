# Deleting entities, and erasing their bytes

All times here come from a machine with a load of 45 to 115 on 32 cores. Sizes are sound, and times show only the order of things.

## The problem

An application could not delete anything. It could blank an address, but an independent check then found that address in the store, after compaction. So there were three jobs:
deletion as a transactional write, memory and a store that shrink, and a way to know that particular bytes are gone. The third was by far the largest.

## Deletion is a write (e2382cb)

A row with no fields already meant "never written", so a deletion writes that row. The commit, undo, the redo log and the digest treat it like any other write, and the checkpoint gets a tombstone.
Timers and the entries of sorted maps belong to the row, and go with it. The one new rule is that a visit that deletes is never taken for one that only reads or adds.

Two things went wrong on the way:

- We merged a sparse page of rows with its neighbour whenever a row was removed. Rollback also removes rows, and it depends on each row being last in its page. Rollback now merges nothing.
- Rust's method lookup chose our `Entity::delete(&mut self)` over a user's own `delete(&self)`. So an application with such a function would have begun to delete its entity when it was recompiled. The macro now calls the type's own function.

## Space comes back by itself

We loaded a million wallets with 160-byte profiles and 20,000 with 30 KB into four workers, closed them all, and left the cluster idle.

| MB | full | just closed | 15 s later | 75 s | 105 s | 180 s | after a purge |
|---|---|---|---|---|---|---|---|
| the store | 1,229 | 963 | 1,013 | 788 | 7 | 0 | 0 |
| the log | 126 | 81 | 81 | 81 | 81 | 81 | 0 |
| the workers' resident memory | 2,093 | 2,108 | 706 | 989 | 1,020 | 1,074 | 1,103 |

The workers took 230 MB when they were new, so only about half of the growth came back. Compaction took 300 to 450 MB again, and the kernel then slowly refilled the gaps to make huge pages.
A second run showed that this is no leak: the memory rose only with the count of huge pages, and without page faults. The old limit of 512 MiB beyond the state still bounds it.

Three things stood in the way, and each was a rule that was right for a state that only grows:

- **A tombstone is small,** and the merge policy compared bytes. It now counts a tombstone as one average entry of the run below it.
- **Compaction counted checkpoints,** and an idle cluster takes one in 30 s. By our arithmetic the store would have taken half an hour to shrink. Each 500 ms of the cluster's time now counts as a checkpoint.
- **The allocator kept the freed memory.** We had guessed that freeing the rows was enough, and only a measurement of the processes showed otherwise. A worker may keep 512 MiB beyond its state, because returning memory
  [costs page faults at the next burst](opening.md), and these workers stayed at 1,850 MB or more together. A worker now also returns free memory once its state is under half of its peak.

## The purge (0806abe)

Compaction bounds the amount of garbage, but not its age. An old value stays under a newer one until enough has been written on top. A tombstone holds its entity's key. An object stays whole while any of its segments is live.
The log is trimmed by files, and a quiet log never fills one. We weighed the following options on paper, and built only the chosen ones.

**How to erase.**

| option | why not |
|---|---|
| Encrypt each entity with its own key, and forget the key | The keys are state that needs the same erasure. It would also cost every call, and end compression across entities. |
| Always rewrite segments above some age | Every cluster would rewrite all its state on a schedule, whether or not anyone needs it. And the operator still could not tell when it is done. |
| Rewrite only the segments that hold a named entity | The operator would have to keep a list of what was deleted, which is personal data again. Overwritten values and expired replies have no such name. |
| **Rewrite everything on request** | Chosen. It costs a rewrite of the state, and one run covers all earlier deletions. |

**How to know that it is done.** A flag in each writer, such as "purging, these stacks remain", is lost when a partition moves, and the command cannot see it. Instead each segment records the epoch through which its object is clean.
The purge then has no state of its own. Its progress is in the manifests, where it survives any failure, and the command reads it there without trusting any worker's report.

**How to ask.** Export and backup need a fresh checkpoint that stays, and a purge needs checkpoints and compaction. All three use one mechanism, a lease in the control log that is repeated every second and expires after 30 s.
A pin that is an object in the store would race with clean-up, since a listing and a deletion are not atomic. The control log orders the pin against the announcement that makes the checkpoint old, so there is no race.
It also needs no connection to any worker, and no write access to the store.

**Kafka** has no request that closes a segment. We considered padding each partition to a full segment, a record with a future timestamp, and changing the topic's settings for the purge.
Padding writes gigabytes, a future timestamp is refused by newer brokers, and a changed setting stays changed if the command dies. So topics always have a `segment.ms` of 30 s. The command waits that long, appends a harmless record, and waits until the workers have trimmed past it.
Kafka does not report when the files are gone either, so the command reads the brokers' settings and waits for the longest time that they allow.

**Events** are never dropped unasked, because the cluster does not know its consumers. An option to drop a whole topic would make it too easy to lose undelivered events, so `--events` takes a cursor.

| purge | took |
|---|---|
| the emptied cluster above, embedded log and folder | 7.8 and 7.9 s |
| 3,000 wallets, embedded log and folder, with a worker killed meanwhile | 6.7 s |
| the same on Kafka and Ceph | 48 s, of which 39 s are the waits for Kafka |
| the full cluster above, with 730 MB of live data | 10.1 s, twice |
| 500,000 wallets and more, during a sale of 50,000 calls a second | 8.7 to 10.6 s |

In that sale the p99 was 10.5 and 16.9 ms with purges running all the time, and 14.2 and 13.1 ms without. These were alternating runs of 12 s on the busy machine, so they rule out only a large effect.

A small purge took 35 s in an earlier version. Every lease held back the trimming of the control log, so the purge waited for its own first lease to expire. Only a pin needs that.

**Damage.** Workers skip a damaged object and go on, so a purge used to wait for ever, as an independent review found. A time limit would also end healthy purges of a large store, and a worker's report would need a
new message and would be lost with the worker. So after 10 s without progress the command reads what is left, and fails with the name of any damaged object. It stops reading as soon as the workers make progress.
The price is that a purge with a very low `--compaction-rate` reads the store more than once.

## How it is tested

`purge_leaves_no_trace` stores random texts as a small field, a large value, a key, a blanked field and an expired reply. It first checks that all of them are in the store and the log, so that it can fail.
It then purges, and kills the worker that trims and cleans up. Afterwards it decodes every object in the store, and searches every byte of every other file of the cluster. Only Ceph's raw devices are left out.
The texts of a live wallet and of an unexpired reply must still be there, also after a restart.

The simulator's `--deletions` deletes entities, purges and pins under all its faults. After each purge it decodes the store, and compares it with the states that the oracle had since. 600 seeds ran 1,308 purges and 1,826 reads of pinned checkpoints.
It found two real bugs, with one cause. An append that seemed to fail can land after a later one:

- A late request for checkpoints replaced the same command's pin, and the pinned checkpoint was deleted (seed 80).
- A late pin landed after its release, and held up a purge for 30 s (seeds 91, 123, 202, 228 and 559).

Now a lease never replaces one with another purpose, and a release is remembered for as long as a lease.

The simulator finds all eleven planted bugs, nine of them within its first 30 seeds. The hardest took until seed 591: a merge that counts as clean although newer segments overwrite it.

One limit of that test was wrong at first. The last purge of each run inherited the 60 s in which a worker must rejoin, and seeds with very small objects were still making progress then. Its limit now depends on the amount to rewrite.

`chaos --purge` exports and purges in turns while faults strike. It kept every promise with the workloads `closings` and `hold` on the embedded log, and with `closings` on Kafka and Ceph.

## What is left

- A purge rewrites all entities and large values, even if one wallet was deleted. Segments that are known to hold no garbage could be skipped, but large values would need a count of dead entries that we do not keep.
- On Kafka, the bytes of dropped events stay until their segment closes, which takes an hour or more.
- A frozen worker can upload an old object after a purge has finished. The next clean-up deletes it.

# An independent check of the default log

## The problem

[The replicated log](replicated-log.md) became the default on the day that it gained [attachments](one-append.md), [compression](log-under-load.md) and [moves](moving-the-log.md).
A check by someone who had written none of that read the code, and staged each suspicion on real processes. It also reviewed every fault test that the new default had changed.

## What broke

All of it was in moves. The first four were reproduced before their fixes.

| case | result | cause | fix |
|---|---|---|---|
| The nodes are frozen during `move-log`, and wake afterwards. | **They committed a deposit that the new log lacked.** | Only a node that connects reads the notes. An earlier release never does. | The old control log ends with a *seal*, which no release can decode. The move goes on only if the seal directly follows the last copied record. |
| Two moves at once, into two logs. | **Both succeeded**, which leaves two clusters on one store. | Each had looked for the note *left* only at its start. | The first such note counts, and each move reads it back before it opens its log. |
| The new log elects a leader during the copy. | In two runs of four the copy differed, and that log was of no further use. | An append was lost or late, and a later one took its offset. | A batch names its offset, and the server refuses it anywhere else. |
| Two moves at once, into one log. | The same. | Both appended every record. | The same. |
| An operator puts the old layout back after `up` has failed to move a folder. | The next `up` would have replaced Kafka's folders with the unfinished copy. | It adopted any new folder that it found. | Only if the layout says that the copy is complete. |

We could have made a failed append fail all later ones in the client. But the server can refuse one append and take the next, and a second process would still have written twice. So the check is the server's.
A record with an attachment is sent alone, at a sync each, since a replica can hold back an attachment only then. We have not timed that. Kafka has no such check, so a copy into it can still be spoilt, which the comparison finds.

## Two tests that hung

`clients_give_up_on_a_frozen_server_and_return_to_it` and `a_frozen_follower_costs_the_others_neither_memory_nor_disk` had each hung once on a busy machine. We suspected the client, and read every wait in it.
Then we ran them 250 and 8 times on one crowded core, and the whole suite five times. Nothing hung.

What the two share is that they keep a process stopped for seconds. If tests run in the background and their shell exits just then, their process group is orphaned, and the kernel sends `SIGHUP`.
The frozen server dies of it, and the test waits for a server that is gone. Staged so, both hung at every attempt, three in all, and the server's exit status was that signal. With each server in a group of its own, both pass.
No record of the first two hangs was left, so we cannot prove that they had this cause.

## What held

- **Attachments.** A Python function put memory addresses into its state, its reply and an event, with outputs from a few bytes to 6 MB, so in the cut, attached, and beyond the limit.
  Two runs on three replicas made 10,000 such calls, and compared every reply with the state and the events after each of 12 faults: a kill of everything with the loss of a replica's and all workers' disks, a replica's return after a purge,
  the replacement of each replica, each worker and each replica frozen, all replicas frozen until appends were repeated, a backup and its restore, and a move of the crashed cluster.
- **A purge** leaves no output behind. Its test could not have told, since it searched for plain text, and no secret was in an output large enough to be attached. It now has one, and expands every zstd frame.
- **`up`** moved a crashed folder of cd38d0cb with 16,000 calls. It was killed during the recovery, at the change of the layout, while copying events, while comparing, and between two renames. One broker's folder was deleted before the start, and another in the middle.
  Every reply and event was there, and a cursor gave exactly the later ones.
- **`forward`** saved no cursor while all brokers were frozen for 50 s, and then delivered everything in order.
- **`xtask/many-machines.sh`** started its cluster in three network namespaces. A sale passed its checker, and calls went on without one of the three.

## The tests that had changed

| test | finding |
|---|---|
| The crash of everything, and a restore, had moved from Kafka to the new log. | Weaker: under load only Kafka has outputs in its shards. Both run on Kafka again too. |
| `two_nodes_go_on_after_a_topic_is_deleted` was deleted. | Weaker: the launcher still has to tell a deleted topic from damage. It is back, with stale notes on all three nodes. |
| `broker-goes-back-with-its-memory.py` was deleted. | The new log has the same limit, and now has the script. |
| `own-kafka-trusts-an-old-disk.py` | It could no longer run, because a broker waited for the third. It forces that start now. |
| The tail that the sidecar never saw, and the disk that went back with its notes | They tested notes that are gone. `a_lost_tail_makes_no_majority…` now has a loss without any trace. |
| Three that force trust, `a_lost_tail_is_taken…` and `slow_disk` | As strict in all that still exists. |
| `a_cluster_is_copied_over_an_earlier_copy_of_itself` | It failed again on a busy machine, where the controller timed out the brokers' heartbeats. Its set-up allowed no failed request, on brokers with timeouts of 1 s. It now allows five. Its checks, and `a_trim_gives_disk_space_back`, are unchanged. |

Of the faults that had been found with Kafka, two had only a milder port. Damage to each file was tried only after a power cut, which makes every replica doubt its disk; it is now tried after a crash too.
And a record went bad on the running leader only once it had left the journal; now also before. Both passed at once.
Four cases that concern only the store or a recovery passed unchanged on the new default. The fifth, a Ceph full of garbage, was not run.

## Not covered

`chaos` no longer runs on Kafka, which has lost the watchdog that some of its faults need. No move of gigabytes was tried: the largest had about 70 MB.

# An independent check of the replicated log

## The problem

[The replicated log](replicated-log.md) passed its own tests. Before it replaces Kafka, a check by someone who had not written it tried to make it lose a record, give a stale answer, or stop for over 30 s.
The check read the code first, and then staged each suspicion on three real processes. The tests are `crates/log/tests/log/replica_*.rs`. Each break below was reproduced before its fix.

## What broke

| case | result | cause | fix |
|---|---|---|---|
| A replica runs from a new folder for a while, and then from its former one. One peer lags, and the other is down. | **A record was replaced.** | The former folder's witness still vouched for it. | Each replica that passes the guard raises its seat's generation. Peers refuse earlier ones. |
| A name is given to a new machine, and the old one returns. | **The same.** | Seats were told apart only by address. | The same. |
| A disk goes back to before a replacement, with the same vote and entries. | **The same.** | The witness did not cover the seats. The simulation had pointed to this. | It notes the sum of their generations. |
| The leader accepts no new connection, but can make its own. | No answer in 30 s. | A follower had to connect to the leader to relieve it. And a client took an old connection as proof that it could reach the leader. | The leader asks its followers twice a second. Clients connect to it anew every 5 s. |
| A replica of another log is given this log's addresses for 3 s. Later one replica fails. | Stuck for 90 s, when the test gave up. | Its claim of a seat was stored before its identity was checked. | Another log teaches nothing about seats. |
| One replica starts once with `--replicas` in another order, and is stopped. | The same. | It took a healthy replica's seat for good. | That start is refused. |
| A batch of events just under 16 MiB. | All streams stuck for 30 s. | It fitted in a message to the leader, but not in one to a follower. | Followers take larger messages, and readers get a large entry in parts. |
| A trim meets a flipped bit in a follower's topic. | The purge timed out. | The error counted as passing, so the follower repeated the trim and never shortened its journal. | It counts as damage, so the follower copies the log again. |

## Choices

**Generations, or a witness for each address.** Naming the witness after the address would have mended only the first case, and only on one machine. A generation mends the first two with one rule.
Its price is that both peers must sync a small file before a rebooted replica takes part. So a peer whose syncs hang now counts as down for that purpose.
A first version replaced that file, and one full disk would then have kept all three out after a power cut. It is now overwritten in place, if it fits in a sector, as it does with addresses of up to about 75 characters.

**The leader asks, or a follower forces an election.** The unreachable leader could win a forced election again, and one badly connected client could cause any number of them. Asking keeps the rule that a leader stays for at least 5 s.

## What held

- A power cut, and then a flipped bit in one of 13 files of the leader, or a lost tail in one of three. A record that goes bad under the running leader. A hung disk, and a clock that is a year ahead.
- A leader that is cut off from everyone, or only from clients. A deposed leader that is asked for bounds.
- 512 MB of the largest records behind a frozen follower: the others shortened their journals, and stayed under the test's limit of 384 MB of memory. 200 topics through the replacement of all three replicas.
- 300 rounds of an empty or old disk, with random faults on both other replicas, snapshots every second, and a power cut in half of the rounds (`ROUNDS=50`, `SEED` 0 to 5).
- A replica with another cluster's certificates, or with none, received nothing, and logged the failed handshake.
- Lone logs written by 3d6868b and cd38d0cb, whose first starts were killed at every third sync, and a Kafka folder of cd38d0cb. Each repeated 100 of 100 stored replies.
- After the fixes, `chaos --replicated` kept every promise through 12 faults of eight kinds, at 2,000 calls a second in a debug build on a busy machine. With seed 3603, `cut-log-inbound` had stalled for 30 s, and now paused for at most 2.3 s.

## A false alarm

The random test first lost records with four of six seeds. The staged write cache also held back the writes to the witness, so a killed process left an old note, which vouched for an old disk.
No machine does that, unless it is restored with its memory. With the witness exempt and nothing else changed, the same seeds pass. So the test does notice a witness that is wrong.

## Not covered

Power cuts were staged in one machine's processes. They lose unsynced writes, but not unsynced names of files. Nothing reads a follower's older files until it restarts, trims them or leads, so damage can lie unnoticed there.

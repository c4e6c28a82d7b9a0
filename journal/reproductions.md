# Running the bugs' reproductions again

The reviews of 3d6868b and cd38d0cb came with 151 scripts, which show [their bugs](bugs/README.md) on real processes. They are not in this repository.
All were run on a release build of baa9234f. The machine had 32 cores, and mostly a load average of 150 to 500.

137 held at the first attempt, and each of the other 14 held in a later run. None showed lost data or a wrong answer, and the product was not changed.
Six of the 14 needed a port. The other eight are put down to the load, and for seven that is an inference.

## Ports

No verdict or time limit was changed.

| scripts | port |
|---|---|
| `infra/`, two in `disks/` | They were written for Kafka, so `up --replicated` gets `--on-kafka`. Done before the first attempt. |
| two in `storage/` | `--no-watchdog` is gone. Done before the first attempt. |
| `events-inherit-the-brokers-size-limit`, `unreachable-broker-without-watchdog` | `--no-watchdog` and `--no-kafka-watchdog` are gone. |
| `webhook-skips-expired-events` | It waits for "delivering events", which was "posting events". |
| `slow-readers-fill-gateway-memory` | A Python application needs `EPOCHWRIGHT_LAUNCHER`. The script now tests the replicated log, and not Kafka. |
| `frames-of-another-cluster` | `up` claims its ports while it lives, so the old `up` is killed first. The script now asserts that the old worker survives, and that the address is reused. |
| `restart-trusts-unwritten-pages` | It mounts the disk again if ext4 has become read-only. |

`restart-trusts-unwritten-pages` said that commits do not resume once a failing disk works again. The first guess was the log's handling of a failed sync, and it was wrong.
The script failed in 4 of 26 more runs. In all four, the fault had reached ext4's own journal, which the script means to spare, and the kernel had made the mount read-only (`emergency_ro`).
The port then kills the cluster, mounts the disk and starts again, within the same 60 s. It held in 35 of 35 runs. Two of them took that path, and kept every reply, timer and event.

## Put down to the load

**`overwritten-damage-blocks-backups`** sets up with a batch of 60 calls and no retries, and not all committed. The worker had logged 79 ms for one trivial call.
Stopping a worker for 80 ms at a time gave the same warning in 1 of 10 tries, and then 49 of the 60 calls got `retry` with `overloaded`.
A time budget forgives only the longest call of a step, so a second stall makes a function look slow. The script held in its second run.

**Seven scripts on the bundled Kafka** failed while four scripts ran at once, at a load average of up to 500. Their nodes' logs were not kept.
The logs of a cluster that started beside them show a broker whose heartbeats to its own controller timed out. Run two at a time, at about 200, all seven held.

| script | first attempt |
|---|---|
| `flipped-start-offset-empties-all-replicas` | The brokers were not in sync 90 s after their restart. A second attempt, at a load of 500, timed out before it damaged anything. In the third, they started within about 5 s of the last one's return. |
| `flipped-topic-id-empties-all-replicas` | It lost nothing in its first crash, but then saw no commit in 6 s of load. That resembles [U11](bugs/U11.md). |
| `lost-tail-cuts-all-replicas`, `mending-spreads-a-flipped-bit`, `one-broker-serves-a-damaged-record`, `one-brokers-clock-deletes-events`, `one-damaged-file-keeps-the-cluster-down` | The cluster was not ready in 200 s, before any fault. |

The scripts for an unreachable broker and a full Ceph held in one run each. That does not close [H30](bugs/H30.md) or [H34](bugs/H34.md).

## Again on c0bb9baf

133 scripts ran again, with their ports, and all held at the first attempt. We left out the 16 that run Kafka and Ceph together, and two that each build a Rust application.

## Again on 435be774, after the commit path was rewritten

There are now 204 outside scripts of earlier bugs, with the 11 of [the edges](edges.md). 187 apply. They ran once on an optimized build without LTO, four at a time, each in a network namespace.
That took 30 minutes, at a load average of 50 to 220. **184 held at the first attempt, and none showed lost data or a wrong answer.**

| script | first attempt | why |
|---|---|---|
| `quiet-cluster-runs-up-an-s3-bill` | just over its $20 a month | It has no margin. A second run gave $19, and so did b852ea0f beside it. The first had about one more round of uploads in its 100 s, which costs over $1. Two thirds of the reads are probes. |
| `idle-workers-run-up-an-s3-bill` | $99 a month | That commit lacks [the fix](idle-bill.md). |
| `actions-never-run-while-the-time-is-ahead` | could not run | The machine lacked `libfaketime`. It held once that was installed. |

The five scripts about Ceph ran with `--on-kafka` taken out, and held. The two that build a Rust application compiled only its own crate, against the same build's libraries. No verdict or time limit was changed.

[The other 17](one-log.md) need Kafka from the launcher. Fourteen were about Kafka as a log. The three of `feed` and `forward` have tests of the project's own, which that page names.

On 4bee5f10, after the last refusals, 51 of them ran again, and all held at the first attempt. They are the longest ones, both bills, and those about Python, exports, timers and topics.

## All of them on ecccfc87

They ran again in the same way, partly beside a full run of the tests, at a load average of 25 to 260. **185 held at the first attempt, none broke, and two could not run.**
`power-cut-while-store-disk-is-replaced` waited in vain for its new OSD, and in `overlapping-backups-lose-the-newer` the two backups did not overlap. Both held at a second attempt, on a quieter machine.

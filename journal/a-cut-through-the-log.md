# A cut's way through the log

## The problem

On virtual machines, [the log took as long as a whole quiet epoch](where-the-time-goes.md#with-all-the-changes-in-turns-with-b852ea0f): 15 to 18 ms from the last part to the last reading of the cut.
The floor is four crossings and one sync, or about 5 ms there.

## Where the time went

Most of our suspects were innocent, as reading showed: Raft's appends are pipelined, the leader's sync overlaps with its followers', readers are pushed to, and they get cuts without outputs.
Every packet was then noted on the 25 machines, with 96 workers at 250,000 calls a second, on quieter hosts than before:

| one quiet cut, ms | |
|---|--:|
| the last part, of 50 kB, reaches the leader; the first came 2.4 ms earlier | 1.5 |
| until Raft's first byte leaves | 0.8 |
| 200 kB reach a follower, behind about ten small entries of input | 2.3 |
| the follower answers | 1.0 to 1.7, and 4 at p90 |
| from the answer's arrival until the cut leaves | 0.4 |
| to a gateway | 1.1 |
| all, with the answer's crossing and the waits between these | 9.6 to 10.7 |

**The leader handled 40,000 packets a second, and 18,500 were cuts for workers.** Hubs relay each cut to their spokes, which then ask to read slowly. Only Kafka had honoured that, so each cut went to all 96, and the gateways were somewhere in that queue.
Raft sent each follower 1,800 packets a second, one for each record of input. The log's threads took 700 to 1,200 page faults a second.

The replicas now export four stages, so that this can be seen without capturing packets.

## The model

This kernel has no `netem`. So a program of 40 lines joined four network namespaces through TUN devices, under the real TCP. Each replica's machine handles one packet at a time, in 30 µs plus its bytes at 250 MB/s, and a crossing adds 0.75 ms on average.
A sync sleeps for 1 ms, and 1 more for each 600 kB. The load is `crates/log/examples/latency.rs`. We did not fit the model, but it gave the old log 14.6 ms, and an idle one 5.8. It ran on three cores of a busy machine, so its p99 is rough.

## What each change gains

From the last part to the gateways, in the model. Each row is one or two runs of 3 to 5 s, and has its own load.

| ms, p50 / p99 | without | with |
|---|--:|--:|
| gateways first, then hubs, and spokes ten times a second | 14.6 / 38 | 12.6 / 22 |
| input is gathered for the followers | 9.5 / 16, 9.5 / 17 | 8.9 / 18, 9.6 / 22 |

- **Paces.** A spoke's reader still gets any record that is no cut at once, so the view that evicts its hub is as prompt as before.
- **Gathering.** After a message to a follower, input waits for a third of a commit's time, and at most 2 ms. A cut leaves at once, and takes the input along. The model shows no gain beyond its noise, and no loss for input, which took 7.8 ms without it and 7.8 to 8.3 with it.
- **Freed pages** are kept for a minute, where the allocator returned them every second. We have not measured that by itself.

## Wrong guesses

- **TCP's pacing.** Reno took 1 to 3 ms less than BBR in the model. On the real machines no packet waited for it, and Cubic was no quicker. So nothing changed, and the later runs of the model use Reno.

## The library's contract

The journal gives `openraft` entries without their records to apply, since it reads any number of them at once. Its contract does not allow that, and a later release might send those to a follower.
Such an entry cannot be encoded, so that would stop replication and lose nothing. We pinned the version, since whole entries would take up to the journal's size in memory.

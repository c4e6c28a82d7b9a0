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

From the last part to the gateways, in the model. The first row is one run of 4 or 5 s each way. The others were off in every other second of runs of 8 s, and have another load.

| ms | without | with |
|---|--:|--:|
| gateways first, then hubs, and spokes ten times a second: p50 / p99 | 14.6 / 38 | 12.6 / 22 |
| input is gathered for the followers: p50 / p90 | 11.4 / 18.3, 10.6 / 13.7 | 10.6 / 13.8, 9.5 / 11.5 |
| outputs go to the followers as their parts come; **taken back** | 10.0 / 12.0, 9.8 / 12.2 | 9.3 / 10.9, 9.7 / 11.9 |
| the same with four times the bytes | 21.6 / 41 | 23.9 / 49 |

On the virtual machines, Raft's packets halved and the page faults went. But with eleven machines as owners, neither the paces nor the gathering changed the sale's p50 of 60 ms by more than the error of 2%.

- **Paces.** A spoke's reader still gets any record that is no cut at once, so the view that evicts its hub is as prompt as before.
- **Gathering.** After a message to a follower, input waits for a third of a commit's time, and at most 2 ms. A cut leaves at once, and takes the input along. Input itself got no slower, since it queues behind fewer messages.
- **Freed pages** are kept for a minute, where the allocator returned them every second. We have not timed that by itself.
- **Outputs ahead** are in the commit "Send outputs to the followers as the parts of a cut come". The leader passes each early part on at once, the cut's entry names what the connection has carried, and the follower puts it together again. So no stored format changes.
  It passed the tests of cuts and transfers on real replicas, but its own unit tests were never run. Half a millisecond does not pay for 300 lines and three more messages to each follower. It may if parts come further apart than 2 ms.

## What stands in the way

A quiet cut still takes about 10 ms, twice the floor. In the model, its bytes are 3 to 4 ms of that: without outputs it took 6.5 ms instead of 10.4. They cross two links in a row, and the leader sends them twice.

| option | why not yet |
|---|---|
| Hubs send their parts to all three replicas, and the entry names them, [as built since](outputs-to-followers.md) | It would take outputs off the leader, about 110 of its 193 MB/s at 1,000,000 calls a second. But each owner would send three times as much of them, and owners were as full as the leader. A follower that lacks a part needs another way to get it. |
| Followers tell gateways what they have synced | It saves one crossing, and is a rule of commitment of our own. |
| Spokes get no cuts from the log while their hubs relay them | Slow readers save messages, but no bytes. With eleven owners' machines a cut has 3.7 kB, and its readers took 17 of the leader's 67 MB/s. The reader would have to tell the log how far its worker is. |
| Readers get only the offsets of records that they have had as previews | It is about an eighth of the leader's bytes, by estimate. A lost preview would cost a round trip. |

So at 1,000,000 calls a second, we estimate that four fifths of what the leader sends are the two followers' copies.

## Wrong guesses

- **TCP's pacing.** Reno took 1 to 3 ms less than BBR in the model. On the real machines no packet waited for it, and Cubic was no quicker. So nothing changed, and the later runs of the model use Reno.

## The library's contract

The journal gives `openraft` entries without their records to apply, since it reads any number of them at once. Its contract does not allow that, and a later release might send those to a follower.
Such an entry cannot be encoded, so that would stop replication and lose nothing. We pinned the version, since whole entries would take up to the journal's size in memory.

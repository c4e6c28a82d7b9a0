# Outputs straight to the log's followers

## The problem

[On 96 workers](where-the-time-goes.md#with-three-steps-and-a-leader-that-moves), a cut took 10 ms from its epoch's end until a gateway had read it. An append of input makes as many crossings and one sync, in 4.7 ms.
And at [1,000,000 calls a second](million.md), the followers' copies were four fifths of what the leader sent, through a link of about 300 MB/s.

## The options, by counting

An output has 67 bytes a call, and input has 18. The times are for a cut of 250 kB from four machines, as at 250,000 calls a second.

| option | kB in a row, after the last part is ready | the leader sends, bytes a call | an owner sends more |
|---|--:|--:|--:|
| The leader sends whole cuts, as before. | 62 + 2 × 250 | 230 | |
| It passes each part on as it comes. We [built that](a-cut-through-the-log.md#what-each-change-gains), and it gained 0.5 ms. | 62 + 2 × 62, or more | 230 | |
| One follower passes entries on to the other. A slow first follower then holds up every commit. | 62 + 250 | 145 | |
| Pieces go to further Raft groups. It helps only pieces, and needs more elections, guards and formats. | 62 + 2 × 250 | 140 | |
| **Workers send outputs to all three replicas, and the entry names them.** | **62 to 3 × 62** | **96** | 134 bytes a call, a quarter of what they send |

Only the last serves both aims. It was put off earlier because a follower that lacks a part needs another way to get it.

## The design

A copy only shortens a message. The follower restores the entry, and compares its checksum with the leader's, before Raft sees it. So the rule of commitment and all stored bytes are as before.

- **A follower never asks for bytes.** If a copy is 50 ms late it closes the connection, and Raft sends the entries again, whole. A request would save those 50 ms only when a worker's machine stalls between its three writes, or one of its links is down. The other follower covers the second case.
- **The leader then names nothing for a second,** so a worker whose copies get lost costs one wait a second, and not one for each cut.
- **The worker tells the leader which followers it has sent a copy.** So a follower that it cannot reach, or that reads slowly, costs no wait at all. A word from the follower would be surer, but takes a crossing.
- **Names are random.** A hash would need no word from the worker, but users choose some of the bytes, and a hash that withstands that is slow.
- Input is not copied. Its records are small, and the leader's window must be able to hold it back.

## What each change gains

One build switched six changes on and off, each in its own pattern of 16 epochs, and least squares separate them. It ran the sale for 60 s at 250,000 calls a second, on 96 workers of which 32 on four machines were owners.
The hosts were quiet, an epoch took 12.3 ms, and a hub waited 9.5 ms for its cut. The figures after ± are standard errors. A call waits for one cut and about one and a half epochs.

| change, µs | the wait for a cut | an epoch | |
|---|--:|--:|---|
| outputs straight to the followers | **−999 ± 145** | +541 ± 249 | kept |
| a pause of 3 ms after each message to a reader of input | **−898 ± 149** | **−1,108 ± 257** | kept |
| the replicas spin instead of sleeping | −403 ± 156 | +10 ± 268 | It takes a core on each. |
| input is gathered for the followers for 2.5 ms, instead of 0.8 | −377 ± 148 | −68 ± 256 | Input would then wait twice, and be late for short epochs. |
| the leader pauses for 1 ms after each sync | −249 ± 155 | +203 ± 268 | |
| spokes get cuts a third as often | −160 ± 160 | −378 ± 274 | |

A second such run was on slower machines, with only the four of workers. An epoch took 17 ms, and the wait for a cut 15.

| change, µs | the wait for a cut | an epoch | |
|---|--:|--:|---|
| outputs straight to the followers | **−3,221 ± 276** | +55 ± 420 | kept |
| the pause, by the rule below | **−1,204 ± 298** | −514 ± 457 | kept |
| twice that pause | −307 ± 305 | −164 ± 460 | |
| the engine's thread writes its part to the socket itself | +32 ± 290 | +678 ± 444 | taken back |
| it writes the copies too | −165 ± 314 | −182 ± 482 | taken back |
| input is gathered for the followers for 2.5 ms | +118 ± 290 | +410 ± 440 | |

We had guessed that a part waits milliseconds for the hub's main thread, since all cores begin the next epoch just then. It waits 0.2 ms.
That code is in the commit "Send a machine's part of a cut from the engine's thread".

**So the copies gain 3 ms on slow machines, and next to nothing on quick ones,** where the owners pay about what the cut saves.

**They gain most under a high load.** At 600,000 calls a second, one run of 12 s each gave the figures below. The hosts were noisy, both runs took 10 to 12 machines as owners, and neither was near the limit.

| | p50 / p99, ms | a call's wait for its cut | refused at first | sent by all replicas, MB/s |
|---|--:|--:|--:|--:|
| ce73e74d | 653 / 4,915 | 123 | 3,020,000 | 123 |
| with copies, and [the changes to elections](elections.md) | 297 / 1,825 | 61 | 85,000 | 49 |

At 250,000 the leader sent 28 to 37 MB/s instead of 63. In four runs, followers waited 0.1 to 1 ms for the copies of a message, on average, and missed them twice in 15,000 times.

**The pause was the surprise.** Each commit of input sent a message to each of eight readers, and woke two threads on an owner's machine. But an owner has had those calls as previews, and needs the log's word only when its epoch ends.
The pause is now the least of a commit's time, a third of the last epoch, and 4 ms. So there is none where workers or the log are quick, as on one machine. A reader that is behind never pauses.

## What stands in the way

The aim was 5 ms from an epoch's end until its cut is read. **It is missed:** on the quick machines a call waited 8.3 ms while the changes were on for half of the time, so about 7.4 with both. Hubs and the leader noted their times in that run:

| median ms | without copies | with |
|---|--:|--:|
| from the machines' mean until the last has its part | 0.9 | 0.9 |
| that part reaches the leader | 1.7 | 1.8 |
| the leader commits the cut | 4.0 | 2.9 |
| an answer reaches a machine | 0.9 | 0.9 |
| all | 7.5 | 6.5 |

Four crossings of 0.9 ms and a sync of 0.7, with its wait, are 4.3 of those 6.5. A call also waits for its own machine's reports, and for the gateway's thread.
Followers that tell gateways what they have synced would save one crossing, but that is a rule of commitment of our own.

At 1,000,000 calls a second the leader should now send about 80 MB/s, by the count above. We have not run that. In the last such run, before these changes, retries and the owners' epochs gave out first.

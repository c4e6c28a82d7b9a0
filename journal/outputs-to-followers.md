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

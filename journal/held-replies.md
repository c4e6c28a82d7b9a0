# Replies that wait at the gateway

## The problem

A worker sent an epoch's replies only when it had read the epoch's cut. So the end of a call was: the log's leader, a worker's main thread, its engine's thread, its main thread
again, and the gateway. That is two crossings, and the engine could be in the middle of the next step. On 96 workers on busy hosts, the reply alone took 9 ms of a typical call.
The gateway was already reading the same cut from the same leader.

## The rule

Workers now send replies when the epoch ends. Each frame names the *attempt*: the view, the epoch, the epoch's random seed and its digest. The gateway holds the frame until it knows that a cut with
those four was accepted. The type is `HeldReplies` in `cluster`, and reads and lookups go through it too.

| question | options | choice |
|---|---|---|
| What does a gateway remember of cuts? | The last accepted epoch of each recent view. Or the attempts of the last 256 cuts. | The attempts. Numbers alone would release the replies of a new log that has taken an old one's address, and would lose the check of the digest that workers made. |
| What if it cannot read the log? | Wait. Or take a worker's word. | Its word, for exactly one attempt, so that there is only one rule. It also covers a gateway that has restarted, and replays, whose cuts are older than 256. |
| When is that word sent? | At once, which doubles the messages. With the keepalive, which would cost such a gateway 250 ms a read. Or with the next replies, and after 50 ms at the latest. | The last. Under load it costs no message. |
| What if held replies fill the memory? | Stop reading the links. Drop frames. Or replace large results by `retry`. | The last, as for replies that clients do not read, and from the same budget. A link that is not read would also hold up the worker's word, and a dropped frame takes other clients' small replies with it. |
| A traced call's spans | Apply them when they come, or hold them too. | Held, or a trace could show a run that was rolled back. |

A view that follows a cut drops nothing of that cut. It still makes a gateway send again the calls that have run and have had no answer for 50 ms. Those are now only deferred calls and lookups, which the new view has forgotten.
All open reads are sent again, which is about one epoch's worth. The link to a worker that has left stays open for 50 ms, since its last replies may be on their way.

## What it gains

[The next entry](way-in-and-out.md) has the set-up. Within one run, every other half second sent its replies only after the cut, as before. That raised the p50 of 31 ms by 2.0 ± 1.9, 0.4 ± 0.2 and 0.7 ± 0.2 ms in three runs.
On loopback a crossing costs about 0.1 ms, so that is mostly the hand-offs. We have not measured it by itself on separate machines.

The larger gain is that replies now have time to spare, and can [go by way of the hub](way-in-and-out.md#one-message-for-each-machine).

## What it costs

- **A gateway's own link to the log is now on the path.** If it is slow, calls wait up to 50 ms for the workers' word.
- **A reply can be out before any worker has read its cut.** A worker notes the last cut that it has read, to notice a log that has lost its end. If a log loses confirmed records, and all workers die within the
  moment in which only a gateway has read the last cut, the loss of that one cut goes unnoticed. That needs a loss of disks beyond what is promised.
- The stage `cut_read` is gone, since the gateway no longer learns when the log acknowledged a cut. That saves a message to each gateway in each epoch.

## How it is checked

The simulator had no gateway, and took a reply as received when it left a worker. Judging replies only at simulated gateways would have been weaker, because those lose some and get all of them late.
So the checker has a gateway of its own, which runs the production rule with no delay and no loss. The two that clients use lag, lose the log and restart, and in one run of eight never read it.
Each keeps a separate account of its frames, and the run fails if one is released without its cut, dropped while its cut may still come, or held after its fate is known. The planted bugs are in the area `held replies`.
Each was found within the first eight seeds, but for one at seed 233. That a hub confirms a spoke's replies after their view has ended was not found in 600, so the transcript `late_replies_of_a_spoke` covers it.

At first the checker's gateway also dropped frames after 5 s. In a long outage of the log, a client's gateway could then release a reply that the checker never saw, and the run failed for a call without one.
It now keeps them, and whichever gateway releases a frame first has it judged.

The poison that kills a worker "before it replies" was meant to strike after a cut is accepted. It would now have struck before. So the simulator withholds that epoch's replies, and kills the worker when it confirms them.

Two tests that expect a known issue each ran one seed, and passed after this change without a fix. [W134](bugs/W134.md) now plays its case directly, and [B39](bugs/B39.md) slows its seed down.
Our first version of the latter had forty clients and no faults, and finished in time, so it was not the seed's case.

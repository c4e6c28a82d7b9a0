# The cluster's time moves only on evidence

## The problem

The cluster's time never goes back, because IDs expire by it and timers run by it. So one wrong step forward is permanent. Three things were promised: the time is right while
most clocks are, no single clock moves it, and commits resume once enough of the cluster is left.

After a stop of all processes, no rule can keep all three. A stop of a year with right clocks looks exactly like a stop of a minute after which the only clock in reach is a year
ahead. [W9](bugs/W9.md) tells how each fix guessed better: a wait of 10 s for absent machines, the store's clock, the coordinators' wall clocks, boot IDs to tell containers from
machines, and a check for coordinators that run ahead. Each left a narrower case open, and several caused new bugs. In the end the rule took nine paragraphs of the guarantees,
and four tests and a script were expected to fail. [W44](bugs/W44.md) then showed the plainest case: one start of a laptop with a wrong clock.

## Options

Only the first and the last were built. The others were rejected on paper.

| option | result |
|---|---|
| Ask more clocks, and take the earliest. | What we had. The store and the coordinators often share a worker's clock. After the loss of all workers, all calls waited for up to 10 s, and for the store. |
| Ask a time server. | One more clock that may be wrong or out of reach, and the machines' clocks already come from one. |
| Refuse to start, or refuse all calls, while the time is unknown. | Sound, but a purchase does not read the time, and would wait for an operator for no reason. |
| Hold the time, and let functions read the old one. | An early fix of W9 did that by accident, and calls committed with a time that was 12 hours behind. A hold of ten minutes would lapse the moment that the time caught up. |
| Limit how fast the time may move. | Wrong in both cases: behind after a long stop, and in the end ahead with a wrong clock. |
| **Hold the time, and refuse only what needs it.** | Chosen. It gives up the third promise, and only for timers and for calls that read the time. |

[The rule](../docs/operations/time.md) is three sentences, and one pure function, `decide`, which every worker applies to the same readings.

## Decisions within it

**A call that needs the time is shed, not aborted.** An abort is stored as the ID's final reply. Reading the time undoes the transaction like an abort, and the closing of the epoch
turns that into `retry`. The plan already records shed calls and started timers, so a replay need not know that the time stood still. `now()` still returns a plain value, so
no application changes, and none can catch the refusal. Setting a timer for a fixed date waits too.

**`until:` IDs go on.** A time that is behind only keeps an ID for longer. Refusing them would stop every client that uses them for all its calls.

**Seven days.** A cluster on one machine is its own majority, so only the size of a jump can protect it. A shorter limit would ask a developer for a command after every long
weekend. A clock that is wrong by less is still believed there. The same limit applies to a majority, whose clocks usually have one source.

**Machines are counted, not named.** Pods and replaced machines get new names, and a majority of the old names might never return. The count falls only after ten minutes of
right clocks, or a lone wrong machine could become the majority by waiting.

**A process carries the time only while its two clocks move alike.** A monotonic clock stops during a suspension, and can jump when a virtual machine is moved. A process cannot
tell which of its clocks is at fault, so it says nothing. That closes the case of the coordinator whose monotonic clock jumps during an outage.

**What is carried is never a minority's clock.** Clocks within a second of the carried time give the epoch its time, since they are more exact. But if they were carried on too,
one fast clock could drag the time along by a second in each epoch.

**A coordinator takes a carried time only if it has none.** Coordinators keep the latest time that they hear, and workers ask them in turn. While no majority of clocks checked that circle, [one fast machine drove it](handovers-check.md#bugs).
The first fix told coordinators nothing while only a few owners voted, and left the case of absent machines. Telling them nothing there too would leave a restarted coordinator without the time. So each heartbeat says whether most clocks showed its time.
`nor_does_it_while_most_machines_are_away` failed before. A coordinator whose two clocks jump alike is now corrected only once most machines vote again. Until then it is outvoted, or the time stands still. We did not repeat the run on real processes.

**A confirmation names the time that it confirms,** and counts for 30 s by those clocks, [unless they are set meanwhile](bugs/W134.md). A bare flag in the control log could land late, or be read again after a later stop, and
then vouch for a clock that nobody had seen. The command also refuses if its own machine's clock differs from the workers' by a minute.

**`confirm-time --ahead`.** An earlier release may have left the time a year ahead. Under the new rule alone, such a cluster would refuse those calls for a year. Setting the time back
would revive IDs whose replies have been deleted, so an operator can only let it run on from where it is.

## Cost

Each cut has a few more bytes. The coordinators get the time from heartbeats, so no commit waits for them. While the time stands still, nothing else ages by it either: events are kept,
and so is a checkpoint that a dead `backup` had pinned.

## What can still be wrong

These look exactly like a right time to every process. Most clocks are wrong at a cluster's first start, or move ahead together by under seven days. Or most machines are away, and both
clocks of most remaining processes jump by the same amount, as they do in a pause.

## Checks

The simulator checks both directions: a time that moves is right, and a time that stands still was not known. `--full-stops` stops every machine and starts one first, often with a
wrong clock, and sometimes with coordinators whose monotonic clocks have jumped. 1,500 such seeds passed, 1,000 of `--additions` and 600 mixed ones. Its network faults do not touch the time in
heartbeats, so only a unit test covers late ones.

Four things were wrong at first:

- A new worker forgot a coordinator's time as soon as that coordinator restarted and answered without one. Two seeds then stood still without need. The worker now keeps it, and uses
  an old answer if it has nothing else.
- The oracle panicked if a function used a time that stood still. But it runs functions as the engine does, so the panic was caught as the function's own. It now aborts with a code that
  no reply has.
- A test of the engine held the time in every third epoch, for ever, and some timers never finished. A deferred timer that reads the time is shed in a standstill, and starts
  anew. The test's standstills now end, as real ones do.
- Two of the nine planted bugs were missed in 300 seeds. One needs several workers in a standstill, where the simulator mostly has one, so the engine's test now looks for it. The other
  needs a small jump back, since a large one now stops the time, so `--additions` looks for it. All nine are found.

## The independent check

It read the rule against two machines, a suspension, a restore and `until:` IDs, ran 150 new seeds of `--full-stops`, and found no wrong time.
Under load, a real cluster on two addresses was frozen for 6 s, and lost all its workers and coordinators at once. All 292 times that calls read were within 2 s of the clock.

One consequence was not written down. After the restore of a backup that is over seven days old, the time stands at the backup's until it is confirmed. An `until:` ID that had expired after the backup is valid again meanwhile.
That is part of what a restore gives up, so run `confirm-time` before clients return.

The engine's test with a standstill in every third epoch was indeed wrong. Timers may wait in a standstill, and a real one does not come back by itself in every few epochs, because workers carry a time once it is proven.
Its replacement still requires every timer to run exactly once.

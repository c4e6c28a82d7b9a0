# Many machines

Until now everything had run on one machine. The figures and the machines are in
[the benchmarks](../docs/benchmarks-many-machines.md); this is what broke, and what we tried.

Every role started on its own machine at the first attempt, and no run gave a wrong answer. But the
first run of 96 workers at 250,000 calls a second had a p99 of 20 s.

## Bounds that did not grow with the cluster

An epoch took at most 2 MiB of input. On loopback an epoch is 10 ms and that is plenty; here it was
120 ms, which made 2 MiB a limit of about 190,000 calls a second. The bound is now for each worker. It
is still what limits 12 to 48 workers between machines, and should probably follow the time of a step.

## A busy store brought everything down

With six Ceph machines, each moving about 220 MB/s through its tunnel, three things fed each other.

1. A late request is also sent to the store's next gateway. When all are late, every PUT went to all
   six. Patience now follows the time that answers have lately taken (6c6a2de).
2. A worker that cannot reach the store while another can is evicted. An overloaded store answers
   some and not others, so the coordinators evicted 54 of 96 healthy workers in 19 views and 8 s, each
   view with more to load. If more than a sixteenth are affected they now wait 30 s, not 3 (6c6a2de).
3. Each worker's compaction had a least rate of its own, which 96 workers multiply. Checkpoints fell
   12 s behind, unseen, since commits do not wait for them. Then a lost machine stopped commits for
   13 s, the catch-up made the next checkpoint larger still, and the fifth fault cost 23 s. The least
   rate is now shared out, and a slow checkpoint slows compaction (c9ae1c9).

The same faults then cost 1 to 2 s. But we also went from 6 store machines to 22, and blocks were
compressed in between, so we cannot say how much each change gave.

## Measuring through noise

Three runs in a row gave a p99 of 234 ms with both ideas below, 218 with neither and 254 with one.
That says nothing: the floor alone moved between 103 and 359 ms in consecutive runs of ten seconds.
What worked was to change the variant every four epochs inside one run, by the epoch's number, so that
all variants meet the same noise. 96 workers, about 72 epochs a cell; mean time and steps of an epoch:

| route | closing step of its own | closing offered early |
|---|---|---|
| grid | 105.0 ms, 8.4 | **84.6 ms, 6.9** |
| spine for light steps | 104.9 ms, 8.6 | 85.8 ms, 7.2 |
| spine for all but the first | 104.8 ms, 8.3 | 111.0 ms, 7.4 |

### Kept: closing in repair's last step (7bc63ff)

Repair ends with a step in which nobody says anything, and then one more step carried the outcomes
home. Now a worker with nothing to say sends its outcomes in that very step, as an offer, and writes
nothing. If all did, the epoch is over. A sale takes six steps instead of seven, and as shorter epochs
have fewer second rounds of repair, it gained more than a seventh: 19%. An offer made in vain costs a
pass over the worker's transactions, so each epoch has a budget for them.

### Lost: a spine for light steps (6c9ada8, removed in e15db7d)

Corrections and retractions are a few kilobytes, and the grid spends 1,700 frames on them. The spine
sent them to the head of each row, among the heads and back: 262 frames, in three hops instead of two.
Each step took the route that would have suited it in the epoch before. With empty messages in the
floor's program such a route was 15 to 21% quicker in four of four pairs of runs. In the real system
it gained nothing. The cost here is not frames but waiting for whichever machine its host has just
stalled, and every route waits for all of them.

### Tried only on the floor's program

Median time of six empty steps on 96 processes. Runs of one to three seconds, so only hints.

| | ms |
|---|---|
| grid | 63 to 82 |
| one hub, four hubs, ten hubs | 59, 62, 64 to 92 |
| grid, with idle-priority spinners to keep the virtual cores awake | 83, against 75 just before |
| grid with Cubic for BBR | 63 and 71, against 73 and 82 just before |
| 48 processes on 48 machines: grid, direct | 53, 50 |

The last row is the best case for a hub on each machine, before its two local hops. The switch from
direct to grid stays at 24, for want of a clear result.

### Not built

- Sending the next epoch's input in this epoch's last step. A call still passes through that step, so
  only the wait for the next epoch shrinks: one step in thirteen of the tail.
- Sending a call to its entity and its ID's owner at once. It would save a step in six, and is the next
  thing to try, but old IDs are now looked up in the store, which makes cancelling harder.

Neither reaches 100 ms where the floor's median is 55 to 110 ms. Fewer machines do far more: twelve
workers had half the p99 of 96.

## Wrong guesses

- The p99 of the first five-minute run doubled after 100 s, and I blamed compaction's bursts for
  holding up frames. With checkpoints and compaction off, the next run was worse: 630 ms. The floor had
  doubled too. It was the hosts.
- I expected 96 readers of the control log to slow Kafka. A cut came back in 10 to 17 ms with 96
  workers, and in 9 to 11 with 12.
- A slow disk under Kafka got worker 0 evicted as cut off from the log. It alone trims; a trim waits for
  every replica, and its probes shared that connection. Trims now have their own (3a0b3d8), and
  the same fault, once more, evicted nobody.

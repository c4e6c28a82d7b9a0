# Many machines

Until now everything had run on one machine. The latest figures are in
[the benchmarks](../docs/benchmarks/many-machines.md); this is what broke, and what we tried. The
first round had 96 workers on 32 virtual machines of four cores.

Every role started on its own machine at the first attempt, and no run gave a wrong answer. But the
first run of 96 workers at 250,000 calls a second had a p99 of 20 s.

## Bounds that did not grow with the cluster

An epoch took at most 2 MiB of input. On loopback an epoch is 10 ms and that is plenty; here it was
120 ms, which made 2 MiB a limit of about 190,000 calls a second. The bound is now for each worker. It
still limited 12 to 48 workers between machines, until the [second round](#second-round).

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

## Second round

The first round ended at a p99 of 315 ms, and with the belief that no route could help, since every
route waits for every machine. That was wrong.

### Kept: one hub on each machine (bb31c2f)

The grid crosses the network twice in a step, and each worker sends its own frames. Now the workers
of a machine hand their parcels to the first of them, the hubs exchange, and hand them back. With 96
workers on 12 machines, 132 frames cross the network, once. The variant changed every six epochs
(5ed169f, removed in b4f1b5e); the time from one epoch to the next, in milliseconds:

| route | 12 machines, mean of 75 to 80 | the same, all starting unasked | 32 machines, median of 25 to 30 | the same, unasked |
|---|---|---|---|---|
| grid of workers | 53.2 | 51.3 | 78 | 96 |
| **hubs, each to each** | 25.8 | **25.3** | 52 | 65 |
| grid of hubs | 29.8 | 27.2 | 71 | 62 |

The run on 32 machines was short and fell in a bad spell, with one stall of 1.7 s, so it shows only
that hubs do no harm there. Up to 32 hubs exchange directly, and that limit is little more than a guess.

The table's two runs suggest that 12 machines are twice as quick as 32 with the same workers. Twelve
of four cores gave an epoch of 47 ms just after twelve of eight had given 36.

"Unasked": only readers of the input knew that an epoch was due, and the others learned it from its
first frame. While input streams in, all now start at once. That gained 2 to 9% on twelve machines,
which is near the noise, and is kept because it is a few lines.

A worker that talks only to its hub has no witness when their machine dies, so two workers elsewhere
now ping it too.

### Lost: overlapping epochs (7e60c96, removed in 2d9d48b)

An epoch's first step only takes calls to the owners of their IDs, and reads no state. So input rode on
whichever step of the running epoch came next, and the next epoch began with its second step. It was on
for two seconds and off for two, during 40 s with 96 workers on 12 machines:

| | from epoch to epoch | p50 | p99 of a quarter-second, on average |
|---|---|---|---|
| one after the other | 31.7 ms | **100 ms** | **139 ms** |
| overlapped | **26.4 ms** | 107 ms | 148 ms |

Epochs came a sixth sooner, as planned, and calls were no quicker. A call still takes all six steps, so
by arithmetic it could gain only 3 ms. Why it lost 7 instead we did not find out; a fifth more cuts for
Kafka is one suspect. Timing epochs alone, as we did for the routes, would have kept this.

Sending a call to its entity and its ID's owner at once is still not built. It would run every repeat
before it is known to be one, and that includes a call that was set aside for killing its worker.

### An epoch's size follows the step, up to a point

The bound of 96 KiB a worker is stretched, up to eight times, by the time of the *quickest* step of
recent epochs. The whole epoch's time would feed on itself. ([So did that step's](after-a-stall.md#long-epochs-in-an-overload), a little.)

The first version had no other limit, and the fault run failed: a gap of 6.9 s, and 17 s of backlog,
after a machine with a slow network was evicted. A backlog now made epochs of several hundred thousand
calls. Those need more rounds of repair, which makes the engine try gathering, and indeed one worker
ran up to 200,000 calls in two seconds, and once was busy for six while the others waited.
Stretching now ends at 8 MiB, and an epoch of over 32,000 calls is never gathered (e9d3f2e). The same
faults then gave gaps of 2.4 s at most, and a third of the refusals.

### Loading 300 GB stopped twice

Neither gave a wrong answer, and no smaller run had shown either (both fixed in 5c5cb6b).

1. A host starved one machine, its workers were evicted, and they set out to return. While a move is
   being prepared, clean-up waits for up to two minutes, and that included trimming the log. At 230 MB/s
   the brokers' 8 GB were full in about 90 s, and nothing committed for nine minutes, until we made
   room by hand. Only the store's clean-up waits now.
2. The move never ended. Its list of newcomers changed every few seconds, and each change restarted
   every preload. The six that came and went shared a machine, twice, and six on six machines joined in
   half a minute. So we take it that their own preloads slowed their pings until they seemed unfit. A spare that
   has passed need now only stay reachable, and one that drops out again waits ever longer. Tests
   cover both fixes, but the load was not repeated with them.

I had also blamed the load generator for the first round's 190 MB/s. Six of them gave 230. A gateway
has one append in flight for each shard, of about 256 KB, and each took 50 ms: 39 MB/s a gateway.

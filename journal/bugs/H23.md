# H23: a repeated ID ran before it was checked

**How it showed.** A function that would never end on the state that it had left was sent again with its ID. Each repeat hung a
worker, although it then got its first reply.

**Cause.** A new call runs at its root in the same step in which the owner of its ID checks it.

**Fix.** Every epoch with new calls takes one more step, in which nothing runs and the owners of IDs announce the repeats. Roots drop those. A replay needs no such step, since its plan names the repeats.

**Test.** `a_much_later_repeat_is_not_run_either` and the three tests before it, in `crates/engine/tests/limits.rs`.

**Cost.** That step, which added about 30% to the median latency with a network's delay, and nothing that showed on one machine. The table below has the runs.
Each worker saves 8 MiB, each call's output five bytes, and no new call is mistaken for a repeat any more.

**Since then** [marks at the root](../marks.md) have replaced that step, except for the IDs that this fix's builds and earlier ones stored.

## What came before

The first fixes took that step only for a while after a load. They left K36: a much later repeat still ran. A correct function must never hang a worker, so we now pay for the step, and the filter that follows is deleted.

**The first fix.** The root's owner remembers about its last two million calls, in 4 MiB. One that it has seen is held back for the check,
and so is not run if it is a repeat.

A worker that has loaded a partition has seen none of its calls, and that is just when clients repeat theirs. So it says in an epoch's first step that it wants the IDs checked first.
If the epoch has new calls, it then takes one more step, in which nothing runs and the owners of IDs announce the repeats. Roots drop those, and remember them. Nothing else is held back in such an epoch. This goes on for 10,000 of them.
A replay needs no such step, since its plan names the repeats.

A [standby](../standbys.md#repeats) learns its partition's calls from the owner's outputs, so a promotion asks for no such step. The exception is a standby that was loaded from the store less than 10,000 epochs ago, which asks for the rest of them.
Epochs that follow each other within 250 ms now count once for each 2 ms, so a busy cluster is through them in 20 s. With epochs of 42 ms it had taken seven minutes.
The filter has grown to 8 MiB for the standbys' calls.

**Its cost.** 4 MiB for each worker, and one memory access for each call. One new call in 65,000 is mistaken for a repeat, and takes
one more epoch. After a failover, a move or a restart, the next 10,000 epochs with new calls have one more step, which is 4 to 8 ms between machines. A busy cluster is through them in 20 s,
and one with few calls after 10,000 calls. A step's summary has two more fields, in protocol 5.

**What it left.** A repeat still runs first if those epochs are over, and its root's owner has never seen it or has given its slot to a later call. After 20,000 later calls to that worker, the slot is gone in one case in a hundred.
The root's owner could know every repeat only from a second list of all IDs ever used, or by taking the additional step in every epoch. The latter is now a matter of one condition, and we chose against it.
Every call would wait for four steps instead of three, for good, to spare one restart of a worker to a function that a new call can hang just as well.
We built that form and measured it with `larkspur bench sale` at 50,000 calls a second, on four workers of a development build that shared four cores of a busy machine:

| | without the step | with it in every epoch |
|---|---|---|
| `--step-delay 5ms`, p50 of two runs | 52.5 and 52.3 ms | 67.7 and 70.5 ms |
| the same, p99 | 86 and 91 ms | 104 and 113 ms |
| the same, the workers' CPU time | 8.5 and 8.8 s | 10.0 and 9.3 s |
| no delay, p50 of six runs | 7 to 16 ms | 7 to 20 ms |
| the same, p99 | 23 to 59 ms | 32 to 73 ms |
| the same, the workers' CPU time | 10.7 to 12.8 s | 10.6 to 12.5 s |

Most of these epochs went from four steps to five. With the delay of a network, that adds about 30% to the median latency. Expect the same during the 10,000 epochs.
The repeat still got its first reply, and had no effect.

A first form of the additional step still held back the calls that a root remembered. A poisonous call that had waited for a cold reply lookup was then admitted by a cut before it had ever run, and killed a worker in each later view. The simulator's `--poison` seeds found that.

An earlier attempt failed, and was undone. After a load, a worker held back its next 4,096 new calls for the check. So cuts admitted bad calls before any had run,
and each recovery met them again in its replay: beside hundreds of hanging calls, another call waited for 91 s. It also slowed every failover by an epoch, and a later repeat still ran.

**Attacked.** An independent check tried a repeat after a restart, which ran until the additional step was added. It read that a replay ignores the filter. The
filter had also hidden most repeats that run, and are then cancelled, from the tests. So about half of the seeds in
`serializable.rs` now run a second time and empty it before each epoch, and the transcript `forgotten_repeat` has the earlier case of `repeat`.

A second check attacked the additional step. It made the measurements above, and ran the simulator's seed tests, which include poisonous calls, IDs that expire and replays.
It read that a call which waits for a cold reply lookup is cancelled like a repeat, so the step never waits for the store. It found no fault.

The step changed the timing of the simulator's seed 5,600,141, which then lacked an event. That was a fault of the check: the timer that emitted it had run 0.4 s before the end, after the wait for events.
The simulator now concludes only once no timer has run during its last wait, and the event is then there. The second check traced the seed both ways. A run in which no timer runs that late waits exactly as long as before.

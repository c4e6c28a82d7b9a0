# Steps, and the routes that carry them

An epoch is a handful of steps, and in each step every worker may have something for every other.
An epoch with one deposit in it took 8 steps under the first commit rule, so whatever a step costs
beyond its work is paid 8 times or more by every call.

All figures are from one 32-core machine over loopback, while other work kept its load between 38
and 115. They compare options that ran within seconds of each other. None is a best case.

## Why steps

A model of a purchase's messages on 96 workers, made before any of this code, gave a p99 of 877 ms
when each message was sent as it was made, 240 ms in shared steps, and 125 ms in shared steps over a
grid. Packets are the cost, not bytes. So the engine talks only in steps, and the step is also the
barrier and the carrier of all that the workers must agree on: the shards' offsets, "checkpoint
after this epoch", "my snapshot is stored", "I am full". No message exists for any of those.

## Direct, or over a grid

Directly, a worker sends n - 1 frames a step. Over a grid it sends about 2√n, in two hops. Calls
sent one at a time, so that frames were nearly empty:

| workers | step, direct | step, grid | CPU a worker and step, direct | the same, grid |
|---|---|---|---|---|
| 16 | 2.0 ms | 1.3 ms | 153 µs | 99 µs |
| 24 | 4.7 ms | 2.7 ms | 277 µs | 119 µs |
| 48 | 21.8 ms | 8.2 ms | 543 µs | 231 µs |

A frame costs about 10 µs of CPU on the direct route. I expected the grid to lose at 16 workers, and
it won. But this test favours it: the machine was short of CPU, a hop had no network to cross, and
there were no bytes to copy twice. The switch stays at 24, the model's figure, until it has been
measured between machines. It may well belong lower. [Many machines](many-machines.md) has what a
network did to these routes.

The direct route is not separate code. It is a grid of one row, whose second hop has nobody to wait
for. A count that is not a rectangle leaves the last row short, and its members use the row above
for the relays that they lack. Each worker still reaches exactly one relay in each column, which is
why facts are merged exactly once. A property test checks that for 1 to 109 workers.

## Which thread serves the sockets

The usual shape is an IO thread with channels to the engine, which adds two wake-ups to each step.
A throwaway program ran 3,000 steps of 256-byte frames each way, three times; the medians:

| workers | sockets on the engine's thread | on an IO thread |
|---|---|---|
| 3 | 22 to 34 µs | 39 to 82 µs |
| 8 | 135 to 216 µs | 231 to 328 µs |
| 16 | 703 to 816 µs | 900 to 932 µs |

So the engine's thread serves them, without blocking. The price is that nothing is read during a
long step, and that pings need connections of their own. The real worker took 61 µs a step with 3
workers and 209 µs with 8, at a load of about 40.

It follows that the state machine must stop after each step of the engine. Otherwise the slowest
worker, which finds everyone's frames already waiting, would compute its next step before it had sent
the last, while all the others waited for exactly those frames.

What is left is the kernel. With 8 workers and 20,000 transfers a second, 68% of the engine thread's
samples were there, most of them in the scheduler and its locks. Waiting on one socket at a time
would save wake-ups, but not on the path of the last frame, and a worker that is not reading can miss
a broken link. I did not build it. Fewer steps are worth more.

## Lost frames

A broken connection could ask for a new view, but that costs a rollback and a replay. Since a step is
a barrier, no peer can lack more than the frames of the last two steps. A worker keeps those, sends
them again whenever a link comes up, and ignores what it has had. So there are no acknowledgements,
and no queue for a link that is down. TCP needs help to admit that a link is dead: after a network
cut one end may have given up while the other, with nothing to send, waits for ever. Links therefore
have keep-alives and a limit of 3 s.

## When an epoch starts

Whoever has input starts one, and the others join when its first frame arrives, so a call in a quiet
cluster waits for no tick. A deposit took 1.9 ms with 1 worker, 2.6 ms with 3 and 3.8 ms with 8, on
the embedded log. Under load epochs follow each other at once, at least 2 ms apart, and take a bounded
amount of input, an equal share from each shard. [Many machines](many-machines.md#second-round) has how
that bound came to follow the time of a step, and why workers that share a machine now share a route.

The plan was for an idle cluster to run no epochs at all. But a coordinator that hears no worker can
tell a live view from a dead one only by its cuts, so an empty epoch runs every 400 ms. With 8
workers that costs each engine thread 0.2% of a core.

# Rollback and replay

When a worker dies, its partitions exist only as of the last checkpoint, and everyone else's are
further on. A transaction spans partitions, so the lost ones cannot be replayed alone. Most of the
replay described here has since given way to [trails](trails.md), and remains for when those are lost.

## The options

Only the last was built; the others lost on argument.

- **Everyone reloads.** It is simple, but a failure then costs a load of the whole state, which is
  3 GB a worker at the size that we aim for.
- **Survivors stay where they are, and feed the replay from a record of what they sent.** They would
  have to keep every parcel since the checkpoint, and split those for the dead worker among its heirs,
  though parcels are the engine's private format. The replay would take as many steps, and a second
  failure would need the other method anyway.
- **Survivors undo in memory, and everyone replays.** Only the partitions that move are loaded. There
  is one path for a first start, a restart, a failure, several failures and a change of size.

Members of a view need no conversation about where to start. They have read the same control log up
to that view, so they have the same newest checkpoint and the same cuts after it.

## Where the time goes

Eight workers on Kafka and Ceph, 20,000 transfers a second on small state, the first commit rule, and
a 32-core machine with a load near 90 from other work. One run, as a surviving worker logged each:

| cause | rollback | load | replay | epochs |
|---|---|---|---|---|
| a worker killed | 1 ms | 93 ms | 366 ms | 54 |
| it returns | 1 ms | 0 | 814 ms | 46 |
| a worker frozen | 1 ms | 244 ms | 328 ms | 22 |
| it returns | 3 ms | 0 | 451 ms | 25 |
| a worker killed | 3 ms | 78 ms | 269 ms | 27 |

"Replay" includes waiting for the peer with the longest load, which for a returning worker is its
whole share. The slowest call took 0.7 s and 1.1 s around the kills, and 2.6 s around the freeze,
which has to be detected by silence. Every reply passed the checker.

Rollback is nothing, and replay is most of it. I had expected a lightly loaded cluster to replay much
faster than it first ran. It does not: epochs follow each other at once, so at almost any load the
time is filled with steps, and a replay takes the same steps. **A recovery replays for about as long
as the checkpoint is old.** The ways to shorten that are closer checkpoints (500 ms now, and not yet
tuned), or plans that let a replay skip steps. And a planned move should not replay at all, which it
still does.

I also expected to need the input since the checkpoint in memory, because a new Kafka consumer is slow
to start. Its first record came after 27 to 99 ms. Readers are opened before the load begins, and the
load took longer, so nothing is kept.

## Failures during recovery

A new view starts again from the top, but the checkpoint is the same, since none can complete during a
recovery. So partitions that have been loaded are kept, and loads in flight go on and are not asked
for twice. A worker that is left out of a view gives up everything, as it cannot know what it will own
next. The first epoch of every view takes a checkpoint, so that the next failure does not replay the
same epochs.

## What a replay checks

Each cut holds a digest of its epoch's outcomes and writes, and a hash of the application's version.
A replayed epoch's replies are sent again, since a dead worker may not have sent its own, but only if
the digest matches. Otherwise every worker stops and says why.

"Another version may start if there is nothing to replay" turned out to mean never: a checkpoint is
announced by a later cut, so there is always one to replay. The rule is therefore that another version
may replay epochs that have no input and run no function.

## When the store stalls

What rollback needs is freed only when a checkpoint is announced. Commits go on without the store
until some worker holds 1 GiB of it. That worker says so in a step, and nobody takes input until it
says otherwise; empty epochs still run, to finish checkpoints. Gateways then fill up and say `retry`.

A bound on memory is no bound on time. An independent check kept the store down for 40 s and then killed
every worker, and commits took 72 s to resume on an overloaded machine: a replay of 49 s, and another
because a bad call struck before the first checkpoint. By arithmetic a healthy machine at peak could be
left with over a minute to replay. So input also stops once the unsaved epochs have taken 20 s, and after
a replay of over 5 s a view takes its checkpoint first. This refuses calls that we could have served, to
keep the promise of 30 s if a second fault comes.

# Marks instead of a step for the IDs

A purchase took five steps: route, check the IDs, run, validate, close. The second sent 130 bytes a frame, and on
separate machines it took 19 ms, as long as any other. It existed because [a repeat must not run](bugs/H23.md), and only
the owner of an ID knew a repeat.

## The designs, counted

A call crosses the network once from its gateway to a reader, in all designs. It then waits for the next epoch, which is
on average half an epoch and at worst a whole one, and passes through that epoch's steps. The table counts those steps,
each of which crosses the network and waits for the slowest machine.

| design | steps of an epoch | of a call: mean | worst | new stored bytes a call | needs |
|---|--:|--:|--:|--:|---|
| before | 5 | 7.5 | 10 | | |
| calls enter at their ID's machine, which checks them before it routes them | 4 | 6 | 8 | 0 | routing by gateways, a shard for each machine, a hop within the machine |
| the same, and the routing rides on the last step of the running epoch | 3 | 5.5 | 7 | 0 | that, and input that belongs to an epoch which has not begun |
| calls enter at their root, IDs at their owners, and the verdict rides on that step | 3 | 5.5 | 7 | 0 | the same, and each call is sent twice |
| calls enter anywhere, and both routing and verdict ride | 3 | 6.5 | 8 | 0 | two epochs' input in flight. One of the two [was tried, and lost](many-machines.md#lost-overlapping-epochs-7e60c96-removed-in-2d9d48b) |
| **marks at the root** | 4 | 6 | 8 | 5 | nothing outside the engine and the snapshots |
| **marks, and calls enter at their root's machine** | 3 | **4.5** | **6** | 5 | routing by gateways, a shard for each machine |

A riding check makes epochs shorter, but the call still passes through the step on which it rides. Only a root that
knows its repeats without asking saves that step. We chose marks for that one step in five, and for two more reasons.

- They gain their first step without any change to gateways or the log.
- They are state, so a standby has them. A new owner needs no warm-up and no extra step, however often owners change.
  The filter of fb3f8a36 took the extra step for 10,000 epochs after a load. A riding check starts each view with an empty pipeline.

We also thought of a filter of all IDs on every machine, which costs each of them 1 MB a second for ever at 250,000 calls a second,
and of sending checked calls from the ID's owner straight to the root, outside the steps. The root would then choose a call's epoch, and a cut could no longer name its input by the log's records.

## What they gain by themselves

The sale at 250,000 calls a second for 5 s, on a quiet machine of 32 cores. It had 12 workers in four groups with a hub each, two gateways, three replicas of the log with 3 ms added to each sync,
a folder as the store, and `--step-delay 5ms`. The builds took turns three times. The last three rows are one build, in which a variable chose the steps. It also had held replies, and parts of cuts.

| | steps | p50, ms | p99, ms |
|---|--:|--:|--:|
| b852ea0f | 5 | 96, 96, 92 | 144, 147, 136 |
| marks, and still the step for the IDs, as in a cluster with earlier IDs | 5 | 95, 100, 99 | 140, 152, 149 |
| **marks** | 4 | **78, 81, 81** | **117, 122, 127** |
| marks, and [calls that enter at their root's machine](three-steps.md) | 3 | 60, 63, 60 | 92, 101, 100 |

A step took about 9 ms there, so the counts above predict 14 ms for each row, and we measured 18 and 20. Shorter epochs also have less work in each step.
The second row is about 3 ms behind the first. We do not know whether marks or that build's other changes cost that.

`engine-bench count` gave 30,787 instructions for a call of the sale before, and 30,716 after. For TPC-C it gave 534,752 and 534,242. So a mark costs about what decoding the first step's messages twice did.
Instructions do not show its two cache misses, nor the work of standbys and snapshots. We did not run the Python sale, or TPC-C on a cluster.

## What marks cost

- **Bytes.** A mark takes about 5 bytes of memory on the owner and as many on the standby, 7 in the epoch's output, 5 in a snapshot and 5 in its mirror.
  An ID's memory so goes from 3.4 bytes to about 9. These figures follow from the layout, and were not measured.
- **Clusters with earlier IDs keep the step.** A stored reply has a fingerprint of its call, and not its root, so no migration can make its mark.
  Such a cluster is no slower than before, and gains the step when its last old ID expires. One ordinary ID is enough to keep it for good. The designs without marks
  would have served those clusters too, which is the best argument for them. Old IDs never grow, so readers could hold a filter of them. We did not build that.
- **A reused ID runs in vain each time that it is sent,** if its call has another root. That is no worse than a call with a new ID, but it is worse than before: [a check](short-path-check.md#what-costs-only-time) made such a call crash and stall workers. The same holds for a repeat after an upgrade that gave its type's name to another type.

## Can the step for old IDs end?

Not without a new mechanism. A repeat must not run, its root cannot be found from its stored reply, and so whoever lets a call run must know that its ID is not an old one.

| option | |
|---|---|
| Take the step only for calls whose IDs could be old | An ID that expires later than every old one is new for sure. But our clients make random IDs that never expire, so it would help few clusters. |
| Mark an old ID's root when its repeat comes | That repeat would have run by then. |
| End the step some days after the upgrade | A later repeat would run in vain, as a reused ID does. That is [K36](bugs/H23.md) again. |
| A filter of all old IDs at each reader | Sound, since a call that it matches can be held back for an epoch like one with a chance mark. At one false match in 1,000 it takes 1.8 bytes an ID, or 180 MB for 100M, in every worker that may become a reader. Partitions do not tell old IDs from new in memory, so it must also be stored, backed up and kept through handovers. |

We built none. The filter is the one to build if such clusters matter. They are no slower than they were.

## How they are kept

- **Every bit of a mark is in memory.** The table of IDs drops the bits that its size implies, and has a fixed size, since IDs spread evenly. One hot root gets all marks.
  With that table, 100M calls to one floor would have made 0.6% of new calls wait an epoch, and each insertion copy 90 kB. The marks' table grows by one bucket at a time, and a chance match needs all 40 bits.
- **A snapshot has lists, not an entry for each mark.** Compaction would otherwise sort and compress every mark again in each merge.
- **Each partition records once which of its IDs are older than marks,** just before its first new reply. So the record travels with outputs, snapshots and backups, and an idle partition writes nothing.

## Wrong guesses

- I first marked a call when it was deferred too, so that its repeat would not run meanwhile. A test that we already had failed: a call that is deferred and then shed kept its mark, and its
  next attempt waited an epoch. Worse, that attempt was admitted before it had ever run, which is how a poisonous call [once escaped screening](bugs/H23.md#what-came-before).
  Now only finished calls have marks. An unfinished one is in the same epoch as its repeat, and if it is in the serial lane, its root is told. That also made the record of old IDs simpler, since it can ignore deferred calls.
- I expected shorter epochs to be harmless to reads. A read needs two steps for each key that it discovers, so it now sees more epochs go by, and two tests that overwrite 30 MiB in each epoch made it lose its state.
  Their epochs now have a repeat, which gives them three steps again. Real epochs write less when they are shorter.
- The simulator's audit of purges took a list of marks for deleted data, after those marks had been saved again in other lists. It now compares them one by one.

## Tests

`crates/engine/tests/repeats.rs` counts runs and steps, also after loading a snapshot without marks. The simulator now fails if a member of the newest view runs a call whose final reply has left,
unless its ID was also sent to another root. `xtask/src/mutants/bugs/repeats.rs` has twelve planted bugs.

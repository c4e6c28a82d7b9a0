# Placing entities together, and the mix in overload

## The problem

TPC-C gained nothing from [predictions](predictions.md). A prediction helps where a row rarely changes, and a NewOrder uses ten stocks and a customer that change with every use.
They lay on ten workers, so each call was deferred for copies, and nearly all ended in the serial lane, after four runs. Yet nine calls in ten touch one warehouse only.

## Options

| option | |
|---|---|
| Learn the groups, and move entities | Not built. It needs a directory of every entity, at every gateway |
| A function from key to group | Not built. No upgrade could tell whether it had changed, and loading a snapshot would run the application |
| A table of the declared types, beside the secret | Not built. Every reader of a snapshot would need the right table, or would silently look in the wrong place |
| **A separator, written into each stored key** | Built. Two bytes an entity. The key alone gives its hash, and the hash alone its partition |

So gateways, reads, timers, events, standbys and the test kit needed no change. The check of stored data already sees every key when another version takes over, by whatever way, and now also compares the mark.
An export by another version selects keys by their beginning and would just find none, so checkpoints record the separator too.

The prefix gives 16 bits of the hash. With all 32 that choose a partition, a group's entities would have crowded into a few slots of each page, which uses the bits just below those 16.
The price is that with 1,000 partitions 1.5% of groups straddle two. Entities of one group also differ in only 48 bits of their hash, from which a transaction's random numbers are drawn.

Moving stored entities was not built. They would have to change partitions together with their timers, and in order with their unpublished events.

## Results

From `engine-bench`, with 10 warehouses on 8 workers. The last three columns are for 500 calls an epoch.

| | instructions a call | runs | epochs | serial lane |
|---|--:|--:|--:|--:|
| spread | 895,321 | 4.18 | 2.34 | nearly all |
| placed | 535,184 | 1.95 | 1.48 | 2.3% |

These are p99s in ms, or the share of NewOrders refused, by [the example's method](../examples/tpcc/README.md#measured). The second of three runs had a busy host.

| warehouses | offered a second | spread | placed | placed, with three times the work in an epoch |
|--:|--:|---|---|---|
| 100 | 10,000 | 66, 25%, 98 | 25, 42%, 27 | |
| 100 | 20,000 | 1%, 83%, 22% | 55, 66%, 106 | |
| 100 | 30,000 | 52%, 93%, 50% | 125, 83%, 104 | 90, 100 |
| 100 | 50,000 | | 592, 89%, 1,025 | 194, 11% |
| 1 | 5,000 | 38 | 16, 31, 33 | |
| 1 | 10,000 | 52% | 8%, 47%, 22% | |

So placement about triples the rate without refusals. A call still takes two runs. We believe that this is because items are on other workers, and a NewOrder is deferred if its worker lacks any of its ten, but we have not counted it.
The profile is flat: copying is 7.5%, and no function of ours has 2%. With one warehouse, one worker runs everything.

Larger epochs may gain a little at the same rate, but refused calls in one run of two, as [before](tpcc.md#a-larger-allowance). The rule for an epoch's size is unchanged.

## An independent check

Both findings came from reading the code. Neither was seen to do harm on a cluster.

- **A type with nothing but unpublished events could change its placement.** An entity's events are in order because they pass through one partition's outbox, and an upgrade does not wait for those to empty.
  Its next events would have gone through another worker, and could have appeared first. The check of stored data now reads the outboxes too, and refuses such a change.
  Waiting for empty outboxes was not built, since a blocked topic would then hold up every upgrade, and a restart cannot wait.
- **A footprint told entities apart by their hash alone.** With 48 bits, two entities of a large group may well share one. A deferred call that came to the second after the first would never have fetched it. Keys are now compared.

What held, by reading: a timer's target and an action's starter are stored as a type and a key, so they follow any placement. Deferred calls finish before another version starts, and no backup has them.
Calls in the log have names only, and a gateway's routing of reads is a hint. The index of timers allows for equal hashes. A page's index uses none of the shared bits.
Odd keys, such as the separator alone, `ÿ` and 1 KiB, came back whole from replies, events and an export on 7 partitions, and after a restart.

Two entities with the same hash still draw the same random numbers in one transaction. That takes about 2^48 pairs of one group, each of which draws in the same transaction.

## The mix in overload: tried, and not kept

Functions get equal parts of the time, so the dearest is refused first. That is also what keeps a flood from hurting others, and only the past can tell a flood from a rise of all calls.
Commit 06e04fc3 learns each function's part of the time while no call waits, and uses those parts as weights while calls are shed. A rare or new function gets an eighth of the largest weight.

- In the gateways' test bed, two functions that cost 4 and 1 were each offered 120,000 calls. It served 47,000 and 80,000, where equal parts would be 37,500 and 120,000, and the true mix 60,000 each. We have not found the rest.
  Keeping the weights for as long as gateways throttle changed nothing. All the tests of floods passed.
- On a real cluster, with TPC-C at 100,000 a second, it refused 62% of NewOrders and 1% of Payments. We think that Payments need less than the least weight.

So it does not keep the mix, and it weakens the promise that a function which needs less than an equal part loses nothing. The benchmark instead gives no rate for a run with refusals.

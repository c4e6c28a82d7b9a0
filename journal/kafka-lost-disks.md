# A Kafka node that comes back with an empty or old disk

A node must come back from the same command line whatever became of its folder, and one replica's
disk may be lost on top of any number of crashes.

## New cluster, or new disk?

Formatting a wiped node as a founder again lost the topic and crashed the other two. The folder
cannot say which case it is in, and a marker kept beside it would be lost with the machine. So the
peers say. Empty nodes announce themselves, and found a cluster only when all three are empty at
once. Otherwise the node waits until both peers serve, and joins under a new directory ID. Kafka's
own `controller.quorum.auto.join.enable` then swaps it for its old self among the voters. Wiping all
three in turn under appends loses nothing.

That test later hung once. The new node was in sync for every partition less than a second after it
started, before it had its vote, and the test took that for healed and killed the controllers' leader.
One voter of three was left, which no protocol survives. So "caught up" now includes the vote, in the
tests and in `chaos`. We could hide the second by starting a wiped node as a controller alone until it
votes, but that costs another start of the JVM, and so lengthens the time with two copies.

## Kafka elects the old disk

We expected `unclean.leader.election.enable=false` to cover the rest. It does not. The test restored
one node's folder from a copy and killed all three, and an acknowledged offset came back holding
another record. Kafka assumes that a crash loses unsynced data, so once every in-sync replica has
crashed it trusts none, falls back on the last known leader without comparing logs, and has the
others cut theirs to match. We found no setting that turns this off.

Considered, not built:

- Mark every crash as a clean shutdown, since we sync every record. That also skips Kafka's repair
  of a torn tail.
- Recognise a copied folder by its inode numbers. That misses a disk snapshot, and misfires when a
  whole cluster is moved.

What we do: before starting, launchers compare how many records they hold, and the one with the
fewest goes last. Every acknowledged record was on two disks, so the other two have them all between
them, and holding any one node back is always safe. Once they serve, it asks both for the end of each
leaderless partition, and has the longer one elected, unless its own is longer still. In a run by
hand, all nine partitions were waiting for the wiped node, and were handed over in about a second.

## What it costs, and what is left

- After a crash of all three, the last node starts one JVM start (about 7 s on a busy machine) after
  the others, and partitions of which it has the most wait for it.
- After such a crash, all three must be started, even if one is empty. Two cannot prove that neither
  is old, so the lesser waits, and says why.
- A node that was down for long can have less than an old disk. If the third crashes then too, the
  old disk is not last, and Kafka may lose records. A running reader stops with an error if it sees
  the log shrink.
- An old disk keeps its vote among the controllers. It catches up at once when both peers serve, but
  with one peer dead it votes with what it has.
- This protects only nodes started by our launcher. A user's own Kafka has the same weakness.

# B400: a simulated backlog took over 30 s to end

**Found** by seed 11040073 of the simulator's `--parts`, one of [20,000 new seeds](../last-promise-check.md#the-simulator-and-chaos).

**Seen.** The faults ended after 13.2 s, and the clients had all their replies only after about 49 s. Commits had resumed at 9.1 s, and never paused for longer than 0.63 s from then on. Nothing was wrong or lost.

The run has one unconfirmed epoch, a log that takes 25 ms, and epochs and reads ahead of the least size. So it makes about seven epochs a second.
In its last 45 s the workers answered `overloaded` 204,000 times, and committed or aborted about 29,000 attempts, repeats included.

**Cause.** Not established. It looks like [the collapse of a peak](../whole-sale.md#what-stands-in-the-way-now), in which repeated calls take the room of new ones, and unlike that it can be repeated exactly.

**Still open.** `epochwright-sim trace 11040073 --parts` shows it.

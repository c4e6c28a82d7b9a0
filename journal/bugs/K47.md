# K47: a very slow conversion, or a huge note of an index

**Found** by reading, as limits of [H56](H56.md) and in [a check of indexes](../indexes-and-jobs-check.md).

**Still open.** A conversion that takes over 18 s for one entry looks like a stalled worker. An entity whose note passes 16 MiB would stop its index's build, since the note has a copy of each value that is converted.
Neither has been reproduced, no fix was tried, and there is no test.

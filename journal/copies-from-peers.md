# New copies from peers

**Nothing here is built.** A new copy still comes from the store. This entry has what we measured first, and the design that follows from it.

## The problem

On VMs with Ceph, stopping 48 of 96 workers under the sale took 140 s, with 37M entities. The aim is 20 s, and no refused call. We have no logs of that run, so its cause is still unknown.

## One run on one machine

Twelve pretended machines had two workers each. The sale ran at 50,000 calls a second, and the store was a folder of 411 MB in the end. They shared 12 cores with other work, at a load average of 77. The check passed.

| | took | copies loaded | the copies that the result needs | plans |
|---|--:|--:|--:|--:|
| 24 workers to 12 | 4.7 s | 1,044 | 2,048, some of them held already | 1 |
| 12 to 24 | 5.1 s | 3,154 | 3,072, likewise | 3 |

- **That does not reproduce the 140 s,** and the store was not what these moves waited for. Two members whose logs we read had their loads within a second.
- **The growth was planned three times,** as its newcomers were accepted or dropped out. That is [K66](bugs/K66.md). The later plans cost 789 more loads. Copies from peers would not mend it.
- **50,376 calls were refused,** and the longest gap was 1.4 s. The slowest calls waited for an epoch. Two handovers came during the first loads, and one heir's recovery took 215 ms each time, against 6 without loads.
  So the workers probably lacked CPU time. Loads are paced by the bytes that each worker reads, and not by what its machine can spare.
- **At the present pace of 64 MB/s,** we estimate that a worker of the large run needed only a few seconds for its loads. So we suspect Ceph, which all workers read at once, or the CPUs of the noisy machines. Peers help only with the first.

## The design

A peer's copy must be that of an announced checkpoint, since a standby knows what the store lacks only from there on. And a peer cannot stop its copy while it sends it.

| the peer sends | |
|---|---|
| A standby, held at a checkpoint | Its writes wait in memory meanwhile, as they do for a load. It is no heir for that long, so one partition at a time. It needs no new format: the entries are those of a snapshot. But no code yet lists a partition's old IDs. |
| An owner's partition, in pieces | Its before-images lead back to the checkpoint, but the engine's thread would do the work. |
| The store's objects, from a cache | Simple, but only the keeper has seen them, and it does not keep them. |

The first looks best. The receiver would keep today's path, with another source for `Effect::Load` and the store behind it.

**Before building it,** repeat the large run with the workers' and coordinators' logs. Count the plans, the loads that were repeated, and Ceph's latency.

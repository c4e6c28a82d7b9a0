# The snapshot format

## The problem

A worker checkpoints about twice a second. It may own 128 partitions of a few megabytes, or 11 of
300 MB. When it dies, several survivors each load some of them while commits wait. Ceph takes about
1,900 small PUTs a second, so an object for each of 1,024 partitions is out of the question. And an
evicted worker may go on writing and deleting for minutes.

## What is stored

    v000007-w002-e000000000812.checkpoint    segments, then the manifest
    v000007-w002-j00000031-0004.merged       segments

A partition is a map of bytes. Each kind of key (rows, large fields, pending transactions, replies)
has its own stack of sorted segments. A segment is checksummed blocks of 16 KB and an index of them;
a large field has a block to itself.

These choices came from reasoning. Their alternatives were not built.

- **A whole manifest in every checkpoint**, not a chain of differences. A reader needs one GET for
  each former owner, and clean-up needs no history. It costs about 14 bytes a segment, which is
  small only while compaction keeps up: with compaction off, the 30 MB run in
  [compaction.md](compaction.md) had spent about half of all its writes on manifests by the end.
- **A stack for each kind**, not mixed segments. Merging balances then never copies the profiles
  beside them, and replies, which are never overwritten, are never merged to find garbage.
- **Checksums cover the object's name and the block's offset.** With ranged reads, a sound block
  from the wrong object is as bad as a damaged one.
- **Slices.** Loading and compaction both cut a big stack into key ranges (16 and 4 MB), by its indexes.
  One piece of code bounds the memory of both, and lets a load merge one slice while it fetches the
  next. A merge's output is a *run* of segments, one to an object, so no multipart upload is needed.

The index can find one field or one reply with one ranged GET. Replies are found that way, and a load
reads only a block of their IDs' hashes: see [replies.md](replies.md).

## Compression

At first there was none: most of Larkspur's bytes are profiles, which do not compress, and entries
were read in place. That overlooked what a sale writes, which is rows and replies. They came to about
180 bytes a request, so twenty minutes of sale would have taken 90 GB in three replicas. Now each block
of small entries is compressed, at first with LZ4, and large fields are left alone. One sale of 3.5M requests,
on two workers and a folder:

| | checkpoints | read by compaction | left in the store | workers' processor time |
|---|--:|--:|--:|--:|
| plain | 515 MB | 869 MB | 653 MB | 32 s |
| LZ4, two runs | 185, 183 MB | 273, 263 MB | 166, 190 MB | 34, 26 s |

The machine's load was over 200, so the last column shows only that the cost is not large. The first
LZ4 run also fell 40 s behind, while compilers ran beside it; we did not find out why, and the second
had a p99 of 80 ms. zstd has since [replaced LZ4](store-and-latency.md#fewer-bytes).

## Reading in few requests

Segments that lie within 256 KB of each other in an object share a GET. The case that matters is a
survivor loading every seventh of a dead worker's 128 partitions. On Ceph, at four moments in the
first two minutes of a sale (20 to 70 MB to load):

| widest gap | GETs | load |
|---|---|---|
| 256 KB | 173, 241, 285, 250 | 98, 232, 189, 166 ms |
| 1 MB | 51, 75, 122, 132 | 171, 292, 295, 185 ms |

We expected fewer requests to win. They did not, probably because the gaps are other survivors'
partitions, so most of the extra bytes are thrown away. The machine was badly overloaded (a load of
85 to 130 on 32 cores) and the runs were minutes apart, so this shows only that there was no clear
gain. We kept the setting that reads less.

A 300 MB partition loaded from Ceph in 366 ms on the same busy machine. Small entries are slower, at
403 ms for a 71 MB partition, because one partition is built on one thread.

## The stores

The crate has its own trait of four methods, so that a simulated store is a page of code. The real
ones use `object_store`, with three surprises:

- Its folder store does not sync unless asked to. With `with_fsync`, `strace` shows a sync of the
  file, the rename, and a sync of the folder. We have not cut power under it.
- A crash in such a PUT leaves a file that listings hide, so clean-up would never see it. Opening
  the folder removes those that are over ten minutes old.
- A range past the end of a truncated object fails with the same kind of error as an outage, which
  the caller would retry for ever. After a failed GET we therefore ask for the object's size.

With several S3 gateways, a request that is 250 ms late (more for big ones) is also sent to the
next, and the first answer counts. A short timeout would instead make a slow store look like a dead
one. A gateway that failed or was overtaken is avoided for 10 s. The conformance suite passes on
Ceph with one gateway frozen and another killed.

## Damage

A test flips a bit in every byte of every object of a small store, cuts each object at every length,
swaps objects and deletes them. Each load either gives the right state, because it did not need
those bytes, or fails with that object's name. The crate does not fall back to an older checkpoint
by itself: neighbouring checkpoints share nearly all their objects, so it would seldom help.

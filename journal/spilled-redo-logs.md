# Spilling redo logs: losing every worker while the store is down

## The problem

While the store is down, commits go on until the unsaved epochs have run for 20 s. If all workers were then lost, those epochs
had to be replayed, and commits resumed after 32 to 40 s. The promise is 30 s. A [second backup](trails.md#the-store-down-for-a-minute-and-then-two-workers-lost)
of each redo log had covered only the loss of two workers.

## Why a replay is slow

We guessed that it waited for input or cuts, and was slower than the first run. It is not. Eight workers replayed 20 s of epochs
in 20.2 s, and the 26.4 s that we had seen came from six workers doing the work of eight. In a profile of 3 s the engine threads had 83% of the
samples and the Kafka clients under 1%. The largest item was the kernel clearing new pages, at 12%, and no function of ours had over 2.1%.
A replay simply does the same work in the same steps, so there was no factor of several to gain.

## The options

| | |
|---|---|
| A quicker replay | Not built. Each epoch has its own time, seed and digest, so epochs cannot be merged, and the profile is flat. |
| A lower bound on unsaved time, or one from a measured replay | Not built. A busy cluster's epochs fill all its time, so riding out 20 s of outage means 20 s of replay. |
| More backups | Not built. No number of them survives the loss of all workers. |
| Redo logs on the workers' disks | Not built. A replaced machine has an empty disk. |
| A topic for redo logs | Not built. It needs its own creation, checks and trimming, in both kinds of log. |
| **Append long redo logs to the input shards** | Built, in place of the second backup (which 82437c8 still has). |

The log is up whenever anything commits. Once a worker's epochs since the checkpoint have taken 2 s, it appends its redo log to one shard,
from the start, one record at a time. Readers of input skip those records, and they are trimmed with the input. If a recovery has neither
the author nor its backup, that shard's reader supplies what it finds there. The digests check it like any other redo, and the rest is replayed.

Our first version read a shard only up to the last cut's end. The scenario `long_trails` showed that a shard without calls then yields nothing.

## Measured

`chaos --replicated --workers 8 --rate 250k --fans 300k --fault store-down-then-all-workers --hold 10s`, and the same with `two` for `all`.
The store is down for 60 s, and is started as the workers are lost. Compilers and tests kept the 32-core VM at a load of 45 to 130. Times are in seconds.

| lost | | Ceph starts | load, and replay or redo | until a new call commits | in all |
|---|---|--:|--:|--:|--:|
| all eight | replay (f5eb472) | 5.4 | 20.6 | 5.7 | **31.7** |
| all eight | spilled | 6.5 | 2.3 | 5.4 | **14.2** |
| all eight | spilled, again | 5.4 | 2.5 | 7.2 | **15.1** |
| two | second backup, on a quiet machine | 7.1 | 4.0 | 7.7 | 18.8 |
| two | spilled | 5.3 | 2.5 | 7.5 | **15.3** |

Retries cost nothing: the view came within 0.1 s of the first write that the store took. Of the last column but one, the checkpoint of the whole
outage takes 1.5 s. We take the rest for the calls that gateways had appended meanwhile, and for the clients' retries, but did not trace it.

## What it costs, and what is left

- The log takes every write once more while checkpoints are over 2 s late. `store-down` still had no pause: its longest gap was 283 ms, at a load of 100 to 140.
  That overloaded a log with less room, so spills now [give way to late calls](bytes-as-work.md#the-outage).
- A recovery without an author and its backup opens one more reader first, also when nothing was spilled.
- A redo log still ends at 256 MiB, or at an epoch that wrote over 8 MiB on one worker. Later epochs are replayed, and so are those of later
  views, if the store took no checkpoint in between.
- `chaos` called the first row's promise kept, because it counts from the end of `--hold` when a fault is not survivable. Read `resumed` instead.

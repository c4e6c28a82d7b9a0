# Two bad machines in a team, and a third that could not rejoin

Both showed in a whole sale with commit 2660dcc3, on 96 workers with 300 GB. One machine of a team went silent at second 203, and was restarted with empty memory at 214.

## Handovers that cannot help

**Known from the logs.** The hosts of the team's other two machines each took 3 to 5 cores of eight. They handed over to each other about 55 times in 36 s, and 1.1M calls were refused.
Many proposals name about 54 ms, which counts as a stop and skips the quiet time. But about as many name 16 to 38 ms, and came after that time. So our first guess, that stops are the cause, explains only half.

**From the code.** A machine that stands by has prompt pings again. What it showed as an owner counts for at most six usual round trips, or about 15 ms. So each looked better than the other as soon as it had nothing to do.

| option | |
|---|---|
| Ask a longer silence, or keep the quiet time for stops | Not built. It would leave the other half. |
| Remember all of an owner's lateness | Not built. One pause would keep a good machine out for many seconds. |
| A longer quiet time after each handover | Not built. It would delay the other teams too, and a prompt third machine. |
| **An heir that fails its turn rests** | Chosen. |

An heir has failed if it is replaced for lateness within 2 s, under load. For 12 s it then counts as 125 ms late, so it takes over only after a silence of about 160 ms, or when the owner would otherwise be evicted.
Two bad machines so make two handovers in 12 s. All coordinators read that from the log. Idle clusters are as before.

It has two costs. A machine that recovers just after a failed turn stays out for up to 12 s. And a frozen owner whose heirs all rest stops commits for up to 160 ms, instead of 60.

In the coordinators' test with such a pair, 20 s had 40 handovers before, and have at most four. Three new tests fail without the rest.
A fourth fails if an eviction does not end it: on quiet machines the frozen owner was then evicted before its heir could take over.

**Such a team still gets no copy on another team's machine,** so its epochs stay long. That machine would hold twice its share, and the workers already used about half of their memory. Here the team's own third machine had its copies 42 s after its restart, and should have been the remedy.

## The rejoin

| second | known from the logs |
|--:|---|
| 217 | The move is planned. **That one plan lasts through 43 handovers.** Its repeat every second, with the next view's number, is as designed. |
| 217 to 240 | The two sources keep swapping roles, and most requests for copies bring none. Of the first 171 partitions asked for, 42 come. |
| 256 | The eight newcomers have all their 256 copies, 860 MB. None asks for another until the plan changes. |
| 302 | The plan changes for the first time, 45 s after the last copy. That is when a newcomer counts as stuck. |
| 322 to 447 | It changes dozens of times. The store often answers late or with SlowDown. One member is evicted for that at 380. |
| 527 | That member rejoins, without the newcomers. |
| 585 | The next plan changes too, 46 s after the last copy of the newcomer that we followed. |

So neither handovers nor the copies' limits starved the move. Handovers delayed the copies by about 25 s.

The zone that came back at second 653 saw its plan change over thirty times in 35 s. We infer that the restarted workers were still listing the store. A later run bore that out: it logged 66 to 78 s for that, with 53,000 objects.
But the store was slow mostly because of our own requests.

## What the checkpoints waited for

With no fault, the median part was stored in 0.1 to 2 s, and the slowest tenth in 12 to 27 s. The S3 gateways sent about 200 MB/s, while checkpoints and merges took 35. No clean-up ended in eighteen minutes.

Ceph enters each write and delete in one shard of the bucket's index, and each page of a listing reads all shards. In a later stall, one shard on a noisy machine had 250 operations waiting, and the machines with the data were 90% idle.
A request that we cancel stays in that queue. These all added to it, or to the gateways' work:

| our requests | before | now |
|---|---|---|
| A late write or delete of up to 4 MB | A copy for each of 12 gateways, and the same again every 10 s. That is up to 36 requests in 25 s. | One copy, and one more every 10 s. More go only while a gateway misses pings. Deletes and pages get no first copy. |
| A probe | It read a missing name, and a denial is confirmed by every gateway. That is 2,300 requests a second. | 190. |
| Small tests | A member that stood by took its lack of epochs for a stall, and wrote one every second. So did all members during a late checkpoint, each to its one name. | None without cause, and one in 4 s once its part is saved. A name that fails is left. |
| Clean-ups | Each handover let the same worker begin another beside the last. | One at a time in each process. |
| Deletes | 32 were always open, so all ended up at the slowest shard. | Batches of 32. |
| Looks for worker 0's first part | Four a second by every member, each through every gateway. | They slow down to one. |

We did not build a rest between listings. One listing has only one request open, and a later audit would hold back the log's trims.
A ping before the first copy of a write would save that copy too. But a gateway that hangs only on writes would then delay every checkpoint.

## The listing

A new process lists the store to see that the log is no older, and is not prepared until then.

| option | |
|---|---|
| Join without the listing, if the log shows live cuts | Not built. That is no proof that the members use the same store. |
| Join while it goes on | Not built. The worker would write to a store that it has not checked. |
| List only from the log's home view on | Not built. A restored cluster's objects can have lower views, and an old log would miss them. |
| Skip the rest of each view before the home view (8bb461a4) | Replaced. A quick restart, a cold start and a growth all meet the view that has the objects. It also skipped behind any one checkpoint, which could be a view's oldest. |
| Skip the mirrors, and each view behind one worker's checkpoints | Replaced. It missed a checkpoint whose object that worker had lost ([L510](bugs/L510.md)). |
| **Skip each view behind one worker's checkpoints, also among the mirrors** | Chosen. |

Every worker has a part of each announced checkpoint. So the skim misses only a checkpoint that some workers have yet to store, which loses no more than the moment before that was taken.
It takes about two pages for each large view. A service that lists in no order, or ignores `start-after`, is listed whole. So is the store of a worker with `--store-limit`, which needs the size.
Ceph follows `start-after`, also under a prefix. Its pages can be short: ours had 936 names.

**Neither skip ran in a worker at first.** A wrapper that had come at the same time did not pass it on, and the trait's default lists everything. All tests passed, and we took 22 to 29 s on 300 GB for a few slow pages. The test now has a worker's wrappers.

## Three rules that took a slow store for a worker's fault

- **The eviction at second 380.** That worker had passed two large tests. Then its probes met `SlowDown`, and a suspect whose probes fail needed no test. They must now fail for 3 s, and a pass stands. A worker that has really lost the store still goes for its probes.
- **All 87 others became owners 5 s later,** and again after the next home view. The eviction itself had kept the owners. But worker 0's first part took 9 s, and a member that missed it for 1 s asked for its share, since it might have another store. The logs do not name the member's reason, but that one fits.
  The coordinators now wait until worker 0 has stored that part, and 4 s more. A move also keeps the owners if some partitions change their team.
- **Each newcomer that failed its probes for 1.5 s changed the plan,** and came back 5 s later. It now stays for 12 s, if members have lately missed probes too. The logs do not say why a newcomer dropped out, so this cause is inferred.

## Measured

Eighteen workers on nine pretend machines in three zones ran 3,000 calls a second, on one busy machine. One pretend machine was stopped half of the time, so six workers were owners.
The S3 was a model with 12 gateways, 200 names a page and 11 shards, of which one took 200 ms for each operation. Each column is one run, and all passed the sale's check.

| | before | fewer copies, probes and tests, and the three rules | and batches of deletes, no copies for them, and tests that leave a slow name | and the skim, with 20,000 more objects |
|---|--:|--:|--:|--:|
| probes a second | 430 | 36 | 36 | 36 |
| longest gap between checkpoints in the first 45 s | 26 s | 11 s | 9 s | 8 s |
| longest gap later | over 178 s | 36 s | 8 s | 9 s |
| the slow shard's queue at the end | 455 s | 35 s | 14 s | 1 s |
| a restarted worker rejoins | not in 70 s | not in 70 s | 16 s | 14 s |
| a restarted machine | not in 70 s | not in 70 s | 17 s | 25 s |
| a zone that was frozen for 12 s | not in 70 s | not in 70 s | 3 s | 4 s |

Faults that did not heal added up in the first two runs, whose load ended before the last fault. We did not measure each change by itself.

On 96 workers with 300 GB, the third column's build had a rehearsal of 270 s. A machine rejoined after 62 s and a zone after 25 s, and four slow machines of the store caused no eviction. Parts took 2 to 16 s meanwhile.
Two of that machine's workers listed for 106 s, and so joined later. That build still listed everything.

The rests ran on the same eighteen workers, with one machine of a team dead and the others stopped for 45% of the time. They made two handovers in 12 s. But there were ten in the first 3 s of the load, before that counted as heavy.

## What is left

- A checkpoint still waits for the slowest of 192 objects, and so for the slowest shard of the index.
- A newcomer that is stuck holds up the others of its move for 45 s. They then copy their partitions again, since the new plan deals them differently.
- A zone's return once made all members owners, after the load had ended. We suspect a keeper's copy that had not been fed since its freeze.
- The simulator's store lists everything, and has no gateways. So only the client's own tests cover the skim and the copies. No test counts the clean-ups, and none of these changes has a planted bug.

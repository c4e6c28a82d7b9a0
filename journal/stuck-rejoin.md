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

**We infer that the newcomers were still listing the store.** A new process lists all of it once, to see that the log is no older, and is not prepared until then. The scenario `newcomer_lists_the_store` shows that.
The only other reason not to be prepared is a replica that is missing or behind, and they asked for none. The evicted member had listed long before, and did get back. But nothing logged a listing's end, and we do not know how many objects the store had. [An earlier sale](whole-sale.md) had 67,000.

The later changes of plan look like consequences. A plan goes around newcomers that seem stuck, and drops one whose probes of the store fail for 1.5 s. Members copied another 4 GB between seconds 320 and 550, part of it for the eviction. That is unchanged.

| option | |
|---|---|
| Join without the listing, if the log shows live cuts | Not built. That is no proof that the members use the same store. |
| Join while it goes on | Not built. The worker would write to a store that it has not checked. |
| List only from the log's home view on | Not built. A restored cluster's objects can have lower views, and an old log would miss them. |
| **Skip the rest of each older view** | Chosen. |

A log that has a view has all cuts of the earlier ones. So once a page ends in an earlier view and shows one of its checkpoints, the next page begins behind that view. A restored history still shows by that checkpoint's epoch.
A restarted worker was evicted, so its home view is young and has few objects. In the test, ten pages or fewer replace over 400. A service that lists in no order, or ignores `start-after`, is listed whole.

**Some workers still list everything:** one that joins a long-lived home view, as in growth, and one with `--store-limit`, which needs the size. Each worker now logs how long it took.

## What is untested

- The coordinators' tests, the snapshots' tests and the simulator's 44 quick ones pass unchanged. Of the simulator's slow tests, one was stopped unfinished after 110 s. The others and those with real processes have not run, and the worker's part has only been compiled.
- Neither change has run on virtual machines, and `start-after` has run against no real Ceph or S3.
- The simulator's store lists everything, so it does not test the skips. Neither change has a planted bug.

In the next sale, look for `listed the store` in the restarted workers' logs. If that comes early and they still do not join, the inference was wrong.

# A store that is too busy

## The problem

While 300 GB were loaded on 96 workers on separate machines, the store collapsed three times, for 55 to 220 s. The first time, all workers stored 70 MB at once. Both of our reactions to a late save added load:

- A late upload was copied to one more of the store's gateways after each hedge delay, which is 4.6 s for that size. The delay adapts to slow answers, but in a burst there are none yet.
- Once one [large test](bugs/H2.md) had failed, all other members made one. The logs show 1,008 tests, 906 of them of 32 MiB, and up to about 80 at once. 942 failed.

The rule now is that lateness alone never multiplies large requests. It took two mechanisms, because the store's client knows nothing of other workers, and a coordinator nothing of gateways.

## Copies

A request of over 4 MB is copied only if its gateway leaves a ping unanswered for 1 s after another gateway has answered a later one. A ping reads a name that does not exist.
A busy store is slow through every gateway, so it gets no copy. A gateway may also hang only on large requests, so one copy still goes after 16 hedge delays, the next after 32 more, and so on.

`a_store_of_limited_bandwidth_gets_each_large_object_once` has 96 real clients with 12 gateways, on a paused clock. Each sends 70 MB, and open uploads share the bandwidth equally. Each cell has the uploads begun, and the time until all clients were done.

| MB/s | at best | a copy for each delay | delays that grow with the square of the copies (693d5d11) | a copy only on silence |
|---|---|---|---|---|
| 1,000 | 6 s | 192, 8 s | 192, 8 s | 96, 6 s |
| 500 | 13 s | 960, 45 s | 192, 22 s | 96, 13 s |
| 250, and pings take 3 s | 26 s | 1,152, 206 s | 384, 62 s | 96, 26 s |
| 120 | 56 s | 18,432, not done in an hour | 480, 191 s | 96, 56 s |
| 50 | 134 s | 18,432, not done in an hour | 768, 704 s | 192, 194 s |

We first meant to use a budget of bytes that successes refill, and dropped it on paper. It must hold one whole object, or a frozen gateway blocks that object. After a calm time every worker's budget is full, so a burst still doubles.

## Tests

At most eight tests of full size are open or have failed in the last 100 s. They go to as many machines as possible, and to the members that failed least recently, those with saved parts first.
[Suspects that test themselves](same-object.md) share 32 MiB. In the coordinators' rig, with 32 workers and parts of 70 MB:

| MiB of tests | without the budget | with it |
|---|---|---|
| every test fails, for 55 s | 992 | 256 |
| the uploads of 16 workers hang, and they go together | 544 | 64 |

Suspects shared 256 MiB at first. Then we learned that a fourth collapse, before any budget, had evicted 15 healthy workers, and that each new view began the checkpoint again. Our reading of the workers' logs is that one peer passed, and the suspects then all failed tests that competed with each other.
One pass shows room for only one test. No test here reproduces those evictions.

Smaller tests by all members would be simpler. But a slow store passes them, and a pass convicts the late worker. A suspect's own pass only acquits, so its test may shrink.
Eight at a time with no pause would reach all 96 within a minute, and save nothing.

## A zone in which only large uploads hang

With 32 suspects, each test has 1 MiB. If only larger uploads hung, all of them passed, and no checkpoint ever completed.

| option | |
|---|---|
| Evict suspects of one zone on a guess, like those of one machine. | Not built. If the fault begins in mid-checkpoint, only part of the zone is late, and the rest would need a second guess. |
| Every suspect tries the full size in turn. | Not built. For 32 that takes over three minutes. |
| One suspect of each machine tries it, in turn, and one pass clears them all. | An independent check found the flaw. The only pass by a healthy member was old, so a store that became busy after it would lose every late machine. |
| **The same, and after each failure another healthy member must pass.** | Chosen. Failures and passes alternate, which a busy store is unlikely to do. |

In the rig, a zone of four machines with parts of 70 MB goes in one view within 45 s, after 320 MiB of tests. It needs one healthy member more than there are such machines. We have not tried it on a real store.

## What it costs, and what is left

- A frozen gateway delays a large request by 1.25 s more, and by that again for each frozen one that is pinged first. Small requests are hedged as before, and usually find such a gateway first.
- A gateway that answers pings and hangs on large requests holds 8 MB for 12 s instead of 0.75 s, and 70 MB for 74 s. The worker may be evicted meanwhile.
- If the first eight testers all have the late worker's fault, it stays for about 100 s more for each further eight. Clusters of up to nine workers never meet that limit.
- A lone late worker still goes after one lucky pass by another.
- The budget counts what heartbeats report, among the members that may test. So it can be exceeded if coordinators disagree, or testers become suspects.
- A late checkpoint still makes the next one larger, up to 330 MB a worker in that load.
- The model's gateways are equally slow. Real ones under overload differ, so some copies will go. We have not repeated the load on separate machines.

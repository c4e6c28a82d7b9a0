# What a handover costs

## The problem

On VMs, [a handover](owners.md) paused the cuts for 44 to 232 ms, where an epoch takes 14 to 25. Clients waited about four times as long as that pause, and one handover in 30 s made the sale's p99.
And with a slow store and a handover every second, [a tenth of the repeats of old IDs](handovers-check.md) had no answer after 25 s.

## How we measured

Loopback hides round trips, and `--step-delay` delays only frames. So twelve workers, each its own machine, ran in a network namespace where a TUN device returned every packet after 2 ms, handshakes included.
The log had three replicas and 12 shards. The sale ran at 20,000 calls a second, and a patched coordinator changed one of four owners twice a second. Each worker printed when it passed each point below.
The host was shared, with a load average of about 50. So each figure is the median of 29 handovers, and differences of 3 ms or less are noise.

## Where the time went

| ms from when the median worker read the handover | before | after |
|---|--:|--:|
| the last old cut was read | -5 | -4 |
| the last owner had recovered | 6 | 7 |
| the last reader had its first record | **19** | 7 |
| the first epoch began, and ended | 18, 33 | 10, 25 |
| its share of the calls of the first two epochs | **21%** | 65% |
| from cut to cut | 50 | 42 |
| from the last old cut to the one that answers the backlog | **67** | 42 |

**The pause between cuts hid the worst part.** Every reader connected again, which takes three round trips before the first record. The first record to arrive anywhere began the first epoch, without the backlog.
That then waited for a whole epoch more. And it had been divided among the shards for the old owners, so the next two epochs needed an opening too.

## The changes

Each row has all changes but that one.

| without | the last input | first epoch ends | the backlog's answer | steps of epochs 2 and 3 |
|---|--:|--:|--:|--:|
| nothing | 6.5 | 25 | 42 | 3, 3 |
| connections that are opened ahead | 17 | 34 | 60 | 3, 3 |
| fresh clocks by the recovery's step | 7.2 | 30 | 50 | 3, 3 |
| readers that keep their records | 9.3 | 27 | 52 | 3, 3 |
| members in the order of their teams | 8.4 | 24 | 43 | 4, 4 |
| the first epoch's wait for its readers | 7.2 | 27 | 52 | 3, 3 |
| all five | 19 | 33 | 67 | 4, 4 |

The last column but one includes the log's time, which varied by 8 ms from run to run. The two before it are steadier.

- **Connections are opened ahead,** and have said only that a request will follow. A reader then takes one round trip, beside the recovery's step. It replaces the early readers of planned views, which needed to know the next view.
  Standbys could instead follow their team's shards all the time. That would triple what the log's leader sends, so we did not build it.
- **A view's first epoch had a hidden fifth step.** A worker that has sent no recent step cannot know how old its peers' clock readings are, so all read them again. The recovery's step proves the same, but was not counted.
- **A reader keeps the records since the last accepted cut,** for a next view in which it has the same shard. That matters most under a backlog, which every handover used to fetch again for every shard.
- **An heir takes its teammate's place** among the members. Before, one new machine could shift every shard to another team.
- **The first epoch waits for its readers,** for at most twice the recovery's time. Here that gained nothing by itself, since the epoch also waited for the usual gap of 2 ms. It now waits only for the readers.
- **Gateways send again at once** what has run and has no reply. A view forgets who waits for a deferred call, and those were sent again only after 50 to 70 ms. The sale defers too few to show it: under ten calls in 29 handovers.

## Reads of the store

Lookups of old IDs and fetches of large values now belong to the home view, as checkpoints do.

A reply that a search finds is right whoever owns the partition, since an ID never has another. "No reply" is right only if no call can have used the ID meanwhile. So a search is *overtaken* if its partition has had another owner,
and its caller is then asked to send the call again. We first thought that enough. But an epoch that is taken back may have shed a deferred call, and so have let a search for its ID begin. That call is back after the handover, and overtakes the search too.

Counting every search as overtaken would be simpler. But a new call whose hash matches an old ID's needs a "no", and would starve as before.

On real processes, forty old IDs behind a store that takes 400 ms now get their answers through a handover every 150 ms. Before, they had not all come after 90 s.
Of five planted bugs, 300 seeds of the simulator found three. The other two are left to a unit test.

**Heirs keep the large values that are written,** in teams and while the cache has room. A standby used to drop each at the next checkpoint, so the heir's calls waited for the store.
A value that the old owner had only fetched is still fetched again, and so are replies from before the last checkpoint. Sending those along would triple the fetches.

## What stands in the way

The aim is 60 ms for a frozen owner. Twelve machines of two workers on loopback, with `--step-delay 1ms` on the shared host, gave these medians of eight freezes. The newer build still had the gap before the first epoch.

| ms | before | after |
|---|--:|--:|
| from the freeze to the proposal | 69 | 65 |
| the append | 3 | 3 |
| until the first epoch begins | 8 | 9 |
| the first epoch, with 1,600 to 1,800 calls | 23 | 20 |
| its cut | 10 | 8 |
| from cut to cut | 111 | 98 |

**Two thirds of that pause is noticing it,** and with round trips of 4 ms that took 108 ms. On loopback the changes above gain little, since they save round trips. We did not measure again after the coordinators began to count a long silence at once.

The rest is near one append and one step, but for two things:

- **A view's first epoch has an opening.** The recovery's step could announce its terms instead. That saves one step of about ten.
- **The epochs in flight are lost.** A handover could wait behind the next cut, which would save half an epoch on average, or at most one. But it is made because that cut is late, so we did not build it.

## Wrong guesses

- **The slowest calls' time as `deferred`** was not calls that an old owner and its heir both took. A trace on VMs showed that those were the benchmark's repeats of old IDs, which wait for the store, and are not part of its p99.
- **Links between hubs are not cold,** since they follow the home view. **Heirs are not too far behind:** with their catching up, the recovery took one step. None needed the log.

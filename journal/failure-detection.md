# Finding failed and slow workers

Workers move in lockstep, so one that is dead, cut off or slow stops them all. Commits must resume
2 s after a kill and 3 s after a freeze, load and replay included. A wrong eviction cannot give a
wrong answer, since the control log fences it, but it costs everyone a rollback and a replay.

[One rule](suspicion.md) has since replaced the timeouts and backoffs described here. The reasons for each check stand, but sprints are now
shorter and more frequent.

## Witnesses, not a timeout

A timeout at the coordinator was not built, because it measures the wrong links. It misses a cut
between two workers, a coordinator that is cut off evicts everyone, and two coordinators that hear
different workers undo each other's views.

So workers ping the peers that they exchange frames with, on a thread and connections of their own,
and tell every coordinator what they hear. A coordinator evicts the ends of broken links. A worker
that talks only to its machine's hub would die unwitnessed, so two on other machines ping it too.

- A kill is a heartbeat connection that closed, and a peer whose connection is refused.
- Anything else is 900 ms of silence on a link. Silence is timed by a clock that stops while its
  owner is paused, so whoever wakes from a freeze accuses nobody.
- A change that drops most of the view waits 600 ms longer, so the larger side of a split wins.
- A coordinator that hears no member founds a new view only after 3 s without a cut in the log, or
  when all the old addresses refuse. This is why an idle cluster still appends cuts.
- An evicted worker returns once it reaches the log, the store and the members: of more than 24,
  a sample and those that it had lost, or its pings would grow with the cluster. If it is evicted
  again within 10 s, its next wait doubles, from 1 s up to 32 s.
- Nobody is evicted while no worker reaches the store, since nobody could load the partitions.

## Slow is not busy

The first idea was the engine thread's CPU time over its wall time, against the other workers'. We
tried the measure alone, on one core shared with five spinning processes. A thread that worked in
bursts of 0.2 ms got a share of 0.86, and one that worked in bursts of 40 ms got 0.16. On a crowded
machine that rule would evict whoever has the hot key, and then whoever inherits it.

So a low share only asks every worker for a *sprint*, the same 40 ms loop once a second, and the
sprints are compared. A slow network shows in ping times, also compared. Either must last for 3 s.

Real processes showed two holes in the first version:

- A worker stopped for 450 ms in every 500 was not evicted in 15 s. Its heartbeat went stale in
  every cycle, which restarted the 3 s. Ping times now count whether or not it is heard.
- One stopped for 9 ms in every 10 was evicted after 8.6 s in one run, and not within 15 s in
  another. Light work seems to fit into its 1 ms turns, which leaves its share looking fine. Late
  timers now ask for sprints too.

## Measured

Eight workers, embedded log, folder store, little state, up to 10,000 deposits a second. The 32
cores were shared with compilers (load average 70 to 100), so these are rough. They come from four
runs, before and after the two fixes; the slow rows are single trials after the fix they needed.

| fault | new view after | first commit of a later call | back in, once well |
|---|---|---|---|
| kill, 7 times | 0.06–0.08 s | 0.15–0.47 s | 0.5–0.8 s |
| freeze, 7 times | 0.9–1.3 s | 1.05–1.85 s | 1.4–1.6 s |
| stopped 90% of every 10 ms | 4.4 s | | 4.4 s |
| of every 20 ms | 6.4 s | | 3.3 s |
| of every 100 ms | 4.2 s | | 4.1 s |
| of every 500 ms | 3.6 s | | 4.0 s |
| of every second | 1.0 s | | 4.4 s |
| a cgroup with a tenth of a core | 4.2 s | | 4.0 s |

Each slow worker stayed out for the further 10 s that it was kept slow. The whole cluster on two
cores, with twelve spinning processes beside it, made no new view in 45 s.

Cuts, splits and added delay are tested in simulated time, in `crates/cluster/tests/coordinator`.

## A worker that gateways cannot reach

Its peers find it well, so it stayed, and the calls whose IDs it owned got only `retry`. Evicting it was
not built. It makes gateways witnesses, so one badly connected gateway could empty the view; it costs a
recovery; and a spare, which no gateway dials, could not show that it was better.

Instead the gateway asks another member to dial that worker and pass its replies on. Members reach each
other, or one of them goes, so this covers any cut short of a gateway that reaches nobody. It probes the
direct way every 2 s. With a worker cut from both gateways for 12 s at 500 calls a second, no call was
refused, no view changed, and the p99 over the cut was 979 ms: the 1.25 s of silence, once.

## A worker that cannot reach the store

Commits go on until it is evicted, but no checkpoint completes, so all of that time is then replayed.
Detection took 5.4 s, with slack because probes queued behind reads that one frozen replica could hold.
Probes now have their own client and go twice a second, and it took 2.9 s. That replay still took 4.7 s
at 250,000 calls a second, on a machine so busy that the cluster was behind before the fault. Storing
through a peer would avoid the replay, and was not built. [Trails](trails.md) later did.

## How long spares wait for silent members

When no member is heard, spares take over after 3 s. The two sides of a split could do so in turns for ever, so the wait doubles, up to 24 s. It used to
double with every view that led to no cut. In seed 3261 with `--additions`, a first view and three evictions were followed by the loss of the last two members, and nothing
ran for 24 s. Now only views that keep no member of the one before count, which leaves a split's turns as they were. Our first try was only to let the
wait go on when another spare arrives, and it saved 0.7 s.

## Evictions that do not help

On a machine with a load average near 250, [a long run of chaos](chaos.md) went from six workers to one in
half a minute. Each was evicted as slow, or as cut from the log or the store, and each was healthy. The rule
"a symptom counts while some other worker is free of it" assumes that symptoms stay put. On a starved
machine they wander, and at any moment somebody is free. Each eviction then restarts the recovery.

Views that lead to no cut already came more slowly, for other reasons. Using that count here was not built:
later in the same run four more healthy workers went, up to 95 s apart, and an ordinary recovery that meets a
real second fault would have paid for it. Nor was learning from how long symptoms last, since a real cut that
heals after 8 s would teach 8 s.

What tells starvation from a fault is that *several* workers have had a symptom and lost it again. So each
other worker that has lately done so, by an eviction or by itself, doubles the grace, up to 12 s. That leaves
18 of the promised 30 for the recovery. Ten seconds of cuts with no symptom clear the count. A worker's own
false alarms do not count for it, or a throttled one whose symptom flickers would never go.

| in simulated time, symptoms that go from worker to worker | views before | after |
|---|--:|--:|
| 5 s each, for 90 s of one recovery, on seven workers | 6, which left one worker | at most 2 |
| 6 s each, for 144 s, after three false alarms | 47 | 0 |

Then we starved real processes: Kafka, Ceph and eight workers on 8 cores, of which two workers were killed. Two
hundred ordinary spinning processes evicted nobody, before or after. Fourteen at the highest priority, for 70 s, did:

| two runs of each, alternated | healthy workers evicted | longest wait for a commit |
|---|---|---|
| before (6065e3a) | 9, and none | 71 s, and 71 s |
| after (3ccdeb0) | 1, and 1 | 19.5 s, and **71 s** |

In each second run the log itself took no append until the spinning ended: the coordinators' proposals were lost, or
stored only then. So the cascade did not recur, but a machine can still be too starved for Kafka, or for our one-second timeouts
on it. We did not find out which.

Single faults are found as soon as before. In three trials each, a worker went 2.2 to 2.3 s after a cut from the
log, 2.6 to 3.0 s after one from the store, and 3.6 to 4.0 s after it was throttled or delayed. The price is that a
real fault on a machine that has just been starved takes up to 12 s to find. Silence between workers still takes 900 ms.

## The first tenth of a second

Of the 75 to 120 ms from a kill to the new view, about 50 were the coordinator's own: it looked every
20 ms, and waited 30 for other failures with the same cause. It now looks when told of a death, and waits
8 ms if all the accused are dead. Survivors also ask for their new partitions before they roll back,
not after, which hides the 6 to 31 ms that a rollback took at peak.

Three kills at 250,000 calls a second, on a shared machine, were then evicted in 36, 66 and 60 ms, and
paused commits for 310, 578 and 689 ms. Loading took 79, 91 and 180 ms of that, and replay 201, 440 and 463.
Replay is as long as the checkpoint is old, since it keeps the engines busy; merging cuts would save only
steps. With checkpoints every 200 ms instead of 500 it took 165, 298 and 245 ms, and the pauses were 257,
662 and 495. But in the second of those the cluster was over a second behind before the kill, and refused a
million calls. We could not tell the extra checkpoints from the machine's other load, and kept 500.

## What it does not find

- A path that passes pings and drops large frames. It looks the same as one long step.
- A slow majority, which is taken for a slow cluster.
- That a worker is meant to be far away: 20 ms beyond four times the usual round trip is slow.

## A slow load is not a stuck one

A load was evicted after 30 s without a finished *partition*. An independent check made one partition slow to load, and
each worker in turn was evicted for it, with no commit for 245 s. A slow store did the same in the simulator.

A longer grace only moves the limit, and CPU time would count an endless loop as progress. So a worker now has one
counter, which the heartbeat's thread reads. It rises with each read from the store, each slice merged, each entity
checked after an upgrade, each partition redone and each step replayed. A retried load counts only once it has gone
further than before, or one that always fails at the same object would never be evicted.

While a member recovers, a rise restarts the grace of *every* symptom but the loss of the log, since a heavy load can
make its own worker look slow or cut from the store. The price: a slow machine is evicted only after its recovery.
Left open: a single read that takes longer than the grace, and a replay that stands still with no other symptom, which
looks like waiting for a peer.

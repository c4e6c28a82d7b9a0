# Standbys and shared memory on real clusters

An independent check tried to break [standbys](standbys.md) and [shared memory](shared-memory.md) with real processes under load, and traced what was left over from [separate machines](separate-machines.md#also-seen-and-not-traced).
It used development builds on one crowded host, with load averages of 60 to 400, and checked every answer. **No answer was wrong.** Its times show only what waited for what.

## What broke

### A failover waited for the store

With the store's gateways frozen, a worker was killed. After 0.2 s of the outage, commits paused for 0.15 s. After 3 s of it, they paused for **44 s, until the store was back**, although every standby was ready.
The coordinators still had a rule from before standbys: evict nobody while no worker reaches the store. The workers' side had a test, and the simulator asks for commits only once its faults have ended.

They now evict if every partition stays with its owner or has a ready standby among the survivors. The same run then paused for 0.09 s.

### A move without feeds never happened

We dropped new connections to one of three workers without standbys, and removed it. After 38 s it was still there. An heir is loaded only once its feed has caught up, and every later checkpoint leaves it further behind.

| option | |
|---|---|
| Read the missing outputs from the log in the background. | Not built. It is a second reader of outputs, for a rare fault. |
| Force the view after a timeout. | Nothing would have shown that the state fits. |
| **Load an heir that has been fed nothing for 8 s, and keep it however stale it gets.** | Chosen. It shows that the view fits, and the recovery already handles stale replicas. |

The same run then moved after about 10 s, and its longest gap between commits was 0.34 s. With a large state, the pause is that of a failover without standbys.
Our first form forgot the silence whenever a checkpoint let the heir skip ahead, and so never ended its wait. Our first run showed no fault at all, because its outputs were small enough to ride in the cuts.

## Left over from separate machines

None of these changes has run on VMs.

**The fifth step** is [H23](bugs/H23.md)'s. Its 10,000 epochs were meant to last 20 s, and take seven minutes at 42 ms each. A busy cluster's epochs now count by their length.
We did not drop the step for planned moves, since workers return just when clients repeat their calls.

**Calls of 2.7 s after a return** did not show here, where returns paused for 0.01 to 0.3 s. `deferred` includes the time after a view has undone a call's first epoch, so we looked for what a view can wait for.
A new process must list the whole store before it enters one, and it reported that it was prepared without that. A transcript shows it, and it no longer does. That this was the cause on the VMs is a guess.

**The start of 45 s.** With 96 workers and Ceph on the crowded host, an empty cluster had no cut after four minutes. Every worker waited for the store, whose requests took up to 213 s.
All 96 claim the store by writing the same two objects. After 2 s they all test it, by writing one more shared object every second or two, at up to three gateways. A request that they give up stays in the store's queue.
On a quieter host, 96 writes took 0.22 to 0.24 s for one name, and 0.14 to 0.16 s for 96 names. That is a small difference, but writes of one object take turns, and each turn is longer between machines.
Members now claim one after another, and stop once someone has. Tests use up to 256 names. **That start still failed afterwards:** it was not ready within two minutes, at a load average of up to 270, and we kept no logs of it. With a folder as the store, it took 10 s.
So either Ceph is simply starved on that host, or the cause lies elsewhere. The probes are a suspect, since each asks several gateways for a missing object, twice a second on every worker.

**Relief took only the hub.** A hub runs most, so it alone lost enough time to stand out. A CPU probe is the same work everywhere, so the whole machine now goes if most of its probes are slow too.

**Machines that were often last stayed.** Hubs already measured how much sooner each step would have ended without its last peer, and now report that. [We had rejected it](relief.md#what-shows-a-slow-machine), since the owner of a hot key is last too.
So most of the machine's workers must also have slow probes, or lose more time than is usual. Each of the two VMs had cost the others about a tenth of their time, and the threshold is 7% over about 12 s.
Only the coordinators' tests cover this, since the simulator does not measure who is last. Such a machine may look well as a spare, and then returns ever more rarely.

## What held

| tried | |
|---|---|
| Nine workers on three pretended machines; scaling; backups, exports and purges; more large values than fit in 512 MiB. All with workers killed, frozen and cut off, and with timers, events and old IDs. | 1.4 million requests and 148 faults, judged by an outside model. The longest wait was 3.7 s. This ran before the changes above, and before standbys read their feeds lazily. |
| Values of 256 KiB at 50 MB/s, which is more than the host could carry, with 16 kills and freezes | The check passed. |
| Two upgrades under holds and timers, each with a worker killed while it was prepared | Both went through, and the check passed. |
| Two of eight workers killed three times | Survivors had the same 22 mappings afterwards, and 73 to 76 descriptors throughout. |
| 96 workers on one machine at 500 calls a second, with six killed | The check passed. No worker had over 70 mappings or 144 descriptors. |
| One of four workers unable to share memory, by a limit on file sizes, while the others were killed in turn | It ended with none of its links shared, and the check passed. |

By reading, the rings and the doorbell lose no wake-up. Every access is sequentially consistent, a sleeper looks for bytes after it has armed each ring, and a writer that finds its ring full wakes the reader whatever that waits for.
A frame that is not awaited can lie unread for 250 ms at most, which is below every timeout for a stall. A sender that stops between its write and its count only looks frozen a moment sooner.

A peer that sits out a round of pings is not counted as unanswered, and one that has not answered never sits out. The simulator, the coordinators' tests and the real pinger all ask `is_turn_of`, so they agree.
On a quiet cluster's machines we did not time detection again.

## Not tried

A zone cut off, workers in network namespaces of their own, standbys near the limit with small values, and the standbys' planted bugs.

The simulator's poison seed 101,202 failed before these changes, and still does. Screening lasts for 3 s of a view, which a backlog of repeats fills before the bad call is reached.
The killed workers then return, and since that view was not short, the next one does not screen.

# Handovers in place of the relief

## The problem

Three rules dealt with a slow worker: [the relief](relief.md), [handovers](owners.md) within teams, and eviction. Whichever fired first won.

- Two tests stop a worker for two thirds of the time, and wait for its relief. That makes its CPU probes three times slower, which is exactly the line for an eviction. On one host it was evicted again and again, and both tests failed.
- On the VMs, a noisy machine was evicted and another relieved in a cluster's first two seconds, before any handover. That broke two teams for the whole run.

## The design

A slow worker hands its partitions to their standbys, and stays a member. The detector still finds it, but evicts it only if some partition has no other copy, or only on another very slow worker.
Upgrades, screening and repairs forbid handovers for a while. An eviction would not hasten those, so it waits 32 s for them.

The debts, the two severities with their thirds, the resting spares and their recall, the urgent move and the hubs' waits are gone. The sources are about 200 lines shorter.
A slow worker keeps its copies up to date and still stores its share, so a zone that is lost afterwards needs no special case.

**What it costs.** A cluster without standbys no longer sheds a mildly slow worker, which the relief moved through the store. And without teams, any two machines hold all copies of some partition, so only one can stand by, or several of one zone. The relief took up to a third.

## What finds a slow worker without teams

| option | |
|---|---|
| Pings, as in a team | Not built. On a crowded host some worker is twice as late every few seconds, and each handover would only pass the partitions round. |
| Pings and lost time, with no CPU probes, as in the draft 0954c94b | Not chosen. A crowded host starves the owner of the hot key first, so its heir is next. The draft's own test allowed twelve views in two minutes for that. |
| Lost time that CPU probes confirm | Kept, since it finds a CPU limit that lets pings through. Alone it failed, as the relief had: see below. |
| Pings that are 2 ms over twice the usual, for 2 s on end | Failed. |
| **The probes, or pings that are 1 ms over twice the usual for 2 s longer than they are not** | Chosen. |

We ran the two tests together on 8 cores of a machine with a load average of 80 to 90. With the fourth option, both waited 90 s in vain, twice. These were the coordinator's figures:

| | the stopped worker | the other five |
|---|--:|--:|
| lost time | 0.39 to 0.48 | 0.27 to 0.43 |
| CPU probe, times its own CPU time | 2.8 to 5.8 | 1.0 to 3.4 |
| ping, ms | 0.7 to 5.8, mostly 3 | 0.2 to 1.8, mostly 0.5 |

So **on a crowded host only the pings tell it apart,** but a fifth of its samples look well. With the last option both tests passed beside the same load.

## What went wrong

- **Coordinators undid each other's handovers.** One found a worker slow a moment sooner. Its handover ended the evidence, so the other saw nobody late, and sent all home. Each now takes the members that a handover leaves out as slow, until probes or pings clear them.
- **A machine returned in two handovers,** since its workers' probes came in one by one. A partial return now waits 2 s.

## The tests

`slow_machines.rs` has the cases of the coordinators' `relief.rs` that still apply. Those about thirds, recalls and memory went with that code, since a handover moves no copy. [An independent check](test-time.md#the-tests-that-changed-with-handovers-and-helpers) brought two back, and lists what is less strict.
The simulator's machine that loses half of its time now has room for standbys. The two tests on real processes keep their faults and limits.

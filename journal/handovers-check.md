# An independent check of handovers

[Handovers](owners.md) are on by default from nine machines, and no recorded check had that many. This one was made without having written any of them.
No reply differed from a serial run. Reading the code found four bugs, which real processes then showed. One could lose data.

Everything ran on 8 cores of a shared machine with a load average of 60 to 650, so no time here is a benchmark.

## The set-up

It is the recorded run of a Python application that uses every feature, with a serial model as its judge. These were the changes:

- **Machines.** Three zones, each with one network namespace for a log replica, a coordinator and a gateway, and three or four for workers. Each of those has one or two workers, and its own `--machine`. The store is an S3 in memory.
- **Noise.** A thread takes the machines of one or two present owners from `/v1/status`. For 0.3 to 1 s it stops them for 30, 60 or 150 ms at a time, with 20 ms between. That gives one or two handovers a second.
- **Aim.** A fault begins within about 30 ms of a coordinator's logging `steps waited for`, if it does so within 3 s.
- **New faults.** An old owner, an heir or both are killed or wiped, or a machine is frozen. An owner is cut from the log, its peers or the store. All owners hear only each other and the gateways.
  Each coordinator hears other workers. A machine leaves or returns. The application is upgraded.
- **Commands.** An export, a backup with `verify`, or a purge begins 5 to 15 s after the last has ended.
- **The end.** All workers are killed and wiped. With the noise still on, 5,000 old IDs are sent again, and 5,012 entities are read with their large values, within 60 s. Then all is exported.

## Recorded runs

These are first results. Seeds 1 and 2 ran the tree of 577cafe3, and the others fc22c959.

| seed | machines, workers | handovers proposed | faults | calls | reads | result |
|---|---|---|---|---|---|---|
| 1 | 9, 9 | 81 | 10 | 21,087 | 10,885 | Failed: three workers ended by SIGHUP. All replies were right. |
| 2 | 9, 18, with 420 MiB | 95 | 10 | 24,240 | 11,377 | The same, with two workers. |
| 3 | 9, 9 | 185 | 16 | 26,850 | 7,379 | Failed: 4,786 of the last 10,012 requests had no answer within 60 s. All replies were right, and so was the last export. |
| 4 | 12, 12, with 420 MiB and an upgrade | 144 | 10 | 21,692 | 10,889 | Held. |
| 5 | 9, 18 | 212 | 17 | 54,097 | 18,686 | Held. |
| 6 | 12, 12 | 119 | 8 | 14,873 | 9,163 | Held. |

The judge caught all 26 errors that were planted in the record of seed 4.
Each SIGHUP came as the shell that had started the run ended. It did not recur under `setsid`, so we put it down to an orphaned process group.
Seed 3 ran at a load of over 400, and led to the fourth bug. No purge ended in these runs, since this application's actions make one wait for two minutes.

## Bugs

| | what we saw | cause |
|---|---|---|
| **Lost data** | After a handover, we overwrote one worker's older objects and their mirrors in an idle cluster. Nothing was logged for 30 s, and after a restart all nine workers stopped. Three machines mended it within 5 s. Under traffic, a compaction met the damage and mended it. | A scrub that meets damage ends if its view is over. `ViewCheck` compared the home view's number with the newest. |
| **A wrong time** | Both clocks of one owner ran at twice the speed, and a teammate was frozen. Functions saw a time that was up to 5.4 s ahead, and then it stood still. | A few owners are no majority, so they carry the time. Coordinators keep the latest time that they hear, and the owners ask them in turn. The return to all clocks waits for every member. |
| **No checkpoints** | A member that had lost the store was still there after 32 s in one run, and left after about 22 s in another. No checkpoint was completed meanwhile. On three machines it left within 4 s. | By reading: it is still chosen as an heir, and each time that restarts both its symptom and the delay of its eviction. |
| **Old IDs starve** | The store's reads took 0.15 to 0.5 s, with 1.4 handovers a second. Of 300 repeats, 31 had no answer after 25 s, and 300 large values took 10.9 s. Three machines took 2.4 and 1.5 s. With a store ten times as quick, all were answered within 2 s. | By reading: each view drops the running reads, even at an owner that keeps its partitions, and the next reader fetches the manifests again. |

**The wrong time is older than handovers.** Our control failed too, and so does b852ea0f: of six machines two are frozen and evicted, and one of the rest runs fast. The time was then 18 s ahead after three such spells of 5 s.
Handovers make a carried time the usual case.

The first two are fixed. On 082d9b5d the damage was mended within 5 s and survived a restart, and the time of nine machines stayed right. That of six machines was still 19 s ahead, which [a later rule](cluster-time.md#decisions-within-it) ends.
No recorded run has those fixes, and nothing here has run on b3c51fca, which gives no share to a member without the store.

## Suspicions that did not hold

- **Equal shares.** Twelve undisturbed machines kept 22 partitions each for 40 s, with no view. After each of two deaths the shares were even within 25 s, and commits paused for at most 0.22 s.
- **A purge** ended in 12 s through 17 and 18 handovers, idle and under traffic. The deleted text was in no file of the log or the workers. We did not search the store's objects.
- **A drain,** then a handover, then a kill of all workers: the new version took over five times of five.
- **Calls that crash or hang** were set aside, two of each, and no other call was. A crash took 0.6 s. A hang took 17 s, with pauses of up to 7.8 s, for which we have no fair control.

## Not tried

Rust applications, Ceph, real machines, heavy load and a large state. Restoring a backup, imports, watches and power cuts. A full store or log, workers without standbys or of unequal sizes,
fewer partitions than machines, and an upgrade from an earlier release.

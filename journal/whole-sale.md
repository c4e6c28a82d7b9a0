# The whole sale on separate machines

## The questions

The whole sale had not run since the replicated log, standbys and the change stream came. One machine has neither the disk for it, nor zones, nor a power switch.

1. How fast can profiles be loaded, now that each passes the log's leader twice? Does every acknowledged call survive a power cut of all three replicas? Sixteen VMs can tell.
2. What does a lost zone cost a settled cluster of 96 workers?
3. What is the p99 of twenty minutes with 300 GB and four faults, and what causes each bad minute?
4. Do the fixes that the load and the sale led to hold on the same machines?

[The benchmarks](../docs/benchmarks/many-machines.md#the-whole-sale) have the main figures. Both clusters took 285 core-hours. **No answer was wrong, and every minute missed its p99. The bulk load broke more than the faults did.**

## How to repeat it

The benchmarks list the VMs. Order each list of hosts so that the zones take turns, which also spreads Ceph's monitors.

1. Start each machine. Ceph was ready within a minute, and 96 workers 3 s after that. Workers also record the ports 7600 to 7607, and gateways 7400.

       ZONE=a SHARDS=12 OSD_GIB=64 xtask/many-machines.sh ROLE INDEX FOLDER LOG_HOSTS CEPH_HOSTS GATEWAY_HOSTS WORKER_HOSTS
       xtask/whole_sale.py record NAME PORTS... >> record.jsonl &

2. Load the profiles. At the last build's rate that should take about 20 minutes.

       larkspur bench sale --gateways ... --run big --fans 9M --all-fans --profile-bytes 33400 --profile-copies 64 \
           --threads 6 --duration 1s --closing-reads 5k --give-up-after 600s

3. Run the sale. Its set-up of 74M calls takes about 80 s, and then it waits until its input is closed. Reading back and checking take two minutes.

       larkspur bench sale --gateways ... --wallets-of big --fans 9M --profile-bytes 33400 --waves 55k:20s,250k:10s,55k:30s \
           --duration 20m --threads 6 --timeline 50ms --history-memory 10000M --give-up-after 300s --start-on-input > sale.json

4. Cause the faults, each during a peak.

   | second | fault |
   |--:|---|
   | 200 | `xtask/whole_sale.py slow 40 $(cat LOGS/w*.pid)` on a machine of workers. |
   | 443 | Another one loses power, and is started again after 10 s. |
   | 683 | The log's leader gets SIGSTOP, and SIGCONT after 10 s. |
   | 922 | A zone is cut off for 30 s. The load generator is in none. |

5. Collect the records, and run `xtask/whole_sale.py report sale.json */record.jsonl`.

**Disk.** The store held 317 to 331 GB, or 13 GB on each of 75 machines, and 548 GB at the worst of the load. That nearly filled disks of 25 GB. Ceph's 16 placement groups would have used at most 48 of those machines, so the first gateway now takes `--osds`.
Ceph made only 1,024 of the 2,048 groups that we asked for, and we evened them out with `osdmaptool --upmap`. `ceph.conf` now lifts that limit. **Memory:** no worker passed 3,014 MiB of its 4,020.

## Loading

A profile passes the leader as input and as output, and the leader admits about 140 MB/s. So by arithmetic, 300 GB of random text take an hour. We made the profiles repeat themselves instead, and expected the store to shrink too.
It does not compress large values, so only the load got cheaper. It ran at 200 to 360 MB/s between its stalls, which is about one epoch of 16 MiB after another. On three machines of workers it ran at 110.

**The store collapsed four times,** for about one, three, four and five minutes. A late checkpoint makes the next one larger, up to 330 MB for each worker. Every late write went to one more S3 gateway, and most workers also tested the store with 32 MB.
Some of those tests passed, so healthy workers were evicted 27 times as `BlockingOnStoreWrites`, and each new view began the checkpoint again.

**The fourth collapse did not end by itself.** We stopped the load at 274 GB, after 29 minutes. Then we froze the coordinators, and let each machine reach only one S3 gateway. The checkpoint was complete 25 s later. We undid both before the sale.
A back-off between copies (693d5d11) was not enough in a model, and [another rule](busy-store.md) replaced it.

**No clean-up succeeded for 23 minutes,** which left 230 GB of garbage. Each view ends the audit that must come first, and one failed request ended a clean-up. [That has since changed](clean-up-keeps-its-progress.md).

**The log reached its 24th term with no fault.** We first blamed twelve extra gateways, but the elections went on without them. Each burst that we traced began with late records, mostly at a new view.
A previewed record that is not in the log after 100 ms goes into the cut, which is not compressed and goes to every machine. The leader then sent 200 to 500 MB/s instead of 30, which made more records late. At most 1 MiB of previews may now wait (97ae1d77).
We did not measure whether that bound costs latency at 1,000,000 calls a second.

## The sale

Workers, gateways and the log ran 88f30bd5. The coordinators also had 37f614c9 and a85ad82e, since they can be replaced without reading all the data again.
Times are in ms. The typical p50 is the median over intervals of 50 ms, and a gap counts only whole intervals. Views were sampled, and the coordinators logged 147.

| minute | typical p50 | p99 | longest gap | refused | new views | most cores taken from a machine | largest worker, MiB |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 67 | 171 | 50 | 0 | 6 | 1.8 | 2,680 |
| 2 | 76 | 215 | 100 | 0 | 10 | 1.9 | 2,712 |
| 3 | 64 | 188 | 150 | 0 | 8 | 4.1 | 2,723 |
| 4 | 69 | 659 | 400 | 0 | 7 | 3.2 | 2,749 |
| 5 | 71 | 165 | 100 | 0 | 13 | 2.7 | 2,719 |
| 6 | 115 | 449 | 250 | 0 | 11 | 1.6 | 2,710 |
| 7 | 74 | 233 | 50 | 0 | 9 | 2.4 | 2,721 |
| 8 | 69 | 410 | 400 | 0 | 8 | 2.4 | 2,740 |
| 9 | 94 | 249 | 150 | 0 | 9 | 1.5 | 2,701 |
| 10 | 91 | 430 | 100 | 0 | 10 | 2.0 | 2,704 |
| 11 | 69 | 255 | 50 | 0 | 8 | 1.5 | 2,697 |
| 12 | 62 | 238 | 100 | 0 | 7 | 1.7 | 2,701 |
| 13 | 82 | 309 | 50 | 0 | 4 | 2.8 | 2,704 |
| 14 | 105 | 231 | 100 | 0 | 8 | 4.0 | 2,723 |
| 15 | 83 | 259 | 50 | 0 | 2 | 4.0 | 2,707 |
| 16 | 74 | 418 | 450 | 187 | 2 | 4.0 | 3,011 |
| 17 | 102 | 803 | 350 | 0 | 1 | 3.6 | 3,014 |
| 18 | 69 | 449 | 300 | 0 | 9 | 3.9 | 2,749 |
| 19 | 69 | 144 | 50 | 0 | 7 | 2.6 | 2,714 |
| 20 | 56 | 146 | 50 | 0 | 3 | 2.6 | 2,712 |

**The floor is above the target.** Away from any new view, the median interval had a p99 of 92 ms between peaks, and 136 in them. A mean call spent 9 ms reaching a worker, 16 waiting for an epoch, 38 in its steps and 28 in `cut_append`.
That is [the chain of network crossings](commit-path.md#where-the-time-goes) that we had measured with small state.

**Relief made a view every 8 s.** The hosts' noise wandered over all machines, so the median view had 70 of the 96 workers. Around a view, the median interval's p99 was 113 ms, and 198 in a peak.
Over half of all epochs took [a fifth step](bugs/H23.md). It averaged 4.8 ms in the 10 s after a view, 2.4 in the next ten, and then almost nothing, as it should.

| minute | cause |
|--:|---|
| 4 | **The slow machine found no room.** A third of the workers had been relieved already, for much less. Five of its eight were evicted after 1.3 s, and the others held up every step for 9.6 s. |
| 6 | A third were out again, while hosts took up to 3 cores. The peak then met a return and a relief. |
| 8 | The power cut. One view evicted the machine. |
| 10 | Two returns came in the peak, and a host took 1.2 cores from a machine of the log. `cut_append` was 40 to 68 ms. |
| 12 | The frozen leader did not show in its minute. Its worst interval had a p99 of 502 ms, with 36 late records. |
| 16 | The lost zone had the log's leader, a gateway and 32 of the 70 members. One view evicted them, and nothing was loaded. The other 38 had the quickest steps that we saw in a peak. The zone's workers were back 20 s after it was. |
| 17 | The worst minute had no fault of ours. Steps took 57 to 122 ms for over 20 s. With 26 workers out, no further machine could be relieved. We did not trace which one was slow. |
| 18 | A machine stalled by itself, and was evicted as slow. |

We did not trace the report's other spells one by one. Most lasted under half a second, and many came with a view.

**A lost zone with small state**, before the load, paused commits for 484 ms and refused nothing, at a steady 250,000 calls a second. That zone had worker 0. The cluster was not settled, because it never was: relief made 17 views in 64 s.

## After the fixes

Commit 46465007 has the bound on previews, the new rules for a busy store, and [a slower relief after repeats](relief.md). It loaded 33 GB into an empty cluster on the same VMs, of which three had been lost by then, one with a gateway. A fourth went during the run.

- It began at 360 MB/s, and averaged 250 with the outage below. The log stayed in its first term, and we saw one late record.
- We cut the workers off from the store for 40 s, to make a checkpoint like those that had collapsed. Parts of 150 MB were stored within 35 s of the store's return, and nobody was evicted.
- A minute at 250,000 calls a second then had a p50 of 84 ms and a p99 of 218, and passed its check. **Relief still made a view every 11 s,** with 80 to 88 members for most of the time.

That is one run of under four minutes, so it cannot say what each change gave.

## Where the test falls short

- The sale ran once, and on a build without those fixes.
- It had 274 GB, so 0.8M fans had no profile. The load needed help, and its own replies were not checked, because we stopped it. The sale's check trusts the first reply that shows a balance or a profile.
- Nothing read or rewrote profiles during the sale.
- Zones were only names, with no added delay. The store was Ceph, and lost one machine for good before the first fault. We cut off that machine's zone, so every object kept two copies.
- The machine that lost power answered with resets at once.
- Hosts took up to half of a VM's cores. These figures say little about dedicated machines.

## What is left

- Relief now [weighs its cost, and keeps room for the worst machine](relief.md#weighing-a-relief-against-its-cost). That has run only against a model of these hosts.
- Relief may cost more than it gains on such hosts. We have no run without it.
- A bulk load of random text is limited by the leader, and nothing keeps one checkpoint from growing to the limit on unsaved writes.

## A rule for relief that is not in the tree

Commit ac233bae relieves a worker once it has cost the others more than a move would, and keeps room for severe cases. In the coordinator's rig, with noise fitted to this sale, five minutes had 2 to 8 views instead of 49 to 56,
and a machine that was stopped for two thirds of the time left in 1.5 to 2.2 s instead of a median of 13.7. One that lost 40% took longer, 20.8 s. It has not run on real processes.

## The second sale

### Its questions

The first sale ran before its own fixes, and its load needed help. One machine has neither the disk nor the wandering noise to show whether they hold.

1. Do 300 GB load without help, with every reply checked, and is the store cleaned up meanwhile?
2. What is the p99 of the same twenty minutes and four faults now? How many views does relief make, and how soon does the slow machine leave?
3. Is the p99 a third of cd38d0cb's, in turns on the same 25 VMs, also while a machine loses power?
4. Do fewer and busier workers on each machine lower it? One earlier run hinted so.

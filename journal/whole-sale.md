# The whole sale on separate machines

## The questions

The whole sale had not run since the replicated log, standbys and the change stream came. One machine has neither the disk for it, nor zones, nor a power switch.

1. How fast can profiles be loaded, now that each passes the log's leader twice? Does every acknowledged call survive a power cut of all three replicas? Sixteen VMs can tell.
2. What does a lost zone cost a settled cluster of 96 workers?
3. What is the p99 of twenty minutes with 300 GB and four faults, and what causes each bad minute?
4. Do the fixes that the load and the sale led to hold on the same machines?

[The main figures](earlier-figures-at-scale.md#the-sale-with-274-gb) are kept apart, and [two later sales](#two-more-sales) follow below. Both clusters took 285 core-hours. **No answer was wrong, and every minute missed its p99. The bulk load broke more than the faults did.**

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

- Relief now [weighs its cost, and keeps room for the worst machine](relief.md#weighing-a-relief-against-its-cost).
- Relief may cost more than it gains on such hosts. We have no run without it.
- A bulk load of random text is limited by the leader, and nothing keeps one checkpoint from growing to the limit on unsaved writes.

## Two more sales

### Their questions

The first sale ran before its own fixes, and its load needed help. One machine has neither the disk nor the wandering noise to show whether they hold.

1. Do 300 GB load without help, with every reply checked, and is the store cleaned up meanwhile?
2. What is the p99 of the same twenty minutes and four faults now? How many views does relief make, and how soon does the slow machine leave?
3. Is the p99 a third of cd38d0cb's, in turns on the same 25 VMs, also while a machine loses power?
4. Do fewer and busier workers on each machine lower it? One earlier run hinted so.

[The earlier figures](earlier-figures-at-scale.md#two-whole-sales) have the main ones. The build had the code of c8049fcc. The comparison ran on 25 VMs of its own, beside the sale's 109. Together they took 436 core-hours.
**The load and relief are cured. Both sales stalled on the store.**

### The load

300 GB took 972 s, which is 310 MB/s, and the check passed. The gateways used over 95% of their cores when we looked. The log stayed in its first term, nobody was evicted, and relief made 18 views.
The store held 381 GB once the first sale had been set up, and 443 GB after both. No worker passed 2,844 MiB. This store had 90 machines instead of 75, and its S3 gateways had a core more, so not all of the gain need be the code's.

### The minutes

The recipe was the same, except that the machine that lost power was cut off first, so that it sent no resets. Sale B used the cluster that sale A had left. We ran it because A's store had lost more than the test intends.

| minute | fault | A: p99, ms | A: refused | B: p99, ms | B: refused |
|--:|---|--:|--:|--:|--:|
| 1 | | 549 | 0 | 328 | 0 |
| 2 | | 184 | 0 | 157 | 0 |
| 3 | | 104 | 0 | 159 | 0 |
| 4 | slow machine | 211 | 0 | 242 | 0 |
| 5 | | 104 | 0 | 133 | 0 |
| 6 | | 97 | 0 | 252 | 0 |
| 7 | | 119 | 0 | 154 | 0 |
| 8 | power | 532 | 0 | 606 | 0 |
| 9 | | 119 | 0 | 129 | 0 |
| 10 | | 117 | 0 | 132 | 8 |
| 11 | | 110 | 0 | 48,759 | 4,494,862 |
| 12 | frozen leader | 251 | 0 | 16,384 | 2,315,194 |
| 13 | | 145 | 0 | 4,358 | 283,450 |
| 14 | | 121 | 0 | 174 | 0 |
| 15 | | 112 | 0 | 146 | 0 |
| 16 | zone | 78,119 | 3,671,594 | 2,114 | 473,146 |
| 17 | | 38,797 | 3,255,063 | 758 | 0 |
| 18 | | 15,991 | 1,152,524 | 249 | 0 |
| 19 | | 16,450 | 2,768,432 | 142 | 0 |
| 20 | | 76,022 | 3,532,377 | 144 | 0 |

**The floor is still above the target.** In the first 15 minutes, the median interval had a p99 of 77 and 88 ms between peaks, and 98 and 121 in them. Four steps take 5 to 7 ms each, and `cut_append` 21 to 23.

**There were 29 and 36 views instead of 147,** and all 96 workers were members for most of the time. A noisy machine often still returns within 6 s, and leaves again. Most of the slow machine's workers were evicted after 1.1 s, and the rest were relieved.

**The silent machine** went in one view, 320 to 400 ms after the last commit. The recovery took the rest of the pause.

### Sale A: a zone, and two more machines

1. The cut reached the machines one by one, within a second. The lost zone's coordinator still reached the log, and **evicted seven healthy workers of another zone as silent**. Four views left 57 workers.
2. So some partitions lost both owner and standby, and had to be loaded.
3. One of Ceph's VMs had vanished 32 s before the cut, and another did 29 s into it, each in one of the remaining zones. Objects with only one copy within reach could not be read.
4. Our command to end the cut failed in part, and one more of Ceph's machines stayed away until we repeated it 28 s later. Commits resumed 4 s after that, 63 s after the cut.
5. One placement group had lost two copies for good. **We marked both machines out by hand.**
6. Checkpoints then hung again, and commits stopped for 5, 16, 12 and about 70 s. A VM of one core had part of the bucket's index, and no CPU time to spare. Four evictions as `BlockingOnStoreWrites` hit healthy workers.
7. **We moved the index to the larger VMs by hand,** after the twenty minutes. A checkpoint followed within 25 s, and so did the last ten replies.

With a sound store, the first step should cost only seconds. A coordinator that hears fewer workers than another should probably hold back. We have not built that.

### The failed check

In sale A, 68 of the closing reads of balances differed from the model. No purchase, seat or ticket did.
Our script had stopped waiting for the stalled sale, and started the next one's set-up, which deposits 10^10 cents into the same wallets. We stopped that after 8 s, just before the closing reads.

- The three examples that the checker kept are each too high by exactly one such deposit.
- Afterwards we read the first 60,000 wallets. Two batches of 2,000 had one deposit too many, and **51 of those wallets were in the check's sample.**
- Those batches skip wallets that none of the three full runs skips. So they are no repeats of those runs' deposits.

**We did not find the other 17.** Beyond 60,000 we read only every 45th wallet, which misses most batches, and the check's sample shifts there. Part of a third batch would explain them, but that is a guess.
We had saved no history, and the stopped run's name was overwritten. Give `--history` next time. Sale B passed, but it trusts the first balance that it sees.

### Sale B: one slow machine of the store

From second 565, a host took about 1.5 of the three cores of a VM with some of the bucket index's 11 shards. Writes to the index waited up to 16 s for its locks, beside listings of 67,000 objects.
Parts of 1 to 3 MB took 10 to 25 s to store. A checkpoint needs all 96, and input stops after 24 s without one. So commits stopped for 39, 13, 4 and 5 s, although nearly all of the store was well.
A healthy worker was evicted twice, and the first of those views began the checkpoint again. **At second 748 we moved those shards by hand.** One stall followed, and then none.

Worker 0 lists the whole store for each audit and each clean-up. We suspect that this loads the index, but did not measure its share. More shards, or rarer listings, are the first things to try.

The zone then went in two views, and nothing was loaded. Commits paused twice for 200 ms, back to back. The load generator still reached the lost zone's gateway, and calls took up to 8 s.
The other two gateways answered `retry` only 342 times, so we infer that the rest of the 473,000 refusals were that gateway's. The zone's return cost pauses of up to 400 ms in the next peak.

### In turns with cd38d0cb

| mean ms | all steps | `cut_append` | new views | busy cores on the workers' VMs |
|---|---|---|---|---|
| cd38d0cb | 19, 20, 19 | 40, 18, 24 | 0, 0, 0 | 26 |
| now | 21, 27, 25 | 21, 28, 28 | 0, 6, 2 | 30 |
| now, one worker on each VM | 14, 17, 12 | 18, 16, 14 | 0, 1, 0 | 18 |

Kafka kept running between turns, and once warm was as quick as our log. Our steps are slower than the old ones. Our p99 followed the hosts' noise and the views that it caused: 121 ms with none, 178 with two and 275 with six.
In two of cd38d0cb's runs, the tail was the append of input. At 1,000,000 calls a second, `cut_append` took 96 ms and the steps 49, while the log's leader sent 200 MB/s.

The growth that did not finish had a store that seven runs had used. Its gateways refused thousands of reads as too many, the plan of the move changed several times, and one healthy worker was evicted. We did not trace it further.

### A machine that dies in parts

In one power cut of three, the machine's eight workers were found dead within 70 ms, and went in three views. Three failures in a row start [screening](../docs/operations/troubleshooting.md#input-that-kills-workers-outside-application-code), which refused 2.65M calls.
A lost machine was excused only if it went in one view.

Waiting before an eviction would slow every failover, and a higher threshold would only move the problem to larger machines. Instead, the view that removes a machine's last worker now takes back the failures since its first one, if no cut came between them (a433ae37).
We killed one machine's workers 20 ms apart, in runs of 40 s:

| | views | p99, ms | refused |
|---|---|---|---|
| before | 7 | 11,985 | 2,623,243 |
| after, on a build with some other later changes | 7, 6 | 137, 166 | 0, 0 |

The rule does not check that both losses are on the same machine. So real crashes can be excused too, but only four times without a calm. Nothing changes where all workers share a machine.

## With teams, and profiles in use

### Its questions

No whole sale has run since teams, held replies, rows on disk and copies from peers came. One machine has neither the disk, nor zones, nor the hosts' noise.

1. Do 300 GB load, and do twenty minutes with five faults pass, with nobody's help?
2. What is each minute's p99, and what do reads and rewrites of profiles cost the purchases?
3. How does the same build compare with b852ea0f, in turns on 25 other machines?

[The earlier figures](earlier-figures-at-scale.md#its-whole-sale) have each minute. The build was 2660dcc3. The sale and [the turns](where-the-time-goes.md#with-quick-handovers-and-outputs-sent-to-the-followers) took 251 core-hours.
**The load passed. The sale failed with profiles in use, and missed its targets without them.** No reply that we checked was wrong.

### How it ran

Ceph had 96 machines, with `OSD_GIB=64`. The role `load` of `xtask/many-machines.sh` ran the set-up and the sale as one run, so that the check would know every profile:

    MEASURE_FLAGS="--duration 20m --trace 135s-165s --save FILE"
    BENCH_FLAGS="sale --threads 6 --run big --fans 9M --all-fans --profile-bytes 33400 --profile-copies 64 --profile-share 0.01
        --waves 55k:20s,250k:10s,55k:30s --timeline 50ms --history FILE --history-memory 10000M --give-up-after 400s"

Just before each fault, `xtask/whole_sale.py aim` named the owners and the log's leader. The profiles took 1,125 s, which is 267 MB/s, and there were about 360 views meanwhile. Listing 65M seats then took 72 s.
The store held up to 361 GB, and no worker passed 2,901 MiB.

### The first attempt: reads of cold profiles

A rehearsal with 10 GB had refused nothing, and took 58 / 417 ms. But all its profiles fitted into the owners' memory, so it did not try the case that matters.

- **Fetches took 8 to 50 s,** as means of single workers. An owner finished only some hundred in three minutes, and about 250 reads a second were refused between the peaks.
- **A new owner reads the index of every segment of a partition before its first fetch.** The load had left about 280 checkpoints, and there were 29 views in these four minutes.
  At the one S3 gateway that we watched, most reads of checkpoints had about 3 KB, as an index has. So we suspect those reads, but did not count segments.
- **The store was in trouble too.** Its gateways answered `SlowDown`, hosts took 25 to 58% of the time of 19 of its machines when we looked, and checkpoints came up to 55 s apart.
- **In each peak, 2.0 to 2.7M calls were refused at first.** The cause is not established. Late checkpoints alone do not explain it, since the second attempt had those without refusals.
  Gateways throttled purchases together with the calls to profiles, and workers shed calls too. The owners were four whenever we looked.

The generator limits its open calls, and the waiting reads would soon have kept it from sending purchases. **So we killed it after 241 s,** which cost its history and its check. We touched nothing else.

### The second attempt: no calls to profiles

It had `--wallets-of big` and no options for profiles, and lasted thirteen minutes, which the budget allowed. Its set-up ran at 800,000 calls a second.
Its median 50 ms had a p50 and p99 of 79 and 108 ms after the peaks, and 151 and 191 in them. That is far above the 34 and 49 ms of the short runs. Hosts took 2 to 3.7 cores from the worst machine in every minute, and there were 168 views.

| second | what happened |
|--:|---|
| 81 | **The slow owner** was replaced after 0.6 s, and hardly showed. |
| 141 | No fault of ours. For 3 s the p99 was up to 1.8 s, and no owner was replaced. We did not trace it. |
| 203 | **The silent owner** was replaced in about half a second. But both its teammates were losing 3 to 5 cores, and **handed their share to each other about 55 times in 35 s.** No other team can take a share at once. |
| 214 | That machine came back empty, and **had not rejoined when the run ended ten minutes later.** It copied standbys from those teammates all the time, and the coordinators proposed its move anew every second. |
| 300 | **Four machines of the store,** one with an S3 gateway, lost two thirds of their time. From second 309 their disks also had only 50 operations a second. Both lasted two minutes. The first of those minutes passed. |
| 380 | A worker was evicted, since its part of a checkpoint was 72 s late. That made all 87 workers owners, just at a peak, and 1.0M calls were refused. The worker rejoined 147 s later. |
| 503 | **The frozen leader** was replaced in 0.3 s. |
| 622 | **The zone** had the log's leader, whose successor took 0.9 s from its candidacy. Commits paused for 2.2 s. The load could not reach that zone either. **Its 32 workers had not rejoined three minutes after it was back.** |
| 692 | One team was now down to one machine, which lost 4.7 cores and was evicted as silent. Its partitions had to be loaded, and 5,877 epochs redone, so **commits paused for 17 s.** |
| 740 | The 48 workers that were left could not carry the peak. |

Checkpoints came up to 29 s apart even before the second fault, and 30 to 83 s apart from the slow store on. So every recovery had much to redo.

`wallet.get` reads the profile, so the closing reads met the first attempt's trouble on an idle cluster. After 70 s, 6,732 of 521,016 were answered, and we ended the cluster.
The check replayed 119.6M replies and compared 682,000 repeats. Its only complaint was 191,663 requests without a reply, although every call of the sale had one.

### What stands in the way

1. **Cold values after a handover.** Standbys should have the indexes ready, and a bulk load should leave few segments. This needs no VMs to reproduce, only many segments and a store with few requests a second.
2. **A machine that does not rejoin.** Each fault then stays, and the next one adds to it. That made the worst minutes. Copies are paced by the senders' epochs, and each handover begins the move again. We do not know which of those kept it out.
3. **A team with no quiet machine** has nowhere to put its share, and thrashes.
4. **Checkpoints on a store of 300 GB** were up to ten times further apart than on a small one, with no fault. We did not find out whether our requests or its noisy machines of one core are the cause.

### Where the time went

The first table covers the second attempt's thirteen minutes. The others cover its seconds 135 to 165, with one peak and no fault. Parts of cuts left 11 ms after their epochs, against 0.3 in the short runs, and we did not find out why.

#### Single calls

From a call's arrival in its gateway. The last two columns add up. At the client, the mean was 674 ms.

| stage, ms | median | mean | slowest 1% |
|---|--:|--:|--:|
| gateway | 0.2 | 1.8 | 1.6 |
| append_wait | 1.7 | 25 | 587 |
| input_append | 3.2 | 8.1 | 74 |
| input_read | 0.0 | 13.8 | 422 |
| epoch_wait | 16.3 | 50 | 959 |
| deferred | 0.0 | 1.5 | 59 |
| step_1 | 15.9 | 34 | 82 |
| step_2 | 7.6 | 18.8 | 78 |
| step_3 | 6.0 | 13.3 | 44 |
| step_4 | 0.0 | 3.2 | 21 |
| step_5 | 0.0 | 0.0 | 0.7 |
| step_6 | 0.0 | 0.0 | 0.7 |
| apply | 1.0 | 2.8 | 7.2 |
| cut_append | 28 | 50 | 122 |
| reply | 2.3 | 8.0 | 34 |
| total | 90 | 230 | 2492 |

#### Phases of an epoch

When half, 90% and the last of the machines had finished, since the first worker began the epoch. The first four figures are medians over 1290 epochs, and the others are means over the longest 1%. The mean epoch had 32 workers on 4.0 machines.

| phase, ms | half | 90% | last | tail | longest 1%: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|
| begun | 1.8 | 2.6 | 4.0 | 1.1 | 7.6 | 9.5 | 16.0 |
| step 1 sent | 3.6 | 4.8 | 7.4 | 1.8 | 12.9 | 15.7 | 23 |
| step 1 delivered | 10.1 | 10.7 | 12.0 | 0.9 | 39 | 41 | 47 |
| step 2 sent | 10.7 | 11.4 | 13.0 | 1.1 | 54 | 61 | 75 |
| step 2 delivered | 15.2 | 15.8 | 17.2 | 0.8 | 83 | 85 | 92 |
| step 3 sent | 15.8 | 16.6 | 18.0 | 1.0 | 89 | 92 | 106 |
| step 3 delivered | 21 | 21 | 23 | 0.9 | 109 | 110 | 113 |
| step 4 sent (in 2.7%) | 29 | 29 | 29 | 0.9 | 115 | 116 | 118 |
| step 4 delivered (in 2.7%) | 32 | 33 | 35 | 0.8 | 123 | 124 | 126 |
| applied | 21 | 22 | 23 | 1.0 | 131 | 133 | 140 |
| cut queued for the log | 32 | 33 | 35 | 1.2 | 146 | 155 | 166 |
| cut read | 73 | 74 | 76 | 1.7 | 267 | 269 | 277 |

#### What the owners' engine threads did

Until 90% had sent each step or applied the epoch, and from then until the last had. Those tails were 35% of the time.

| share of their time | up to 90% | in the tails |
|---|--:|--:|
| computing | 13.0% | 5.0% |
| receiving frames, input and feeds | 2.6% | 2.0% |
| sending frames and replies | 1.9% | 0.9% |
| blocked: disk, page fault or lock | 0.3% | 0.2% |
| runnable, but without a core | 5.5% | 4.6% |
| waiting for its own machine to send | 19.3% | 21% |
| waiting for another machine to send | 12.3% | 64% |
| waiting for frames on the wire, and for their reader to wake | 35% | 1.1% |
| waiting for its hub to hand them out, and to wake | 6.9% | 1.1% |
| waiting for the next epoch | 3.2% | 0.5% |

#### Why the last ones were last

How far the last to send in a step was behind the mean, and what it had more of.

| ms | mean step | worst 1% |
|---|--:|--:|
| it read the step before's frames later | 0.6 | 1.7 |
| its busiest thread ran for longer | 0.5 | 6.8 |
| a thread of its was blocked or had no core | 1.0 | 8.8 |
| its threads slept for longer, or woke later | 0.3 | 1.2 |
| **behind by** | 2.5 | 18.5 |

#### Who was last

Its work is the transactions and visits that it ran, against the mean owner's. Cores are stolen by its host, here while it was an owner.

| name | owner in | last in | by, ms | its work | cores stolen |
|---|--:|--:|--:|--:|--:|
| worker-9 | 97% | 29% | 2.7 | 0.94 | 0.8 |
| worker-6 | 100% | 29% | 2.1 | 1.00 | 1.5 |
| worker-0 | 100% | 21% | 2.6 | 1.03 | 0.3 |
| worker-3 | 54% | 13.7% | 2.4 | 1.03 | 0.9 |
| worker-5 | 37% | 5.6% | 1.9 | 1.03 | 0.7 |
| worker-10 | 3.3% | 1.8% | 3.4 | 0.94 | 2.4 |
| worker-4 | 9.3% | 0.4% | 2.0 | 1.03 | 0.4 |
| worker-1 | 0.0% | 0.0% |  |  |  |
| worker-7 | 0.0% | 0.0% |  |  |  |
| worker-2 | 0.0% | 0.0% |  |  |  |
| worker-8 | 0.0% | 0.0% |  |  |  |
| worker-11 | 0.0% | 0.0% |  |  |  |

#### Views

A pause lasts from the last epoch of one view to the first new epoch of the next.

| view | from second | workers | machines | epochs | pause, ms | first epoch | median | longest | most cores stolen from an owner |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 431 | 0.0 | 32 | 4 | 42 |  | 24 | 22 | 88 | 2.4 |
| 432 | 0.9 | 32 | 4 | 433 | 6.6 | 32 | 23 | 201 | 1.1 |
| 433 | 12.3 | 32 | 4 | 695 | 142 | 117 | 22 | 127 | 1.8 |
| 434 | 27.1 | 32 | 4 | 120 | 5.6 | 38 | 28 | 52 | 2.4 |

## With a sound store

### Its questions

The last whole sale failed, and its causes are known only in part. They need 300 GB in a real store, three zones and the hosts' noise, which one machine lacks.

1. Which calls to profiles slow the purchases: the reads, or the rewrites? Which flows do gateways throttle?
2. Why was the p50 two to four times that of the short runs, and what do checkpoints wait for?
3. Do a machine that lost power and a zone that was cut off now rejoin?
4. Do twenty minutes with five faults then pass, with nobody's help?
5. At which rate does the cluster break, what binds there, and do twice the workers' machines help?
6. What does the sale take with all 96 workers as owners, and while the cluster shrinks or grows by half?
7. How does the final build compare with b852ea0f, in turns?

One cluster answers all of them, since loading the store takes longer than any other test.

[The benchmarks](../docs/benchmarks/many-machines.md#the-whole-sale) have the machines and each minute's figures. The cluster took about 600 core-hours.
**The sale now ends with nobody's help, and every reply is right. It misses its p99 in 19 minutes of 20, because its peaks overload these hosts.**

### The store, and the load

The last store had its S3 gateways, its data and the bucket's index on the same small machines. This time twelve machines had the gateways and the index, and 72 with two cores had only data, in a CRUSH class of their own.
**That was a wrong guess.** At 215 GB the load all but stopped for three minutes. One shard of the index, on a machine that lost 30% of its time, had 250 operations waiting for its lock, with listings among them. The machines with the data were 90% idle.
Workers copied their late requests to all twelve gateways, which then took the index's CPU time too.

We moved the index by hand to the six machines of data that had lost least. The load then ran at 330 MB/s instead of 250, and ended after 1,220 s. [Late requests are now copied once](stuck-rejoin.md). No load has run since that change.
In the sale, checkpoints came every 3 s, and a part took 0.7 s. So **checkpoints had been waiting for the index**, at least on this store.

We also replaced one gateway's machine, which had lost 2.6 cores of four for a quarter of an hour, and twice chose a quieter one for the generator. We kept all machines of the workers and of the log, however noisy.

### Short sales on that data

| build | run | p50 / p99, ms | |
|---|---|--:|---|
| 435be774 | 20 s with one peak, and no calls to profiles | 29 / 56 | So large state is not what made the p50 high. [The hosts did](late-input.md). |
| | 1% rewrites | 38 / 126 | Nothing was refused. |
| | 1% reads | 80 / 1,779 | Fetches took 0.7 s. Waiting reads counted as a backlog, so the owners widened to ten machines. No flow was throttled. |
| with [hints](cold-reads.md) | 270 s with 1% of both, a power cut, a slow store and a lost zone | 54 / 5,906 | Fetches took 25 ms, and everyone rejoined. But one peak with no fault refused 1.6M calls, and throttled all three functions. |
| | 45 s, with a peak every 15 s | 11,207 / 36,635 | All three machines of a team lost 3 to 5 cores. It made 50 views, and did not recover. **Its check failed.** |

In that last run we gave up 3.2M open calls, with `--finish-within`. The check then called 3,826 replies wrong, and found 3,713 more charges than tickets. An abandoned call may have run, and the model leaves it out.
We went through the history. It has 5,948 replies of `sold` with no answered sale before them, on 3,777 seats. **Each had an abandoned purchase of its seat that was sent earlier**, and none of those seats was sold again.
The count of tickets compares the replies with the model, and not with the cluster's state. The model charges for each such seat although the reply was `sold`, which gives a surplus of about that size. We did not match the two one by one.

A machine that we restarted during the load had its copies after 4 s, and then listed the store for 66 to 78 s. That confirmed the cause of the failed rejoins, and showed that the first fix never ran. The final build listed it in 1 to 12 s.

**Each new build cost three to four minutes without commits.** `upgrade` reads all 300 GB to check them, although no type had changed. That saturated the store, and one worker was evicted in the first upgrade, and six in the last. They rejoined by themselves.

### The twenty minutes

    MEASURE_FLAGS="--duration 20m --trace 125s-155s --save FILE"
    BENCH_FLAGS="sale --threads 6 --wallets-of big --fans 9M --profile-bytes 33400 --profile-copies 64 --profile-share 0.01
        --waves 55k:20s,250k:10s,55k:30s --timeline 50ms --history FILE --history-memory 10000M --give-up-after 400s
        --finish-within 150s --closing-reads 50k"

It ran once. The check trusts the first reply that shows each balance or profile. All 160,241 closing reads were answered, in about 10 s. The store held 390 to 434 GB, and no worker passed 2,100 MiB.

**Three faults did not go as planned.** Each machine asked whether it was the target at the same moment at which the target acted. So two owners were slowed, and both the leader and its successor were frozen. Ask a few seconds before acting.
The silent machine was cut off 9 s late, amid a view every second, and we do not know whether it was still an owner. So we added a frozen leader in minute 19, and a silent owner in minute 20.

| second | what happened |
|--:|---|
| 141 | No fault. Owners lost 1.5 to 2 cores, and epochs grew from 19 to 110 ms. The owners widened three times in 6 s and narrowed again each time, and the wide epochs took 90 to 230 ms. This is the traced peak. |
| 201 | **Two slow owners.** The peak was about as bad as the one before. |
| 440 | No fault yet. Hosts took up to 3.7 cores, and the peak failed, with 30 views in that minute. |
| 452 | **The silent machine** was back at 463, listed the store in 12 s, and was a member at 548. We did not trace the rest of that wait. |
| 533 | **The slow store:** four machines, one with an S3 gateway and none with the index, lost two thirds of their time and had 50 disk operations a second. Only 82 purchases were refused, and nobody was evicted. But fetches took 2 to 10 s, and checkpoints came 30 s apart. |
| 680 | No fault, 27 s after the store was well. The peak failed while fetches were still slow. |
| 743 | **Two replicas frozen.** Commits paused for 11 s, and the backlog took 15 s more. |
| 923 | **The zone.** The peak was already slow. The longest pause was 1.1 s, but the 64 workers that were left could not carry the peak, and the next one failed too, while the zone was copied back. |
| 1103 | **The frozen leader** paused commits for 300 ms. Calls took up to 1.9 s, and none was refused. |
| 1170 | **The silent owner** was replaced at once. The slowest calls took about 200 ms. |

The turns with b852ea0f followed at once, in quieter minutes. A last short run was to lose an owner and then a zone. That machine had handed over 7 s before it was cut off, so only the zone counts.

**Most of that zone's pause of 580 ms was the log's election.** A handover was proposed after 55 ms of silence, but the zone had the leader, so nothing could be appended. A replica stood after 100 ms, and led 280 ms later.
The workers' machines read the new view from 60 ms after that, one as late as 235 ms. The recovery that we looked at took 3 ms. These times are from the logs of several machines, and do not show why the election took so long.

### The next limit

On these hosts, 500,000 calls a second hold on four owners, and 750,000 collapse to 480,000. The gateways then had 2.8 to 3.4 of their four cores busy or stolen, and a call spent 236 ms in one before its append, against 88 in all steps.
Refusing is much of their work: the generator sent 238 MB/s, where the calls alone need about 90. No machine of workers or of the log was much more than half busy. We took no profile of a gateway, and did not try more of them.

With 24 machines, eight were owners at the least, and each step met more noise. At 1,000,000 a second, the bare limit itself took 125 / 465 ms or more, so those machines could not have carried it in any design.
With all 96 workers as owners, the median epoch took 202 ms, against about 15 on the best 32. The generator lost four cores in that run.

What should get past it is more gateways, and a refusal that costs them next to nothing: a `Retry-After` that grows with the overload and the call's size, and clients that send only as much as a gateway has granted. After that comes the one leader of the log, whose cuts took 107 ms there.

In both runs that halved the cluster, the 48 workers that were left barely carried the load, and growing refused calls again. In the second, the members fell to 34, and the others joined only after the load. We collected its logs too early to see why.

### What stands in the way now

| missed target | what stands in the way | the measurement |
|---|---|---|
| A p99 of twice the limit | A call crosses the network about twice as often as the limit's does, and most crossings wait for the slowest of four owners. | Engines computed for 11% of the time, and waited for frames and for each other for 77%. |
| The same in a peak | A share can move only within its team of three, and hosts often slowed all three. Widening then adds worse machines, and each view reads the backlog again. | Epochs of 110 ms grew to as much as 230. Minutes that refused over 1M calls had 18 to 38 views, and the others mostly under 12. |
| No refusals outside the lost zone | Once a peak fails, retries take the gateways' time, above all those of 33 KB. | In the slowest 1%, half of a call's time passed in its gateway. |
| Profiles on a slow store | A few slow machines delayed the fetches of all owners. | Four of 84 took the mean fetch from 40 ms to 10 s. |
| Growing within 20 s, with no refusal | Copies come from owners that are already at their limit. | 36 s and more. |

The design that we would try next gives a team with no prompt machine a copy on any prompt one, and makes no view under a backlog unless it clearly gains. We have no run on machines with cores of their own, so we cannot say how much of the miss would remain there.

### Where its time went

The first two tables and the last cover the twenty minutes. The others cover seconds 125 to 155, with one peak and no fault.

#### How long it took

"sale" at 86625 calls a second for 1200 s. 9504109 calls were refused at first, 644089 lost a connection, and the longest time without a commit was 11085 ms. The check passed.

| ms | p50 | p99 |
|---|--:|--:|
| **committed calls** | 102 | 16065 |
| the limit, before | 20 | 85 |
| the limit, after | 10.2 | 117 |
| the limit, then on the last 5 owners alone | 10.6 | 107 |
| **times the lowest limit** | 10.0 | 190 |

#### Single calls

From a call's arrival in its gateway. The last two columns add up. At the client, the mean was 981 ms.

| stage, ms | median | mean | slowest 1% |
|---|--:|--:|--:|
| gateway | 0.7 | 43 | 2147 |
| append_wait | 0.9 | 21 | 575 |
| input_append | 5.1 | 9.6 | 30 |
| input_read | 0.0 | 31 | 852 |
| epoch_wait | 14.1 | 53 | 304 |
| deferred | 0.0 | 3.1 | 35 |
| step_1 | 15.4 | 36 | 117 |
| step_2 | 6.9 | 18.3 | 84 |
| step_3 | 6.0 | 12.1 | 38 |
| step_4 | 0.0 | 3.5 | 21 |
| apply | 0.9 | 2.1 | 6.4 |
| cut_append | 24 | 43 | 129 |
| reply | 3.5 | 13.8 | 57 |
| total | 89 | 290 | 4394 |

#### Phases of an epoch

When half, 90% and the last of the machines had finished, since the first worker began the epoch. The first four figures are medians over 1107 epochs, and the others are means over the longest 1%. The mean epoch had 34 workers on 4.3 machines.

| phase, ms | half | 90% | last | tail | longest 1%: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|--:|
| begun | 1.7 | 2.4 | 3.7 | 1.1 | 13.5 | 22 | 35 |
| step 1 sent | 3.4 | 4.5 | 6.6 | 1.7 | 21 | 36 | 49 |
| step 1 delivered | 9.1 | 9.6 | 10.9 | 0.9 | 78 | 89 | 101 |
| step 2 sent | 9.5 | 10.2 | 11.5 | 1.0 | 96 | 112 | 129 |
| step 2 delivered | 13.6 | 14.1 | 15.4 | 0.8 | 140 | 147 | 159 |
| step 3 sent | 14.0 | 14.5 | 15.8 | 0.9 | 149 | 163 | 173 |
| step 3 delivered | 18.2 | 18.7 | 20 | 1.0 | 179 | 182 | 185 |
| step 4 sent (in 4.0%) | 118 | 121 | 126 | 3.7 | 183 | 188 | 194 |
| step 4 delivered (in 4.0%) | 148 | 149 | 156 | 3.5 | 210 | 215 | 224 |
| applied | 18.8 | 19.4 | 21 | 1.1 | 221 | 233 | 251 |
| cut queued for the log | 19.1 | 19.9 | 21 | 1.2 | 245 | 274 | 293 |
| cut read | 33 | 33 | 35 | 1.2 | 336 | 342 | 350 |

#### What the owners' engine threads did

Until 90% had sent each step or applied the epoch, and from then until the last had. Those tails were 31% of the time.

| share of their time | up to 90% | in the tails |
|---|--:|--:|
| computing | 11.1% | 3.8% |
| receiving frames, input and feeds | 2.3% | 1.9% |
| sending frames and replies | 1.7% | 0.8% |
| blocked: disk, page fault or lock | 0.7% | 0.3% |
| runnable, but without a core | 6.6% | 4.7% |
| waiting for its own machine to send | 17.6% | 18.5% |
| waiting for another machine to send | 17.1% | 67% |
| waiting for frames on the wire, and for their reader to wake | 37% | 1.3% |
| waiting for its hub to hand them out, and to wake | 5.7% | 1.2% |
| waiting for the next epoch | 0.0% | 0.0% |

#### Why the last ones were last

How far the last to send in a step was behind the mean, and what it had more of.

| ms | mean step | worst 1% |
|---|--:|--:|
| it read the step before's frames later | 0.9 | 9.5 |
| its busiest thread ran for longer | 0.4 | 8.4 |
| a thread of its was blocked or had no core | 1.0 | 11.1 |
| its threads slept for longer, or woke later | 0.5 | 2.1 |
| **behind by** | 2.8 | 31 |

#### Who was last

Its work is the transactions and visits that it ran, against the mean owner's. Cores are stolen by its host, here while it was an owner.

| name | owner in | last in | by, ms | its work | cores stolen |
|---|--:|--:|--:|--:|--:|
| vm-2 | 98% | 35% | 2.3 | 1.11 | 1.5 |
| vm-4 | 78% | 25% | 2.1 | 0.90 | 1.9 |
| vm-5 | 100% | 19.7% | 2.6 | 0.97 | 0.8 |
| vm-14 | 41% | 13.1% | 4.6 | 1.00 | 1.8 |
| vm-13 | 100% | 5.5% | 1.6 | 1.03 | 0.0 |
| vm-22 | 2.6% | 0.8% | 9.7 | 1.03 | 2.2 |
| vm-12 | 1.2% | 0.4% | 13.1 | 0.98 | 1.8 |
| vm-25 | 2.9% | 0.3% | 10.2 | 0.90 | 1.5 |
| vm-23 | 1.0% | 0.3% | 23 | 0.80 | 1.7 |
| vm-3 | 1.4% | 0.1% | 17.6 | 0.83 | 1.8 |
| vm-15 | 0.0% | 0.0% |  |  |  |
| vm-24 | 0.5% | 0.0% |  | 0.59 | 0.1 |

#### Views

A pause lasts from the last epoch of one view to the first new epoch of the next.

| view | from second | workers | machines | epochs | pause, ms | first epoch | median | longest | most cores stolen from an owner |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 586 | 0.0 | 32 | 4 | 649 |  | 12.0 | 19.4 | 66 | 2.1 |
| 587 | 11.1 | 32 | 4 | 210 | 8.6 | 45 | 27 | 108 | 1.9 |
| 588 | 16.9 | 32 | 4 | 20 | 17.8 | 110 | 110 | 152 | 2.1 |
| 589 | 18.8 | 80 | 10 | 2 | 50 | 88 | 88 | 116 | 2.5 |
| 590 | 19.1 | 72 | 9 | 1 | 85 | 146 | 146 | 146 | 2.7 |
| 591 | 19.4 | 64 | 8 | 6 | 103 | 141 | 229 | 272 | 3.0 |
| 592 | 20.6 | 48 | 6 | 1 | 73 | 168 | 168 | 168 | 2.4 |
| 593 | 20.8 | 40 | 5 | 1 | 60 | 167 | 167 | 167 | 2.4 |
| 594 | 21.1 | 32 | 4 | 8 | 126 | 188 | 188 | 357 | 1.8 |
| 595 | 22.8 | 64 | 8 | 2 | 121 | 167 | 167 | 237 | 2.7 |
| 596 | 23.2 | 48 | 6 | 13 | 69 | 154 | 118 | 196 | 2.0 |
| 597 | 24.7 | 64 | 8 | 2 | 64 | 173 | 173 | 279 | 3.0 |
| 598 | 25.3 | 64 | 8 | 2 | 98 | 198 | 198 | 215 | 1.5 |
| 599 | 25.7 | 64 | 8 | 3 | 87 | 224 | 167 | 224 | 3.6 |
| 600 | 26.2 | 48 | 6 | 2 | 28 | 79 | 79 | 178 | 1.8 |
| 601 | 26.6 | 40 | 5 | 185 | 29 | 128 | 18.1 | 230 | 1.4 |

#### Machines

Means over the load, for all of a machine's processes.

| name | role | cores busy | cores stolen | disk busy | MB/s sent | TCP packets a second | resent |
|---|--:|--:|--:|--:|--:|--:|--:|
| vm-1 | gateway | 1.2 | 1.5 | 0.1% | 20 | 53821 | 42 |
| vm-11 | gateway | 0.9 | 1.9 | 0.1% | 12.4 | 38007 | 46 |
| vm-21 | gateway | 1.6 | 0.8 | 0.0% | 24 | 62541 | 30 |
| this machine | load | 1.2 | 0.1 | 0.0% | 55 | 74700 | 175 |
| vm-0 | log | 0.7 | 1.0 | 23% | 0.7 | 9842 | 4.0 |
| vm-10 | log | 1.2 | 0.3 | 19.3% | 19.4 | 56416 | 16.0 |
| vm-20 | log | 1.0 | 1.3 | 28% | 1.7 | 11052 | 4.8 |
| vm-2 | worker | 1.6 | 1.2 | 0.0% | 18.5 | 38647 | 10.8 |
| vm-3 | worker | 2.0 | 1.2 | 0.1% | 22 | 43592 | 16.5 |
| vm-4 | worker | 1.9 | 2.8 | 0.0% | 21 | 39465 | 22 |
| vm-5 | worker | 2.3 | 0.9 | 0.2% | 29 | 51256 | 14.9 |
| vm-12 | worker | 2.4 | 0.5 | 0.1% | 26 | 53297 | 46 |
| vm-13 | worker | 1.9 | 0.7 | 0.1% | 26 | 50215 | 49 |
| vm-14 | worker | 2.3 | 1.4 | 0.1% | 26 | 51433 | 60 |
| vm-15 | worker | 1.6 | 2.0 | 0.0% | 11.7 | 27912 | 46 |
| vm-22 | worker | 1.5 | 1.2 | 0.0% | 14.0 | 30170 | 13.5 |
| vm-23 | worker | 1.7 | 2.2 | 0.0% | 14.8 | 30121 | 24 |
| vm-24 | worker | 1.8 | 2.5 | 0.1% | 13.4 | 32197 | 24 |
| vm-25 | worker | 1.9 | 1.2 | 0.1% | 21 | 43903 | 14.9 |

# The commit path on separate machines

## The questions

[The last measurement](separate-machines.md) had a p50 of 145 ms and a p99 of 289, worse than cd38d0cb. Since then outputs are [attached to the cut](one-append.md), [input is compressed](log-under-load.md),
and a machine's workers [share memory](shared-memory.md). One machine cannot show what those gain, because it has no network and no hubs.

1. What are p50 and p99 now, in turns with cd38d0cb on the same 25 VMs?
2. What does each switch gain by itself: spinning, a shard for each machine, outputs sent straight to the log's server, and TCP's settings?
3. Where does the time of the slowest 1% go?
4. What do a power cut, a frozen leader of the log and a lost zone cost? What about growing from 64 to 96 workers, and 1,000,000 calls a second?

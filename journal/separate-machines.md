# The replicated log on separate machines

## The questions

One machine cannot answer these, because its processes share a page cache, a disk and a scheduler.

1. **Does every acknowledged call survive a real loss of power**, of one replica of [the new log](replicated-log.md), of its leader, of two, and of all machines?
   How long do commits pause then, when the leader is cut off, and when a machine is replaced by an empty one? Seven small VMs can tell.
2. **What is the sale's p99 on 96 workers now, and where does the remaining time go?** Since cd38d0cb the log has changed, each epoch's outputs take one more append,
   checkpoints are rarer, and a slow machine is relieved. That needs the 25 VMs on which cd38d0cb had a p99 of 244 to 2,099 ms, with both builds in turns.

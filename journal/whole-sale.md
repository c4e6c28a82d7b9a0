# The whole sale on separate machines

## The questions

The whole sale has not run since the replicated log, standbys and the change stream came. One machine has neither the disk for it, nor zones, nor a power switch.

1. How fast can profiles be loaded, now that each passes the log's leader twice? Does every acknowledged call survive a power cut of all three replicas? Three machines of each role can tell.
2. What does a lost zone cost a settled cluster of 96 workers?
3. What is the p99 of twenty minutes with 300 GB and four faults, and what causes each bad minute?

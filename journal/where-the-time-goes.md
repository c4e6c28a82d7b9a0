# Where the time goes

## The questions for many machines

One machine has neither the network nor the wandering noise of shared hosts, so these need the 25 machines of [the benchmarks](../docs/benchmarks/many-machines.md#the-machines).

1. How far is the sale on 96 workers from the limit, and where does its time go, with the commit path of b852ea0f?
2. Does the trace change what it measures, and does our short program for the limit agree with the larger model that it came from?
3. Does a choice of owners that is under a second old keep the worst owner quiet under the product's own load?

# The processor that takes the disk's interrupts

## The problem

`all-buy` at 400,000 a second had a median of 30 ms and a p99 of 110 to 150. We had put that down to
[the promoter's chain](engine-speed.md#what-is-left), and to "moments when the machine is busy". But making the chain
[cheaper](crowds.md) lowered the median and not the tail.

So we listed the epochs in the worst tenths of a second. In them, one worker was three times slower in *every* step,
for 50 to 400 ms, and then it was another worker. We guessed at checkpoints, since workers take turns at those. Sampling each
engine thread every 10 ms showed no store work and no page faults then, and only about 15 ms in 100 spent waiting for a processor.
It also showed where the thread was: **in 24 of the 25 slowest tenths, on processor 31**.

That one takes all of the disk's interrupts. The kernel was built without `CONFIG_IRQ_TIME_ACCOUNTING`, so it charges that
time to whichever thread is there, and its scheduler sees no reason to move it.

## Options

We changed the threads' affinity every 2 s within one run, in a random order, so that the host's noise fell on all
alike. Each figure is the mean p99 of that option's tenths of a second, with the longest epoch beside it.

| kept off that processor | `sale`, 250,000, 8 workers | `all-buy`, 400,000, 16 workers |
|---|--:|--:|
| nothing | 41 ms, 37 ms | 53 ms, 35 ms |
| **the engines** | 32 ms, 16 ms | 47 ms, 23 ms |
| all threads of workers and gateways | 33 ms, 9 ms | 52 ms, 22 ms |
| Kafka and Ceph as well | 35 ms, 17 ms | 47 ms, 28 ms |

The engines alone are enough. Moving the interrupt instead needs root, and changes the machine for everyone. Telling
operators to use `taskset` would leave the default slow, for a reason that took us this long to find.

So each worker reads `/proc/stat` once a second, and keeps its engine off a processor with four times the median's
interrupts. It avoids at most one in sixteen, so a small machine is left alone, and stays within the processors that the
process was given.

## What we got wrong

Three passes over the engine used profiles, which average. This cost is a few percent of the samples and most of the
tail. It was found by asking what was different about the slow epochs.

It was measured on one kind of virtual machine. A disk with a queue for each processor should not have the problem.
What remains of the tail is the disk itself: the slow seconds are now those in which a cut waits 30 to 100 ms.

# Messages between machines

## The problem

On the virtual machines of [the benchmarks](where-the-time-goes.md), a message cost its two machines about 0.5 ms of CPU time, and all of a machine's traffic shares one tunnel.
With quiet owners the sale's p99 was still six times the limit, and the tables could not say what the slowest 1% had waited for.

## The questions for many machines

Loopback has neither that cost nor the hosts' noise, and teams need nine machines or more. So these use the 25 machines.

1. Which messages does each machine send, and how long does each kind take to cross?
2. What holds up the calls of the slowest 1%: a handover, an owner, the log's leader, a gateway, the load's machine, or TCP?
3. What does each cut below gain in messages, and in the time of a step and of a cut?

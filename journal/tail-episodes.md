# The episodes that make the sale's p99

## The problem

[On 96 workers](where-the-time-goes.md#with-three-steps-and-a-leader-that-moves) the sale's p99 was 148 to 402 ms, while a quiet stretch had 53. In a run of 30 s, any 0.3 s of trouble is the slowest 1%.

## The questions for many machines

The episodes come from hosts that take cores under load, and from cold connections between machines. Loopback has neither, and teams need nine machines. So these use the 25 machines, and a second one for the load.

1. Do the changes below shorten or remove the episodes, in turns with the commit before them?
2. Where does the time go in a handover's first epoch, and in a load's first epochs? The earlier recordings were not kept.
3. Does one handover now cover a silent machine?

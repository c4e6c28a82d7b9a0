# After the outside review

An outside review found wrong answers and outages at the edges of the system. Once those were fixed, running
clusters were attacked again, for more of the same classes.

## Rust, the commit rule, and the fault tests

An independent check read the new commit rule, and ran an application of its own on one to four workers, in a debug
build on a busy machine. It sent wide, deep, slow and large transactions, keys that change in every epoch, and repeats.
It also sent 760,000 random programs through 77 kills and restarts, and ran the replies' order on a serial model. None differed.

| attack | what happened | fix |
|---|---|---|
| One call that makes 200 calls of 1 ms | It committed on one worker and never on three. Its own visits spent the budget in every epoch. | It moves to the serial lane. |
| Reading 300 bytes from each of 700 entities that also hold 1 MB | Whole entities were copied, which no limit counted. One worker grew from 550 to 1,580 MiB. | A copy has only the large values up to about the length of those that were read. |
| Repeating a committed call of 3 s | Each repeat ran for 3 s before its reply, so an impatient client would never get one. | A worker remembers slow requests, and waits for the check of their ID. |
| Many aborts with long messages | Budgets did not count them. | They do. |
| Input that kills workers, once deferred | Each replay ran it to look ahead, though the first run had not. The simulated cluster stayed down. | No looking ahead while input is suspected. |
| Input that kills before its reply | Its attempt could close before a slower worker replied, so it escaped its strike. | The attempt waits for every worker. |

**The simulator's two slow tests were failing.** The last two rows explain the one with poison. In the other, about one seed
in 200 was too slow, for two mistakes in the test. Its time limits stayed.

- The audit's 600 reads seemed to take 90 s by the erratic clock, and had to finish in 60 s. That passed only while
  nothing bounded an epoch's time. The audit now has the same cap on the clock as a burst at a hot key.
- Clients took up to 2.5 s to obey "come again", also in runs without poison. Behind a real gateway, 20,000 calls
  finished 6 to 7 s after eight rounds of kills that had set off screening. Simulated clients now obey at once.

The cap is still needed: without it 5 seeds of 2,000 are too slow. It now allows ten times as much.

**Sixteen bugs were planted in the commit rule.** The tests found fourteen. A transcript now finds the one in the last pass,
and a new test the one that let a transaction grow past its limit when it ran again. 500 seeds of the simulator found nine.

**Left as it is.**

- A repeat runs on the present state before it is cancelled. If that crashes the function, it costs one worker, and the
  client still gets its first reply.
- The first 2 KiB of each visit are free. So 10,000 calls that each wrote 14 values of 2,000 bytes held others up for 2 s.
- A transaction is never interrupted. One with 300,000 calls held others up for 1 to 4 s.

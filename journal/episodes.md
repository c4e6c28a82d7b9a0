# What checkpoints cost an epoch

## The problem

On 96 workers, [the epochs around a checkpoint were 20 to 55% longer](own-cores.md#what-stands-in-the-way). We went through the traces of five runs on virtual machines, by each epoch's distance from a checkpoint.
These are the means of one quiet run, over eleven checkpoints:

| epochs after the checkpoint | epoch, ms | an engine computes | the worst engine waits in the run queue |
|---|--:|--:|--:|
| 60 to 30 before | 12.7 | 2.2 | 2.9 |
| 0 | 13.0 | 2.5 | 3.1 |
| 6 to 9 | 15.2 | 2.4 | 4.6 |
| 10 to 14 | 17.5 | 2.7 | 6.0 |
| 20 to 24 | 13.1 | 2.2 | 3.0 |

**The engines wait for a core.** Workers take turns by their index, so the eight encoders of a machine run at about the same time, beside its eight engines. An engine that wakes behind one waits for much of a time slice, and all others wait for that engine.
Among each run's worst 2% of epochs, the run queue was the largest cause in 29 to 76%.

We had suspected sealing on the engine's thread, which costs under 0.3 ms once. Uploads do not use the tunnel.

## Options

One build changed the encoders' way at each checkpoint, and merges followed it. `git log -- flips/ways.py` finds it, with its scripts.
One quiet machine ran three groups of eight workers, on eight cores each, with a folder as the store. The sale ran at 150,000 calls a second, three times for 100 s, without link-time optimization. Each way had about 35 checkpoints.

| in the 0.9 s after a checkpoint, ms | the epoch that a call meets | p99 of epochs | a median save takes |
|---|--:|--:|--:|
| as before | 7.5, 5.6, 5.3 | 18.2, 11.8, 11.7 | 25 to 33 |
| a thread with `SCHED_IDLE` | 5.4, 4.5, 4.3 | 13.3, 8.8, 8.9 | 32 to 43 |
| **it yields after each 0.1 ms** | **5.8, 4.4, 4.2** | **13.8, 8.3, 8.1** | 29 to 35 |
| it sleeps for 0.3 ms instead | 5.4, 4.6, 4.4 | 10.6, 8.2, 8.2 | 88 to 117 |

The standard errors of the first column are 0.3 to 0.8 in the first run, whose host was busy, and 0.1 to 0.4 in the others. The later epochs, in which merges run, were 9 to 13% shorter with yields. The idle thread happened to get more merges than the others.

All three gain about a fifth. We chose yields, since they need no thread and hardly delay a checkpoint. An idle thread would starve on a busy machine, and could not raise its priority again.
Yields could starve it too, so an encoder stops them while it has waited for 20 ms longer than it has run. The measured build had no such limit.

These epochs are still 13 to 28% longer than the later ones, against 27 to 44% before. Sorting, parity and the upload do not give way. **The change has not run on virtual machines.**

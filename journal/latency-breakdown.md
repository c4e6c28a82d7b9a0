# Where a call's time goes

On 96 workers the sale's p99 was 158 to 311 ms, and the metrics could not say why. They had the time of an append, of an
epoch and of the wait for a cut. But each was a mean over records or epochs, and calls gather in the slow ones. Nothing
covered the time between the append and the epoch. [The guide](../docs/operations/latency.md) says what there is now.

## Options

| option | why, or why not |
|---|---|
| Separate histograms in each process | The means add up if each is weighted by calls. But nobody sees both ends of "append to read", and nothing says what the *slow* calls waited for. |
| Wall-clock stamps in records and replies | Machines' clocks can differ by more than a step takes. |
| Tracing a sample of calls | It needs a mark on the call all the way through the engine, and gives few samples of the tail. |
| **Workers report times, and the gateway joins them** | Chosen. The engine and the stored formats do not change, and every call is counted. |

Only the last was built. A worker sends a gateway three small frames: which of its records an epoch took, that a cut was
acknowledged, and the times of the epoch whose replies follow. Records are named by their first ticket and not by
their offset, so the way that they travel can change.

The gateway takes each worker's quickest recent frame to have been instant. That needs no messages of its own and no
agreeing clocks. The price is that the network's least delay moves from `reply` to `input_read`.

The stages add up by construction, so their sum proves nothing about each one. The checks are the client's own mean, and a known
step delay, which must show in the steps.

## What it showed

Single runs of 8 to 15 s, on one machine that was busy with other work. They test the instrument, and are no figures for the system.

| load | mean of the stages | the client's mean |
|---|--:|--:|
| `sale`, 250,000 a second | 6.2 ms | 7.3 ms |
| `sale`, 30,000, with a step delay of 3 ms | 47.5 | 49.4 |
| the same rate on Kafka and Ceph, on a very busy disk, with no delay | 194 | 206 |
| `mixed`, 3,000, with one worker killed and another frozen | 121.2 | 122.6 |
| `all-buy` over HTTP/2, 40,000, with the generator up to 375 ms late | 332 | 459 |

The last row is the limit: a gateway cannot see the time before it reads a request.

With nine workers on three addresses, we stopped one worker for 15 ms in every 75. Its machine's hub led the closers of each of the six usual
steps, by 2.6 to 4.7 ms. It closed only a little more *often* than the others, so closers are ranked by the time that they cost.

In a profile of the sale at 250,000, the new functions took 0.7% of the workers' and gateways' CPU. Most of that was in the histograms,
which searched for each bucket, and now compute it. The system calls for the extra frames were not measured apart.

## The step delay

A step takes 4 to 8 ms between machines. `--step-delay` holds back the frames of the one hop that would cross a network.
All workers draw the same delay for a step. With a draw for each frame a step would wait for the worst of them, and its cost
would grow with the number of workers. With 5 ms and 4 workers, a step went from 0.14 to 5.7 ms, in a debug build on a busy machine.

It leaves out limits on bandwidth, a slow log, and one machine that stays slow. A frame's delay starts when it is read, so a busy
worker cannot hide the delay behind its own work, as it could with a real network. For the same reason a slow worker sees its peers as late, so margins are too large.

It does reproduce what separate machines showed. With 5 ms and 8 workers, `mixed` at 5,000 raised the p99 of a sale at 30,000 from 85 to 443 ms, and its
epochs from 6 steps to 22 (single runs of 5 s).

## A wrong guess

We began with four buckets for each doubling. The "slowest 1%" then had a mean of 137 ms, below their own p99 of 142, since
they are taken evenly from the bucket that has the p99. There are now eight, which halves that error and does not remove it.

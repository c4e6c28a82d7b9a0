# Noise or regression

The first round of final figures for 9d3066f was [far worse](earlier-figures.md#on-a-busy-host) than those of b1fe1d2. The baseline
was slow too, but we had just changed [the gateway](floods.md#one-verdict-for-all-gateways), and had blamed the host before without showing it.
So the two commits took turns, and this time we recorded the processor time that the host took from the machine (`st` in `vmstat`).

## The sale

    cargo xtask compare commit b1fe1d2 --no-search --seconds 60 --workload sale@250k,250k

| turn | b1fe1d2: p99 | time taken away | 9d3066f: p99 | time taken away |
|---|--:|--:|--:|--:|
| 1 | 54 ms | 2.8% | **156 ms** | 8.2% |
| 2 | 68 ms | 4.8% | 78 ms | 2.2% |
| 3 | 56 ms | 1.7% | 45 ms | 0.2% |
| 4 | 43 ms | 0 | 44 ms | 0 |
| 5 | 40 ms | 0 | 37 ms | 0 |
| 6 | 42 ms | 0 | 41 ms | 0 |

After two turns it looked like a regression. With nothing taken away, the commits are the same. Lockstep explains why so little costs so much: an
epoch has six steps, and each waits for whichever worker has lost its processor. The second turn does not fit a simple rule, and an average hides
whether the time went in one piece. We have no such record for the first, slow round.

## Transfers on a new cluster

`transfer` with Zipf 0.99 at 250,000 a second gave 108, 44 and 307 ms, with next to nothing taken away. Its hottest wallets are named in calls, so we
suspected the gateway's new rules for lines. That was wrong: in turns, b1fe1d2 gave 76, 91 and 167 ms, and 9d3066f 88, 143 and 96.

A run with `--timeline 250ms` showed a p99 of 166 to 317 ms in the first two seconds, and little after. Two seconds are 3% of a run, so they set its p99.
This workload has only 10,000 wallets to set up, and so begins about four seconds after the cluster's first view. But its funds are also at their fullest then. To tell the two
apart, we ran it in turns on a new cluster, and on one that had first served 10 s of uniform transfers between other wallets.

| 60 s each | p99 | worst second's p99 |
|---|---|---|
| a new cluster | 152, 116, 89 ms | 315, 247, 179 ms |
| after 10 s of other calls | 46, 54, 51 ms | 59, 76, 72 ms |

So it is the cluster that is cold. We did not find out which part: Kafka's compiler and the first touch of memory are the candidates. The sale hardly shows it, since
9M fans are set up first.

We left the benchmark without a warm-up, and list the target as missed. A user who restarts a cluster under load meets those two seconds too.

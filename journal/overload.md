# One controller for overload

This describes the code up to a753529. [Bursts, pauses and floods](bursts.md) replaced its shedding, and answers the list at the end.

## The problem

More load meant less work done. TPC-C with one warehouse held 9,000 calls a second, and did 6,600 when offered 12,000, with a p99
of 16 s. An epoch took whatever had queued, and a longer epoch had more conflicts. Gateways let in the first 1.5 s of any overload,
and then held half a second of work. On the build before this change, `mixed` at about twice its capacity had a p99 of 2 to 3.8 s.

Five mechanisms shared the job: the [governor](gateway.md#admission), its [allowance for pauses](log-failover.md),
[per-key admission with credit, gossip](floods.md), and the [stretch of an epoch](after-a-stall.md). All but the last guessed from
outside what workers know.

## Two designs

1. **A window at each gateway**, set from latency by Little's law (da81c62, removed in 7050c1a). It is 40 lines. But a gateway
   learns of overload a round trip late, and by then the log holds ten round trips of work, which must all run. It also cannot tell
   a distant cluster from a congested one, nor whose calls to refuse.
2. **Shed at the shards' readers, and tell gateways in the replies.** The wait at a reader is congestion and nothing else, and a
   reader sees every gateway's calls. We kept this. The essay is in `crates/cluster/src/overload/mod.rs`.

Both used the same rule for an epoch's size. The test bed is the real gateways and readers around a model of the engine, in
simulated time (`crates/gateway/src/ledger/tests`). Each cell has goodput against the best, then the p99 of the first second and of the rest.

| cluster, load | window at the gateway | shedding at the reader |
|---|---|---|
| fast, twice | 96%, 302, 352 ms | 96%, 156, 122 ms |
| fast, ten times | 97%, 2,187, 1,142 ms | 95%, 143, 123 ms |
| contended, ten times | 99%, 1,993, 937 ms | 97%, 121, 108 ms |
| distant (usual p99 122 ms), twice | 87%, 229, 204 ms | 93%, **269**, 205 ms |
| distant, ten times | 85%, 941, 367 ms | 92%, **293**, 205 ms |
| calls refused when an idle cluster jumps to 250,000 a second | 161,000 | 0 |
| other calls' p99 beside a tenfold flood; alone 24 ms | 370 ms | 32 ms |

The real runs were single ones of 3 s, on a machine with a load average of 50 to 110, so goodput moved by a third between
runs. They show latency, and not whether goodput is 90% of the best.

| p99 of each second, ms | window at the gateway | shedding at the reader |
|---|---|---|
| `floor` at 1,500,000 a second, 2 workers | 1,081, 365, 406 | 170, 291, 238 |
| TPC-C, one warehouse, 16,000 | 598, 575, 447 | 146, 136, 130; in another run 200, 179, 135 |
| the same, 80,000 | 2,097, none served, 918 | 378, 166, 144, 287 |

At 250,000 `sale` calls a second on 8 workers, none was refused by a new cluster, after a killed worker, or after the log was frozen for 2.8 s.

## What we got wrong

- **We kept records whole.** Eight shards then gave an epoch at least eight records. For a contended workload at ten times its
  capacity, goodput was 33%. Now a cut can name a part of a record.
- **We judged overload by the queue alone.** After a failover the reader sees what looks like a tenfold overload. So each record says how
  old the gateway's calls are, and the cluster must have worked for two thirds of that time.
- **We took all that is not work for the network's wait.** Uneven work is in it too, so epochs kept themselves long, as they had
  [once before](after-a-stall.md). The estimate now falls fast and rises slowly.
- **We wanted one length for all epochs.** With 4, 8, 16, 32 and 60 ms of work, tight transfers did about 307, 361, 320, 221 and 239
  thousand a second, and TPC-C's p99 was 122, 126, 178, 433 and 887 ms. Searching for the best size seemed hopeless in such noise, and
  was not built. The length is divided by the square of the runs that a call takes.
- **We compared flows by the time of their runs only.** TPC-C's payments are cheap, so they went unmetered, and piled up in the serial
  lane: a p99 of 870 ms. A flow whose calls keep being deferred is now metered too.
- **We forgot the gateway's own queue.** With Kafka, a flood of 2,000,000 a second filled it before any reply came, and other calls waited 5 s.
- **Overload outlasted its queue.** In the simulator, a client that sent a burst every second got 80 ms of service each time.
- **We tried to tell a burst by its arriving all at once.** That delayed the verdict by an epoch, and spared no burst that mattered.
- **A new worker began with a guess**, and 624 calls were refused when 64 workers grew to 96. It now takes the others' estimate.

## What it leaves

- **The code is not shorter.** The mechanisms had 691 lines at cb628a7, beside 253 for rations and the crowd pass, and 755 just before
  this change. They now have 930. Their named constants went from 36 and 38 to 24, of which 17 are in one struct.
- **A flood's start hurts others.** On a saturated machine with Kafka, beside 2,000,000 a second, their p99 was 0.7 to 1.3 s for a second or
  two. Three of four runs before the last fix also refused some of their calls, up to 6%. The one run after it refused none, and from the
  flood's third second their p99 was 85 to 106 ms, against 80 to 108 alone. In the quietest run it was 36 to 54 ms against 30.
- **Seeds 3517, 8049 and 9040 of the first 10,000 fail.** In the first two, calls finish 35 to 40 s after the faults, where 30 are allowed. Each has a burst of 10,000 in one batch, a shedder that is eager, and
  about 14 epochs a second. The burst's shard gets only its equal part of the quota, although the others are idle, and the cluster idles after each refusal until the client sends again.
  With `min_calls` at 256 or 512 both still fail, and with no limit both pass. In 9040 such a burst takes most of the time allowed, and then the audit's restart
  takes 21 s to replay five epochs. We have not found why.
  Letting a busy shard use the quota that the others leave fixed none of the three, and took an overload's first second to 350 to 840 ms in the test bed.
  So we suspect the idling.
- **A finite burst is refused like an overload.** On four workers, one batch of 10,000 reports of 30 wallets was served whole. Of six such batches at once, 83% of
  the calls got `retry` within 255 ms, where cb628a7 served them all in 680 ms. Six batches of deposits or of contended transfers lost none.
- **A killed worker can still tip TPC-C** with one warehouse, at 6,000 a second on four workers with `--retry-refused`, on a busy machine. In one run of three, goodput stayed at 3,200 to 4,600 for the 8 s
  that were left. The other two recovered in 5 s. Without retries it was 5,100 to 5,600 for 4 s. Three workers that had lost none did 8,900 in a surge with retries, and recovered at once.
  So retries alone do not explain it, and the first seconds after a recovery are slower for a reason that we have not found.
- Where an epoch takes 90 ms, an overload's first second is over 250 ms. A quicker verdict would refuse calls in a mere surge.
- A cluster that is slower than its load for 0.2 s refuses calls, where it used to be late. That includes a noisy host.
- Cheap functions are favoured, so overload changes the mix of calls.
- A flood that reaches its entity inside the transaction has its whole function throttled, whichever entity each call reaches.
- Batches that are each worth far more than 80 ms get less than full goodput while the cluster is shedding.
- Reads are bounded by their own time budgets, and gateways do not throttle them. Python applications were not measured.

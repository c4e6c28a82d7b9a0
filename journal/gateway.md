# The gateway: batching, admission and trying again

Two gateways must pass a million batched calls a second, add no delay when idle, survive a flood, and
still not refuse a burst. All timings here were taken on a 32-core machine whose load average was 75
to 100 from other work, in single runs of about 3 s. CPU a call and records a second can be compared;
latencies are mostly noise, and peak rates are lower bounds. Unless it says otherwise, the rig was one
gateway, the embedded log, and a stand-in worker that answers every call at once.

## The unit is the submission, not the call

A task and a channel for each call cost more than the whole budget of about 1 µs. So a connection
checks its lines and packs up to 1,024 into two allocations, and one dispatcher task owns all that
is in flight, with no locks. A ticket is the submission's number and the call's index. A reply goes
from the worker's frame straight into response text.

| one gateway, 4 threads | calls a second | CPU a call, user + system |
|---|---|---|
| batches of 1,000 purchases | 1,440,000 and 1,620,000 | 1.0 and 1.1 µs |
| 36 clients with batches of 10,000 | 1,330,000, none refused | 1.2 µs |
| batches of 250, paced | 490,000 | 1.4 µs |
| single calls, HTTP/1.1 | 66,000 | 28 µs |
| single calls, HTTP/2 | 49,000 | 25 µs |

In the runs with single calls the gateway got less than two cores, so those rates are the busy
machine's and not its ceiling. Their profile is flat: hyper, the kernel, the allocator.

We expected to need a hand-written parser for batch lines, and [later wrote one](gateway-cost.md). `serde_json` with borrowed strings is
about a quarter of the profile and the total is within budget, so it stayed. Only the canonical form
of arguments is ours, because no library keeps numbers exact and reorders members without a tree.

More threads made it slower here: 2, 4 and 16 gave 1.65M, 1.44M and 1.04M batched calls a second, at
0.88, 1.00 and 1.30 µs a call. The default is 6, to leave room for
[single calls](single-calls.md) and for TLS.

## When a record leaves

Kafka pays an fsync for each append, so records should be few; an idle gateway should not wait. A
record leaves at once if no append is in flight, and otherwise no sooner than a fixed time after the
last. Each shard takes one append at a time, so a slow log makes records larger and not more.

| spacing | records a second at 125,000 batched calls | at 20,000 single calls | p50 of each |
|---|---|---|---|
| none | 890 | 1,766 | 8.4 and 14.3 ms |
| **2 ms** | 554 | 456 | 8.2 and 11.1 ms |
| 8 ms | 354 | 302 | 8.7 and 12.1 ms |

The latencies do not separate them. We took 2 ms because it removes most of the surplus, and can add
only 2 ms to the tail. Against Kafka it became [2 to 6 ms](peak.md).

## Admission

This was [replaced](overload.md) after 4f644d1.

These figures come from the real ledger in simulated time (`crates/gateway/src/ledger/tests`), so
they are exact. The flood is twice the capacity for 20 s, then half of it. The model's cluster can
commit 94% of its nominal capacity. The pause is 1 s at 125,000 calls a second, with room for 200,000.

| rule | flood at capacity 20,000: in time | latency late in it | normal again after | refused of a burst of 480,000 | refused in the pause |
|---|---|---|---|---|---|
| at most 500,000 calls | 44% | 5.0 s | over 30 s | 0 | 0 |
| at most 50,000 calls | 94% | 2.6 s | 5.3 s | 430,000 | 90,375 |
| refuse all while the oldest is over 1.5 s | 94% | 3.1 s | 2.8 s | 0 | 0 |
| oldest over 0.5 s: hold half a second of work | 94% | 0.5 s | 0.9 s | 0 | 104,375 |
| **oldest over 1.5 s: hold half a second of work** | 94% | 0.5 s | 0.9 s | 0 | 0 |

No fixed count works: 50,000 also fell to 44% at a capacity of 2,000. Age alone swings between a
full queue and an empty one. So age decides *when* to limit, and the measured rate decides *how much*.
A call whose client has been told `retry` still counts until a cut has passed it. Otherwise a stopped
cluster would be sent a new backlog every five seconds.

On a real cluster (one worker, two gateways, `transfer`), 500,000 calls a second for 12 s gave 135,000
commits in the first second and 179,000 to 247,000 in each of the others. No call timed out (the
slowest took 4.05 s), the gateway that we watched peaked at 241 MB, and p99 was 50 ms in the second
second after the flood.

**What it does not solve.** For its first 1.5 s a flood looks like a burst, and all of it is let in.
At ten times the capacity that is 15 s of work, most of which times out: 38% was committed in time over
the 20 s, against 93% with a threshold of 0.5 s. We chose to carry a failover's pause without refusing.
Having both needs workers that drop calls whose deadline has passed, by a decision in the log.

## Every doubt is cured by appending again

Workers run an ID once, so the gateway never needs to find out what happened. It appends the
unanswered calls again when:

- an append fails, or takes four times as long as usual and at least 50 ms. A frozen shard keeps its
  one append and so gets no more.
- epochs have gone by for 300 ms and taken nothing from the shard that holds them.
- a cut has passed them and no reply came: after 50 ms if a connection or the view has changed since
  they were sent, and otherwise after 1 s, since a transaction may be carried to a later epoch.

The price is duplicates when the log is merely slow: 0.5% of the calls in the flood above. In one
other run on the busy machine it was 13%, cause unknown; `resent_calls_total` has had a `reason` label
since. Killing one of three workers at 50,000 calls a second needed none at the gateway that we
watched, because replay sends its replies again.

## A batch is read whole

Submitting lines as they arrive would save memory, but a batch that turns out to have 10,001 lines
must have had no effect. Replies are streamed. At first they waited up to 1 ms for the rest of their
submission, so that eight workers' frames would not become eight writes, but that
[saved too little](single-calls.md#batches).

# A frozen gateway

## The problem

A frozen gateway closes no connection. Our client waited 2 s before it tried another, and `bench` waited for its
whole timeout. Commits never paused, but the p99 during the fault was [up to 7 s](chaos.md#what-it-found).

## The options

| | |
|---|---|
| A timeout of 250 ms, or a second copy of each late call | Not built. A paused cluster makes every call late, so its backlog would double just when it must catch up. |
| Gateways send a heartbeat in each response | Not built. A batch's status is not known before its first reply, and single calls have no stream. |
| Clients ping all gateways all the time | Not built. The cost grows with the number of clients, also when nothing is wrong. |
| **Probe a gateway whose reply is late** | Built. |

After 80 ms without a reply, the client asks that gateway for `/healthz`, which needs no cluster. If 140 ms later
nothing at all has come from it, the client asks the other gateways. Once one of them answers, the calls move.
So the rule compares gateways, and a slow network or a stalled client blames nobody. A busy gateway that still
sends replies is not blamed either. A silent one gets no calls until it answers a probe.

One type, `Liveness`, serves the Rust client, the Python client that wraps it, and `bench`.

## Measured

`chaos --replicated --workers 8 --rate 250k --fans 300k --fault freeze-gateway --repeat 3`, on a quiet 32-core VM.
The slowest call during each fault took 293, 289 and 289 ms, where the p99 before was 50 to 56. In two of the trials
1,551 and 762 calls got `retry`. In three later trials 624 to 4,677 did. The timeline shows that none of those was refused during the freeze: all
came within 2 s after the gateway was thawed. Its admission judges congestion by the age of its oldest call and by its recent replies, so
by its code it takes its own stop for an overloaded cluster.

The Python clients were timed on a small cluster, with 8 threads and then 32 tasks making one call after another, and every balance checked.
In three freezes each, the slowest call took 243, 241 and 235 ms with `Client`, and 245, 239 and 246 ms with `AsyncClient`.

## What is left

- Behind one load balancer's address there is nothing to compare, and a call still waits 2 s.
- A gateway that answers probes but is cut from the log costs the same 2 s.
- While a cluster is paused, each waiting client sends each gateway up to 25 probes a second.

# A flood at one entity

This describes the code up to 4f644d1. See [one controller for overload](overload.md) for what replaced it.

Calls to an entity that is offered ten times what it can do must at most double the p99 of other calls.
[Windows at the gateway](peak.md#a-crowd-at-one-entity) once achieved that. After the sale had been tuned they
did not: beside 2,000,000 calls a second to one floor, 20,000 transfers a second went from about 27 ms to 148, 155
and 165. Figures here are single runs of 8 to 15 s on 8 workers; [the final ones](earlier-figures.md#bad-neighbours-overload-and-light-load) are apart.

## What it was

We first guessed that the gateway did not take this for a flood, and made every refusal count as one. That gave
907 ms. Then we did what we should have begun with, and printed the window, the line and the delay at each adjustment.
There were two causes.

**The dispatcher wrote the refusals.** It copied each call out of its submission and wrote its reply, a million
times a second, and everybody's calls queued behind that. Its 10 ms sweep came up to 420 ms late. Now a full line shows a
sign to the connections' threads, which refuse a call before they parse its arguments. The p99 fell from 227 ms to 73.

**The gateways disagreed.** The generator sends to the gateway with the fewest open requests, as many balancers do. So the
excess went to the one that refused soonest. The other saw few refusals, decided that the flood was over, and widened its
window to 30,000 while the first was down to 128. We first made a flood last as long as its line is long. That was [not enough](#one-verdict-for-all-gateways).

## The control

What was left was the window's own swing, and a slow start. It moved by 4% each 10 ms, toward a median delay. Alone, the
transfers' p99 was 26 to 36 ms.

| a window shrinks by | grows by | tolerated delay | p99 beside the flood |
|---|--:|---|--:|
| 4% | 4% | 1.25 times calm, and 3 ms | 64 ms |
| 4%, and the fourth root of the excess | 2% | the same | 40 ms |
| 8%, and that root | 2% | the same | 41 ms |
| 4%, and that root | 4% | 1.1 times calm, and 2 ms | 35 ms, with 40% fewer tickets sold |
| the excess to the power of 0.3 | 2% | 1.25 times calm, and 3 ms | 35 ms |

We kept the last idea, with the fourth root. The calm delay now follows the usual one up only slowly, so that a bulk load just
before a flood does not pass for calm. That made it lower, so the tolerance became 1.35.

Two smaller things:

- A submission of 1,024 calls passed a turnstile whole. With a function of 20 µs, too quick for [a ration](rations.md), that
  is 20 ms in everyone's epoch. Calls now wait in pieces of 128: 35 ms against 28 alone, where it was 56 against 23.
  Functions of 200 µs and 2 ms are held by their rations, at 34 and 35 ms against 22.
- With a hash of 16 bits, two to eight transfers in each run were refused for sharing the floor's line. It now has 32.

## The design that lost

At first (311ab17) any long line was narrowed while other calls were about, flooded or not, and any flooded window could fall
to 128. A review predicted that a busy entity would then never recover from one stall, and a run beside compilers showed a trap of
that kind: `floor` at 150,000 a second had a p50 of **10 s**, on mostly idle workers. Once calls are refused, their retries
look like a flood, which keeps the window small, which keeps them retrying.

So a long line does not make a flood, and a window falls below 3,072 only while there are
other calls to protect. We also thought of relearning the calm delay whenever a window is at its least. But each
gateway would learn the delay that the other causes, and they would raise each other without end. Not built.

## One verdict for all gateways

At b1fe1d2 each gateway judged alone. In one of five final runs, and in two of six later ones, other calls had a p99 of 119 to 154 ms for
three to seven seconds. Our guess was that the balancer gave the whole excess to the gateway that refused first, so that the other
never saw a flood. We staged that, with 400,000 calls a second to one gateway and 1,600,000 to the other, and got the same figures for as long as it lasted.

- **Narrow on a long line too.** In the gateway's simulated tests, an entity at 85% of its capacity then never recovered from one pause
  of 150 ms, and had 30% of its calls refused for good. One gateway cannot tell the two cases apart.
- **Share verdicts through the control log.** That was our plan, and we did not build it. The control log decides what is committed, and should not take
  writes from gateways for a matter of speed. And a verdict is the wrong thing to share: a gateway with a tiny window refuses most of its calls even when
  the others serve nearly all.
- **Share counts through a worker.** Every 50 ms, a gateway with a line tells what it let through and refused, and the first member of the view passes
  that on, unread. Each gateway adds up the same numbers. We kept this. The rule about long lines went, with its test, which demanded that a
  merely busy entity stay narrowed after a flood. A test now demands the opposite.

| p99 of the transfers, 10 s each; alone 24 to 28 ms | each judges alone | pooled counts |
|---|---|---|
| flood through the balancer | 39, 43, 45, 46, **123, 125 ms** | 35 to 47 ms in 13 runs |
| a fifth through one gateway, the rest through the other | **146 ms** | 43, 37 ms |
| flood through one, transfers through the other | 42, 39, 40 ms | 36, 34 ms |

The staged flood shows that this cause gives those figures. We did not trace the chance ones, but they have not come back.

Gateways also tell whether they have bystanders. A review saw that a balancer's readiness probe at an idle gateway, or a few of the crowd's own calls,
would then narrow the entity everywhere for nobody's sake. Neither counts now.

## A pause is not a flood

That review made us try what our simulated clients never do, which is to retry. We froze a worker for 0.8 s under a busy floor, beside 5,000 transfers
a second. At 170,000 calls a second the floor had not recovered 14 s later, and pooled counts made it worse.

We had believed that retries simply look like a flood. The totals said otherwise: about one call was refused for each that was served, where a flood takes three. But the credit
that served calls earn was capped at 60,000, and retries come in bursts of more. The pause itself also spent it. Now credit
has no cap and fades over two seconds, and refusals do not count while a line stands still. A second review saw that a slow function's own
epochs would pass for such pauses, so only an isolated one is forgiven.

| the floor's p99 over 18 s, with that pause | each judges alone | pooled counts | and credit that fades |
|---|--:|--:|--:|
| 100,000 a second | 2.1 s | 5.3 s | 1.4 s |
| 170,000 a second | 12.1 s, 5.1 s | 19.6 s | 2.3 s, 1.2 s |

These are single runs, and compilers at idle priority ran beside the middle column and perhaps the first. The last figures of the bottom row were taken in turn, on a quiet machine.

## What it leaves

- A flooded floor sells 50,000 to 165,000 a second beside other calls, where it can do over 200,000.
- Clients that retry at once, without the wait that they are told, are a flood, and keep their entity narrowed.
- A gateway that cannot reach the first member judges alone.
- A line that takes over 3 s sheds its calls before it fills, and those do not count as refusals. So a function of more than
  about 250 µs is held by [its ration](rations.md) only.
- A gateway sees only the entity that a call names. A cheap serial entity behind many others is ordinary overload.

## Refusals just after a start

Runs on a new cluster now and then had calls refused in their first second: 69 once, and 1,040 to 15,753 at 250,000 a second. A
single call that had waited 1.5 s for the cluster to start was enough to declare congestion, with a bound worked out from
a rate of nothing. It now takes a backlog of 1,000. A test reproduces it, and two new clusters then refused none.

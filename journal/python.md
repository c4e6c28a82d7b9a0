# Python on the same engine

The aim was Larkspur in Python at 50,000 purchases a second with one promoter. A purchase is four
invocations and three calls, and every credit runs on the promoter's one worker, so an invocation
may cost a few microseconds at most.

All times are from a 32-core machine with a load of 70 to 110 from other work, on CPython 3.11.
Small ones are processor time, the quickest of 15 rounds in the test kit with one worker, halved
because the kit runs everything twice. They include the engine's own share.

## Where the boundary is

Python describes each class once. Running a function, loading and saving fields and making calls are
in Rust. `self` is one stateless object for each type, whose fields are descriptors that look in the
running frame, so an invocation allocates no instance and nothing can stay behind on one.

| release build | µs |
|---|---|
| a transaction of one empty function | 1.2 |
| the same with `self.n += 1` | 1.6 |
| a call to an empty function | 1.3 |
| a whole purchase (`python/benches/purchase.py`) | 12 |

**Codecs.** On `{"amount":5}`, the standard `json` took 1,150 ns to read and 1,750 ns to write, with
no checking. msgspec took 111 and 57 ns, checks against the hints, and also does MessagePack and JSON
Schema. Converters of our own in Rust could have saved little more, and were not built.

**The thread state.** pyo3's `attach` on a thread that Python did not start makes a thread state and
destroys it again. Keeping one alive took the empty transaction from 10.2 to 1.7 µs, and a purchase
from 27 to 14 (both in the development profile). That is worth its two `unsafe` blocks.

## Changes in place

`self.lines.append(x)` tells nobody. Tracking proxies would be a different type from `list`, and
would have to wrap every nested value. So a mutable field is decoded for each run, and encoded and
compared at each save. A field whose *type* cannot change at any depth skips all that, and is shared
between runs if it is large. Reading one of 28,000 keys takes 1,240 µs from a `list[str]`, and 1.3 µs
from a `tuple[str, ...]`. The guide says so. As a check of the tests, we declared a frozen record
with a list inside it immutable, and both leak tests failed.

Rust's borrow checker forbids holding a `&mut` across a call that comes back. Python cannot, so the
replaced value is watched, and changing it aborts the transaction instead of losing an update.

Every write is also decoded once, so that a value of the wrong type aborts the call that stores it
and not every later call to that entity.

## Dropped results

A call need not be waited for if its result is dropped. The first idea was to see whether the caller's
next instruction is `POP_TOP`. That is wrong: in `results.extend(map(ref.f, xs))` it is, and the list
would fill with `None`. We look at the instruction that *looks the method up*, and follow the stack to
that very call. It costs 0.4 µs a call, and nothing for a function declared `-> None`.

## Determinism

`except Exception` is everywhere in Python, so aborts, waits and the clock's guards are
`BaseException`s, and the frame keeps the first stop in case even that is caught. An exception's text
is part of the reply, so object addresses are cut out of it: a replay would otherwise disagree.

`datetime.now` belongs to a built-in class. A subclass in its place would break codecs that test for
the exact type, so the class's own dictionary is patched. The hash seed can only be set before the
interpreter starts, so a node execs itself with `PYTHONHASHSEED=0`, which keeps its pid and command line.

## On a cluster

`bench all-buy --promoters 1 --duration 10s`, 8 workers, 2 gateways, the embedded log, single runs.
The check passed in all of them.

| offered | engine | committed a second | p50 ms | p99 ms | refused at first |
|---|---|---|---|---|---|
| 50,000 | as it is | 45,200 | 28 | 2,701 | 74,992 |
| 50,000 | as it is | 49,600 | 75 | 340 | 108 |
| 60,000 | as it is | 27,800 | 491 | 12,649 | 223,926 |
| 100,000 | as it is | 13,900 | 13,173 | 65,241 | 912,911 |
| 60,000 | rations off | 59,900 | 59 | 295 | 0 |
| 100,000 | rations off | 83,800 | 213 | 1,731 | 48,173 |

We expected the interpreter's lock in the gateways to give way first. It was
[rations](rations.md): they charge wall time beyond 5 µs a turn, and on an overloaded machine a Python
credit is often preempted or slowed past that, so the promoter is treated as an expensive entity and
its sales are put off. "Rations off" is a throwaway build whose monitor's clock stands still.

Rations now leave 30 µs free. With that, on a quiet machine with Kafka and Ceph and 8 workers, three runs
of 10 s at 50,000 a second had a p99 of 127, 59 and 46 ms, and one at 80,000 had 180 ms. Every call
committed, none was refused, and the checks passed.

The Rust Larkspur's cluster tests run unchanged against the Python one. One run of `chaos --replicated
--rate 2000 --workers 4 --duration 60s` kept every promise, with 737,015 requests replayed.

## The clients

The Python clients wrap the Rust one, so that there is one set of rules for retrying. Its thread
never takes the interpreter's lock: one Python thread collects finished calls many at a time. From
one Python thread, in single runs, a lone call took 3.4 ms, `queue` made 23,000 calls a second, and
1,000 asyncio tasks 5,800. [The shop's entry](shop.md#the-clients) says why the last was so much slower.

One rule is easy to miss. `rejected` speaks only for one attempt, so after an attempt that may have
arrived (say, just before a token was changed) the client reports an unknown outcome instead.

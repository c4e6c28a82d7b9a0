# An ordinary shop, and what its calls cost

A ticket shop that was written in Python from the guides sold 2,000 tickets a second, and twenty workers did worse than three.
[examples/shop](../examples/shop) is such a shop. It stays as a new user would write it, so that only the runtime can make it faster.

## The load and the check

A load in Python would have been the bottleneck, and one more load in Rust would have repeated `epochwright-load`. So that tool now writes its history, and a model in Python replays it by position.
The load changes a price once in 10,000 calls, so that a stale copy of a show gives a wrong receipt.

PostgreSQL gets the benefit of each doubt. Its revenue has a row for each show and connection, so no purchase waits for a hot row. It writes no timer, keeps no reply, and only stores its events.

## Why more workers were slower

We suspected the events, since each worker makes its own append for each topic and epoch, and the timers. It was neither. These are single runs at 1,500 purchases a second, on a machine with a load of 70:

| | 3 workers | 20 workers |
|---|--:|--:|
| purchases in the serial lane | 44% | 90% |
| purchases that took three epochs or more | 48% | 91% |
| runs for each purchase | 2.7 | 3.4 |
| appends to topics, for 45,000 events | 2,800 | 20,100 |

Every purchase reads its show and also writes to it, so it conflicts unless the show is on its own worker. That gets rarer with more workers, and the serial lane gave nearly all of them to one:
the others waited 31 s for that worker, and 2 to 10 s for any other. The cure is in the commit rule, which must see that the price and the revenue are different fields.
The appends do grow with the workers, but they run beside the epochs, and were left as they are.

## The cost of an operation

`python/benches/operations.py` gives the processor time of each, engine included. These are single runs on that busy machine, where times are about twice those of a quiet one and vary by a fifth.

| µs | before | with the first three changes | with all |
|---|--:|--:|--:|
| a call with a record | 6.7 | 5.0 | 3.2 |
| a call for a record | 10.2 | 5.5 | 4.9 |
| a call through `self`, with a constraint | 10.4 | 4.1 | 2.2 |
| an event | 2.8 | 2.5 | 2.0 |
| setting and cancelling a timer | 10.6 | 7.6 | 2.7 |
| writing an entry | 4.2 | 2.1 | 1.4 |
| looking for an entry | 2.3 | 1.6 | 0.9 |

1. **Constraints are proved.** The guide's first example has `Annotated[int, Meta(ge=0)]`, and any constraint made a value be decoded again and compared. Bounds, lengths and literals are now checked natively.
   A call through `self` uses the same proof, and no longer binds its signature each time.
2. **A map's key** is encoded by that proof too, and a lookup returns one value instead of a list of pairs.
3. **What runs no Python is not isolated.** Reading the key, emitting and using a map each made a new context and reset the recursion limit.
4. **Arguments are built and encoded natively**, and a timer has a class with real methods. In Python 3.11 `__getattr__` runs only after an `AttributeError` has been made.
5. **`b"null" in json`** first tries to take its operand for a number, and builds a `TypeError`. `find` does not.

The first three took a purchase in the test kit from 140 to 91 µs. Floats with bounds, patterns, times, decimals and dataclasses are still read back.

## The clients

**`AsyncClient`** had three futures for each call, and woke the event loop for each answer. It now has one, and wakes the loop once for a batch. On the busy machine that took a call from 193 to 75 µs of processor time.
Decoding stays on the delivering thread: on the main thread, a Ctrl-C during it would have passed for the application's error.

**TypeScript** asked the system for each ID's bytes. A counter or a lasting pool would repeat in every copy of a process that is restored from a snapshot, and a counter can be guessed.
So a pool lasts only until the event loop goes on. Against a scripted gateway, a call took 33.5, 34.8 and 32.9 µs before, and 18.5, 24.1 and 23.4 after.

## The missed targets, against their rooflines

The rooflines are arithmetic on measured costs. TPC-C's come from a model of the same protocol without sockets, logs or recovery, which took 49 to 78 µs a transaction on busy cores.

| target, a second | reached | roofline | designs tried | bottleneck |
|---|---|---|---|---|
| the shop: 50,000 | 20,000, and [35,000 with refusals](retries-as-demand.md) | Python is 27% of 330 µs, so 20 workers that ran nothing else would do 220,000 | the serial lane, [predictions](predictions.md), and the cheaper operations above | A purchase costs the workers 430 to 530 µs, with a flat profile, and 20 workers in lockstep use only 15 cores |
| TPC-C, 100 warehouses: 80,000 | about 30,000 | 250,000 to 400,000 on 20 workers | [retries at the root, a divided lane](tpcc.md#two-designs), [placement](placement.md), [larger epochs](overload-mix.md#the-size) | Two runs and 535,000 instructions a call, which is 18 times a call of the sale |
| TPC-C, one warehouse: 15,000 | 5,000, and refusals at 10,000 | 13,000 to 20,000 on one core | spread over the workers, or [placed on one](placement.md#results) | Either way one worker runs nearly everything, so the target needs the model's own cost |

[Slow calls](suspects.md#beside-the-shop) have their own entry.

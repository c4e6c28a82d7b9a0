# End users

## The problem

A browser could not be a client. A token opened a function on every key, and no function knew its caller, so the fans' side of the shop needed a server: 200 lines of plumbing for 265 of logic.
Three things made it more than checking a JWT. Calls, replies and IDs are stored, and the old ones must still match their repeats. The sale must not pay. And a callee runs again at its own worker, from a trace.

[The guide](../docs/guide/public.md) describes the result. Except where a figure is given, the options below were weighed and not built.

## Where the caller travels

| option | cost |
|---|---|
| A field of `Call` | A new format for the log, for deferred calls and for fingerprints, and a byte in every call. |
| The client's number in the ticket | 16 bits, and tickets are not kept with deferred calls. |
| **A prefix of the first function's arguments** | Nothing for a service's call. It is logged, deferred, replayed and fingerprinted by code that does not know of it. |

Arguments are a canonical JSON object, so no client can write the prefix. It has only the subject. Roles and claims stay in the gateway: in the fingerprint, they would make a repeat with a renewed token `id_reused`.

A trace begins with its caller, unless that is a service. Our first plan recorded it only when a function asked. But a callee on another worker often does not run in the optimistic pass at all, so its check would have differed, and every such call would have been deferred.

A runner reports an action with the admin token, so "it came with a token" does not tell continuations from services. A transaction is the system's if it is a timer, or begins at a queue of actions or at a job.

`engine-bench count sale`, in release builds:

| | instructions a purchase | bytes between workers |
|---|--:|--:|
| commit 96108326 | 30,379 | 315 |
| with callers | 30,517 | 315 |

So the sale does pay 0.45% of the engine's instructions. We did not find out how much of that is the tests for a prefix, and how much is inlining that changed. Its log records and replies are the same bytes. The gateway hashes a service's token once instead of twice; that was not counted.

## A user's request IDs

Any UTF-8 of up to 128 bytes is a valid ID, and earlier releases may have stored any. So no reserved prefix or character is free.

| option | cost |
|---|---|
| A byte that is not UTF-8 | IDs are `str` from the gateway to the snapshots. |
| A hash with the cluster's secret | Whoever sees one in a diagnosis can spell it. |
| **Longer than 128 bytes** | About 80 bytes more for each user's call, for a day at most. Workers do not change. |

The ID stays in front, so it expires by the old rule, and the gateway finds the client's own ID by cutting off the end.

## Tokens and floods

A token is known by its hash after one check, in a `quick_cache`. The entry points to its key, so withdrawing the key ends it.

We did not limit bad tokens by address. Behind one router, an attacker would then lock out the neighbours, and a bad token must get 401. Instead checks queue: by address, and then for a quarter of the cores.
That was not enough when the flood came from the user's own address. In an unoptimized build on a busy machine, a new token then took 18.6 ms, against 3.8 without a flood. So a connection whose last token was bad now waits in a further queue, with one place.

`python/benches/users.py`, on 32 cores, with an optimized build, three workers and one gateway. It is one run: two more passed a limit of 80 s and left no output, while their host withheld 80 and 25 s of CPU time.

| 256 forged tokens in flight, of which 4,500 a second were refused | a known token, p50 / p99 in ms | a new token |
|---|--:|--:|
| no flood | 3.2 / 5.0 | 3.0 / 4.9 |
| from another address | 3.4 / 5.5 | 3.6 / 5.3 |
| from the same address | 3.7 / 5.7 | 3.9 / 5.3 |

A flood from the same address that opens a connection for each token escapes that queue. It was not measured.

| one call at a time, in turns | a service, p50 in ms | a user |
|---|--:|--:|
| HTTP call | 2.74 | 2.78 |
| HTTP read | 2.55 | 2.60 |
| Rust client | 2.59 | 2.65 |
| Python client | 2.76 | 2.78 |
| TypeScript client | 5.89 | 6.16 |
| a batch of 1,000 | 14.0 | 16.6 |

In a batch, a user's line cost the gateway 5.2 µs instead of 3.6. It reads two clocks, takes a lock and allocates its longer ID. Users send few lines, so we left that.

A token that names an unknown key causes a fetch, but only one in 3 s after a burst. Others get 401 at once. Holding them for the next fetch would be exact, but would let anyone hold a proxy's connections. So in such a flood, a key that the issuer uses without listing it first is refused for up to 3 s.

## Shares

The gateway's budgets are sorted maps by token, and its batcher searches a list of tokens. Both suit ten services and not a million users. So all users are one token there, and one client at the workers, and each has only a rate and a count of watches.
The price is that one user's slow calls use up a function's time budget for all users.

A connection that has shown a service's token is no longer metered for unfinished headers. Anyone can be anonymous, so the public's stay metered. We first missed that slow bodies were still shared by each token's own hash, so that many users could have taken all that room from the services.

## Marks

In Python, an attribute on the function would be copied by `functools.wraps` and shared by an alias, and `allow(OWNER)(Base.f)` would open `f` in every other subclass. So the class's body keeps its marks, and one that fits no name or two is refused.
Rust has `#[open_to]`, because `#[allow]` is the compiler's.

Only gateways check marks. So each of the public's calls and reads [names the marks that were checked](bugs/V190.md), and workers with other marks refuse it.

The runtime's aborts and the application's have the same stored form, so the gateway hides messages by a list of codes. A new code whose message can have an exception's text must be added to it.

The console's files have no data, but "all else is forbidden" is simpler to state and to test without an exception. So the chart runs the public's gateways apart, and under `up` the console needs a further gateway.

## The tests

The oracle and the simulator have applications that mix the caller into their results, with two planted bugs. For a while the engine's test proved nothing: another change began to take seeds modulo 2^20, and its seeds no longer came to the applications with callers.
The test of forbidden paths reads them from the router's source, so it also tries those that are added later. The fans' page takes 9 s to test in Chromium, with its build and its cluster.

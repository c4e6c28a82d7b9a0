# Keyed hashes and the cluster's secret

## The problem

Everything was hashed with unseeded xxh3, which is not made to resist anyone. An outside review made
150,000 keys with one hash, which made the tables quadratic. It also made a call with another
call's hash, which was answered `committed` and never ran, and an ID with the hash of a call that had
been set aside. Apart from that, a new log ran calls from an empty state until it first reached its store,
even if that store was another cluster's.

## Every hash, and what became of it

| hash of | decides | now |
|---|---|---|
| an entity's key | its partition and its place in tables; the bytes are compared | SipHash-1-3, keyed, 64 bits |
| a request ID | the same, the filter of old IDs, and which call an accusation or ruling means | keyed, 128 bits |
| a call | whether a repeated ID is the same call | keyed, 128 bits |
| an entity, at a gateway | which calls share a line | keyed, 32 bits; a clash costs a `retry` |
| what `random()` is drawn from | nothing, but xxh3 could have shown a key's hash to the application | SipHash, keyed by the ID's hash |
| a large value | whether a value from the store is the awaited one | BLAKE3, 256 bits |
| a cut | whether the next cut counts | BLAKE3, 128 bits |

These are unchanged:

- Digests and checksums detect bugs and damage. A client gains nothing by making two agree.
- The application's version has 64 bits, and the names of types and fields 32. They hash the developer's
  own code. Names that clash within a version are refused.
- An intent's fingerprint is advice. The client crate's table is the standard library's, which is keyed.
- Python's `dict` and `set` need one seed on every worker. We did not derive it from the secret, since an
  application can read its seed. An application that builds huge sets of clients' strings can still be slowed.
- The test kits use a public secret, so that their runs repeat.

We took SipHash over keyed BLAKE3 because keys are short: BLAKE3 compresses 64 bytes in seven rounds however few
it is given. We did not measure that. Seeding xxh3 was ruled out, since it makes no promise even with a secret seed.
Comparing calls byte for byte would mean storing each call, up to 1 MiB, with its reply for ever.

## Where the secret lives

- **In the store first, then the log.** Founders that race would need a conditional write, and a crash
  between the two writes would leave a store that looks like a stranger's.
- **In a control record of its own.** That needs another phase in the worker, and a copy in every anchor.
- **In the view**, which we chose. Each coordinator draws a secret, and the first view that counts decides.
  Later views copy it. An anchor repeats its view, so trimming needs nothing new, and whatever loads or saves
  snapshots has a view at hand.

There is no record that says "the store is claimed". Members of a view wait for the claim if the log has no
cut, and a cut needs every member. So any cut is that record, and a restart with the store down waits
no more than before. Only a log without a cut may write the store's object `cluster`. Before, a worker that was
given an empty store by mistake claimed that too. Now it stops.

That object holds the secret itself, so a restore into an empty log can put it in its first view. Messages
name a cluster by a hash under its secret. Two *different* logs that claimed one empty store at the same moment
could both succeed, until [an independent check](outside-review.md) added bids.

## What it costs

A key now travels with its hash, and so does an ID, so each is hashed once on its way through an epoch.
A key is hashed again only when a function calls that entity, or the state rebuilds an index.

The machine had no hardware counters, so these are instructions counted by Cachegrind, for
`cargo bench --bench engine -- 8 2500 WORKLOAD`, against the commit before. That commit already sent
hashes along with keys; we did not measure that step. The counts include the benchmark's own work.

| | before | after | |
|---|--:|--:|--:|
| a transfer (`transfer-uniform`) | 22,650 | 23,310 | +660, or 2.9% |
| listing a seat and buying it (`all-buy-1000`, less a run of 500 calls an epoch) | 59,490 | 63,340 | +3,850, or 6.5% |

Each stored reply takes 8 more bytes, and each large value's summary 24. Not measured: one more hash
at the gateway, the hashing of IDs by compactions, loads, and BLAKE3 on large values.

**We guessed wrongly** where the second row's cost lay. Over half of it is keys, far more than the five that
those two calls name, and we blamed shelves that hash every key again when they close their gaps.
Moving the index's slots instead saved only a quarter of the keys' hashing, and spent that on its table:
63,210 against 63,340. We took it out. The rest comes from indexes that grow, as these calls create entities.

# Counting a call's instructions

## The problem

On a shared machine a purchase took anything from 5 to 9 µs, so a change of 2% could not be seen. Our VMs have no hardware counters.

    cargo run --release -p engine-bench -- count sale,tpcc-standard-10

This runs eight engines under Callgrind, and counts ten epochs after twenty of warm-up. Two builds of the same code gave 31,361 and 31,352 for a purchase. It counts the engine and the
application, and no gateway, socket, log or snapshot writer. It sees no cache misses, and its populations are small: 50,000 fans, and 3,000 items with 30 customers a district.

The benchmark is a package of its own, because one inside an example is built with that example's server.

## Overflow checks

Applications must set `overflow-checks = true` for their whole release profile, while ours set it only for the examples. Checking everything costs a purchase 3.1% (31,352 to 32,319, without
warm-up) and TPC-C 2.7% (1,176,127 to 1,208,241). Exempting the runtime in the template would save that, but would put the names of internal crates in every user's manifest. So our profile now checks
everything too. Figures that were measured before this were measured without it.

## Messages and arenas

We expected about 10% from the 30 encodes and 8 KB of allocations of a purchase. Each row adds to the one above it.

| change | `sale` | by itself | TPC-C | by itself |
|---|--:|--:|--:|--:|
| before | 31,059 | | 917,383 | |
| [escrow](escrow.md) | 30,773 | −0.9% | 923,852 | +0.7% |
| footprints and sent visits are kept as structs, not encoded | 30,776 | 0 | 896,274 | −3.0% |
| a visit's header in one piece, and one byte for an empty history | 30,396 | −1.2% | 895,827 | 0 |
| messages are decoded without `flat_map`, and sorted by their keys alone | 29,950 | −1.5% | 891,917 | −0.4% |
| arenas are reserved, and transactions built in place | 29,712 | −0.8% | 892,143 | 0 |

That is 4.3% and 2.8% in all, and far from the factor of three that we want. Messages already borrowed their keys and traces from the batch. Keeping sent visits as structs gained a purchase
nothing, probably because four growing vectors cost what the encoding did.

Not built:

- **Keeping arenas from one epoch to the next.** Reserved at their size they are a few allocations an epoch, and kept they would hold the memory of the largest epoch.
- **An encoder of our own.** Postcard's `serialize_bytes` was 3.6% of a purchase, much of it for the change stream, and is not inlined. We estimate a gain of 2%.

The profile is flat: `memcpy` has 6.5%, and no other function more than 4%. A large gain needs fewer stages for each visit, and not cheaper ones.

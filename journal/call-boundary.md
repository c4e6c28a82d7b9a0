# The boundary of a call

## The problem

A function passed its arguments and results to another as JSON with names. The sender then parsed its own text again, and compared the two values with `==` and with a hash of each, since serde does not promise that a type reads what it writes.
One purchase took 5 JSON writes, 8 parses and 25 such walks. In a profile of TPC-C, the most expensive single function was that hash.

## Method

The figures for Rust are instructions that callgrind counted in 20 epochs of eight engines in one thread, in a release build. The rig is that of `benches/engine.rs`, with smaller populations. So they cover the engine and the application, but no sockets, log or snapshots.

- `sale` has 1,000 calls an epoch.
- TPC-C has the standard mix on one warehouse, with 30 calls an epoch. Each runs 4.8 times there, so the application's share is larger than with many warehouses.
- In `copy`, a function gets a list of 500 records from one entity, and passes it to another, which stores it.

The first counts were wrong. The engine defers work by the time that it has taken, and under callgrind only 55% of the copies finished. With the rig's clock stopped, every version made the same number of runs and checks.

| thousands of instructions a call | `sale` | TPC-C | `copy` |
|---|--:|--:|--:|
| before | 35.5 | 1,750 | 16,090 |
| 1. binary values between functions, not read back | 31.2 (−12%) | 1,139 (−35%) | 3,313 (−79%) |
| 2. stored members read by position | 30.9 (−1%) | 1,091 (−4%) | 2,954 (−11%) |

Each percentage is against the row above. Two thirds of a purchase are now outside `Application::invoke`. Parsing the client's arguments and writing its result are 3%, and decoding and writing fields 5%.

## 1. What passes between functions

A [declared shape](declared-shapes.md) can prove that all values of a type arrive whole. If it does so for all parameters, the arguments go as a zero byte followed by postcard. The callee sees from that byte that its caller is a function, and may answer in the same way.
Everything else stays JSON: calls from clients, replies, timers, events, and types with `try_from`, `Opaque` or skipped members, which are still read back. So nothing that is stored or hashed has changed, and the engine needs no knowledge of the new form.

| option | verdict |
|---|---|
| MessagePack without names | It describes itself, which nobody needs when both ends are one build. Not measured. |
| An encoder that `#[value]` generates | It would need a third implementation for every library type. Not built. |
| Binary for every type that it can carry, such as `Some(None)` or a NaN | A function would then work for one caller and abort for a client or a timer. |
| **postcard, for what JSON could carry too** | Chosen. |

Four traps:

- `Integer` writes a huge number as `u64::MAX` and reads an `i64`. Postcard would read that as `i64::MIN`. So a type with an `Integer` or a float is walked once, and a value with a special number goes as JSON.
- `Option<UnitStruct>` survives MessagePack and not JSON, and so does a map with tuples as keys. The proof for fields was therefore not enough.
- A list of zero floats is twice as long in binary. If that passes the limit of 4 MiB, it goes as JSON. The 64 MiB of a transaction count whichever form was used.
- The last epochs of an earlier release are replayed, and must give the same digest. A call that aborted there for its size might now commit. So such a replay passes JSON.

## 2. Stored fields

The plan was to store members by position, with a table of fields beside the data. After step 1, decoding fields was 2% of a purchase, 9% of TPC-C and 18% of `copy`, and encoding structs was 1% of TPC-C and 18% of `copy`. Much of that is allocating strings, which no format avoids.

| option | verdict |
|---|---|
| A new stored format without names | Not built. Replays of earlier releases must write the old bytes, so both writers would stay. Upgrades, exports and Python would each need a second reader, and each value the number of its table. |
| **The same bytes, read by position** | Chosen. The names in a value are its table. The reader compares each with the one that it expects next, and hands any other order to the general decoder. |

The names still take room: about half the bytes of an order line in TPC-C. That, and not CPU time, would be the reason to change the format. The second reader also adds code for each stored type.

## 3. Python

msgspec encodes and decodes in C, so the cost was not JSON itself. It was the second decoding, the comparison, and the Python frames around them. A hint proves nothing, since Python does not enforce it.
So one native walk checks that the value has exactly the declared type, and if that type has no constraint and runs no code, the value is encoded once. Arguments stay JSON.

| µs of CPU time in the test kit, which runs each call twice | before | after |
|---|--:|--:|
| `benches/purchase.py` | 46.0, 47.2 | 33.3, 31.1 |
| `copy` | 2,573, 2,747 | 1,163, 1,110 |

These are two runs each, in turns, on a busy machine, with the native half at `opt-level = 1`.

The first version used the package's own description of a type, which shows Pydantic's `HttpUrl` as a `str`. It stored a bad URL, and the existing test of declared types caught that.
Dataclasses, Pydantic's types, dates, sets, unions other than `X | None`, and arguments with a dict are still read back.

## 4. Tests without the server

The test kit needed one function of the gateway and one type of the client, and so compiled both, with tokio, TLS and Raft. Those two are now in the crate `api`, and the default feature `server` holds the rest.

| a new project's first `cargo test`, on a busy machine | CPU-minutes | target folder |
|---|--:|--:|
| with the server | 19.3 | 2.9 GB |
| with `--no-default-features` | 3.6 | 0.6 GB |

Cargo cannot give `cargo test` and `cargo run` different default features. The flag is on the tests, so that a forgotten flag costs time and breaks nothing.

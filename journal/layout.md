# Keeping the test rig out of applications

## The problem

Every application compiled Larkspur's benchmark, chaos, the demo, and the Kafka and Ceph launchers: about
9,800 lines. A user's bank had a `bench` that asked whether a Larkspur cluster was running. Every build also
compiled librdkafka and OpenSSL, so it needed `make` and `perl`, although the tutorial never uses Kafka.

## Subcommands

`main!` takes an enum of further subcommands, through the trait `Subcommands`. Larkspur's binary adds its
five that way, so its command lines did not change. Separate binaries for `bench` and `chaos` would have needed
no extension point, but would have changed those command lines.

`chaos` and `demo` used to run whichever application they were built into. They now take `--program`, so that
they still serve the Python Larkspur.

## Who starts Kafka and Ceph

`up --replicated` must work for Larkspur, for TPC-C and for the Python Larkspur. We considered three designs,
and built only the last.

| design | what is wrong with it |
|---|---|
| A trait that `up` calls, implemented in `testing/infra` | The Python package would have to link the launchers, and so ship them. |
| A second supervisor for Kafka and Ceph, and `up --log --store` | `cluster.json` must list all the processes, and chaos needs one owner for them. |
| A launcher program, which `up` asks and supervises | `up` still knows the launcher's command lines and port counts, about 100 lines. |

A program that has the launcher's subcommands is its own launcher, as Larkspur and TPC-C are. Any other is given
`--launcher`. Without one, `up` says what to do before it starts or records anything. An upgrade used to
replace the program of every node. It now leaves the nodes of a separate launcher alone.

## The first build

These are CPU seconds, user and system, for `cargo build` of the tutorial's bank from nothing, with the sources
already downloaded. Each is one run on a busy 32-core VM, so the wall times mean little.

| | CPU seconds | share | crates | `target` |
|---|---|---|---|---|
| before, at bc9b0dc | 1,463 | | 295 | 4.8 GB |
| the same sources, without the rig, Kafka and S3 | 721 | 49% | 226 | 3.1 GB |
| with `crc-fast`, and other work that had grown the engine and the cluster | 800 | 55% | 232 | 3.2 GB |
| the same, with line tables as the only debug information, as the tutorial now has it | 658 | 45% | 232 | 1.8 GB |

So the separation alone gives about half, and the tutorial's new setting gives the margin. We did not build the
old sources with that setting. The last three builds ran with `perl`, `make` and `cmake` replaced by scripts that
fail. What remains is spread widely: AWS-LC for TLS is 9%, our engine, cluster and node crates 18%, and
`tracing`'s regular expressions 6%. `cargo xtask product` fails if the rig or OpenSSL comes back.

## One HTTP client, one checksum crate

`reqwest` stays, because the client library and the S3 store need an asynchronous one. `ureq` is gone. The load
generator still uses `hyper` directly, which `reqwest` is built on, because it manages its own connections.

Kafka's format needs CRC-32C, which `crc-fast` has and `crc32fast` lacks, and the S3 library uses `crc-fast` too.
Both crates give the same CRC-32, so no stored format changed. The best of 50 timings, in nanoseconds:

| bytes | 32 | 256 | 4,096 | 65,536 |
|---|---|---|---|---|
| `crc32fast` | 5 | 14 | 84 | 1,145 |
| `crc-fast` | 22 | 31 | 84 | 1,150 |

A snapshot's block costs up to 40 ns more. We checksum records and blocks, never single calls, so that does not
matter. XXH3, BLAKE3 and SipHash stay: they make digests, content addresses and keyed hashes.

## The toolchain

We tried a `rust-toolchain.toml` that names 1.95.0. Where that same version is installed only as `stable`, and
rustup may not download, every `cargo` command fails with "toolchain is not installed". So the version is pinned
in the CI workflow and by `rust-version`.

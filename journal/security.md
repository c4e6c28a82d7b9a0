# Security

The aim: loopback needs no setting up and loses no speed, and nothing else is open by accident.
[docs/operations/security.md](../docs/operations/security.md) says what there is. This says why.

## One link, two ways to drive it

Nodes had five kinds of connection, each made with its own `TcpStream::connect`. All now come from
`Links`, as an enum of plain and TLS. Without credentials that adds one branch to a read or write,
and no copy or system call. I did not time the plain path against the commit before.

Peers' sockets belong to the engine's thread, and a TLS proxy thread would have put back the hand-off
that this avoids. So the handshake runs on tokio, and then the rustls session moves to the engine with
its socket. Two things differ from a bare socket under an edge-triggered poll. The session may already
hold frames that came behind the greeting, and the first "writable" event is what reads them. And the
engine takes a short read to mean that the socket is empty, so a TLS read goes on until it is.

## One certificate for all nodes

A certificate for each node would need an authority at hand whenever `scale` adds a worker, and would
buy little: any worker can already write any state. So nodes share one, with a fixed name that both
ends check, and the authority's key is never saved. The gateway's certificate is a separate one that
cannot pass for a node's. The price: one stolen key means renewing everything.

## What TLS costs

Release build, embedded log, 4 workers, `all-buy` at 50,000 a second for 6 s, which is 1.34 million
calls with its set-up and closing reads. Other work kept the 32 cores at a load of 150 to 290.

`cargo xtask tls` could not tell the two apart there. The cluster's processor time, in turns:

| plain | TLS (P-384 keys) |
|--:|--:|
| 20.2 s | 18.1 s |
| 21.1 s | 22.2 s |
| 19.9 s | 24.5 s |

So I counted profile samples in rustls, its cryptography and our link code, over all nodes. That
leaves out extra copies and kernel work, and so is a lower bound.

| keys | load | share of samples |
|---|---|--:|
| P-384 | batches | 5.5%, 6.4% |
| P-256 | batches | 4.1%: 0.6 µs of 15 µs a call |
| P-384 | single calls over HTTP/2, 5,000 a second | 7.9%, 7.6% |
| P-256 | the same | 6.2% |

I had assumed that rcgen makes P-256 keys, and that handshakes would not show. The top symbol was
P-384 arithmetic: each worker probes the embedded log four times a second, on a new connection each
time. The keys are P-256 now, and AES-GCM is on top. The probe still makes its handshakes.

## Web pages

Demanding `Content-Type: application/json` is the usual way to force a preflight, but the API promises
to need none. `Origin` and `Sec-Fetch-Site` do the same job. They do not stop DNS rebinding, where a
GET carries neither, so `Host` is checked too. Allowing only `localhost` and addresses would turn away
hand-written clients that send `Host: x`, so a name without a dot passes unless a page sent it. In
Chromium, a page's `fetch` from another site deposited nothing, a rebound name got 403, and the console
worked.

## Kafka

librdkafka has TLS only through OpenSSL. Linking the system's would make every build need its headers,
and a Cargo feature would leave TLS out of the binary that people get by default. So it is built from
source, at the cost of a slower first build.

Two things needed care. rdkafka's error for a bad setting quotes the value, which for a misspelt
`sasl.password` is the password. And a node that waits for the log would say the same of a wrong
password as of absent brokers, so a short-lived producer listens for the real reason.

The local Ceph's key left the command lines but is still a constant. Its own ports ask for no key, so a
random one would only have looked safe.

## Fuzzing

Random bytes die at the first checksum, so the targets put checksums right. That found a bug within
seconds of the first property test: a snapshot index with its keys out of order made a load panic.
Reading on from there showed more of the kind: sizes that overflow, empty keys, and a segment in an
object that its manifest does not list, for which a lookup would retry for ever. Manifests and indexes
are now checked as they are decoded. Damage by accident could not have reached any of these.

After that, 241 s of libFuzzer on each target found nothing:

| http | wire | log | embedded | snapshot |
|--:|--:|--:|--:|--:|
| 474,464 runs | 15,103,751 | 8,528,088 | 7,555 | 596,091 |

That is short, and for `embedded`, which syncs real files, very short.

A wrong guess: I took the snapshot target for hung, when it was only slow. Each load made a table of
65,536 pages for old IDs, which the target now leaves out.

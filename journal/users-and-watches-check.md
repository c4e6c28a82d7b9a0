# A check of end users and watches

It was made by someone who wrote none of the code, on one machine with a load of 80 to 240, with a mock issuer on loopback.

## Can one user reach what is another's?

The promises are those of [the guide](../docs/guide/public.md). We read the gateway's code, and then tried them on real clusters.

| tried | result |
|---|---|
| Every route with four methods, and nine closed or unknown functions in seven forms of request, as a user and anonymously | held |
| One ID from two users and a service, quoted or not, with lookups; a renewed token; the limits of an ID's time | held |
| A caller's prefix as arguments, and subjects that look like one or have a NUL | held |
| The caller in callees, continuations, jobs, and 200 timers that meet at one entity | held |
| Shared reads and watches that look at the caller in one state of three, only in a callee, or only to abort: 3,700 reads and 2,287 values in Python, and 995 and 977 in Rust, where three of four forms sleep for 40 ms, to run in helpers | held |
| The cacheable read; exceptions' text in replies, repeats and lookups; tokens in the cluster's folder | held |
| 22 kinds of bad token, Ed25519, a replaced key, an issuer that is down, a gateway without keys, both limits, a watch whose token expires or is revoked | held |
| A user's watch with `--credentials` | [never gave a value](bugs/B190.md) |
| An upgrade that removes a mark | [showed the public the new version's result](bugs/V190.md) |

Both bugs lie where two features meet. With the second fix, a user's calls paused for 0.57 s in an upgrade under `up`, of which the handover was 0.16 s. The watches of the Python and TypeScript clients went on.

## Watches under faults

Each watched value counts the commits of one writer, and a quarter of the calls abort, in Python after writing a million. So a value at a position must be the number of commits up to there. For timers and jobs it may be lower, until the end.
Writers often rest for over a second, so that no later change hides a missed one. Each value had two watchers over plain HTTP, and one each in the Python and TypeScript clients.

A worker, a gateway and the log's leader were each killed, and paused for 2 s. A worker was also paused for 150 ms, and the cluster went from four workers to six and three. The Python run ended with an upgrade. Both runs came before the two fixes.

| | watches | values | shared reads | age in ms: p50, p99, most |
|---|--:|--:|--:|---|
| Python: a field, a sorted map, an index, a large value, a hot counter, new and deleted entities, timers and jobs | 72 | 6,939 | 13,230 | 67, 193, 291 |
| Larkspur on a replicated log and store: a wallet, a promoter and new wallets | 12 | 1,034 | 8,013 | 39, 179, 211 |

No value was uncommitted, went back or stayed stale, and the reads were strictly serializable. Ages run from the writer's reply, and leave out the time from a second before each fault to two seconds after calls commit again.
An earlier Python run was stopped for two mistakes in the check's own application.

## Not covered

An issuer over HTTPS, a change of the issuer, floods of tokens, proxies, HTTP/2, browsers, the Rust client, network cuts, separate machines and high rates. We did not count the handovers, or confirm that a given run was in a helper.

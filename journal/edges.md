# Faults at the edges

Our fault tests kill, freeze and cut off our own nodes. A search through other systems' public reports found ten faults of b852ea0f that need only an ordinary event outside: a slow name server, a renewed key, a planned restart.
Each was reproduced with mocks and a control. The figures are from those runs, on a debug build.

## Names

With the first of two name servers silent, each lookup took 5 s. Every dial resolved its address again within its own second, so a failover stopped commits until the name server was back.

| option | |
|---|---|
| A resolver of our own, such as `hickory` | Not built. It would not follow `nsswitch.conf`, and a cache that honours short lifetimes fails in the same way. |
| Use the last address at once, and refresh it behind the dial | Not built. A pod that returns under its old name would first be dialled at its old address, and a refusal there counts as its death. |
| **Look up for each dial, and use the last address if that takes over 50 ms or fails** | Chosen. The lookup outlives the dial, so a name that was never known is found by a later one. |

The longest pause after killing a worker is now 0.1 s. The store's client shares the resolver, since its own limit for connecting is 5 s too.

## Causes

With wrong keys, a cluster never started and no log said why: the probe dropped its error. So did heartbeats, for a wrong address of a coordinator.
Instead of mending each caller, the two places that all of them pass now report: `Links::dial` and the store's HTTP client. They log a failure once it has lasted 10 s, since refusals are normal while nodes start.

S3's answer to an expired token quotes that token, and our errors used to carry the whole answer. They now keep only its code and message.
An endpoint with plain HTTP from `AWS_ENDPOINT_URL` was refused by the library before any request, which nobody saw either. It now works as one in the address does.

## Keys

The file that `credentials=` names is watched as certificates are. Only its keys and token change while a node runs.

## A gateway's planned stop

hyper's graceful shutdown closes an idle connection of HTTP/1 at once, and a busy client's is idle between any two requests. So responses first say `Connection: close` for a second, and only then are the remaining connections shut down.
Of 14,876 calls on 32 connections, none lost its connection.

Connections learn of the stop at the check that they make each second anyway. A shared token to wait on would be locked at every poll of every connection.
An endless stream is cut at the end, 7 s after the signal at most, and its client goes on elsewhere. `up` kills its gateways when it stops, since their workers are gone.

nginx by default leaves out a server for 10 s after one failure, so restarting both in turn stopped all calls. Our file now has `max_fails=0`.

## Topics

Each worker kept a connection for each topic: 1,200 for six workers and 200 topics, against a usual limit of 1,024 files. A message now names its topic, and a worker has at most eight such connections.
One connection with pipelining would be fewer still, but a topic whose file is slow to open would hold up all others.

## One write a second for each name

Workers test the store by writing the same object, on purpose, so that its name cannot explain a difference. A store with Google's limit refused the second with 429, and its worker was evicted.
A write that gets 429 now waits a second and goes again, twice at most. A survey of many names still fails on such a store, which errs on the side of evicting nobody.

## A container's memory

Each worker of `up` took the whole container's limit for its own. They now take equal shares of it, with one more for the other nodes.
`up` passes the number of shares and not a limit, so that an operator's own `--memory-limit` or variable still decides. Without a cgroup's limit nothing has changed.

## An independent check

Someone else read these fixes, and tried them on real processes at e1c15aa3, once each. All held.

| what | result |
|---|---|
| SIGTERM under calls, reads and batches of 2,000, over HTTP/1.1 and HTTP/2, with and without TLS, while the worker is frozen | Each got its replies. With a freeze of 9 s those were `retry`. |
| The same, with events and watches open | The gateway exited after 5.2 to 6.3 s. Watches over HTTP/1.1 ended cleanly, and the other streams were cut. |
| The log and then the coordinator move to another address under their names | Commits paused for 0.2 s at most, and for 3.5 s with lookups of 1.2 s. |
| Keys with a session token are renewed by swapping a link, through half a file, and 13 s after the old ones expired | Checkpoints went on within 2 s. The logs had the cause, and no token. |
| Gateways restart in turn behind nginx; 200 topics with 1,024 files | The longest of 1,864 deposits took 0.1 s. All events were read, and the worker rejoined. |

Streams keep a gateway for 5 s or more with its port closed, so a lone gateway that is restarted in place is away for that long. Ending them at once would be better.
A store whose address changes, and a container's memory, were only read.

## Tokens' files

A tool read `--token-file` once. So after a named token was replaced, a running `events` ended with `unauthorized`. It now goes on: the client reads the file again after a 401, by the path that renews an end user's token.
A watcher of the file would switch to a new token before the gateways have it. A pipe is still read once.

Certificates, the store's keys, a web identity and an issuer's keys were already read again. The call token and the admin token are not, on the nodes' side: they never expire, and named tokens are there to be replaced.
Kafka's file is not either. librdkafka takes a certificate only when a client is made, so `feed` and `forward` would have to make theirs anew. That was not built.

## The defaults of hyper, h2 and object_store

We read them, and compared them with other projects' public reports. All tests use mocks. No real load balancer or cloud bucket was tried.

| default | what happens outside | |
|---|---|---|
| We closed an idle connection after 60 s. | AWS's balancer also waits for 60 s, and Google's for a fixed 600 s. A request that meets our close gets 502. | A connection whose first request has a proxy's header gets 16 minutes. Giving that to all would keep the places of phones that have gone. |
| h2 allows 20 cancelled streams that have not been accepted. | A proxy's connection carries many clients. With 21 cancellations in one read, a real gateway sent GOAWAY. | 1,024, as for open streams. With 500 it now answers the next request. |
| Headers of 16 KB in HTTP/2 | Proxies pass about 60 KB. | Kept. That one request is refused, and a test shows that the connection stays. With 64 KB, a connection's unaccepted streams could take four times the memory. |
| GOAWAY at a stop | | Kept. The independent check above covers it. |
| The store's client keeps an idle connection for 90 s. | S3 is reported to close one after about 20 s, and resting workers probe once a minute. | 15 s. No test covers it. |
| An upload has no checksum header. | A bucket with Object Lock, as for backups, refuses it. | It is sent from the first such refusal on. Sending it always might break a service that works today. |
| Encryption and the payer come from `AWS_*` variables. | Those were ignored beside a `credentials` file, and cannot differ between a store and its backups. | Options of the address. A KMS key without a kind of encryption was dropped silently, and is now refused. |
| A virtual host's endpoint is taken as it is. | Some services allow no other form. Without the bucket in the endpoint, no request named it. | We put it in front. The test checks only the URL. |
| Writes are unconditional. | A bucket's policy can demand `If-None-Match`. | Not supported, since repairs and tests of the store write a name again. The refusal is logged. |

## An idle cluster's bill

[Resting](idle-bill.md) has since changed this.

32 idle workers make 71 requests a second, which cost $99 a month at S3's prices. The aim is $20 for 96.

| | a month, for 32 workers |
|---|--:|
| two probes a second from each worker | $66 |
| a checkpoint and its mirror every 30 s | $30 |
| listings | $3 |

Probing rarely while idle is not enough. The first worker to find an outage would have all others as witnesses that the store is well, and would be evicted. A resting worker must be no witness.
Idle checkpoints would have to come every five minutes, which also changes the alert on their age and the limit of 500 epochs between them.

# Actions

## The problem

The promise of no retry code ended at the first card payment. The guide's answer was a program that read events, called the provider, called the cluster back and saved a cursor.
It made one payment at a time, which was 2 a second against a slow provider. It could not tell a decline from a lost answer, and if its call back aborted, the card stayed charged.
[The guide](../docs/guide/actions.md) describes what replaced it.

## Where an action is kept

Only the last of these was built. The others were rejected on paper.

| option | verdict |
|---|---|
| An event, with a runner that reads the topic | A topic has no place for a retry's time or a stuck result. It expires after a day, and is not in a backup. |
| A timer on the starting entity, which the owner hands to an IO thread | A deletion removes it, with the charge in flight. It needs a new index, a new effect and a way for a worker to put an outcome into the log. A limit on concurrency needs agreement among the workers, and a listing needs a scan. |
| An entity for each action, and a queue of IDs | It spreads the memory, but each claim then reads hundreds of remote entities. |
| **A sorted map in one of 16 queues for each action, which are entities of a built-in type** | Claims and reports start at the queue's owner. The commit protocol, the state, the log and the workers needed no change. |

The built-in functions use the same `Scope` as an application's. So crashes, moves, standbys and backups need no code for actions, and nothing is scanned after a failover: a queue's index by time is state too.
A queue has no fields, so an empty one does not exist, and an application can drop its last action without declaring anything.

The price is that one action's backlog lives on at most 16 workers, and on one at the default concurrency. And a function that starts an action calls another entity, which costs an epoch if it is itself a callee.

## Where it runs

| option | verdict |
|---|---|
| On the workers, in other threads | In Python those share the engine's interpreter lock, and in any language a crash takes partitions down. Workers would need the providers' secrets. |
| In a child of each gateway | Nobody could forget to deploy it. But gateways face the clients, and their number follows another load. |
| **In a process of its own, which is a client** | No reply leaves before its cut is accepted, so no attempt can begin for a transaction that is rolled back. |

A runner finds work by asking with a read, every 10 to 100 ms. An event could wake it sooner, but emitting from a callee costs the starting transaction an epoch, and a provider takes hundreds of milliseconds anyway.
Idle queues ask at the same moments, since each read at a moment of its own would start an epoch.

## One continuation

The report that ends an action also removes it and calls the continuation, in one transaction. So a second report finds nothing, under any request ID, and the runner's IDs can expire after two minutes.

A transaction cannot catch an abort. So if the continuation aborts, the runner sends its report again with that abort, and this one only stores the outcome. If the runner dies between the two, the lease runs out, as it would have a moment earlier.
Always storing the outcome first would have cost every action a second claim and a second report.

**Refused or unknown.** One flag says that some attempt may have had its effect, and nothing clears it. A timeout sets it, and so do an unexpected error and a lease that runs out. An attempt is counted when it is claimed, so one that kills its runner is not tried for ever.

Two more cases were easy to miss. A backup may show an action that has had no attempt, although the lost cluster went on to make one. So a runner asks when the cluster was restored, after its claim, and an older action is in doubt.
An operator's give-up has no such answer at hand, so it is always unknown.

**A deleted entity.** Running `then` on the defaults would be simplest. But a hold that lapses deletes itself, its key may be used again, and the old charge would then pay for another fan's hold.
So the entity keeps the IDs that it awaits in a reserved map, which a deletion clears.

**The ID** is 122 of the transaction's random bits, which depend on the cluster's secret, the request and the epoch's seed. Deriving it from the request ID would also cover a call that is sent again after a restore.
But two calls that use one ID, before and after a restore, need not be the same purchase, and the provider would then skip a charge.

## Concurrency

Each queue has its exact part of the limit, and counts its own leases. One entity that hands out slots to runners would use them better, but needs a second kind of lease.
With few slots a queue would often be full while another was idle, so each gets at least 64, and a smaller limit uses fewer queues. After an upgrade that lowers it, a claim on a queue that is no longer used passes its actions on.

A lease is the timeout plus ten seconds, and is never renewed. Renewing would notice a dead runner sooner, at the cost of writes for every action in flight.

## Measurements

`examples/shop/in_flight.py` starts 30,000 payments at once against a mock that takes 4 to 6 s, with a concurrency of 10,000, and checks every charge. So 2,000 a second is the ceiling, and the last ones' wait takes that to about 1,600.
These are release builds with 4 workers and 2 runners, on 32 cores with a load average from other work of 180 to 230 for Python, and about 60 for Rust. A quiet machine has not run it.

| | most in flight at the provider | payments a second | attempts that were repeated | another call before, p50 / p99 in ms | meanwhile |
|---|--:|--:|--:|--:|--:|
| Python, the shop | 10,000, 9,961, 10,000 | 1,074, 850, 1,028 | 92, 1,535, 258 | 10 / 21 to 30 | 62 to 86 / 126 to 149 |
| Rust, `examples/payments` | 10,000, 10,000, 10,000 | 1,396, 1,391, 1,360 | 0, 0, 0 | 8 to 9 / 19 to 28 | 8 to 20 / 35 to 56 |

The workers run each continuation, which in the shop confirms an order in Python. We did not separate that from the load on the machine as the cause of the slower calls.

**The first runs collapsed,** with a timeout of 5 s and a mock that took up to 4.5 s, and then up to 3.6 s. Nearly every attempt timed out, and the runners took their threads for blocked and exited.
We blamed a runner that claimed thousands while its threads were behind. So it now waits for a turn of those threads before each claim, which also keeps a blocked runner from claiming. That did not end the collapse.
The machine then had 46,000 sockets in `TIME_WAIT` and 28,000 ports, because the mock closed each connection, and each timeout closes one too. Keeping connections open did not end it either, and a timeout of 15 s did.
A timeout must leave room for a burst of new connections.

## Checks

- The simulator with `--actions` has runners that die and freeze at each point, a provider that charges and then fails, deletions and an operator. Its oracle runs the same queues, so it also keeps its own account of what the provider did. 200 seeds passed, with 3,700 actions and 299 lost or frozen attempts. It finds each of 11 planted bugs within 40 seeds. At first it missed a report that counts under an old lease, because a frozen runner seldom woke during the next attempt. Now it wakes just then.
- `cargo xtask shop` takes 6,000 orders in 30 s while runners, workers, gateways, a coordinator and the log are killed and frozen, and the provider has a fault in four requests of ten. In two runs, each of 5,408 and of 5,428 charges had an order or a refund.

Its first run never ended. One refund of some thousands had failed nine times in a row, and with a backoff of one second its next attempt was minutes away. That is as designed, and the shop's refunds now begin with 50 ms.

A test found that an upgrade was refused for an action that had just finished. The new workers check the newest checkpoint, which can be 30 s old. So where there are actions, `upgrade` now asks for a checkpoint first.

## An independent check

It used the guide, and then tried to break real clusters. It found no charge without a continuation or a listing, no second continuation, and no wrong "refused". It found these:

| what happened | cause, and the change |
|---|---|
| A runner claimed nothing, for ever, and looked healthy | An ended attempt had left a callback that blocked the event loop. Only attempts had a time limit, and the wait before a claim had none. Now both have one. |
| A runner that was frozen for 12 s woke, dropped its attempt's result and exited | Its timeout and its grace had passed together, so it took its threads for blocked. The grace now begins when it sees the timeout. |
| One Python action ended its runner, and left all others there in doubt | A `StopIteration` from a plain `def` cannot be put into the loop's future, a `sys.exit` in a subtask stops the loop, and an exception's `__str__` may raise. Each now fails only that attempt. |
| A clean stop of `up` turned the attempts in flight into `lost` | It drained the workers while the runners still ran. Runners now stop first. |
| `purge` could not erase the arguments of an action that an operator had changed | The reply prints the action, and had an ordinary ID. It now expires, as a runner's does. We saw this in the reply. A search of the store's files proved nothing, since it also missed a reply that is kept on purpose. |
| The log seldom said that an action was stuck | That line shared a rate limit with the failure just before it. |
| Nothing said that no runner was up, and every runner was ready | A rollout whose upgrade was refused would have replaced the working runners with ones that get no work. Readiness now needs the cluster's version, and `actions list` warns. |
| "Tried at least once" was too strong | With one attempt, a runner can die between its claim and the attempt. The guarantee now says so. |

These held:

- A `then` that aborts, raises, spins or exits its worker leads to `undo`, and so does a deleted entity. A result of 10 MB, a lone surrogate and an object that is no value each give an unknown failure.
- A runner was frozen past its lease, and the next attempt was refused. The failure was unknown, and nothing followed it.
- 100 actions each got two retries and two give-ups at once, at two gateways. 37 succeeded and 63 were given up before any attempt, each with one continuation.
- 60 actions with a concurrency of 5 had at most 5 in flight on two runners. An aborted start never ran. One request ID gave different action IDs in two clusters.
- With TLS, the token for calls reached neither `$actions`, however it was spelled, nor a continuation. An export lists no entity that only awaits one.
- Idle runners poll with reads, which leave no reply. They raised an idle cluster from 2.5 to 12.5 epochs a second, and from 8% to 18% of a core, in a debug build on a busy machine.
- An action was started at six moments during an upgrade that drops it. Twice the upgrade was refused and the action ran, and four times the call failed.
- After these changes, the shop's fault test found an order or a refund for each of 5,492 charges.
- `up` starts the same processes for Larkspur as before.

**The fault tests.** Two had become weaker when the guide's loop of events was removed. `each_order_is_charged_once_whatever_crashes` no longer killed a reader of events at random, or counted the receipts.
It is back unchanged, as `each_invoice_is_charged_once_whatever_crashes`, beside the one for actions. The Python test of the events guide again checks that each charge has one ID and that the reader reaches the end.
The shorter backoff of the shop's refunds stays. With 1 s, ten faults in a row outlast the test's 600 s, which a correct system meets once in 10,000 refunds. The faults, the limit and the check of the money are the same, and more retries now fall among the crashes.

## What is not solved

- With no runner up, only `actions list`, the chart's alert and the absence of the runners' metrics say so. `status` does not.
- An action that crashes its runner, or blocks Python's event loop, costs all that run beside it an attempt, and leaves them in doubt.
- The simulator does not restore a backup or change the version while actions are pending. Tests on real clusters do each once.
- Nothing was measured on more than one machine.

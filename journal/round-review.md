# A review of changes made side by side

Many changes were written side by side since commit cb628a7. We then read them as someone who must carry them on.

## The engine, the cluster, the snapshots and the Rust API

We read these crates with an eye on the places where two features meet. Each bug below has a test that failed before its fix.

| bug | how it showed | fix |
|---|---|---|
| A call waited for a cold reply lookup, and meanwhile all its partition's old IDs expired. A second copy of the call then skipped the check for calls that are waiting. | The call ran twice. It needs two IDs with the same short hash, so the simulator had not met it. | A call keeps waiting for its lookup. |
| A read's time was judged by when its own worker began the epoch. Other workers may have begun it, and so fixed its time, seconds earlier. | An independent check saw `now()` up to 5.8 s old in reads, after the log had been away. | It is judged by this worker's last step in the epoch before, which no worker can begin without. |
| A lost worker's successors did not share their reads of IDs that expire. | A small load made 73 requests to the store where 7 do. | Both kinds of reply are shared. |
| The test kit did not expect a call to be shed. | It panicked. | It sends the call again, as a client does. |
| The test kit ran timers until none was due, even if their topic was over the limit. | `advance` never returned. | It fails, as it does for such a call. |
| The audit of a purge found an object's segments by guessing which blocks are indexes. A compressed block can look like one. | It skipped entries in silence. That caused a false alarm in the simulator, and could have hidden data that a purge had left. | An index must also have its segment's first key. |

Reading also showed that a timer that is shed for any reason starves its function's queue, as one with a blocked topic did, and that a purge does not reach dropped or converted fields. The first is fixed, and the guide now states the second.

**Every feature at once.** No simulated application had timers and sorted maps together, and none with timers was purged. Those from `MAP_SEEDS` on now do.
That found the audit's bug and nothing else. After the fix, 1,000 such seeds each of `--timers`, `--deletions`, `--restores` and `--handovers` passed.

**Tidying.** Six files that held two ideas were split, and the engine's modules again import only from the layers below. We did not measure speed afterwards, since the changes move code and name constants.

**Left alone.**

- The quarantine finds a call that kills workers outside application code by screening new input. Timers are not input, so it would not find such a timer.
- `Span`, `Running`, `Refusal` and `Outbox` each name more than one type.
- The engine's decoded fields and the snapshots' reply lookups each have a small cache of two generations of their own.

## The gateway, the nodes, the log, the clients and the tools

We read the source of these crates, the TypeScript client, the native half of the Python package, the chaos tests and the deployment files.
We then used each operator's command on a running cluster, with wrong options and beside other commands. Larkspur's `bench`, the Kafka and Ceph launchers and most of the Python half were not read again.

| bug | how it showed | fix |
|---|---|---|
| A Rust function could store a field that was nested over 1,023 deep. The encoder has no limit, and the decoder has. | Every later call that read it aborted, `export` of the type failed, and every upgrade was refused. | The call that writes it aborts. That costs one more pass over each written value of 1 KiB or more. |
| The console decoded entities on threads with 2 MiB of stack. A function has 8. | Browsing a value of 900 levels crashed the gateway. | All threads that decode fields share one size of stack. |
| Only `up` and gateways raised their limit on open files. | Each reader of events holds a connection to the embedded log. A log that was started by hand ran out, broke streams and accepted no connection. | Every subcommand raises it. |
| A TypeScript event stream had no limit on silence, and relied on health checks. | Behind a load balancer, another gateway answers those, so a dead stream waited for ever. | It asks for heartbeats, as the Rust client does. |
| JavaScript fires a timer at once if its delay is over 24 days. | With `timeoutMs: Infinity`, every call failed at once with an unknown outcome. | The delay is capped. |
| The embedded log took any frame for a segment's header. | An independent check replaced a segment with another of the log's files, and the log emptied it as a torn write. | A header must be an empty frame. |
| Nothing bounded the connections that had not finished their handshake. | An independent check kept a failover from committing, with 1,300 connections to the log's port and no certificate. | At most 512, and a further one closes the oldest. Refusing new ones would keep nodes out too. With 1,300 reconnecting strangers at each of four ports and 1,024 files, a call after a kill then took 72 ms. |
| A command's lease did not shorten the gap between checkpoints. | The same check found that `export`, `backup` and `purge` failed with a `--checkpoint-gap` of over a minute. | Under a lease the gap is at most the usual 500 ms. |
| A gateway dropped the error that ended a stream of events. | With a damaged event, streams broke off and no log said why. | It logs the topic, the offsets and the cause. |
| `up` accepted more partitions than a coordinator does, and recorded the number. | The folder could never be started. | Both use one parser. |
| `purge` waited in silence on a drained or stopped cluster. | It looked hung. | It says what it waits for, and so do `export` and `backup`. |
| `token list` printed nothing for a wrong folder. | That looks as if every token were revoked. | It fails. |

A new project now also has a `.dockerignore`, because the Python image would have held the project's credentials and data.

**Sorted maps under chaos.** Larkspur's entities are fixed, and none has a map. A second checker inside `larkspur chaos` would have had to know another application.
So the application `queues` includes Larkspur's entities, and its own `chaos` runs its model-checked clients beside the usual load.
Five minutes on Kafka and Ceph, with holds, deletions and purges, had 8 rounds of faults and 31,262 transactions on maps. Every promise was kept.

**Wrong guesses.** We expected a line break in an event to split its line, an abort code to break the metrics' format, `__proto__` in a result to change an object, and a backup into a store to damage it. All four were already handled.

**Left alone.**

- The embedded log keeps a thread for every topic that it has ever had, and each worker keeps a connection for each. The limit of 256 topics an hour only slows that growth.
- On Kafka each reader of events has a consumer of its own, which may queue 4 MB. We have not measured 512 slow readers against the Helm chart's limit of 2 GiB for a gateway.
- Whole files of two streams of the embedded log can be swapped unnoticed. Noticing that needs the stream's name in the format.

# A review of the round

Many changes were written side by side since commit cb628a7. We then read them as someone who must carry them on.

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

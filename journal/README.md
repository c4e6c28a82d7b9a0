# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and what we got
wrong. Many figures come from a machine that was busy with other work, and say so. The figures to quote
are in [docs/benchmarks/one-machine.md](../docs/benchmarks/one-machine.md).

Options that lost are in the history, merged without their changes. An entry names each by its commit, and [one lists what is unfinished](unfinished.md).

Older entries use words that the code no longer does. [words.md](words.md) translates them.

| | |
|---|---|
| The aim | [the main job](main-job.md), [the baseline](baseline.md), [old against new](old-against-new.md), [earlier figures](earlier-figures.md), [more of them](earlier-figures-2.md), [those before the short path](earlier-figures-3.md), [and those at scale](earlier-figures-at-scale.md), [the short path against b852ea0f](short-path-figures.md) |
| Transactions | [the programming model](programming-model.md), [Python](python.md) [and the values that it passes](passed-values.md), [global variables](globals.md), [an ordinary shop](shop.md), [the same everywhere](same-everywhere.md), [where code runs](where-code-runs.md), [the commit rule](commit-rule.md), [bounded epochs](bounded-epochs.md), [time budgets](time-budgets.md), [the plan](plan.md), [rations](rations.md), [gathering](gathering.md), [long transactions](long-transactions.md), [TPC-C](tpcc.md), [sorted maps](sorted-maps.md), [indexes](indexes.md) [and a check of them, jobs and following](indexes-and-jobs-check.md), [reads](reads.md), [watches and shared runs](watches.md), [timers](timers.md), [events](events.md), [actions](actions.md), [jobs](jobs.md), [dropped events](dropped-events.md), [declarations](declarations.md), [casts](casts.md), [declared shapes](declared-shapes.md), [declared changes](declared-changes.md), [a check of those rules](rules-check.md), [the cluster's time](cluster-time.md) |
| Speed | [where the time goes](where-the-time-goes.md), [whether a choice finds quiet owners](quiet-owners.md), [how many owners the load needs](how-many-owners.md), [when a handover is worth its pause](when-to-hand-over.md), [the episodes in the tail](tail-episodes.md), [replacing a late owner quickly](quick-handovers.md), [steps](steps.md), [marks instead of a step for the IDs](marks.md), [epochs without an opening](three-steps.md), [shared memory](shared-memory.md), [cores of an engine's own](own-cores.md), [where a call's time goes](latency-breakdown.md), [the gateway](gateway.md) [and its cost](gateway-cost.md) [with a check](gateway-check.md), [single calls](single-calls.md), [after a stall](after-a-stall.md), [a sale's opening](opening.md), [the engine](engine-speed.md), [crowds](crowds.md), [groups of visits](groups.md), [the CPU time of a call](cpu-per-call.md), [the boundary of a call](call-boundary.md), [counting instructions](instructions.md), [where a worker's CPU time goes](where-the-cpu-goes.md), [small epochs](small-epochs.md), [escrow](escrow.md), [predictions](predictions.md), [placement](placement.md), [interrupts](interrupts.md), [the sale at peak](peak.md), [floods](floods.md), [overload](overload.md), [bursts, pauses and floods](bursts.md), [short backlogs](short-backlogs.md), [the mix in overload](overload-mix.md), [the shop's collapse in overload](retries-as-demand.md), [bytes as work](bytes-as-work.md), [appends](appends.md), [one reader a machine](control-readers.md), [previews](previews.md), [held replies](held-replies.md), [the way in and out](way-in-and-out.md), [messages between machines](messages.md), [the store and latency](store-and-latency.md), [many machines](many-machines.md), [noise or regression](noise.md), [priorities and places](priorities.md) [with a check](priorities-check.md), [towards a million calls a second](million.md), [forecasts](forecasts.md), [three causes of the sale's slow moments](episodes.md), [why the whole sale was slower](late-input.md) |
| Storage | [the log](log.md), [a replicated log of our own](replicated-log.md) [and its check](replicated-log-check.md), [its reused segments](reused-segments.md), [a cut's way through it](a-cut-through-the-log.md), [outputs straight to its followers](outputs-to-followers.md), [its leader on the best replica](best-leader.md) [and its elections](elections.md), [that log on a full network](log-under-load.md) [and on separate machines](separate-machines.md), [moving between logs](moving-the-log.md), [why Kafka stopped being one](one-log.md), [a check of both](default-log-check.md), [Kafka's lookouts](lookouts.md), [a frozen or slow Kafka node](log-failover.md), [empty, old and damaged disks](lost-disks.md), [snapshots](snapshot-format.md), [one change stream](change-stream.md) [and its check](data-path-check.md), [checkpoints by work](checkpoints-by-work.md), [compaction](compaction.md), [clean-up](clean-up-keeps-its-progress.md), [saving ahead in a recovery](saving-ahead.md), [replies](replies.md), [large replies](large-replies.md), [IDs that expire](expiring-ids.md), [loading](loading.md), [memory](memory.md), [state larger than memory](larger-than-memory.md), [300 GB, and two hours](full-size.md), [the whole sale on separate machines](whole-sale.md), [deletion](deletion.md), [rows on the local disk](rows-on-disk.md), [parked calls](parked-calls.md) [and their check](rows-on-disk-check.md), [cold reads that flooded the store](cold-reads.md) |
| Failures | [fencing](fencing.md), [detection](failure-detection.md), [suspicion](suspicion.md), [one failure detector](one-detector.md), [objects that hang](same-object.md), [a store that is too busy](busy-store.md), [a store that is slow in part](partly-slow-store.md), [relieving a slow machine](relief.md) [and what replaced that](no-relief.md), [rollback](rollback.md), [trails](trails.md), [shared reads](shared-reads.md), [mirrors](mirrors.md), [spilled redo logs](spilled-redo-logs.md), [recorded outputs](recorded-outputs.md), [one append for a commit](one-append.md), [the parts of a cut](parts-of-a-cut.md), [the commit path and a lost zone on separate machines](commit-path.md), [hot standbys](standbys.md), [loading standbys before a move](standbys-first.md), [standbys and shared memory on real clusters](real-swaps.md), [owners on the best machines](owners.md) [and a check of them](handovers-check.md), [what a handover costs](handover-cost.md), [copies from peers](copies-from-peers.md) [and a check of them](quick-handovers-check.md), [two bad machines and a stuck rejoin](stuck-rejoin.md), [a frozen gateway](frozen-gateway.md), [bad code](bad-code.md), [bad input](bad-input.md), [slow calls](slow-calls.md), [slow functions in helpers](slow-functions.md) [and their check](slow-functions-check.md), [one record for suspects](suspects.md) |
| Operating | [a local cluster](local-cluster.md), [diagnosis by function](diagnosis.md), [moving partitions](moving-partitions.md), [upgrades](upgrades.md) [and what is in flight in one](in-flight.md), [the version of an executable](executable-version.md) [and of a Python bundle](python-bundle.md), [control records that can grow](control-encoding.md), [backups](backup.md), [continuous backup](continuous-backup.md), [export](export.md), [import, feed and Parquet](import.md), [stored names](stored-names.md), [security](security.md), [named tokens](named-tokens.md), [end users](end-users.md) [and a check of them and of watches](users-and-watches-check.md), [keyed hashes](secret.md), [containers](deployment.md), [the TypeScript client and the load tool](user-tools.md), [faults at the edges](edges.md), [an idle cluster's bill](idle-bill.md) |
| Checking | [the bugs and their fixes](bugs/README.md), [the checker](checker.md), [the simulator](simulator.md), [chaos](chaos.md), [the data of earlier builds](old-data.md), [an independent check](promise-check.md) [and one of the newest promises](last-promise-check.md), [one of the log and of old data](log-and-old-data-check.md), [one of the shorter commit path](short-path-check.md), [one of transfers and extra readers](transfers-check.md), [the reproductions, run again](reproductions.md), [after the outside review](outside-review.md), [a review of changes made side by side](round-review.md), [a reading of the last changes and of rewritten tests](last-reading.md), [the test rig and the product](layout.md), [how long the tests take](test-time.md), [untying the cluster crate](cluster-structure.md), [standard words](words.md), [the documents](documents.md), [work that outlives its future](dropped-futures.md) |

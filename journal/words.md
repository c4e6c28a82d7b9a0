# Standard words

Journal entries from before this change keep their old words. The tables below translate them.

## The problem

A review read the code as a new maintainer would. It found 65 glossary words and 38 more coined type names, most of
them for things that already have a name: a *trail* was a redo log, a *docket* a quarantine, a *scribe* the writer of
cuts. A reader had to learn the vocabulary before the design. Some words also had several meanings. Three files named
`admission.rs` meant deduplication, load shedding and disk validation, four types were named `Share`, and *cut* meant
both a commit record and a broken network link. The comments were short, but often had no subject. Tuning values were
constants in the files that used them, so nobody could see them all or notice two that meant the same.

## The decision

- **Use the word that an engineer from another team already knows**, in code, tests, metrics, logs and documents. Seven
  words stay because they name ideas of our own: cut, repair, visit, plan, stamp, intent and hub. The
  [glossary](../docs/internals/glossary.md) now has 17 rows.
- **Give each crate's tuning values one typed home**, `src/tuning.rs` (a folder in `cluster`), each value with its reason.
- **Write comments as plain sentences that name their subject.**

We considered two cheaper options. A better glossary would have left every reader translating. Renaming only in the
documents would have given each thing two names, one of them in every log line and stack trace.

For the tuning values we chose a constant struct, `TUNING`, over a configuration that is passed at run time, as quinn's is.
A constant costs nothing in the engine's inner loops, and some values are array lengths. It also cannot differ between
workers, and several values must not: every worker derives the routes and the quarantine's decisions by itself. The values that an
operator or the simulator does vary were already in the worker's `Settings`, and stay there. The price is longer lines,
such as `TUNING.commit.max_passes` for `MAX_PASSES`.

Some numbers stay beside their code: those of a stored or wire format, those of a data structure's layout, and limits that
decide a call's outcome, such as a function's stack size. `epochwright`, `macros` and the Python package have almost
nothing else, so they have no `tuning.rs`.

## How it was done and checked

A script renamed identifiers token by token, with each rule limited to some files, and listed every function that had both
an old name and its new one. That list matters because Rust lets a new name shadow another silently. Comments were rewritten
by hand, since replacing words in them gave nonsense.

No stored format changed, because postcard encodes positions and not names. To check the behaviour of the engine and the
cluster, we ran 420 simulator seeds before and after their renames and the move of their tuning values (4a6cabf and fde17e7):
300 ordinary ones, 100 with reads and expiring IDs, and 20 with a poison request. Every event count was the same. The
transcripts changed only in their words. We did not time this change by itself.

## What went wrong

- `PATIENCE` could not always become `TIMEOUT`. One file had both, in another the value was a factor, and in the store's
  failover it was the delay before a second request.
- The script renamed words inside test names too, and produced `a_out_of_memory_worker`. We read all test names afterwards.
- We expected many duplicate tuning values. Most equal numbers in the engine and the cluster had different reasons, and merging
  them would have tied unrelated things together. Only two pairs were merged: the smallest size of a hash table, and how long calls and
  reads wait for the store.

## The engine, the cluster and the simulator

| old word | new word | in the code |
|---|---|---|
| carried | deferred | `deferred`, `kind::DEFERRED` |
| parcel | message batch | `MessageBatch`, `message_batch(es)` |
| facts | step summary | `StepSummary`, `summary`; `StepFacts` is `PeerSummary` |
| agenda | epoch status | `EpochStatus`, `status` |
| post | outbox | `OutboxBuilder`, `cx.outbox` |
| opening, tally | epoch input, epoch statistics | `EpochInput`, `EpochStats`, `stats` |
| directions | directives | `Directives`, `Directive` |
| admission (engine), door, fate | deduplication, disposition | `epoch/dedup.rs`, `DedupOptions`, `Disposition` |
| recall | cold reply lookup | `ReplyLookup`, `reply_lookup.rs`, `Effect::LookUpReplies`, `Event::RepliesLookedUp` |
| shelf, loose | packed page, overflow | `PackedPage`, `Overflow` |
| page, volume, head (of IDs) | bucket, block, header | `ids.rs` |
| summary (of a large value) | value ID | `ValueId`, `kind::VALUE_ID` |
| vet | schema check | `check_schema`, `schema_check.rs` |
| scout, look | dry run | `dry_run`, `SecondDryRun` |
| manner, careful | run mode, no guessing | `RunMode`, `RunMode::NoGuessing` |
| touch, want, need, lack | touched entity, copy request, copy extent, missing input | `TouchedEntity`, `CopyRequest`, `CopyExtent`, `MissingInput` |
| guest, own, visitor | remote visit, local transaction, visit header | `RemoteVisit`, `LocalTransaction`, `VisitHeader` |
| a visit *stands* | a visit is valid | `VisitResult::Valid`, `validated` |
| setback, payer, habits, record | defer reason, budget key, function history, deferral history | `DeferReason`, `BudgetKey`, `FunctionHistory`, `DeferralHistory` |
| share (of the serial lane), demand | sublane, serial footprint | `Sublane`, `Sublanes`, `SerialFootprint` |
| said, blamed | activity, late failures | `StepActivity::{Idle, Active}`, `late_failures` |
| a cut *counts* | the control log accepts it | `AcceptedCut`, `accepted` |
| anchor, legacy | checkpoint cut, checkpoint metadata | `checkpoint_cut`, `CheckpointMetadata` |
| docket, case, convicted | quarantine, suspect, set aside | `Quarantine`, `Suspect`, `set_aside` |
| accusation, offence | crash report, crash kind | `CrashReport`, `CrashKind` |
| ruling | (quarantine) decision | `QuarantineDecision(s)`, `decisions` |
| trial | isolated retry | `IsolatedRetry`, `is_isolated_retry` |
| respite, caution, storm | cool-down, circuit breaker | `CoolDown`, `cool_down`, `breaker` |
| attempt (of screening) | screened batch | `ScreenedBatch` (strike and screening stay) |
| hold, rest | drain, quiesced | `Drain`, `is_draining`, `quiesced` |
| cramped, stranded, called | out of memory, needs a view, joining | `OutOfMemory`, `NeedsView`, `Joining` |
| trail, leg | redo log, entry | `RedoLog`, `RedoEntry`, `redo_log.rs` |
| keeper, ward | backup, primary | `backup`, `primary` |
| supplier, supply | sender, redo batch | `RedoBatch` |
| cadence, scribe, prospect | checkpoint schedule, cut writer, planned view | `CheckpointSchedule`, `CutWriter`, `PlannedView` |
| holdings, intake, horizon, retire | owned partitions, input reader, trim point, trim | `OwnedPartitions`, `InputReader`, `TrimPoint`, `Effect::Trim` |
| room, meter, departure, dismissed | memory guard, load meter, shutdown | `MemoryGuard`, `LoadMeter`, `Shutdown`, `ShutdownRequested` |
| note, news, relay | peer message, control relay | `PeerMessage`, `Payload`, `ControlRelay` |
| greeting, bulletin, detour | handshake, worker statistics, reply relay | `Handshake`, `WorkerStats`, `Handshake::ReplyRelay` |
| crew | a hub's spokes | `spokes` |
| witness, sprint | prober, CPU probe | `prober`, `cpu_probe` |
| roll, standing, pace, vitals | heartbeat table, cluster health, baseline, self-check | `HeartbeatTable`, `ClusterHealth`, `Baseline`, `SelfCheck` |
| founding, heir | bootstrap, successor | `Reason::Bootstrap`, `successor` |
| flood, bystanders | overloaded flow, other calls | `has_overloaded_flow`, `other_calls` |
| size, share (overload) | epoch sizer, selection | `EpochSizer`, `Selection` |
| dice, judge (simulator) | random number generator, checker | `SeededRng`, `Checker` |
| closed steps | straggler steps | `StragglerSteps`, `straggler_steps` |
| cut (of a network link), cut from | broken link, lost | `BrokenLink`, `Fault::{LostPeer, LostLog, LostStore, ManyLostStore}` |
| vice, shape, question, errands, storm (simulator) | bad call, run configuration, request, store tasks, fault period | `BadCall`, `RunConfig`, `ClientRequest`, `StoreTasks`, `fault_period` |
| heard, unheard (typed references) | result used, result dropped | `ResultUsed`, `ResultDropped` |
| `MOST_`, `LEAST_`, `LONGEST_`, `PATIENCE`, `most_`, `patience` | | `MAX_`, `MIN_`, `MAX_`, `TIMEOUT`, `max_`, `timeout` |

## The gateway, the processes, storage and the test tools

| old word | new word | in the code |
|---|---|---|
| admission (gateway) | backpressure | `Backpressure`, `backpressure.rs` |
| ledger (gateway) | in-flight table | `InFlight`, `in_flight.rs`; the reads' is `InFlightReads` |
| collector | batcher | `Batcher`, `http/batcher.rs` |
| front, responder, right, site | frontend, handler, permission, cross-site check | `Frontend`, `Handler`, `Permission`, `cross_site.rs` |
| client (of a submission) | reply writer | `ReplyWriter` |
| place, fate, passed over, sick | record location, record status, skipped, unhealthy | `RecordLocation`, `RecordStatus::Skipped`, `unhealthy_at` |
| crowd, flood, hopeless, pacer | hot key, overloaded flow, near the deadline, rate limiter | `hot_keys.rs`, `near_deadline`, `RateLimiter` |
| detour, go-between | reply relay | `reply_relay.rs`, `choose_relay` |
| pulse, line | health reporter, connection | `HealthReporter`, `health/`, `Connection` |
| noticeboard, outlet, arrival | status recorder, reply queue, inbox message | `StatusRecorder`, `ReplyQueue`, `InboxMessage` |
| guard, watch, breadcrumb, trap, account | call guard, call monitor, crash marker, crash handler, slow run | `CallGuard`, `CallMonitor`, `CrashMarker`, `crash_handlers.rs`, `SlowRun` |
| closer (of a step) | straggler | `Straggler`, `StepStragglers` |
| pace, patience, insist, checked | pacer, retry, verified snapshots | `Pacer`, `Retry::until_available`, `VerifiedSnapshots` |
| question, settle | client command, drain for shutdown | `ClientCommand`, `drain_for_shutdown` |
| setback, alarm, old copy, extent, debris (log) | attempt error, stale copy, stream metadata, partial write | `AttemptError::{Transient, Permanent}`, `StaleCopyAlarm`, `StreamMetadata` |
| place, search, silence, disposable, shape, need (Kafka client) | topic partition, leader search, idle period | `TopicPartition`, `LeaderSearch`, `IdlePeriod`, `BackgroundDrop`, `TopicConfig`, `Requirement` |
| sweep, deep lane | minor compaction, major compaction | `CompactionKind::{Minor, Major}` |
| survey, evacuate (compaction) | garbage count, rewrite sparse objects | `GarbageCount`, `rewrite_sparse_objects` |
| directory, packing, lean load | value index, compression, load without large values | `ValueIndex`, `compression.rs`, `load_without_values` |
| snapshot settings | tuning | `epochwright_snapshot::Tuning` |
| shunned, patience (store) | avoided, hedge delay | `avoid_until`, `hedge_delay` |
| plan, planner, recruiter, workforce (`up`) | topology, worker factory, worker manager | `Topology`, `TopologyBuilder`, `WorkerFactory`, `WorkerManager` |
| inquirer, duty, shape, question, size (`up`) | status client, lifecycle, data layout, launcher request, worker range | `StatusClient`, `Lifecycle`, `DataLayout`, `LauncherRequest`, `WorkerRange` |
| waiting, trouble (client) | pending call, attempt error | `PendingCall`, `AttemptError` |
| companion, chore | sidecar, task | `SidecarTask`, `kill_sidecar` |
| lender, lookout, mend | log server, watchdog, reconcile | `LogServer`, `kafka/watchdog.rs`, `kafka/reconcile.rs` |
| admission (Kafka), grounds, home, roll call, survey | startup mode, start reason, node directory, disk announcer, disk inventory | `StartupMode`, `StartReason`, `NodeDir`, `DiskAnnouncer`, `DiskInventory` |
| seal, stamp (disk), vouch | disk marker, sentinel file, force trust | `DiskMarker`, `SENTINEL_FILE`, `FORCE_TRUST_FILE` (the files `seal.json` and `stamp` keep their names) |
| comparison, toolbox, site (Ceph) | full-quorum mode | `ceph/full_quorum.rs`, `CephCli`, `NodeArgs` |
| harm, storm, cast, comeback, relieved (chaos) | injected fault, random run, victim picker, rejoin, evicted | `Injection`, `random_run.rs`, `VictimPicker`, `Rejoin`, `Target::Evicted` |
| conductor, lane, chore, echo, ask (bench) | runner, send loop, untimed call, duplicate, request kind | `Runner`, `SendLoop`, `Purpose::{Untimed, Duplicate}`, `RequestKind` |
| rival, rung (xtask) | baseline, rate step | `Baseline`, `RATE_STEP` |
| processor, room | CPU; memory or capacity | |

## What an operator sees

| old | new |
|---|---|
| metric `epochwright_worker_step_closed_seconds` | `epochwright_worker_step_straggler_seconds` |
| metric `epochwright_worker_requests_total{outcome="recalled"}` | `outcome="cold_lookup"` |
| `bench --patience` | `bench --give-up-after` (the old spelling still works) |
| `closed_by` in `bench`'s JSON, "closed by" in its table | `stragglers`, "straggler" |
| `relieved_ms` and `harms` in `chaos`'s JSON | `evicted_ms`, `faults` |
| log line "accused the call that this worker was running" | "reported the call that this worker was running" |
| chaos faults `old-disk-log-no-witness`, `old-disk-store-no-witness` | `old-disk-log-stale-majority`, `old-disk-store-stale-majority` |
| the file `vouched` in a Kafka or Ceph node's folder | `force-trust` |
| the worker's thread `pulse` | `health` |
| eviction reasons `CutFromPeers`, `CutFromLog`, `CutFromStore`, `ManyCutFromStore` in logs | `LostPeer`, `LostLog`, `LostStore`, `ManyLostStore` |
| `bulletin` and `closed_steps` in the console's JSON | `worker_stats`, `straggler_steps` |
| the simulator's `--most-failures` | `--max-failures` |

//! The timeouts, thresholds and sizes of the node processes, each with its reason.
//!
//! The values of the protocol itself are in the cluster and engine crates.

use std::time::Duration;

pub(crate) struct Tuning {
    pub(crate) network: NetworkTuning,
    pub(crate) heap: HeapTuning,
    pub(crate) memory: MemoryTuning,
    pub(crate) guard: GuardTuning,
    pub(crate) helpers: HelpersTuning,
    pub(crate) interrupts: InterruptsTuning,
    pub(crate) cores: CoresTuning,
    pub(crate) store: StoreTuning,
    pub(crate) pacing: PacingTuning,
    pub(crate) remote: RemoteTuning,
    pub(crate) backup: BackupTuning,
    pub(crate) upgrade: UpgradeTuning,
    pub(crate) stats: StatsTuning,
    pub(crate) functions: FunctionsTuning,
    pub(crate) logging: LoggingTuning,
    pub(crate) webhook: WebhookTuning,
    pub(crate) room: RoomTuning,
    pub(crate) intake: IntakeTuning,
    pub(crate) topics: TopicsTuning,
    pub(crate) actions: ActionsTuning,
}

/// A store whose size is known. The percentages are of that size.
pub(crate) struct RoomTuning {
    /// Above this, input waits for garbage to go. The unsaved writes may add a sixteenth.
    pub(crate) crowded_percent: u64,
    /// Above this, compaction waits for clean-up, since its copies take space until then.
    pub(crate) tight_percent: u64,
    /// Above this, no input is taken.
    pub(crate) full_percent: u64,
    /// This much garbage is not worth waiting for. Even idle checkpoints leave some.
    pub(crate) slack_percent: u64,
    /// The least time between two listings. Clean-up runs half as often.
    pub(crate) listing_gap: Duration,
    /// Clean-up has usually deleted an object this long after it was merged.
    pub(crate) cleaning_time: Duration,
}

/// The `import` and `feed` subcommands.
pub(crate) struct IntakeTuning {
    /// The most records from the oldest unanswered one on. It is 200,000 a second at a latency of 160 ms.
    pub(crate) window_records: usize,
    /// The same for their size, well below what a gateway holds.
    pub(crate) window_bytes: usize,
    /// The reading thread hands over this many records at once, which is one batch of the client's.
    pub(crate) chunk_records: usize,
    /// The same for their size.
    pub(crate) chunk_bytes: usize,
    /// A page of an import's notes ends once it is this long, so that it fits in a call.
    pub(crate) page_bytes: usize,
    /// The most lookups at once. Each needs a connection.
    pub(crate) lookups: usize,
    /// How often a feed saves its cursor. After a crash it sends this much again.
    #[cfg_attr(not(feature = "kafka"), expect(dead_code))]
    pub(crate) save_interval: Duration,
}

/// The `runner` subcommand.
pub(crate) struct ActionsTuning {
    /// The pause between two claims from a busy queue, so that each takes many actions.
    pub(crate) shortest_poll: Duration,
    /// The pause doubles up to this while nothing is due. An idle queue's next action waits that long.
    pub(crate) longest_poll: Duration,
    /// The same for a queue that only an earlier version used.
    pub(crate) unused_poll: Duration,
    /// The most actions in one claim, which runs on one worker.
    pub(crate) claim_limit: u32,
    /// How long an attempt may take to stop after its timeout. It must do so within its lease.
    pub(crate) grace: Duration,
    /// How long a request keeps its ID, which must not expire meanwhile. A claim that is given up loses its attempts.
    pub(crate) request_timeout: Duration,
    /// The pause after a request has failed.
    pub(crate) error_pause: Duration,
    /// How often the cluster's actions are counted, for the metrics.
    pub(crate) counts_interval: Duration,
    /// The least time between two warnings.
    pub(crate) warning_interval: Duration,
}

/// Dropping events.
pub(crate) struct TopicsTuning {
    /// How often worker 0 copies its control state for the task that watches the topics.
    pub(crate) copy_interval: Duration,
    /// How often that task visits each topic. A visit takes a few requests to the log.
    pub(crate) visit_interval: Duration,
    /// A topic with a short retention is visited this often within it.
    pub(crate) visits_per_retention: u32,
    /// Most of a visit is the wait for a cut, so several run side by side.
    pub(crate) visits_at_once: usize,
    /// The pause after a visit that failed.
    pub(crate) retry_pause: Duration,
    /// A change that no cut has made after this long is asked for again.
    pub(crate) change_timeout: Duration,
}

/// A worker's and a coordinator's connections.
pub(crate) struct NetworkTuning {
    /// A coordinator's pause after it failed to reach the log or to accept a connection.
    pub(crate) coordinator_retry_pause: Duration,
    /// A silent heartbeat connection is closed after this long. A live worker reconnects long
    /// before.
    pub(crate) heartbeat_idle_timeout: Duration,
    /// The wait before redialling a peer that closed its connection. A dying process closes its
    /// sockets one by one, and its listener may be the last.
    pub(crate) close_grace: Duration,
    /// Bounds how long a connection that sends nothing holds a slot.
    pub(crate) handshake_timeout: Duration,
    /// Bounds the connections that await their handshake, or carry relayed replies, previews or
    /// reads.
    pub(crate) max_open_connections: usize,
    /// The pause after `accept` fails, so that a lack of file descriptors does not cause a busy
    /// loop.
    pub(crate) accept_retry_pause: Duration,
    /// The pause between attempts to reach a peer. It is short, because the epoch is waiting.
    pub(crate) redial_pause: Duration,
    /// Bounds one attempt, because TCP's own retries back off.
    pub(crate) dial_timeout: Duration,
    /// A link that delivers nothing for this long is replaced. By itself, TCP would back off for
    /// minutes after a network cut, or never notice that the other end had given up.
    pub(crate) link_timeout: Duration,
    /// TCP keepalives let an idle link reach `link_timeout` too.
    pub(crate) keepalive_interval: Duration,
    /// The buffer for links to peers and for relayed replies. Most frames fit, and need one system
    /// call.
    pub(crate) buffer_bytes: usize,
    /// The buffer at each end of a feed. It holds a usual message, which then takes one system call.
    pub(crate) feed_buffer_bytes: usize,
    /// How long messages gather in a feed's socket: briefly while they could fill it, and otherwise for as
    /// long as they would wait for a sweep anyway.
    pub(crate) feed_gaps: [Duration; 2],
    /// What is read from one feed at a time. A step may have to wait for that.
    pub(crate) feed_turn_bytes: usize,
    /// The buffer for a gateway's connections. It holds several batches of reads, or many small
    /// frames of replies.
    pub(crate) gateway_buffer_bytes: usize,
    /// Bounds the queued replies of all gateways together. Beyond it, the gateway that is furthest
    /// behind loses its replies and its connection.
    pub(crate) reply_queue_bytes: usize,
    /// A gateway also loses them if it has not read them, or not connected, within this time.
    pub(crate) reply_timeout: Duration,
    /// How often that timeout is checked.
    pub(crate) reply_sweep_interval: Duration,
    /// How long a confirmation waits for the next epoch's replies, to share their message. It is longer
    /// than most epochs, and is what a gateway loses while it cannot read the log.
    pub(crate) reply_linger: Duration,
    /// Bounds each operation of a reply relay. The gateway has given up long before.
    pub(crate) relay_timeout: Duration,
    /// The messages that may wait for the engine thread. Beyond that, their senders wait.
    pub(crate) inbox_capacity: usize,
    /// The worker pauses a shard's reader only after it has seen the records, so this bounds the
    /// records that it has not seen.
    pub(crate) inbox_record_bytes: usize,
    /// Streams are trimmed one by one over this time. They fill at the same rate, and a disk that
    /// must discard a segment of each at once stalls every append.
    pub(crate) trim_spread: Duration,
    /// The pause between attempts to publish events grows up to this, because each attempt may
    /// cost the log a new connection.
    pub(crate) max_publish_pause: Duration,
}

/// The allocator.
pub(crate) struct HeapTuning {
    /// The size of the blocks that find free memory. It is almost a whole mimalloc chunk, so only a
    /// completely free chunk can hold one.
    pub(crate) probe_bytes: usize,
    /// The reserve is at most the process's limit divided by this, so that it cannot cause a
    /// shortage.
    pub(crate) reserve_divisor: u64,
    /// How often the reserve is renewed. A busy worker uses only a part of it in this time.
    pub(crate) tick: Duration,
    /// A renewal waits until the process has used this much CPU time since the last. It takes a system
    /// call for each 2 MB, which an idle process can do without.
    pub(crate) renewal_cpu_time: Duration,
    /// The tick near the limit, where freed memory must be returned quickly.
    pub(crate) tick_near_limit: Duration,
    /// More than a busy worker needs besides its state, for buffers, compaction and the reserve.
    /// Memory beyond it is returned.
    pub(crate) slack_bytes: usize,
    /// Free memory is also returned once the state is this much less than half of its peak. A scale-out
    /// or the end of a burst seldom takes that much away, and so causes no page faults.
    pub(crate) min_shrinkage_bytes: usize,
    /// The time that the other threads get to release their pages first. Even an idle worker's engine
    /// thread wakes several times in it.
    pub(crate) shrinkage_delay: Duration,
    /// Memory is returned rarely, because it may have to be faulted in again.
    pub(crate) trim_interval: Duration,
    /// The same for the C library's heap, whose trim blocks the threads that use it.
    pub(crate) c_trim_interval: Duration,
}

/// A worker's memory limit. Percentages are of that limit.
pub(crate) struct MemoryTuning {
    /// A load can allocate this many bytes per second. The process is measured again before that
    /// rate could reach its limit.
    pub(crate) max_growth: f64,
    /// The least time between measurements, each of which reads `/proc`.
    pub(crate) min_period: Duration,
    /// The most time between measurements, which keeps the metric current.
    pub(crate) max_period: Duration,
    /// How often a worker that is out of memory tells the gateways. They remember it for several
    /// times as long.
    pub(crate) notice_period: Duration,
    /// What a busy worker needs without any state: buffers, threads, decoded values and
    /// fragmentation.
    pub(crate) base_bytes: usize,
    /// With a lower limit, work in progress can leave a worker short of memory whatever its state.
    pub(crate) advised_limit_bytes: u64,
    /// Above this, the worker drops large values, before it has to refuse calls.
    pub(crate) high_percent: u64,
    /// Above this, new calls are refused. The rest of the limit is for work in progress,
    /// checkpoints and compaction.
    pub(crate) short_percent: u64,
    /// Calls are accepted again below this. The gap to `short_percent` prevents flapping.
    pub(crate) relieved_percent: u64,
    /// They are also accepted again after this long below `short_percent`.
    pub(crate) peak_timeout: Duration,
    /// Above this, loads are abandoned, before the kernel kills the process.
    pub(crate) full_percent: u64,
    /// The margin for a load that continues for a moment after it is abandoned.
    pub(crate) overshoot_bytes: u64,
    /// A worker can need this much with hardly any state, so below it abandoning a load would not
    /// help, and a lower limit is refused.
    pub(crate) min_full_bytes: u64,
    /// A worker restarts after an unexplained shortage of this length. That is well within the 30
    /// seconds in which commits must resume.
    pub(crate) shortage_timeout: Duration,
}

/// Containing calls that hang or crash.
pub(crate) struct GuardTuning {
    /// Crash markers are written only in this many epochs of each view, and while input is screened. A call that kills its
    /// worker does so again just after the recovery, or after its hold. A steady worker never touches its disk.
    pub(crate) crash_marker_epochs: u32,
    /// The pause between attempts to append a crash report.
    pub(crate) report_retry_pause: Duration,
    /// How long a restart waits for its crash report. If the report is lost, the next worker that
    /// the call crashes makes it again.
    pub(crate) report_timeout: Duration,
    /// How often the running call is checked. It bounds how far a call can exceed its memory limit.
    pub(crate) watchdog_tick: Duration,
    /// A metered run counts for at least this, since the workers exchange messages for each. That bounds the
    /// runs of one call.
    pub(crate) shortest_run: Duration,
    /// A usual run ends after this many times `--call-time` on the clock, however little CPU it has got.
    pub(crate) starved_call_times: u32,
    /// How long a crashed thread waits for the watchdog. The crash may have broken the watchdog
    /// too, and then the process ends normally.
    pub(crate) suspension: Duration,
    /// The engine may take this long between two calls, however low `--call-time` is.
    pub(crate) min_hang: Duration,
    /// The signal handlers' own stack, which they need after a stack overflow.
    pub(crate) handler_stack_bytes: usize,
    /// Limits the logging of application panics, which can happen in every call.
    pub(crate) panic_log_interval: Duration,
}

/// The processes that run slow functions.
pub(crate) struct HelpersTuning {
    /// All but one end after this long without work. It is also the most that a start may take, and the pause
    /// after one has failed.
    pub(crate) idle_time: Duration,
    /// A step waits this many times as long as usual for a helper that has had no CPU yet.
    pub(crate) starved_factor: u32,
    /// A helper that stops in the middle of a message for this long is given up.
    pub(crate) longest_wait: Duration,
}

/// Avoiding CPUs that are overloaded with interrupts.
pub(crate) struct InterruptsTuning {
    /// How often the CPUs' interrupt times are read. The kernel counts them in coarse ticks.
    pub(crate) interval: Duration,
    /// The fraction of a CPU's ticks that is kept at each reading, so that the engine does not move
    /// at every burst.
    pub(crate) decay: f64,
    /// An overloaded CPU has more than the first number times the median CPU's ticks, plus the
    /// second.
    pub(crate) threshold: (f64, f64),
    /// At most one CPU in this many is avoided. A small machine has none to spare.
    pub(crate) avoid_one_in: usize,
}

/// For an engine that has CPUs of its own.
pub(crate) struct CoresTuning {
    /// It is shorter than other threads' slices, and about as long as a step's work.
    pub(crate) time_slice: Duration,
    /// How long a hub looks for its spokes' frames before it sleeps. They usually finish within this time of it.
    pub(crate) hub_spin: Duration,
}

/// A worker's use of the snapshot store.
pub(crate) struct StoreTuning {
    /// These threads only wait for IO, so few are needed.
    pub(crate) threads: usize,
    /// The threads for merging and for a folder's files. Each costs megabytes of memory.
    pub(crate) blocking_threads: usize,
    /// Short, because an idle thread keeps its allocator's pages from the other threads.
    pub(crate) idle_thread_lifetime: Duration,
    /// A load is split into parts of this many partitions, so that an outage does not undo all of
    /// it.
    pub(crate) load_part_partitions: usize,
    /// One part can be read while another is merged. More would only divide the same memory
    /// further.
    pub(crate) parallel_load_parts: usize,
    /// Limits the warnings while the store is unavailable.
    pub(crate) warning_interval: Duration,
    /// Cold replies are looked up in batches of this many, because IDs in a batch share reads.
    pub(crate) lookup_batch: usize,
    /// Bounds the load that those lookups put on the store.
    pub(crate) parallel_lookup_batches: usize,
    /// A checkpoint that takes longer is logged, because it lengthens the next recovery.
    pub(crate) late_checkpoint: Duration,
    /// A worker waits at least this long for an answer, also once it has sent the request again.
    pub(crate) patience: Duration,
    /// A compaction waits this long after it has met a damaged object, which the next job will meet
    /// again. It is about the time between minor compactions, so those do not fall behind.
    pub(crate) damage_pause: Duration,
    /// The bytes per second that all workers' scrubs read together. That is little for a store that
    /// shares its disks with the log, and covers 100 GB in under four hours.
    pub(crate) scrub_rate: f64,
    /// The least time between their requests, on average, since a store is often limited by those.
    pub(crate) scrub_request_gap: Duration,
    /// How long a worker that finds objects missing waits to hear whether its view is over. Nothing commits
    /// while the log does not answer, so this can outlast a restart of the log and a new connection.
    pub(crate) view_check_wait: Duration,
    /// A small state is scrubbed only this often, in a new view and in an old one. S3 charges for requests.
    pub(crate) scrub_round_gap: [Duration; 2],
    /// An idle cluster cleans its store this often, which bounds how long a delayed upload stays.
    pub(crate) max_clean_gap: Duration,
    /// A worker that has not seen worker 0's first snapshot for this long suspects another store.
    pub(crate) first_worker_wait: Duration,
    /// Each member of a new cluster leaves the claim of the store to the one before it for this long.
    pub(crate) claim_turn: Duration,
}

/// Spreading checkpoints and compaction over time. Rates are in bytes per second.
pub(crate) struct PacingTuning {
    /// Workers take turns to store a checkpoint, as if the store accepted this rate.
    pub(crate) checkpoint_rate: f64,
    /// All turns begin within this time, because whatever is not yet stored may have to be
    /// replayed.
    pub(crate) checkpoint_spread: Duration,
    /// A late checkpoint is spread over the time that it covers divided by this, so each following
    /// one is that much smaller.
    pub(crate) late_spread_divisor: u32,
    /// In each round, each worker has one slot in which to begin a step of a merge. It matches the
    /// shortest time between checkpoints.
    pub(crate) round: Duration,
    /// The start of a round is left free for the checkpoint.
    pub(crate) first_slot: Duration,
    /// Compaction may read this many times as fast as checkpoints are written. If it falls behind,
    /// it merges more runs at once, and so needs less.
    pub(crate) compaction_factor: f64,
    /// Compaction may always read this fast, so that it finishes under a light load too.
    pub(crate) min_compaction_rate: f64,
    /// The same for jobs that mostly copy large values, which need far less CPU.
    pub(crate) min_copying_rate: f64,
    /// A minor compaction is paced to take no longer, however far behind it is. Every new view
    /// abandons the running one, so a longer one might never finish while machines come and go.
    /// In an old view it may take most of the time until the next is due.
    pub(crate) max_minor_time: [Duration; 2],
    /// Between their bounds, such times are this fraction of the view's age.
    pub(crate) view_age_divisor: u32,
    /// After this long without a checkpoint, there are few calls that compaction could delay.
    pub(crate) idle_after: Duration,
    /// The least rate in such an idle cluster.
    pub(crate) idle_compaction_rate: f64,
    /// With more workers than this, the minimum rates are divided among them, because they share
    /// the store.
    pub(crate) workers_at_full_rate: f64,
    /// A store that takes longer over a checkpoint is busy. Compaction then slows down in
    /// proportion, because late checkpoints lengthen a recovery.
    pub(crate) prompt_checkpoint: Duration,
    /// Bounds that slowdown, so that compaction still keeps up.
    pub(crate) max_slowdown: f64,
    /// While the store is mostly garbage, compaction must read this many times what checkpoints
    /// write. A minor compaction may drop nothing, and a major one only half of what it reads.
    pub(crate) backlog_factor: u64,
    /// This much garbage, or this much of a backlog, is not worth delaying calls for.
    pub(crate) backlog_slack: u64,
    /// A backlog that has stopped input for this long is forgotten. Input has gone on by then, and
    /// waits again only for a new backlog.
    pub(crate) backlog_timeout: Duration,
    /// A step of a compaction that takes this long waits for a slow part of the store, which fewer
    /// calls would not hurry.
    pub(crate) hanging_step: Duration,
}

/// The commands that reach a cluster through its log and its store.
pub(crate) struct RemoteTuning {
    /// An export's threads for requests, and those for decoding and files. It may share a machine with
    /// workers, and its memory grows with its threads.
    pub(crate) threads: usize,
    pub(crate) blocking_threads: usize,
    /// The wait for the log, and for its first checkpoint. After that the address is probably wrong.
    pub(crate) connect_timeout: Duration,
    /// How long a command waits for a checkpoint, or for the store. It outlasts any failover.
    pub(crate) outage_timeout: Duration,
    /// The pause between two attempts, and between two looks at the log's bounds.
    pub(crate) retry_pause: Duration,
    /// The least time between two lines of progress.
    pub(crate) progress_interval: Duration,
    /// A purge that has made no progress for this long looks for damage. That reads the store a second
    /// time, so it is longer than a usual merge and the checkpoint that records it.
    pub(crate) purge_stall: Duration,
    /// How long a purge waits for the jobs and actions that hold deleted keys. It covers an attempt's usual timeout.
    pub(crate) holder_wait: Duration,
    /// How many partitions a purge holds in memory while it looks for data that upgrades have left.
    pub(crate) scanned_partitions: usize,
    /// The pause after each record that erases some of that, which leaves the workers time for calls.
    pub(crate) erasure_pause: Duration,
    /// An export works on as many groups of partitions at once as fit in this many stored bytes, and
    /// on one at least. Its memory is a few times that.
    pub(crate) export_bytes: u64,
}

/// The `backup` and `restore` commands.
pub(crate) struct BackupTuning {
    /// The default limit on a backup's reads, in MB a second. With everything on one disk, 50
    /// raised the sale's p99 by a tenth, which is all that is allowed: see `journal/backup.md`.
    pub(crate) megabytes_per_second: u32,
    /// How many checkpoints a backup or another command tries. One that was paused loses its pin, and starts again
    /// from a newer one. If that keeps happening, an object is really lost.
    pub(crate) attempts: u32,
    /// How many objects `up --replicated` moves into its store at a time.
    pub(crate) parallel_moves: usize,
    /// How far a follower may be behind, and how much older than its `--until` a restore may be.
    pub(crate) max_lag: Duration,
    /// A backup's date is at most this much later than the first transaction that it lacks.
    pub(crate) max_dating_error: Duration,
    /// From the start of one of a follower's backups to the next. The lag peaks at this plus the time
    /// that one takes. A busy cluster takes checkpoints about as often anyway.
    pub(crate) interval: Duration,
    /// How often a follower logs its newest backup.
    pub(crate) report_interval: Duration,
    /// The longest pause before a follower lists the files, and removes old backups.
    pub(crate) upkeep_interval: Duration,
    /// How often a follower reads every byte of its newest backup.
    pub(crate) verify_interval: Duration,
}

/// Upgrades, and draining.
pub(crate) struct UpgradeTuning {
    /// The wait for the workers to quiesce. Calls are delayed meanwhile.
    pub(crate) timeout: Duration,
    /// The same when `up` is stopping, which must not hang on an unhealthy cluster.
    pub(crate) stop_timeout: Duration,
    /// A cluster that makes no cut for this long has been stopped. An idle one makes several a second.
    pub(crate) stopped_after: Duration,
    /// `--check` takes this many partitions at a time, which bounds what a retry repeats.
    pub(crate) part_partitions: usize,
    /// How long a worker that refuses to take over tries to tell the log why.
    pub(crate) refusal_timeout: Duration,
}

/// Statistics for the console and the latency breakdown.
pub(crate) struct StatsTuning {
    /// The time over which hot entities are counted. It is short, so that the console follows the
    /// load.
    pub(crate) window: Duration,
    /// Bounds a window's memory. A window that fills up covers a shorter time.
    pub(crate) window_samples: usize,
    /// How many hot entities the console shows.
    pub(crate) hot_entities: usize,
    /// How many recent recoveries the console shows.
    pub(crate) recoveries: usize,
    /// Bounds the steps that are being timed. Peers are at most one step ahead, but a spare that
    /// receives frames finishes no step.
    pub(crate) open_steps: usize,
}

/// The counts and the log lines of the application's functions.
pub(crate) struct FunctionsTuning {
    /// `status` and the console cover one to two of these. That is long enough to include rare
    /// calls, and short enough to show the effect of a fix.
    pub(crate) window: Duration,
    /// Bounds the memory of lines that wait to be written. It covers a stall of some seconds.
    pub(crate) queued_log_bytes: usize,
    /// How long a stopping worker waits for them, in case its output is blocked.
    pub(crate) flush_timeout: Duration,
    /// A function that is always slow leaves one warning in this time.
    pub(crate) warning_interval: Duration,
}

/// The runtime's own log lines.
pub(crate) struct LoggingTuning {
    /// How long a thread waits for its line to be written. It is too short to get a worker evicted.
    pub(crate) patience: Duration,
    /// Bounds the memory of lines that are late. It is about 20,000 of them.
    pub(crate) queued_bytes: usize,
    /// How long a process waits for those before it ends or restarts.
    pub(crate) flush_timeout: Duration,
}

/// The `webhook` subcommand.
pub(crate) struct WebhookTuning {
    /// How far beyond an event that has not been accepted it reads, so that one slow entity does
    /// not stop the others at once. At most this many are repeated after a crash, and those of one save.
    pub(crate) window_events: usize,
    /// The same in bytes, which bounds its memory.
    pub(crate) window_bytes: usize,
    /// How many events are read while the last ones are being delivered.
    pub(crate) read_ahead: usize,
    /// The most that goes to Kafka in one batch.
    #[cfg(feature = "kafka")]
    pub(crate) batch_bytes: usize,
    /// A request that takes longer has failed. Receivers commonly expect 15 to 30 s.
    pub(crate) request_timeout: Duration,
    /// The pause before an event's first retry. It doubles with each.
    pub(crate) first_backoff: Duration,
    /// The limit of that pause, which bounds the delay after an outage ends.
    pub(crate) max_backoff: Duration,
    /// The least time between two saves of the cursor, each of which is a sync.
    pub(crate) save_interval: Duration,
    /// How often a gateway is asked for the size of the backlog.
    pub(crate) backlog_interval: Duration,
    /// The least time between two warnings about the receiver.
    pub(crate) warning_interval: Duration,
}

pub(crate) const TUNING: Tuning = Tuning {
    topics: TopicsTuning {
        copy_interval: Duration::from_millis(100),
        visit_interval: Duration::from_secs(60),
        visits_per_retention: 72,
        visits_at_once: 16,
        retry_pause: Duration::from_secs(5),
        change_timeout: Duration::from_secs(5),
    },
    actions: ActionsTuning {
        shortest_poll: Duration::from_millis(10),
        longest_poll: Duration::from_millis(100),
        unused_poll: Duration::from_secs(10),
        claim_limit: 100,
        grace: Duration::from_secs(4),
        request_timeout: Duration::from_secs(60),
        error_pause: Duration::from_secs(1),
        counts_interval: Duration::from_secs(5),
        warning_interval: Duration::from_secs(1),
    },
    room: RoomTuning {
        crowded_percent: 55,
        tight_percent: 75,
        full_percent: 85,
        slack_percent: 3,
        listing_gap: Duration::from_secs(1),
        cleaning_time: Duration::from_secs(8),
    },
    intake: IntakeTuning {
        window_records: 32_000,
        window_bytes: 32 << 20,
        chunk_records: 2_000,
        chunk_bytes: 1 << 20,
        page_bytes: 900_000,
        lookups: 64,
        save_interval: Duration::from_secs(1),
    },
    logging: LoggingTuning {
        patience: Duration::from_millis(20),
        queued_bytes: 4 << 20,
        flush_timeout: Duration::from_secs(1),
    },
    webhook: WebhookTuning {
        window_events: 4096,
        window_bytes: 64 << 20,
        read_ahead: 4096,
        #[cfg(feature = "kafka")]
        batch_bytes: 4 << 20,
        request_timeout: Duration::from_secs(30),
        first_backoff: Duration::from_millis(250),
        max_backoff: Duration::from_secs(30),
        save_interval: Duration::from_millis(250),
        backlog_interval: Duration::from_secs(2),
        warning_interval: Duration::from_secs(10),
    },
    network: NetworkTuning {
        max_publish_pause: Duration::from_secs(1),
        coordinator_retry_pause: Duration::from_millis(200),
        heartbeat_idle_timeout: Duration::from_secs(30),
        close_grace: Duration::from_millis(5),
        handshake_timeout: Duration::from_secs(5),
        max_open_connections: 1024,
        accept_retry_pause: Duration::from_millis(100),
        redial_pause: Duration::from_millis(20),
        dial_timeout: Duration::from_secs(1),
        link_timeout: Duration::from_secs(3),
        keepalive_interval: Duration::from_secs(1),
        buffer_bytes: 256 << 10,
        feed_buffer_bytes: 64 << 10,
        feed_gaps: [Duration::from_millis(1), Duration::from_millis(20)],
        feed_turn_bytes: 4 << 20,
        gateway_buffer_bytes: 64 << 10,
        reply_queue_bytes: 256 << 20,
        reply_timeout: Duration::from_secs(3),
        reply_sweep_interval: Duration::from_secs(1),
        reply_linger: Duration::from_millis(50),
        relay_timeout: Duration::from_secs(5),
        inbox_capacity: 256,
        inbox_record_bytes: 8 << 20,
        trim_spread: Duration::from_millis(1800),
    },
    heap: HeapTuning {
        probe_bytes: 31 << 20,
        reserve_divisor: 32,
        tick: Duration::from_millis(100),
        renewal_cpu_time: Duration::from_millis(50),
        tick_near_limit: Duration::from_millis(10),
        slack_bytes: 512 << 20,
        min_shrinkage_bytes: 8 << 20,
        shrinkage_delay: Duration::from_secs(2),
        trim_interval: Duration::from_secs(30),
        c_trim_interval: Duration::from_secs(1),
    },
    memory: MemoryTuning {
        max_growth: 32e9,
        min_period: Duration::from_millis(4),
        max_period: Duration::from_millis(250),
        notice_period: Duration::from_millis(200),
        base_bytes: 384 << 20,
        advised_limit_bytes: 512 << 20,
        high_percent: 75,
        short_percent: 85,
        relieved_percent: 80,
        peak_timeout: Duration::from_secs(5),
        full_percent: 92,
        overshoot_bytes: 64 << 20,
        min_full_bytes: 256 << 20,
        shortage_timeout: Duration::from_secs(10),
    },
    guard: GuardTuning {
        crash_marker_epochs: 256,
        report_retry_pause: Duration::from_millis(50),
        report_timeout: Duration::from_secs(2),
        watchdog_tick: Duration::from_millis(25),
        shortest_run: Duration::from_millis(1),
        starved_call_times: 5,
        suspension: Duration::from_secs(10),
        min_hang: Duration::from_secs(2),
        handler_stack_bytes: 128 << 10,
        panic_log_interval: Duration::from_secs(1),
    },
    helpers: HelpersTuning {
        idle_time: Duration::from_secs(30),
        starved_factor: 25,
        longest_wait: Duration::from_secs(1),
    },
    interrupts: InterruptsTuning {
        interval: Duration::from_secs(1),
        decay: 0.9,
        threshold: (4.0, 10.0),
        avoid_one_in: 16,
    },
    cores: CoresTuning {
        time_slice: Duration::from_millis(1),
        hub_spin: Duration::from_micros(600),
    },
    store: StoreTuning {
        threads: 2,
        blocking_threads: 24,
        idle_thread_lifetime: Duration::from_millis(100),
        load_part_partitions: 64,
        parallel_load_parts: 2,
        warning_interval: Duration::from_secs(5),
        lookup_batch: 512,
        parallel_lookup_batches: 4,
        patience: Duration::from_secs(60),
        late_checkpoint: Duration::from_secs(1),
        damage_pause: Duration::from_secs(4),
        scrub_rate: 8e6,
        scrub_request_gap: Duration::from_millis(50),
        view_check_wait: Duration::from_secs(20),
        scrub_round_gap: [Duration::from_secs(5), Duration::from_secs(120)],
        max_clean_gap: Duration::from_secs(5),
        first_worker_wait: Duration::from_secs(1),
        claim_turn: Duration::from_millis(100),
    },
    pacing: PacingTuning {
        checkpoint_rate: 100e6,
        checkpoint_spread: Duration::from_millis(250),
        late_spread_divisor: 3,
        round: Duration::from_millis(500),
        first_slot: Duration::from_millis(100),
        compaction_factor: 1.5,
        min_compaction_rate: 2e6,
        min_copying_rate: 6e6,
        max_minor_time: [Duration::from_secs(3), Duration::from_secs(18)],
        view_age_divisor: 2,
        idle_after: Duration::from_secs(5),
        idle_compaction_rate: 64e6,
        workers_at_full_rate: 8.0,
        prompt_checkpoint: Duration::from_millis(250),
        max_slowdown: 2.0,
        backlog_factor: 3,
        backlog_slack: 64 << 20,
        hanging_step: Duration::from_secs(3),
        backlog_timeout: Duration::from_secs(10),
    },
    remote: RemoteTuning {
        threads: 4,
        blocking_threads: 8,
        connect_timeout: Duration::from_secs(15),
        outage_timeout: Duration::from_secs(60),
        retry_pause: Duration::from_millis(250),
        progress_interval: Duration::from_secs(2),
        purge_stall: Duration::from_secs(10),
        holder_wait: Duration::from_secs(60),
        scanned_partitions: 4,
        erasure_pause: Duration::from_millis(10),
        export_bytes: 128 << 20,
    },
    backup: BackupTuning {
        megabytes_per_second: 40,
        attempts: 3,
        parallel_moves: 16,
        max_lag: Duration::from_secs(10),
        max_dating_error: Duration::from_secs(1),
        interval: Duration::from_secs(3),
        report_interval: Duration::from_secs(60),
        upkeep_interval: Duration::from_secs(600),
        verify_interval: Duration::from_secs(24 * 3600),
    },
    upgrade: UpgradeTuning {
        timeout: Duration::from_secs(15),
        stop_timeout: Duration::from_secs(3),
        stopped_after: Duration::from_secs(3),
        part_partitions: 32,
        refusal_timeout: Duration::from_secs(2),
    },
    functions: FunctionsTuning {
        window: Duration::from_secs(30),
        queued_log_bytes: 16 << 20,
        flush_timeout: Duration::from_secs(1),
        warning_interval: Duration::from_secs(10),
    },
    stats: StatsTuning {
        window: Duration::from_secs(2),
        window_samples: 4096,
        hot_entities: 8,
        recoveries: 8,
        open_steps: 8,
    },
};

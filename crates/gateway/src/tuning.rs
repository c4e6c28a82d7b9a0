//! The gateway's timeouts, thresholds and sizes, each with its reason.
//!
//! The limits on what a client may send are part of the API, and are in `limits.rs`. The thresholds
//! of overload control are beside their use, or in the cluster crate if they are shared.

use std::time::Duration;

pub(crate) struct Tuning {
    pub(crate) http: HttpTuning,
    pub(crate) public: PublicTuning,
    pub(crate) browser: BrowserTuning,
    pub(crate) backlog: BacklogTuning,
    pub(crate) append: AppendTuning,
    pub(crate) replies: RepliesTuning,
    pub(crate) links: LinksTuning,
    pub(crate) events: EventsTuning,
    pub(crate) watches: WatchesTuning,
    pub(crate) functions: FunctionsTuning,
    #[cfg(feature = "otlp")]
    pub(crate) traces: TracesTuning,
}

/// Each function's latency, and the hints about it.
pub(crate) struct FunctionsTuning {
    /// `status` and the console cover one to two of these, as the workers' counts do.
    pub(crate) window: Duration,
    /// A call that takes longer is logged. A healthy cluster stays far below this, even when overloaded.
    pub(crate) slow_call: Duration,
    /// A function leaves one such line in this time, since a recovery makes every call slow.
    pub(crate) warning_interval: Duration,
    /// With fewer calls, one cold start or one recovery could cause a hint.
    pub(crate) hint_calls: u64,
    /// Ordinary functions take microseconds. A few runs of this length double an epoch's.
    pub(crate) hint_run_time: Duration,
    /// The share of deferred or serial calls beyond which they are the rule, not bad luck.
    pub(crate) hint_share: f64,
    /// A call that is deferred once has up to three runs, dry runs included.
    pub(crate) hint_runs: f64,
}

/// OpenTelemetry traces.
#[cfg(feature = "otlp")]
pub(crate) struct TracesTuning {
    /// The standard sampler takes every call, and a trace costs many times what its call does.
    pub(crate) per_second: u64,
    /// Room for one second's traces, which may come at once.
    pub(crate) queued_spans: usize,
}

/// End users and anonymous requests. Their rates and their watches are options.
pub(crate) struct PublicTuning {
    /// A page opens with many requests, so this much of a rate may be used at once.
    pub(crate) burst: Duration,
    /// An address may be that of an office or of a mobile network.
    pub(crate) users_per_address: u32,
    /// A call counts once more for each so many bytes, since those are logged.
    pub(crate) bytes_per_call: usize,
    /// Each takes about 400 bytes. One that is forgotten is checked again.
    pub(crate) known_tokens: usize,
    /// Few proxies pass a longer header.
    pub(crate) token_bytes: usize,
    /// Bad tokens can keep one core in so many busy.
    pub(crate) cores_per_checker: usize,
    /// How far the clock of an issuer or a client may be ahead. No token outlasts its `exp` by it.
    pub(crate) clock_skew: Duration,
    /// A key that the issuer has withdrawn works for at most this long.
    pub(crate) key_renewal: Duration,
    /// Users wait meanwhile.
    pub(crate) keyless_retry: Duration,
    /// Anyone can name an unknown key, and must not be able to flood the issuer through us.
    pub(crate) extra_fetch_interval: Duration,
    pub(crate) fetch_timeout: Duration,
    /// A token with an unknown key waits this long for a fetch.
    pub(crate) wait_for_keys: Duration,
}

/// Clients' connections.
pub(crate) struct HttpTuning {
    /// With more threads, each finds fewer calls when it wakes, so each call costs more CPU.
    pub(crate) max_default_threads: usize,
    /// Large enough for the clients that reconnect at once when another gateway dies.
    pub(crate) listen_backlog: u32,
    /// Bounds the memory of connections. Further clients wait in the listen backlog.
    pub(crate) max_connections: usize,
    /// The file descriptors that clients may not use, which are kept for the log and the workers.
    pub(crate) reserved_files: usize,
    /// High, so that a few HTTP/2 connections can carry a client's whole load.
    pub(crate) streams_per_connection: u32,
    /// A connection on which no request begins for this long is closed, to free its slot.
    pub(crate) idle_timeout: Duration,
    /// A proxy answers 502 if we close a connection just as it uses it, so it must be the one to close. AWS's load
    /// balancers do so after 60 s, Google's after 600 s and Cloudflare after 900 s.
    pub(crate) proxy_idle_timeout: Duration,
    /// How long a client may take to send a body. It bounds how long a slow client holds memory.
    pub(crate) body_timeout: Duration,
    /// How long a client may take to read the next part of a response, for the same reason.
    pub(crate) part_timeout: Duration,
    /// The same for a client that has taken a part already. Linux makes room in steps of about 128 KiB,
    /// so this is enough for one that reads 1 KiB a second.
    pub(crate) extended_part_timeout: Duration,
    /// How many connections may be in such an extension at once.
    pub(crate) max_extensions: usize,
    /// The size of such a part, so that reading a byte now and then does not count.
    pub(crate) part_bytes: usize,
    /// How long a body or a response may wait for its client in all, while others need the room.
    pub(crate) timeout_when_short: Duration,
    /// How often a connection checks those limits. It is small next to them, and costs idle ones little.
    pub(crate) delivery_check_interval: Duration,
    /// With this many unread responses a port is short of room. Each takes a few kilobytes, however
    /// short it is.
    pub(crate) max_unread_responses: usize,
    /// Each connection may have this many besides, which is more than HTTP/1.1 needs.
    pub(crate) uncounted_responses: usize,
    /// What an open request takes besides its headers and its body: its handler, its stream and its response.
    pub(crate) bytes_per_request: usize,
    /// What the open requests of a connection may always take. Four ordinary ones fit.
    pub(crate) uncounted_request_bytes: usize,
    /// Bounds what they take beyond that, on all connections of a port that have shown a token.
    pub(crate) request_bytes: usize,
    /// What a connection that has shown no token may always send towards a request. Ordinary headers fit.
    pub(crate) uncounted_stranger_bytes: usize,
    /// Bounds the memory of what all such connections of a port have sent beyond that, and of their
    /// open requests.
    pub(crate) stranger_bytes: usize,
    /// How long such a connection keeps its place on a full port. A client's request is usually there
    /// at once, and a flood is cleared by a whole port's worth in each such time.
    pub(crate) stranger_grace: Duration,
    /// How long a refusal waits for the rest of the refused body, so that the client sees the
    /// response and not a reset.
    pub(crate) discard_wait: Duration,
    /// A body's buffer is at most this many times what the client has really sent, so that a false
    /// length cannot claim memory.
    pub(crate) body_reserve_factor: usize,
    /// The typical number of single calls in one turn of an event loop. It only sizes allocations.
    pub(crate) usual_calls: usize,
    /// Reply lines are flushed at this size, so that a large response streams.
    pub(crate) chunk_bytes: usize,
    /// `/readyz` needs no probe if a worker replied this recently.
    pub(crate) ready_after_reply: Duration,
    /// How long `/readyz` waits for its probe. Load balancers expect a prompt answer.
    pub(crate) ready_probe_timeout: Duration,
    /// For this long after a token's check of arguments was slow, its checks run on threads of their own.
    pub(crate) slow_check_memory: Duration,
    /// How many of those one token may have.
    pub(crate) slow_check_threads: usize,
    /// How often a gateway logs that its version keeps it from being ready. Most starts are quicker.
    pub(crate) other_version_reminder: Duration,
    /// The console shows a worker that takes longer as not answering.
    pub(crate) console_timeout: Duration,
    /// Workers are queried no more often than this, however many consoles are open.
    pub(crate) console_cache: Duration,
}

/// The console's pages of entities.
pub(crate) struct BrowserTuning {
    /// The most entities on a page, which is about what a person looks through.
    pub(crate) entities: usize,
    /// A page ends once its large values take this much, so that a browser can show it.
    pub(crate) value_bytes: usize,
    /// The most entries that are shown of one sorted map, and the most timers. `export` has them all.
    pub(crate) entries: usize,
    /// A search for a rare prefix returns what it has after this long, before clean-up can overtake it.
    pub(crate) search_time: Duration,
    /// How long a person is kept waiting for a fresh checkpoint, before an older one is shown.
    pub(crate) checkpoint_wait: Duration,
}

/// Bounds on what is held for clients.
pub(crate) struct BacklogTuning {
    /// The most unanswered calls of one token. It is large, so that bursts and pauses cost only time.
    pub(crate) calls: usize,
    /// The same while calls wait so long that they are about to time out. More would only time out
    /// too.
    pub(crate) calls_near_deadline: usize,
    /// The part of the backlog that reads may take, so that too many reads cannot get calls
    /// refused.
    pub(crate) reads: usize,
    /// Bounds the memory of one token's unanswered calls.
    pub(crate) bytes: usize,
    /// Bounds the memory of request bodies that are still arriving.
    pub(crate) arriving_bytes: usize,
    /// A request and its token may take this many times what is still free of such a bound. So one
    /// token can fill four fifths, and the heaviest is refused first.
    pub(crate) share_of_free: usize,
    /// Bounds the memory of replies that clients have not read.
    pub(crate) unread_bytes: usize,
    /// A longer result or error is replaced by `retry` once its token's unread replies take as much as
    /// is still free. For a single token, that is half of `unread_bytes`.
    pub(crate) small_result_bytes: usize,
    /// The queue to the dispatcher. It is long, so that connection threads rarely wait.
    pub(crate) queued_submissions: usize,
    /// The queue of workers' frames. It is short, because frames can be large.
    pub(crate) queued_frames: usize,
    /// How long calls are refused after a worker reports that it is out of memory. It outlasts
    /// several of the worker's notices.
    pub(crate) out_of_memory_for: Duration,
}

/// Appending calls to the log.
pub(crate) struct AppendTuning {
    /// The most calls in a submission. It bounds how long validating one holds up a connection
    /// thread.
    pub(crate) submission_calls: usize,
    /// The size at which a submission is full, for the same reason.
    pub(crate) submission_bytes: usize,
    /// The time after which it is, since the application's own checks may be slow.
    pub(crate) submission_time: Duration,
    /// The size at which a record is full and leaves at once. Small records let epochs take input
    /// in small steps.
    pub(crate) record_bytes: usize,
    /// The least time between appends while one is in flight, because each costs the log an fsync.
    pub(crate) min_spacing: Duration,
    /// The same for a log whose appends share their fsyncs, for each record of the last append.
    pub(crate) record_spacing: Duration,
    /// The most time between them, which bounds the latency that spacing adds.
    pub(crate) max_spacing: Duration,
    /// An append has stalled when it has taken this many times the usual latency. Its calls then go
    /// to another shard.
    pub(crate) stall_factor: u32,
    /// No append counts as stalled sooner, so that ordinary jitter causes no resends.
    pub(crate) min_stall: Duration,
    /// Records are previewed only while appends take less than this. After 100 ms, workers copy a
    /// previewed record into its cut.
    pub(crate) max_preview_latency: Duration,
    /// How long a shard is avoided after a failure, and the most that an append may take before it
    /// counts as stalled.
    pub(crate) unhealthy_for: Duration,
    /// A shard from which epochs take nothing for this long is considered skipped, and its calls
    /// are resent.
    pub(crate) skipped_after: Duration,
    /// This many epochs may have been under way when a record was appended, so they do not count as
    /// skipping it.
    pub(crate) epochs_under_way: u64,
}

/// Waiting for replies.
pub(crate) struct RepliesTuning {
    /// A call that is unanswered for this long gets `retry`. It outlasts an ordinary failover.
    pub(crate) deadline: Duration,
    /// How often submissions are checked for timeouts. It is small next to those timeouts.
    pub(crate) sweep_interval: Duration,
    /// A sweep that is later than this shows that the process was stopped.
    pub(crate) late_sweep: Duration,
    /// Executed calls are resent if their replies take this long, in case the replies were lost.
    pub(crate) overdue: Duration,
    /// The same after a view change or a broken link, when lost replies are likely.
    pub(crate) overdue_after_break: Duration,
    /// For the latency breakdown, two clocks are assumed to drift apart by at most one part in this
    /// many.
    pub(crate) max_clock_drift: u32,
}

/// Connections to the workers and the log.
pub(crate) struct LinksTuning {
    /// Bounds one attempt to connect, so that an unreachable worker is soon relayed.
    pub(crate) dial_timeout: Duration,
    /// The pause between attempts. It is short, because replies are waiting.
    pub(crate) redial_pause: Duration,
    /// A worker that sends nothing for this long, not even a keepalive, is considered unreachable.
    pub(crate) silence_timeout: Duration,
    /// How often a relayed worker is probed for a direct connection.
    pub(crate) relay_recheck: Duration,
    /// Batches of reads are small, because a worker runs a whole batch before its next step.
    pub(crate) read_batch_bytes: usize,
    /// Large enough to read an epoch's replies in one system call.
    pub(crate) buffer_bytes: usize,
    /// The pause before the control log is read again after an error.
    pub(crate) control_retry_pause: Duration,
}

/// Readers of events.
pub(crate) struct EventsTuning {
    /// For one token. Each reader has its own connection to the log.
    pub(crate) max_readers: usize,
    /// A reader writes about this many bytes of lines at once, and holds two such parts for its client.
    pub(crate) part_bytes: usize,
    /// Reading a cursor's marks takes one too, for a moment. Further requests wait their turn.
    pub(crate) max_mark_readers: usize,
    /// A count of a topic's events reads this much, and takes each later record for an event.
    pub(crate) counted_bytes: usize,
    /// How often a quiet stream gets a space. Only a write shows that its client has gone, and the
    /// connection must be written to within the idle timeout.
    pub(crate) slow_heartbeat: Duration,
    /// The same for a client that has asked for heartbeats, to notice a frozen gateway.
    pub(crate) fast_heartbeat: Duration,
    /// How often a quiet reader asks whether the log has events that it has not been given.
    pub(crate) check_interval: Duration,
    /// The pause before a reader of the log is replaced, or a missing topic is looked for again.
    pub(crate) retry_pause: Duration,
    /// After this many readers of the log have failed in a row, the response breaks off, so that
    /// the client tries another gateway.
    pub(crate) max_failures: u32,
}

/// The streams of watches.
pub(crate) struct WatchesTuning {
    /// Bounds the memory of one token's watches.
    pub(crate) bytes: usize,
    /// What one is charged besides its call's text, which is enough if it shares its runs with no other.
    pub(crate) bytes_per_watcher: usize,
    /// So many write between two turns of a thread's other connections, which takes about 0.2 ms.
    pub(crate) streams_at_once: usize,
    /// The least time between a stream's turns to write. Values that come meanwhile share a write.
    pub(crate) rest: Duration,
    /// How often a stream gets a comment. Only a write shows that its client has gone, and clients take a
    /// long silence for a dead connection.
    pub(crate) heartbeat: Duration,
}

pub(crate) const TUNING: Tuning = Tuning {
    watches: WatchesTuning {
        bytes: 1 << 30,
        bytes_per_watcher: 1 << 10,
        streams_at_once: 16,
        rest: Duration::from_millis(100),
        heartbeat: Duration::from_secs(5),
    },
    functions: FunctionsTuning {
        window: Duration::from_secs(30),
        slow_call: Duration::from_secs(1),
        warning_interval: Duration::from_secs(10),
        hint_calls: 20,
        hint_run_time: Duration::from_millis(1),
        hint_share: 0.25,
        hint_runs: 4.0,
    },
    #[cfg(feature = "otlp")]
    traces: TracesTuning { per_second: 200, queued_spans: 8192 },
    events: EventsTuning {
        max_readers: 512,
        part_bytes: 32 << 10,
        max_mark_readers: 32,
        counted_bytes: 4 << 20,
        slow_heartbeat: Duration::from_secs(20),
        fast_heartbeat: Duration::from_millis(500),
        check_interval: Duration::from_secs(1),
        retry_pause: Duration::from_millis(20),
        max_failures: 3,
    },
    public: PublicTuning {
        burst: Duration::from_secs(10),
        users_per_address: 20,
        bytes_per_call: 4 << 10,
        known_tokens: 500_000,
        token_bytes: 16 << 10,
        cores_per_checker: 4,
        clock_skew: Duration::from_secs(10),
        key_renewal: Duration::from_secs(30),
        keyless_retry: Duration::from_secs(1),
        extra_fetch_interval: Duration::from_secs(3),
        fetch_timeout: Duration::from_secs(5),
        wait_for_keys: Duration::from_secs(2),
    },
    http: HttpTuning {
        max_default_threads: 6,
        listen_backlog: 4096,
        max_connections: 20_000,
        reserved_files: 512,
        streams_per_connection: 1024,
        idle_timeout: Duration::from_secs(60),
        proxy_idle_timeout: Duration::from_secs(960),
        body_timeout: Duration::from_secs(30),
        part_timeout: Duration::from_secs(30),
        extended_part_timeout: Duration::from_secs(135),
        max_extensions: 16,
        part_bytes: 16 << 10,
        timeout_when_short: Duration::from_secs(2),
        delivery_check_interval: Duration::from_secs(1),
        max_unread_responses: 16_384,
        uncounted_responses: 4,
        bytes_per_request: 6 << 10,
        uncounted_request_bytes: 40 << 10,
        request_bytes: 512 << 20,
        uncounted_stranger_bytes: 8 << 10,
        stranger_bytes: 32 << 20,
        stranger_grace: Duration::from_millis(250),
        discard_wait: Duration::from_millis(250),
        body_reserve_factor: 32,
        usual_calls: 16,
        chunk_bytes: 128 << 10,
        ready_after_reply: Duration::from_millis(250),
        other_version_reminder: Duration::from_secs(10),
        ready_probe_timeout: Duration::from_secs(1),
        slow_check_memory: Duration::from_secs(1),
        slow_check_threads: 16,
        console_timeout: Duration::from_millis(400),
        console_cache: Duration::from_millis(200),
    },
    browser: BrowserTuning {
        entities: 50,
        value_bytes: 1 << 20,
        entries: 100,
        search_time: Duration::from_secs(1),
        checkpoint_wait: Duration::from_secs(1),
    },
    backlog: BacklogTuning {
        calls: 500_000,
        calls_near_deadline: 1000,
        reads: 200_000,
        bytes: 256 << 20,
        arriving_bytes: 320 << 20,
        share_of_free: 4,
        unread_bytes: 512 << 20,
        small_result_bytes: 1 << 10,
        queued_submissions: 4096,
        queued_frames: 64,
        out_of_memory_for: Duration::from_secs(1),
    },
    append: AppendTuning {
        submission_calls: 1024,
        submission_bytes: 256 << 10,
        submission_time: Duration::from_millis(20),
        record_bytes: 64 << 10,
        min_spacing: Duration::from_millis(2),
        record_spacing: Duration::from_micros(600),
        max_spacing: Duration::from_millis(6),
        stall_factor: 4,
        min_stall: Duration::from_millis(50),
        max_preview_latency: Duration::from_millis(80),
        unhealthy_for: Duration::from_secs(1),
        skipped_after: Duration::from_millis(300),
        epochs_under_way: 3,
    },
    replies: RepliesTuning {
        deadline: Duration::from_secs(5),
        sweep_interval: Duration::from_millis(10),
        late_sweep: Duration::from_millis(250),
        overdue: Duration::from_secs(1),
        overdue_after_break: Duration::from_millis(50),
        max_clock_drift: 5000,
    },
    links: LinksTuning {
        dial_timeout: Duration::from_secs(1),
        redial_pause: Duration::from_millis(50),
        silence_timeout: Duration::from_millis(1250),
        relay_recheck: Duration::from_secs(2),
        read_batch_bytes: 16 << 10,
        buffer_bytes: 256 << 10,
        control_retry_pause: Duration::from_millis(250),
    },
};

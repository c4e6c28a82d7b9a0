//! The fixed limits of a worker. Those that an operator or a test may change are in
//! [`Settings`](super::Settings).

use std::time::Duration;

use epochwright_engine::limits;

pub(crate) struct Worker {
    /// No input is taken while more transactions than this are deferred, since each adds to every
    /// cut.
    pub(crate) max_deferred: u64,
    /// An epoch that defers more than one call for this many that finish is followed after the
    /// shortest gap, since those calls are waiting.
    pub(crate) hurry_divisor: u64,
    /// Otherwise the gap between epochs grows with the log's latency, up to this many times
    /// [`Settings::epoch_gap`](super::Settings::epoch_gap).
    pub(crate) max_gap_factor: u32,
    /// The most time that one epoch adds to the estimate of a replay, beyond the workers' busy time. A
    /// longer epoch was waiting for something, and its replay would not.
    pub(crate) max_epoch_wait: Duration,
    /// After an outage of the store, the epochs after the checkpoint that holds it may take this fraction of
    /// [`Settings::unsaved_time`](super::Settings::unsaved_time), however much that checkpoint holds.
    /// It is about twice as long as the largest such checkpoint takes to encode and store.
    pub(crate) catch_up_divisor: u32,
    /// Input waits at most this long for compactions that are behind, since their store may be slow or
    /// hang. The store then grows instead, and input waits again only for one that falls behind anew.
    pub(crate) compaction_timeout: Duration,
    /// A worker spends about this share of an epoch's time on its timers, and of the time for which
    /// they had waited for it. Calls then wait about a third longer while timers have a backlog.
    pub(crate) timer_share: f64,
    /// The least that it may spend, which is what a backlog gets where epochs are short or calls queue.
    pub(crate) min_timer_budget: Duration,
    /// The most, so that the epoch after a stall is not a long one too.
    pub(crate) max_timer_budget: Duration,
    /// Timers that are later than this get more. At twice this they get as much time as calls take.
    pub(crate) usual_timer_lateness: Duration,
    /// They get at most this many times as much, so that timers that multiply do not stop calls.
    pub(crate) max_late_timer_factor: f64,
    /// The most in one epoch. One call may take as long.
    pub(crate) max_late_timer_budget: Duration,
    /// How many previews may wait for their records, and by how many records a preview may be late.
    /// Both lists are searched linearly.
    pub(crate) max_previews: usize,
    /// The window over which a worker measures its load. It spans many epochs.
    pub(crate) load_window: Duration,
    /// Reads are shed once their queue is larger than this, which bounds its memory.
    pub(crate) read_queue_bytes: usize,
    /// The time after each step in which reads may begin, so that too many reads cannot stop the
    /// calls.
    pub(crate) read_time_per_step: Duration,
    /// A read is dropped after this long in the queue, since its gateway has given up on it.
    pub(crate) max_read_wait: Duration,
    /// A read sees the time of the last epoch. If that epoch may have begun more than this long
    /// before the read arrived, the read waits for the next. It is over twice the gap between idle
    /// epochs, so that reads of an idle cluster do not wait.
    pub(crate) max_read_clock_age: Duration,
    /// The most requests for large values in flight, which bounds the load on the store.
    pub(crate) max_fetches: usize,
    /// A request gives up its place in the window after this long, so that others do not wait
    /// behind it.
    pub(crate) slow_fetch: Duration,
    /// The engine counts a call's wait for the store in epochs, but at most one in this time.
    /// Otherwise quick epochs would shed calls before a healthy store can answer.
    pub(crate) min_store_wait: Duration,
    /// A value that is missing or damaged is asked for again after this long. Each try is logged,
    /// and only an operator can repair it, so there is no hurry.
    pub(crate) unreadable_value_pause: Duration,
    /// Slow requests give up at most this much of the window, since a stalled store may answer them
    /// all at once.
    pub(crate) max_slow_fetch_bytes: usize,
    /// Large values get at least this fraction of the memory for state, however large the rows are,
    /// so that calls can still read them.
    pub(crate) min_value_divisor: usize,
    /// A checkpoint is due once this fraction of [`Settings::unsaved_time`](super::Settings::unsaved_time)
    /// or of any worker's [`unsaved_bytes`](super::Settings::unsaved_bytes) is used. The rest is for an
    /// outage of the store. `journal/checkpoints-by-work.md` has the measurements.
    pub(crate) checkpoint_divisor: u32,
    /// It is also due after this many epochs, since every worker holds their cuts. An idle cluster runs fewer.
    pub(crate) checkpoint_epochs: u32,
    /// Changes wait for a checkpoint at most this fraction of the view's age.
    pub(crate) view_age_divisor: u32,
    /// The longest time between checkpoints while a command waits for them, whatever gap the
    /// operator has set. It is the usual shortest gap.
    pub(crate) max_lease_gap: Duration,
    /// How much of what the store has lost is saved again in one checkpoint. Epochs wait while it is copied.
    pub(crate) save_again_bytes: usize,
    /// A topic's reported ends are forgotten once they have not moved for this long. Its record has
    /// them by then.
    pub(crate) topic_ends_micros: u64,
    /// The most topics whose ends and records are kept. Every checkpoint repeats them in a cut, which
    /// must fit in one record.
    pub(crate) max_topics: usize,
    /// For the same reason, the topics share this many notes of their events' ages.
    pub(crate) ages: usize,
    /// The fewest and the most that one topic gets. With 72, a day's retention is 20 minutes late.
    pub(crate) ages_of_a_topic: [usize; 2],
    /// The most that events age from one cut to the next. It is over twice the gap between idle epochs.
    pub(crate) max_aging_micros: u64,
}

pub(super) const WORKER: Worker = Worker {
    topic_ends_micros: 3_600_000_000,
    max_topics: 4096,
    ages: 4096,
    ages_of_a_topic: [2, 72],
    max_aging_micros: 1_000_000,
    max_deferred: 500_000,
    hurry_divisor: 200,
    max_gap_factor: 4,
    max_epoch_wait: Duration::from_secs(1),
    catch_up_divisor: 4,
    compaction_timeout: Duration::from_secs(10),
    timer_share: 0.25,
    min_timer_budget: Duration::from_millis(2),
    max_timer_budget: Duration::from_millis(20),
    usual_timer_lateness: Duration::from_secs(3),
    max_late_timer_factor: 3.0,
    max_late_timer_budget: Duration::from_secs(2),
    max_previews: 64,
    load_window: Duration::from_secs(1),
    read_queue_bytes: 8 << 20,
    read_time_per_step: Duration::from_millis(4),
    max_read_wait: Duration::from_secs(5),
    max_read_clock_age: Duration::from_secs(1),
    max_fetches: 128,
    slow_fetch: Duration::from_millis(50),
    min_store_wait: Duration::from_millis(2),
    unreadable_value_pause: Duration::from_secs(2),
    max_slow_fetch_bytes: limits::FIELD_BYTES,
    min_value_divisor: 8,
    checkpoint_divisor: 8,
    checkpoint_epochs: 500,
    view_age_divisor: 2,
    max_lease_gap: Duration::from_millis(500),
    save_again_bytes: 16 << 20,
};

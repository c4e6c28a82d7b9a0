//! Containing requests that hang or kill workers.

use std::time::Duration;

use epochwright_engine::Epoch;

pub(crate) struct Quarantine {
    /// How long a request stays a suspect after its last crash report. Few epochs pass while a call
    /// blocks the cluster, so this need only outlast the epochs that a rollback undoes.
    pub(crate) suspect_epochs: Epoch,
    /// The cool-down after a crash. It is about as long as the outage that it follows.
    pub(crate) cool_down: Duration,
    /// The cool-down after a hang, which causes a longer outage.
    pub(crate) cool_down_after_hang: Duration,
    /// A cool-down ends early after this many epochs. Suspects that wait for an isolated retry get
    /// as many more epochs, so that they do not expire meanwhile.
    pub(crate) cool_down_epochs: Epoch,
    /// This many incidents open the circuit breaker, since more bad calls are then probably
    /// waiting.
    pub(crate) breaker_incidents: usize,
    /// The breaker closes after an isolated retry, or after this many epochs without a crash
    /// report.
    pub(crate) breaker_epochs: Epoch,
    /// An open breaker at first admits one call in two to the power of this, which is practically
    /// none.
    pub(crate) max_shed_exponent: f64,
    /// A call is held once this many of its retries have ended in a killed worker.
    pub(crate) kills_to_hold: u8,
    /// The most suspects with crash reports, which is more than the lines of a batch.
    pub(crate) max_reported: usize,
    /// The most suspects that outlast a failure. They must fit in a cut.
    pub(crate) max_suspects: usize,
    /// How many requests are remembered as set aside. They too must fit in a cut.
    pub(crate) max_set_aside: usize,
    /// The most requests that an operator is shown.
    pub(crate) max_listed: usize,
    /// The cluster is calm once its cuts have spanned this long without an unexplained failure, in
    /// however many views. Bad input may take seconds to come up again from behind a backlog.
    pub(crate) calm: Duration,
    /// It is calm after this many cuts too, since the cluster's time can stand still.
    pub(crate) calm_cuts: u32,
    /// Input is screened once a failure has recurred this often without a calm. One machine's failure
    /// can take two evictions, and so recur once.
    pub(crate) recurrences_to_screen: u8,
    /// Bad input usually fails a worker within this long of a recovery. Screening refuses much of a
    /// heavy load, so a few later failures must not start it.
    pub(crate) soon: Duration,
    /// For how long the functions of a view's first screened batch run alone. Their clients have waited
    /// through several crashes, and their repeats must be answered before the next one. Suspect functions
    /// wait as long after each recovery.
    pub(crate) first_turn: Duration,
    /// This many later failures and losses of whole machines do not count as recurrences. Further
    /// ones do, since bad input can wait behind a backlog, or use up a machine's memory.
    pub(crate) max_excused: u8,
    /// The breaker opens after this many recurrences. Screening has not helped by then, so new bad input keeps
    /// arriving, or it was admitted earlier.
    pub(crate) recurrences_to_shed: u8,
    /// An engine counts as hung after this many times a call's limit outside functions. The next few hangs
    /// get only one, so that the four which commits may need take under 30 s.
    pub(crate) hang_patience: u32,
    /// Every so many hangs in a row, and in a recovery, it gets `max_hang_patience`, in case it is only slow.
    pub(crate) hangs_to_doubt: u8,
    pub(crate) max_hang_patience: u32,
    /// A suspect's first hold, in which others commit.
    pub(crate) min_hold: Duration,
    /// Holds double up to this, so that a request is tried again within minutes of a fix.
    pub(crate) max_hold: Duration,
    /// A failed batch is forgotten after four holds plus this, so that it outlasts a client's retries.
    pub(crate) batch_memory: Duration,
    /// The most requests in one screened batch, apart from suspects. It bounds that record's size.
    pub(crate) max_group: usize,
    /// One screened batch lists the input of up to this many epochs, which is about as many as it takes
    /// to list a batch and to close it. Otherwise input would queue faster than it is screened.
    pub(crate) batch_epochs: usize,
    /// Each failure splits a group into this many, so that harmless requests soon finish.
    pub(crate) group_split: usize,
    /// The least size of a group after one failure, and after two. Those may well be coincidences.
    pub(crate) min_groups: [usize; 2],
    /// A screened batch stays open for this many epochs after its cut, while its replies are sent.
    /// Epochs in which some worker has not yet read that cut are not counted.
    pub(crate) watched_epochs: Epoch,
    /// It also stays open while any calls are deferred, which may be its own, for up to this many
    /// epochs.
    pub(crate) max_deferred_epochs: Epoch,
    /// It also stays open while any requests wait for the store, for up to this long.
    pub(crate) store_timeout: Duration,
    /// How long a worker waits for its screened batch to appear in the log before it appends it
    /// again.
    pub(crate) append_timeout: Duration,
    /// For how many views a worker remembers when it began to run, in order to time holds.
    pub(crate) remembered_views: u64,
    /// Reads that wait to be screened are shed beyond this size, which bounds their memory.
    pub(crate) max_read_bytes: usize,
    /// After a replay this long, isolated retries and input wait for a checkpoint, since another
    /// crash would repeat the replay.
    pub(crate) long_replay: Duration,
    /// After a replay this long, input waits for a checkpoint even if there is no suspect.
    pub(crate) very_long_replay: Duration,
}

pub(super) const QUARANTINE: Quarantine = Quarantine {
    suspect_epochs: 4096,
    cool_down: Duration::from_millis(250),
    cool_down_after_hang: Duration::from_secs(2),
    cool_down_epochs: 1024,
    breaker_incidents: 3,
    breaker_epochs: 512,
    max_shed_exponent: 20.0,
    kills_to_hold: 3,
    max_reported: 16_384,
    max_suspects: 32_768,
    max_set_aside: 1024,
    max_listed: 256,
    calm: Duration::from_secs(10),
    calm_cuts: 4096,
    recurrences_to_screen: 2,
    soon: Duration::from_secs(2),
    first_turn: Duration::from_millis(500),
    max_excused: 4,
    recurrences_to_shed: 4,
    hang_patience: 5,
    hangs_to_doubt: 16,
    max_hang_patience: 10,
    min_hold: Duration::from_millis(2500),
    max_hold: Duration::from_secs(160),
    batch_memory: Duration::from_secs(60),
    max_group: 4096,
    batch_epochs: 8,
    group_split: 8,
    min_groups: [32, 4],
    watched_epochs: 2,
    max_deferred_epochs: 16,
    store_timeout: Duration::from_secs(1),
    append_timeout: Duration::from_millis(250),
    remembered_views: 256,
    max_read_bytes: 512 << 10,
    long_replay: Duration::from_secs(1),
    very_long_replay: Duration::from_secs(5),
};

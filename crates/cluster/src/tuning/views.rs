//! When coordinators change the view, and how planned changes proceed.

use std::time::Duration;

pub struct Views {
    /// How often a coordinator examines the heartbeats. It is well below the shortest timeout.
    pub(crate) poll_interval: Duration,
    /// How long a coordinator waits for its proposal to appear in the log before it proposes again.
    pub(crate) proposal_timeout: Duration,
    /// The wait before an eviction, so that failures with one cause lead to one view.
    pub(crate) eviction_delay: Duration,
    /// The wait before the view of a fresh start, so that workers that started together are all in
    /// it.
    pub(crate) start_delay: Duration,
    /// The wait before renewing the view for a member that needs a new one. That member has often
    /// just lost a peer, whose eviction brings a new view anyway.
    pub(crate) renewal_delay: Duration,
    /// The wait before a resize, so that workers that were started or stopped together move
    /// together.
    pub(crate) resize_delay: Duration,
    /// How long load must be uneven before partitions move, since even a prepared move causes a
    /// pause.
    pub(crate) rebalance_delay: Duration,
    /// The wait for further spares after the last one arrived, if their number is unknown or one of
    /// them outlived the members.
    pub(crate) bootstrap_delay: Duration,
    /// How long a bootstrap waits for expected workers, or for a cut from members that may still be
    /// alive.
    pub(crate) bootstrap_timeout: Duration,
    /// How often a coordinator repeats its intent, and a command its lease, so that they do not expire.
    pub repeat_interval: Duration,
    /// An intent expires after this long without a repeat, so that nobody has to withdraw it.
    pub(crate) intent_ttl: Duration,
    /// A view that adds workers is appended once it has been ready for this long, however old the
    /// checkpoint is. Under overload no checkpoint is recent, and that is when more workers are
    /// needed most.
    pub(crate) ready_timeout: Duration,
    /// Any other view is appended once it has been ready for this long, unless it is an upgrade.
    /// Cleaning the store waits at least as long for a load, but cannot wait for ever.
    pub(crate) intent_timeout: Duration,
    /// Cleaning waits longer for a worker whose memory a load would not have filled by then, at this
    /// many bytes a second.
    pub(crate) min_load_rate: u64,
    pub(crate) max_intent_timeout: Duration,
    /// A newcomer whose load has made no progress for this long lets the other changes go ahead.
    pub(crate) stuck_newcomer: Duration,
    /// A member whose load has made none for this long leaves its gains to the others. That is
    /// sooner, since a mistake costs only some balance.
    pub(crate) stuck_member: Duration,
    /// How often a command repeats its request for an upgrade or a drain, so that it does not
    /// expire.
    pub request_interval: Duration,
    /// Such a request expires after this long without a repeat. It is the pause that a dead drain
    /// command causes.
    pub(crate) request_ttl: Duration,
    /// A lease expires after this much of the cluster's time without a repeat. It outlasts a short
    /// outage of the command, and bounds how long a dead command keeps garbage in the store.
    pub lease_ttl: Duration,
    /// How long a worker keeps the standbys for an intent after its last repeat. They are expensive, so they
    /// outlast a coordinator's hesitation.
    pub(crate) planned_view_ttl: Duration,
    /// Worker 0 appends a planned view this long after it is ready, so that the members have connected to
    /// their new shards. It tries again as often.
    pub(crate) handover_delay: Duration,
    /// Each second of waiting for a recent checkpoint raises the acceptable age by this many
    /// seconds, so that the wait ends.
    pub(crate) handover_relaxation: f64,
    /// How long a worker that should stop waits for a coordinator to plan its release, or to repeat
    /// that plan.
    pub(crate) shutdown_timeout: Duration,
    /// The same limit during a recovery. It is longer, because coordinators plan no release then.
    pub(crate) shutdown_recovery_timeout: Duration,
}

impl Views {
    /// How long cleaning waits for a worker that has this much memory for state, which is about half
    /// of all its memory.
    pub(crate) fn load_timeout(&self, state_bytes: u64) -> Duration {
        Duration::from_secs(state_bytes / self.min_load_rate * 2)
            .clamp(self.intent_timeout, self.max_intent_timeout)
    }
}

pub(super) const VIEWS: Views = Views {
    poll_interval: Duration::from_millis(20),
    proposal_timeout: Duration::from_millis(500),
    eviction_delay: Duration::from_millis(8),
    start_delay: Duration::from_millis(30),
    renewal_delay: Duration::from_millis(150),
    resize_delay: Duration::from_millis(400),
    rebalance_delay: Duration::from_secs(10),
    bootstrap_delay: Duration::from_secs(1),
    bootstrap_timeout: Duration::from_secs(3),
    repeat_interval: Duration::from_secs(1),
    intent_ttl: Duration::from_secs(3),
    ready_timeout: Duration::from_secs(3),
    intent_timeout: Duration::from_secs(120),
    min_load_rate: 32_000_000,
    max_intent_timeout: Duration::from_secs(3600),
    request_interval: Duration::from_millis(200),
    stuck_newcomer: Duration::from_secs(45),
    stuck_member: Duration::from_secs(20),
    request_ttl: Duration::from_secs(2),
    lease_ttl: Duration::from_secs(30),
    planned_view_ttl: Duration::from_secs(10),
    handover_delay: Duration::from_millis(100),
    handover_relaxation: 0.1,
    shutdown_timeout: Duration::from_secs(5),
    shutdown_recovery_timeout: Duration::from_secs(30),
};

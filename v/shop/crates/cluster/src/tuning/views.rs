//! When coordinators change the view, and how planned changes proceed.

use std::time::Duration;

pub struct Views {
    /// How long a coordinator waits for its proposal to appear in the log before it proposes again.
    pub(crate) proposal_timeout: Duration,
    /// The wait before an eviction, so that failures with one cause lead to one view.
    pub(crate) eviction_delay: Duration,
    /// The wait before a resize, so that workers that were started or stopped together move
    /// together.
    pub(crate) resize_delay: Duration,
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
    /// How often a command repeats its request for an upgrade or a drain, so that it does not
    /// expire.
    pub request_interval: Duration,
    /// Such a request expires after this long without a repeat. It is the pause that a dead drain
    /// command causes.
    pub(crate) request_ttl: Duration,
    /// A lease expires after this much of the cluster's time without a repeat. It outlasts a short
    /// outage of the command, and bounds how long a dead command keeps garbage in the store.
    pub lease_ttl: Duration,
}

impl Views {
    /// How long cleaning waits for a worker that has this much memory for state, which is about half
    /// of all its memory.
    pub(crate) fn load_timeout(&self, state_bytes: u64) -> Duration {
        Duration::from_secs(state_bytes / self.min_load_rate * 2)
            .clamp(self.intent_timeout, self.max_intent_timeout)
    }
}

const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

pub(super) const VIEWS: Views = Views {
    proposal_timeout: Duration::from_millis(500),
    eviction_delay: Duration::from_millis(8),
    resize_delay: Duration::from_millis(400),
    repeat_interval: REPEAT_INTERVAL,
    intent_ttl: REPEAT_INTERVAL.saturating_mul(3),
    ready_timeout: Duration::from_secs(3),
    intent_timeout: Duration::from_secs(120),
    min_load_rate: 32_000_000,
    max_intent_timeout: Duration::from_secs(3600),
    request_interval: REQUEST_INTERVAL,
    request_ttl: REQUEST_INTERVAL.saturating_mul(10),
    lease_ttl: Duration::from_secs(30),
};

//! The load tool's times and sizes, each with its reason.

use std::time::Duration;

pub(crate) struct Tuning {
    /// The untimed stages keep this many calls in flight, which is too few to overload a cluster.
    pub(crate) untimed_calls: usize,
    /// One call in this many is sent twice at once, so that its attempts race with each other.
    pub(crate) duplicate_one_in: u64,
    /// Long enough for a frozen node to be evicted, and for its clients to move on.
    pub(crate) freeze: Duration,
    /// How long to wait for `up` to restart a killed node. It never takes this long, unless it has
    /// `--no-restart`.
    pub(crate) restart_timeout: Duration,
}

pub(crate) const TUNING: Tuning = Tuning {
    untimed_calls: 2000,
    duplicate_one_in: 50,
    freeze: Duration::from_secs(2),
    restart_timeout: Duration::from_secs(4),
};

//! The times and thresholds of overload control that several modules of workers and gateways share.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The busiest worker's time for the calls in progress is at least this.
    pub min_work: Duration,
    /// A gateway's backlog reaches a new high when it is this many times the previous one. The
    /// margin hides the noise of a level backlog, and makes growth count for less after a long pause.
    pub high_margin: f64,
    /// A call that has waited this long also shows overload, since its client is about to give up.
    /// Gateways then take no more calls.
    pub hopeless_wait: Duration,
    /// A call that has waited this long at a reader is late. A queue of this length keeps epochs
    /// full when traffic is uneven. Until an overload is certain, a call may wait twice as long.
    pub queue_wait: Duration,
    /// A flow stays throttled until none of its calls has been shed for this long.
    pub hold: Duration,
    /// A flood has more calls than this refused for each that runs.
    pub overloaded_flow_refusals: f64,
    /// A gateway passes this many times the calls of a flow that have lately run. It is the second
    /// figure while none are being shed.
    pub surplus: (f64, f64),
    /// The time over which a gateway measures that rate, and for which it may be saved up.
    pub rate_window: Duration,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        min_work: Duration::from_millis(16),
        high_margin: 1.125,
        hopeless_wait: Duration::from_millis(3500),
        queue_wait: Duration::from_millis(80),
        hold: Duration::from_millis(750),
        overloaded_flow_refusals: 5.0,
        surplus: (1.1, 1.5),
        rate_window: Duration::from_millis(150),
    };
}

impl Default for Tuning {
    fn default() -> Self {
        Self::DEFAULT
    }
}

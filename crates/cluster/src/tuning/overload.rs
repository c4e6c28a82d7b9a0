//! Every time and threshold of overload control.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The busiest worker's time for the calls in progress is at least this.
    pub min_work: Duration,
    /// It is at most this, plus an epoch's wait for the network.
    pub max_work: Duration,
    /// Between those, it is so many times that wait, if nothing conflicts.
    pub work_per_wait: f64,
    /// The seconds of work that a byte of a large value counts as. A purchase runs for about as long
    /// for each of its bytes. It is also the most of an epoch's wait that one byte can explain.
    pub byte_cost: f64,
    /// The calls that a worker expects of each second of that time, until it has seen any.
    pub first_rate: f64,
    /// So many calls may be in progress, except in a flood. Time budgets hold them if they are slow.
    pub min_calls: f64,
    /// An epoch may use the quota of up to this many before it that could take no input.
    pub saved_epochs: u32,
    /// A gateway's backlog reaches a new high when it is this many times the previous one. The
    /// margin hides the noise of a level backlog, and makes growth count for less after a long pause.
    pub high_margin: f64,
    /// Growth counts only once a call has waited this long, and each new high counts for at most
    /// this long. A longer time without replies is a pause.
    pub overload_wait: Duration,
    /// This much growth is overload. A burst that has arrived within this time is served whole.
    /// A pause adds its own length, since a cluster is often slow just after one.
    pub overload_growth: Duration,
    /// A call that has waited this long also shows overload, since its client is about to give up.
    /// Gateways then take no more calls.
    pub hopeless_wait: Duration,
    /// A call that has waited this long at a reader is late. A queue of this length keeps epochs
    /// full when traffic is uneven. Until an overload is certain, a call may wait twice as long.
    pub queue_wait: Duration,
    /// A flow stays throttled until none of its calls has been shed for this long.
    pub hold: Duration,
    /// A flow's late calls are shed only if its queue is at least this part of the longest one.
    pub heavy_share: f64,
    /// The most calls that a gateway sheds in a second. Refusing a large backlog at once would delay
    /// every other reply.
    pub shed_rate: f64,
    /// An entity with this part of all calls is a flow of its own.
    pub hot_share: f64,
    /// A flood has more calls than this refused for each that runs.
    pub overloaded_flow_refusals: f64,
    /// A gateway passes this many times the calls of a flow that have lately run. It is the second
    /// figure while none are being shed.
    pub surplus: (f64, f64),
    /// It also passes this many more calls a second, or kilobytes if its calls are larger. Those
    /// cost a worker nothing to shed.
    pub min_rate: f64,
    /// An idle gateway appends this many calls at once, and each reply allows the second `surplus`
    /// more. It covers the first round trip of a sudden peak load.
    pub idle_credit: f64,
    /// There, a large call counts as this many for each of its kilobytes.
    pub calls_per_kilobyte: usize,
    /// The time over which a gateway measures that rate, and for which it may be saved up.
    pub rate_window: Duration,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        min_work: Duration::from_millis(16),
        max_work: Duration::from_millis(40),
        work_per_wait: 16.0,
        byte_cost: 40e-9,
        first_rate: 20_000.0,
        min_calls: 128.0,
        saved_epochs: 3,
        high_margin: 1.125,
        overload_wait: Duration::from_millis(100),
        overload_growth: Duration::from_millis(500),
        hopeless_wait: Duration::from_millis(3500),
        queue_wait: Duration::from_millis(80),
        hold: Duration::from_millis(750),
        heavy_share: 0.25,
        shed_rate: 500_000.0,
        hot_share: 0.125,
        overloaded_flow_refusals: 5.0,
        surplus: (1.1, 1.5),
        min_rate: 1000.0,
        idle_credit: 16_384.0,
        calls_per_kilobyte: 8,
        rate_window: Duration::from_millis(150),
    };
}

impl Default for Tuning {
    fn default() -> Self {
        Self::DEFAULT
    }
}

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
    /// The calls that a worker expects of each second of that time, until it has seen any.
    pub first_rate: f64,
    /// So many calls may be in progress, except in a flood. Time budgets hold them if they are slow.
    pub min_calls: f64,
    /// The least work of an epoch beside a flood. It is otherwise half of that wait.
    pub overloaded_flow_work: Duration,
    /// A queue in which calls have waited this long, and which still grows, is overload.
    pub overload_wait: Duration,
    /// So is one that does not grow, once clients are about to give up. Gateways then take no more.
    pub hopeless_wait: Duration,
    /// In overload, how long calls may wait. That queue keeps epochs full when traffic is uneven.
    pub queue_wait: Duration,
    /// A flood, or a flow's part in an overload, is over when nothing has been shed for this long.
    pub hold: Duration,
    /// The part of the engines' time that the smallest flows may take together, and not be shed.
    pub light_share: f64,
    /// Their calls may be deferred so often, on average.
    pub light_deferrals: f64,
    /// An entity with this part of all calls is a flow of its own.
    pub hot_share: f64,
    /// A flood has more calls than this refused for each that runs.
    pub overloaded_flow_refusals: f64,
    /// A gateway passes this many times the calls of a flow that have lately run. It is the second
    /// figure while none are being shed.
    pub surplus: (f64, f64),
    /// It passes so many more a second, which cost a worker nothing to shed.
    pub min_rate: f64,
    /// The time over which a gateway measures that rate, and for which it may be saved up.
    pub rate_window: Duration,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        min_work: Duration::from_millis(16),
        max_work: Duration::from_millis(40),
        work_per_wait: 16.0,
        first_rate: 20_000.0,
        min_calls: 128.0,
        overloaded_flow_work: Duration::from_millis(4),
        overload_wait: Duration::from_millis(100),
        hopeless_wait: Duration::from_millis(3500),
        queue_wait: Duration::from_millis(80),
        hold: Duration::from_millis(750),
        light_share: 2.0 / 3.0,
        light_deferrals: 2.0,
        hot_share: 0.125,
        overloaded_flow_refusals: 5.0,
        surplus: (1.1, 1.5),
        min_rate: 1000.0,
        rate_window: Duration::from_millis(150),
    };
}

//! Every time and threshold of failure detection.

use std::time::Duration;

use crate::coordinator::Fault;

/// A wait that grows by `factor` with each recent failure.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    pub(crate) base: Duration,
    pub(crate) factor: u32,
    pub(crate) max: Duration,
}

impl Backoff {
    pub(crate) fn after(self, failures: usize) -> Duration {
        self.max.min(self.base * self.factor.pow(failures.min(8) as u32))
    }
}

/// How often a service is probed, and how late an answer still counts.
#[derive(Clone, Copy, Debug)]
pub struct Probes {
    pub interval: Duration,
    pub timeout: Duration,
}

pub struct Tuning {
    /// The mean time between a worker's pings, and between its heartbeats.
    pub(crate) interval: Duration,
    /// The same in a stall, and the resolution of all timing.
    pub(crate) tick: Duration,
    /// A step or a ping that has waited this long is reported at once.
    pub(crate) stall: Duration,
    /// An older heartbeat is no evidence.
    pub(crate) fresh: Duration,
    /// The span of a worker's measurements of its CPU share. It holds two sprints.
    pub window: Duration,
    pub(crate) log_probes: Probes,
    pub(crate) store_probes: Probes,
    /// TCP backs off for up to minutes during a cut. A new connection notices its end at once.
    pub reconnect: Duration,
    /// Several time slices of a scheduler, and several periods' quota at a tenth of a CPU.
    pub sprint: Duration,

    // How long each fault must last.
    pub(crate) silent: Backoff,
    /// Longer than TCP takes to repair two lost packets.
    pub(crate) broken_link: Duration,
    pub(crate) slow: Backoff,
    /// Several sprints.
    pub(crate) starved: Backoff,
    /// Workers find a new leader of the log, or another gateway of the store, at different times.
    pub(crate) log: Backoff,
    pub(crate) store: Backoff,
    /// Added after an outage of the whole log, since its clients have backed off.
    pub(crate) after_outage: Duration,
    /// For a load without progress, and for a store that fails many workers at once.
    pub(crate) stuck: Duration,

    /// No timeout is less than this many times the longest recent stall.
    pub(crate) noise_factor: u32,

    /// For how long an evicted worker must be healthy before it returns.
    pub(crate) rejoin: Backoff,
    /// After this long without trouble, a backoff starts again from its base.
    pub(crate) calm: Duration,
    /// How long stalls, evictions and unused connections are remembered.
    pub memory: Duration,

    /// A round trip is slow if it is `lag_margin` above `lag_factor` times the usual one.
    pub(crate) lag_margin: Duration,
    pub(crate) lag_factor: u32,
    /// A thread is starved if its work takes this many times its CPU time.
    pub(crate) slowdown: f32,
    /// Timers on an idle machine are less late than this.
    pub(crate) late_timer: Duration,
}

impl Tuning {
    /// For how long a fault must last. A death is certain at once.
    pub(crate) fn timeout(&self, fault: Fault) -> Option<Backoff> {
        let fixed = |timeout| Backoff { base: timeout, factor: 1, max: timeout };
        Some(match fault {
            Fault::Dead => return None,
            Fault::Silent => self.silent,
            Fault::CutFromPeers => fixed(self.broken_link),
            Fault::Slow => self.slow,
            Fault::Starved => self.starved,
            Fault::CutFromLog => self.log,
            Fault::CutFromStore => self.store,
            Fault::ManyCutFromStore | Fault::StuckLoading => fixed(self.stuck),
        })
    }
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Leaves most of the promised 30 s for the recovery.
const MAX_TIMEOUT: Duration = ms(12_000);

pub const TUNING: Tuning = Tuning {
    interval: ms(100),
    tick: ms(10),
    stall: ms(30),
    fresh: ms(400),
    window: ms(2000),
    log_probes: Probes { interval: ms(250), timeout: ms(2000) },
    store_probes: Probes { interval: ms(500), timeout: ms(8000) },
    reconnect: ms(1000),
    sprint: ms(40),
    silent: Backoff { base: ms(70), factor: 1, max: ms(850) },
    broken_link: ms(850),
    slow: Backoff { base: ms(900), factor: 3, max: MAX_TIMEOUT },
    starved: Backoff { base: ms(3000), factor: 2, max: MAX_TIMEOUT },
    log: Backoff { base: ms(1500), factor: 4, max: ms(6000) },
    store: Backoff { base: ms(1500), factor: 3, max: MAX_TIMEOUT },
    after_outage: ms(3500),
    stuck: ms(30_000),
    noise_factor: 3,
    rejoin: Backoff { base: ms(1000), factor: 2, max: ms(32_000) },
    calm: ms(10_000),
    memory: ms(300_000),
    lag_margin: ms(20),
    lag_factor: 4,
    slowdown: 3.0,
    late_timer: ms(3),
};

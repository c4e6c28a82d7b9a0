//! The times and thresholds of failure detection.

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

/// For how long a fault must last before an eviction. `None` for a death, which is certain at once.
pub(crate) fn timeout(fault: Fault) -> Option<Backoff> {
    let (base, factor, max) = match fault {
        Fault::Dead => return None,
        Fault::Silent => (ms(70), 1, DETECTION.broken_link),
        Fault::LostPeer => (DETECTION.broken_link, 1, DETECTION.broken_link),
        // Workers find a new leader of the log, or another gateway of the store, at different times.
        // Commits stop for the first of these, so its maximum is lower.
        Fault::LostLog => (ms(1500), 4, ms(6000)),
        Fault::LostStore => (ms(1500), 3, ms(12_000)),
        Fault::ManyLostStore | Fault::StuckLoading => (ms(30_000), 1, ms(30_000)),
        // Longer than one stall affects the mean of the pings, and longer than three CPU probes.
        Fault::Slow => (ms(900), 3, ms(12_000)),
        // A stall is noticed after one to three seconds, and these times come on top.
        Fault::BlockedEngine | Fault::StuckLink | Fault::StuckOnLog => (ms(7000), 1, ms(7000)),
        Fault::RecoveryWithoutStore | Fault::Unreachable => (ms(6000), 1, ms(6000)),
        // Shorter than the pause between its attempts to load.
        Fault::TooSmall => (ms(3000), 1, ms(3000)),
        Fault::Unheard => (ms(8000), 1, ms(8000)),
        // Longer than a write waits for a gateway of the store that has failed.
        Fault::StuckSaving => (ms(13_000), 1, ms(13_000)),
        // These may be long work that shows no progress, and another worker would have to repeat it.
        Fault::EndlessStep | Fault::StuckOnStore => (ms(18_000), 1, ms(18_000)),
    };
    Some(Backoff { base, factor, max })
}

/// Something besides its peers that a worker cannot do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    Log,
    Store,
}

impl Service {
    /// How often it is probed, and how late an answer still counts.
    pub const fn interval_and_timeout(self) -> (Duration, Duration) {
        match self {
            Self::Log => (ms(250), ms(2000)),
            Self::Store => (ms(500), ms(8000)),
        }
    }
}

pub struct Detection {
    /// The mean time between a worker's pings, and between its heartbeats.
    pub(crate) interval: Duration,
    /// The time between pings during a stall, and the resolution of all timing.
    pub(crate) tick: Duration,
    /// A step or a ping that has waited this long is reported at once.
    pub(crate) stall: Duration,
    /// Older evidence is ignored.
    pub fresh: Duration,
    /// How soon a silent connection is replaced. TCP backs off for up to minutes during a network
    /// failure, while a new connection works as soon as it ends.
    pub reconnect: Duration,
    /// The timeout for a link between peers. It is longer than TCP takes to recover from two lost
    /// packets.
    pub(crate) broken_link: Duration,
    /// Added to the timeout after an outage of the whole log, since its clients have backed off.
    pub(crate) after_outage: Duration,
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
    /// The CPU time of a CPU probe: several time slices of a scheduler, and more than two periods'
    /// quota at a tenth of a CPU.
    pub cpu_probe: Duration,
    /// The time from a slow CPU probe to the next. It also bounds their length.
    pub cpu_probe_interval: Duration,
    /// How many alarms are remembered: twice as many as take every timeout to its maximum, since
    /// some may not apply.
    pub(crate) max_alarms: usize,
    /// How long a new coordinator remembers noise, and how much each stall adds. Processes that are
    /// starting stall each other, so it is short.
    pub(crate) min_noise_memory: Duration,
    /// A spare pings all members of a view up to this size, and about this many of a larger one, so
    /// that its pings stay few.
    pub(crate) spare_sample: usize,
    /// How many members on other machines ping each member, besides its neighbours. An eviction
    /// needs two probers.
    pub(crate) remote_probers: usize,
    /// After this long without progress, a worker is watched as the possible cause of a stall.
    pub(crate) standstill: Duration,
    /// How often an idle engine shows that it is alive.
    pub engine_pulse: Duration,
    /// A member that has not been heard for this long cannot be judged by its last heartbeat.
    pub(crate) unheard: Duration,
    /// A member that neither the log nor a coordinator has answered for this long tells its peers.
    pub(crate) cut_off: Duration,
    /// A new record in the control log shows for this long that the log works.
    pub(crate) log_test_timeout: Duration,
    /// How often the store is tested with a write, while that is needed.
    pub(crate) store_test_interval: Duration,
    /// How long such a test may take, and how late an epoch or a checkpoint must be to cause one.
    pub store_test_timeout: Duration,
    /// The size of that test's object, and of an evicted worker's first pings. It exceeds any packet.
    pub test_bytes: usize,
    /// A worker gets one more second to save its part of a checkpoint for each this many bytes.
    pub(crate) min_save_rate: u64,
    /// Once a part is this late, although its worker passes its tests, other members test the store with
    /// as many bytes. That may take as long.
    pub(crate) slow_save: Duration,
    /// The most that such a test writes, since its worker may have little memory to spare.
    pub(crate) max_large_test_bytes: u64,
    /// The longest that a slow store excuses a part.
    pub(crate) slow_store: Duration,
    /// An eviction for a stall counts as at least this many failures. The worker's probes may have
    /// passed all along, and each relapse stops commits for seconds.
    pub(crate) stall_failures: usize,
    /// A stall that ends this soon after a worker has joined is a relapse.
    pub(crate) stall_relapse: Duration,
    /// Once stalls have stopped commits for this long, the timeout of the next is at its shortest.
    pub(crate) stall_budget: Duration,
    /// That is this share of its usual length.
    pub(crate) min_stall_share: f32,
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(super) const DETECTION: Detection = Detection {
    interval: ms(100),
    tick: ms(10),
    stall: ms(30),
    fresh: ms(400),
    reconnect: ms(1000),
    broken_link: ms(850),
    after_outage: ms(3500),
    noise_factor: 3,
    rejoin: Backoff { base: ms(1000), factor: 2, max: ms(32_000) },
    calm: ms(10_000),
    memory: ms(300_000),
    lag_margin: ms(20),
    lag_factor: 4,
    slowdown: 3.0,
    late_timer: ms(3),
    cpu_probe: ms(25),
    cpu_probe_interval: ms(250),
    max_alarms: 8,
    min_noise_memory: Duration::from_secs(2),
    spare_sample: 24,
    remote_probers: 2,
    standstill: ms(1000),
    engine_pulse: ms(250),
    unheard: ms(2000),
    cut_off: ms(5000),
    log_test_timeout: ms(4000),
    store_test_interval: ms(1000),
    store_test_timeout: ms(2000),
    test_bytes: 10_000,
    min_save_rate: 10 << 20,
    slow_save: ms(6000),
    max_large_test_bytes: 32 << 20,
    slow_store: ms(120_000),
    stall_failures: 3,
    stall_relapse: ms(60_000),
    stall_budget: ms(16_000),
    min_stall_share: 0.08,
};

impl Detection {
    /// The extra time that a write of this size gets.
    pub(crate) fn save_allowance(&self, bytes: u64) -> Duration {
        Duration::from_secs(bytes / self.min_save_rate)
    }

    /// The size and the timeout of the test for a late part. A test that is smaller must have the same rate.
    pub fn large_test(&self, part_bytes: u64) -> (u64, Duration) {
        let bytes = part_bytes.min(self.max_large_test_bytes);
        let share = bytes.max(1) as f64 / part_bytes.max(1) as f64;
        (bytes, (self.slow_save + self.save_allowance(part_bytes)).mul_f64(share))
    }
}

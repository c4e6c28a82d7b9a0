//! The times and thresholds of failure detection.

use std::time::Duration;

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
    /// The timeout for a worker that nobody hears, on quiet machines.
    pub(crate) silence: Duration,
    /// The timeout for a link between peers. It is longer than TCP takes to recover from two lost
    /// packets.
    pub(crate) broken_link: Duration,
    /// The timeout for failed probes. Workers find a new leader of the log, or another gateway of the
    /// store, at different times.
    pub(crate) failed_probes: Duration,
    /// The timeout for a member that holds up the others. Weaker evidence needs a multiple of it.
    pub(crate) blocking: Duration,
    /// How often a worker repeats a cheap test of itself: that its engine is alive, or a slow CPU probe.
    pub pulse: Duration,
    /// After this long without progress, something is wrong. The worker is watched as the possible cause
    /// of a stall, a test of the store is repeated, and a connection is replaced, since TCP backs off for
    /// up to minutes.
    pub standstill: Duration,
    /// After this long, what has not come is no longer expected: a heartbeat, an epoch, a checkpoint, or
    /// the result of a test.
    pub overdue: Duration,
    /// The longest that an evicted worker must be healthy before it returns.
    pub(crate) max_probation: Duration,
    /// The longest failure of a witness, as a share of the time for which the suspect has failed.
    pub(crate) witness_slack: f32,
    /// No timeout is less than this many times the longest recent stall.
    pub(crate) noise_factor: u32,
    /// After this long without trouble, a backoff starts again from its base.
    pub(crate) calm: Duration,
    /// How long stalls, evictions and unused connections are remembered.
    pub memory: Duration,
    /// A round trip is slow if it is `lag_margin` above `lag_factor` times the usual one.
    pub(crate) lag_margin: Duration,
    pub(crate) lag_factor: u32,
    /// A thread is starved if its work takes this many times its CPU time.
    pub(crate) slowdown: f32,
    /// A worker is relieved if it loses this share of its time, beyond twice the usual share, and its
    /// CPU probes take `held_back` times as long as the usual one.
    pub(crate) lost_time: f32,
    pub(crate) held_back: f32,
    /// Timers on an idle machine are less late than this.
    pub(crate) late_timer: Duration,
    /// The CPU time of a CPU probe: several time slices of a scheduler, and more than two periods'
    /// quota at a tenth of a CPU.
    pub cpu_probe: Duration,
    /// A spare pings all members of a view up to this size, and about this many of a larger one, so
    /// that its pings stay few.
    pub(crate) spare_sample: usize,
    /// How many members on other machines ping each member, besides its neighbours. An eviction
    /// needs two probers.
    pub(crate) remote_probers: usize,
    /// How many peers on its own machine a worker pings in a round, while nothing is late.
    pub(crate) local_pings: usize,
    /// The size of that test's object, and of an evicted worker's first pings. It exceeds any packet.
    pub test_bytes: usize,
    /// A worker gets one more second to save its part of a checkpoint for each this many bytes.
    pub(crate) min_save_rate: u64,
    /// The most that such a test writes, since its worker may have little memory to spare.
    pub(crate) max_large_test_bytes: u64,
    /// The time until a failed one may be repeated. Such tests make a slow store slower.
    pub(crate) large_test_pause: Duration,
    /// After long stalls, the timeout of the next is only this share of its usual length.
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
    broken_link: ms(850),
    silence: ms(70),
    failed_probes: ms(1500),
    blocking: ms(6000),
    pulse: ms(250),
    standstill: ms(1000),
    overdue: ms(2000),
    max_probation: ms(32_000),
    witness_slack: 0.125,
    noise_factor: 3,
    calm: ms(12_000),
    memory: ms(300_000),
    lag_margin: ms(20),
    lag_factor: 4,
    slowdown: 3.0,
    lost_time: 0.15,
    held_back: 1.5,
    late_timer: ms(3),
    cpu_probe: ms(25),
    spare_sample: 24,
    remote_probers: 2,
    local_pings: 3,
    test_bytes: 10_000,
    min_save_rate: 10 << 20,
    max_large_test_bytes: 32 << 20,
    large_test_pause: ms(100_000),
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
        (bytes, (self.blocking + self.save_allowance(part_bytes)).mul_f64(share))
    }
}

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
    /// The time between pings during a stall, and the resolution of all timing.
    pub(crate) tick: Duration,
    /// A step or a ping that has waited this long is reported at once.
    pub(crate) stall: Duration,
    /// Older evidence is ignored.
    pub fresh: Duration,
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
    /// After this long without trouble, a backoff starts again from its base.
    pub(crate) calm: Duration,
    /// A cluster *rests* once it has had no input, write or view for this long.
    /// See `journal/idle-bill.md`.
    pub(crate) rest: Duration,
    /// The longest time between a worker's probes of the store while it rests. Requests cost money.
    pub(crate) resting_probe_gap: Duration,
    /// How long stalls, evictions and unused connections are remembered.
    pub memory: Duration,
    /// A round trip is slow if it is `lag_margin` above `lag_factor` times the usual one.
    pub(crate) lag_margin: Duration,
    pub(crate) lag_factor: u32,
    /// A thread is starved if its work takes this many times its CPU time.
    pub(crate) slowdown: f32,
    /// A worker is held back if it loses this share of its time, beyond twice the usual share, and its
    /// CPU probes take `held_back` times as long as the usual one.
    pub(crate) lost_time: f32,
    pub(crate) held_back: f32,
    /// The CPU time of a CPU probe: several time slices of a scheduler, and more than two periods'
    /// quota at a tenth of a CPU.
    pub cpu_probe: Duration,
    /// The size of the object that tests the store, and of an evicted worker's first pings. It exceeds any packet.
    pub test_bytes: usize,
    /// A worker gets one more second to save its part of a checkpoint for each this many bytes.
    pub(crate) min_save_rate: u64,
    /// The most that such a test writes, since its worker may have little memory to spare.
    pub(crate) max_large_test_bytes: u64,
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const TICK: Duration = ms(10);
const STANDSTILL: Duration = ms(1000);
const BLOCKING: Duration = ms(6000);

pub(super) const DETECTION: Detection = Detection {
    tick: TICK,
    stall: TICK.saturating_mul(3),
    fresh: ms(400),
    broken_link: ms(850),
    failed_probes: ms(1500),
    blocking: BLOCKING,
    pulse: ms(250),
    standstill: STANDSTILL,
    overdue: STANDSTILL.saturating_mul(2),
    max_probation: ms(32_000),
    calm: BLOCKING.saturating_mul(2),
    rest: ms(30_000),
    resting_probe_gap: ms(60_000),
    memory: ms(300_000),
    lag_margin: ms(20),
    lag_factor: 4,
    slowdown: 3.0,
    lost_time: 0.15,
    held_back: 1.5,
    cpu_probe: ms(25),
    test_bytes: 10_000,
    min_save_rate: 10 << 20,
    max_large_test_bytes: 32 << 20,
};

impl Detection {
    /// The extra time that a write of this size gets.
    pub(crate) fn save_allowance(&self, bytes: u64) -> Duration {
        Duration::from_secs(bytes / self.min_save_rate)
    }

    /// The size and the timeout of each write of a survey. A name that passes would have taken the late part in time.
    pub fn survey_test(&self, part_bytes: u64) -> (u64, Duration) {
        let bytes =
            (part_bytes / 16).clamp(self.test_bytes as u64, self.max_large_test_bytes / 128);
        let share = bytes as f64 / part_bytes.max(1) as f64;
        (bytes, (self.blocking + self.save_allowance(part_bytes)).mul_f64(share).min(self.overdue))
    }

    /// The size and the timeout of the test for a late part. A test that is smaller must have the same rate.
    pub fn large_test(&self, part_bytes: u64) -> (u64, Duration) {
        let bytes = part_bytes.min(self.max_large_test_bytes);
        let share = bytes.max(1) as f64 / part_bytes.max(1) as f64;
        (bytes, (self.blocking + self.save_allowance(part_bytes)).mul_f64(share))
    }
}

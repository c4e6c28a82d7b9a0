//! How much of a processor a thread gets when it wants one.

use std::time::{Duration, Instant};

use epochwright_cluster::Effort;
use nix::time::{ClockId, clock_gettime};

/// Several time slices of a scheduler, and several periods' quota at a tenth of a processor.
const SPRINT: Duration = Duration::from_millis(40);

/// Must be read on the thread that started it.
pub(super) struct Stopwatch {
    wall: Instant,
    cpu: Duration,
}

impl Stopwatch {
    pub(super) fn start() -> Self {
        Self { wall: Instant::now(), cpu: thread_cpu_time() }
    }

    pub(super) fn read(&self) -> Effort {
        Effort { cpu: thread_cpu_time() - self.cpu, wall: self.wall.elapsed() }
    }
}

pub(super) fn sprint() -> Effort {
    let stopwatch = Stopwatch::start();
    while stopwatch.read().cpu < SPRINT {
        std::hint::spin_loop();
    }
    stopwatch.read()
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("every thread has this clock").into()
}

//! How much of a CPU a thread gets when it wants one.

use std::path::Path;
use std::time::{Duration, Instant};

use epochwright_cluster::TUNING;
use nix::time::{ClockId, clock_gettime};

/// For how long a thread has run, and waited in the kernel's run queue, since it began.
pub(super) fn ran_and_waited(schedstat: &Path) -> Option<[Duration; 2]> {
    let text = std::fs::read_to_string(schedstat).ok()?;
    let mut times = text.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}

/// Spins briefly. Returns the time that this took, divided by the CPU time that it got.
pub(super) fn sprint() -> f32 {
    let cpu = || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("a clock"));
    let (began, before) = (Instant::now(), cpu());
    while cpu() - before < TUNING.sprint && began.elapsed() < TUNING.sprint_interval {}
    began.elapsed().div_duration_f32(cpu() - before)
}

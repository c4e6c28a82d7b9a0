//! Measures how much CPU time a thread gets when it is runnable.

use std::path::Path;
use std::time::{Duration, Instant};

use epochwright_cluster::TUNING;
use nix::time::{ClockId, clock_gettime};

/// How long a thread has run, and how long it has waited in the kernel's run queue, since it
/// started.
pub(super) fn ran_and_waited(schedstat: &Path) -> Option<[Duration; 2]> {
    let text = std::fs::read_to_string(schedstat).ok()?;
    let mut times = text.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}

/// Spins briefly. Returns the elapsed time divided by the CPU time that the thread got.
pub(super) fn cpu_probe() -> f32 {
    let cpu = || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("a clock"));
    let (began, before) = (Instant::now(), cpu());
    while cpu() - before < TUNING.detection.cpu_probe
        && began.elapsed() < TUNING.detection.cpu_probe_interval
    {}
    began.elapsed().div_duration_f32(cpu() - before)
}

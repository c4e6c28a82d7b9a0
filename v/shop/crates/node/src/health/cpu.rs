//! Measures how much CPU time a thread gets when it is runnable.

use std::path::Path;
use std::time::{Duration, Instant};

use epochwright_cluster::TUNING;

/// How long a thread has run, and how long it has waited in the kernel's run queue, since it
/// started.
pub(super) fn ran_and_waited(schedstat: &Path) -> Option<[Duration; 2]> {
    let text = std::fs::read_to_string(schedstat).ok()?;
    let mut times = text.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}

/// Spins briefly. Returns the elapsed time divided by the time for which the thread ran.
///
/// A guest's kernel may count the time that its host took away as the thread's own. So the loop times
/// itself: it has not run during any gap between two readings of the clock.
pub(super) fn cpu_probe() -> f32 {
    const GAP: Duration = Duration::from_micros(100);
    let began = Instant::now();
    let (mut elapsed, mut ran) = (Duration::ZERO, Duration::ZERO);
    while ran < TUNING.detection.cpu_probe && elapsed < TUNING.detection.pulse {
        let before = std::mem::replace(&mut elapsed, began.elapsed());
        ran += GAP.min(elapsed - before);
    }
    elapsed.div_duration_f32(ran)
}

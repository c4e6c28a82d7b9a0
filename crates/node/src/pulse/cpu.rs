//! How much of a CPU a thread gets when it wants one.

use std::path::Path;
use std::time::Duration;

/// For how long a thread has run, and waited in the kernel's run queue, since it began.
pub(super) fn ran_and_waited(schedstat: &Path) -> Option<[Duration; 2]> {
    let text = std::fs::read_to_string(schedstat).ok()?;
    let mut times = text.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}

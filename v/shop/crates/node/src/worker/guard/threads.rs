//! Tells who started a thread, so that its crash can be traced to a call.
//!
//! Native code starts threads without asking, so the mark must be something that a new thread inherits,
//! that a signal handler can read, and that libraries leave alone. The kernel's timer slack is all of
//! that, and a few nanoseconds more of it change nothing.

use std::cell::Cell;
use std::sync::OnceLock;

use nix::sys::prctl::{get_timerslack, set_timerslack};

/// The nanoseconds that are added to the timer slack. Each isolated retry has a higher mark of its own.
pub(super) type Mark = u64;

/// Also the mark of the threads that the application started while it was loaded.
pub(super) const APPLICATION: Mark = 0;
pub(super) const RUNTIME: Mark = 1;

/// The slack with which the process began. It is unset if the kernel does not let that change.
static BASE: OnceLock<u64> = OnceLock::new();

thread_local! {
    static LAST_SET: Cell<Option<Mark>> = const { Cell::new(None) };
}

/// Marks this thread, and those that it starts from now on.
pub(super) fn mark(mark: Mark) {
    if LAST_SET.replace(Some(mark)) != Some(mark)
        && let Some(base) = BASE.get()
    {
        let _ = set_timerslack(base + mark);
    }
}

/// It is safe to call inside a signal handler.
pub(super) fn own_mark() -> Option<Mark> {
    Some(timer_slack()?.wrapping_sub(*BASE.get()?))
}

/// Must be called before the runtime starts its first thread.
pub(crate) fn mark_runtime_threads() {
    if let Some(base) = timer_slack()
        && set_timerslack(base + RUNTIME).is_ok()
        && timer_slack() != Some(base)
    {
        let _ = BASE.set(base);
    }
}

fn timer_slack() -> Option<u64> {
    get_timerslack().ok()?.try_into().ok()
}

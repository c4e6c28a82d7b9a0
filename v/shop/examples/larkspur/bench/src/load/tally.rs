//! Running totals, for display and for stopping early. The report comes from the history instead.

use std::sync::atomic::{AtomicBool, Ordering};

use hdrhistogram::Histogram;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Tally {
    pub counts: Mutex<Counts>,
    /// The latest failure of a connection or a call.
    pub last_error: Mutex<Option<String>>,
    halted: AtomicBool,
}

pub(crate) struct Counts {
    /// Requests of any kind that need no further attempt, and how many of them failed.
    pub settled: u64,
    pub failed: u64,
    /// Calls of the load.
    pub committed: u64,
    pub aborted: u64,
    pub refused: u64,
    /// Those that placed a hold.
    pub holds: u64,
    pub commit_latency: Histogram<u64>,
}

impl Tally {
    /// Tells the send loops to start no more calls of the load.
    pub(crate) fn halt(&self) {
        self.halted.store(true, Ordering::Relaxed);
    }

    pub(crate) fn halted(&self) -> bool {
        self.halted.load(Ordering::Relaxed)
    }
}

impl Counts {
    /// Moves a send loop's counts into these.
    pub(super) fn absorb(&mut self, send_loop: &mut Self) {
        self.settled += std::mem::take(&mut send_loop.settled);
        self.failed += std::mem::take(&mut send_loop.failed);
        self.committed += std::mem::take(&mut send_loop.committed);
        self.aborted += std::mem::take(&mut send_loop.aborted);
        self.refused += std::mem::take(&mut send_loop.refused);
        self.holds += std::mem::take(&mut send_loop.holds);
        self.commit_latency += &send_loop.commit_latency;
        send_loop.commit_latency.reset();
    }
}

impl Default for Counts {
    fn default() -> Self {
        let commit_latency = Histogram::new(2).expect("two digits are a valid precision");
        Self {
            settled: 0,
            failed: 0,
            committed: 0,
            aborted: 0,
            refused: 0,
            holds: 0,
            commit_latency,
        }
    }
}

//! Running totals, for display and for stopping early. The report comes from the history instead.

use std::sync::atomic::{AtomicBool, Ordering};

use hdrhistogram::Histogram;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Tally {
    pub counts: Mutex<Counts>,
    /// The latest failure of a connection or a call.
    pub trouble: Mutex<Option<String>>,
    halted: AtomicBool,
}

pub(crate) struct Counts {
    /// Requests of any purpose that need no further attempt, and those among them that ended badly.
    pub settled: u64,
    pub failed: u64,
    /// Calls of the load.
    pub committed: u64,
    pub aborted: u64,
    pub refused: u64,
    pub commit_latency: Histogram<u64>,
}

impl Tally {
    /// Tells the lanes to start no more calls of the load.
    pub(crate) fn halt(&self) {
        self.halted.store(true, Ordering::Relaxed);
    }

    pub(crate) fn halted(&self) -> bool {
        self.halted.load(Ordering::Relaxed)
    }
}

impl Counts {
    /// Moves a lane's counts into these.
    pub(super) fn absorb(&mut self, lane: &mut Self) {
        self.settled += std::mem::take(&mut lane.settled);
        self.failed += std::mem::take(&mut lane.failed);
        self.committed += std::mem::take(&mut lane.committed);
        self.aborted += std::mem::take(&mut lane.aborted);
        self.refused += std::mem::take(&mut lane.refused);
        self.commit_latency += &lane.commit_latency;
        lane.commit_latency.reset();
    }
}

impl Default for Counts {
    fn default() -> Self {
        let commit_latency = Histogram::new(2).expect("two digits are a valid precision");
        Self { settled: 0, failed: 0, committed: 0, aborted: 0, refused: 0, commit_latency }
    }
}

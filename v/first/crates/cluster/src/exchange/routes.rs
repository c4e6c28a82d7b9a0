//! Who sends to whom in each hop of a step.

use epochwright_engine::WorkerIndex;

use super::Hop;

/// Up to this many workers, one hop with more frames is quicker than two with fewer.
const MOST_IN_ONE_ROW: u16 = 24;

/// One worker's routes through a grid that is filled row by row. The last row may be short; its
/// members then borrow the relays that it lacks from the row above.
#[derive(Clone, Debug)]
pub struct Routes {
    grid: Grid,
    me: WorkerIndex,
    row_receivers: Vec<WorkerIndex>,
    row_senders: Vec<WorkerIndex>,
    column: Vec<WorkerIndex>,
}

#[derive(Clone, Copy, Debug)]
struct Grid {
    workers: u16,
    columns: u16,
}

impl Grid {
    /// The worker in the column of `to` that takes parcels from `from`.
    fn relay(self, from: WorkerIndex, to: WorkerIndex) -> WorkerIndex {
        let relay = from - from % self.columns + to % self.columns;
        if relay < self.workers { relay } else { relay - self.columns }
    }
}

impl Routes {
    pub fn new(workers: u16, me: WorkerIndex) -> Self {
        let columns = if workers <= MOST_IN_ONE_ROW { workers } else { (workers - 1).isqrt() + 1 };
        let grid = Grid { workers, columns };
        let others = |linked: &dyn Fn(WorkerIndex) -> bool| {
            (0..workers).filter(|&other| other != me && linked(other)).collect()
        };
        Self {
            grid,
            me,
            row_receivers: others(&|other| grid.relay(me, other) == other),
            row_senders: others(&|other| grid.relay(other, me) == me),
            column: others(&|other| other % columns == me % columns),
        }
    }

    /// All that this worker sends to or hears from, in order. The relation is symmetric.
    pub fn neighbours(&self) -> Vec<WorkerIndex> {
        let mut all = [&self.row_receivers[..], &self.row_senders, &self.column].concat();
        all.sort_unstable();
        all.dedup();
        all
    }

    pub(super) fn me(&self) -> WorkerIndex {
        self.me
    }

    pub(super) fn workers(&self) -> u16 {
        self.grid.workers
    }

    /// In ascending order.
    pub(super) fn receivers(&self, hop: Hop) -> &[WorkerIndex] {
        match hop {
            Hop::Row => &self.row_receivers,
            Hop::Column => &self.column,
        }
    }

    pub(super) fn senders(&self, hop: Hop) -> &[WorkerIndex] {
        match hop {
            Hop::Row => &self.row_senders,
            Hop::Column => &self.column,
        }
    }

    /// Where a parcel for `to` that is here must be after `hop`.
    pub(super) fn next(&self, hop: Hop, to: WorkerIndex) -> WorkerIndex {
        match hop {
            Hop::Row => self.grid.relay(self.me, to),
            Hop::Column => to,
        }
    }
}

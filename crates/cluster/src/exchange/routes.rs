//! Who sends to whom in each hop of a step.

use epochwright_engine::WorkerIndex;

use super::Hop;

/// Up to this many workers, one hop with more frames is quicker than two with fewer.
const MOST_IN_ONE_ROW: u16 = 24;
/// The most that a step may carry for each row, to be quicker on the spine.
const SPINE_BYTES: u64 = 32 << 10;

/// The way that one step takes. All workers must choose the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// Along the rows, then the columns. Every worker relays an equal share.
    Grid,
    /// To the head of each row, among the heads, and back. That is a hop more, and the heads relay
    /// everything, but the others send one frame and wait for one.
    Spine,
}

/// One worker's routes through a grid that is filled row by row. The last row may be short; its
/// members then borrow the relays that it lacks from the row above.
#[derive(Clone, Debug)]
pub struct Routes {
    grid: Grid,
    me: WorkerIndex,
    row_receivers: Vec<WorkerIndex>,
    row_senders: Vec<WorkerIndex>,
    column: Vec<WorkerIndex>,
    /// The head of this worker's row, unless it is the head itself.
    head: Option<WorkerIndex>,
    /// The rest of the row, if it is.
    followers: Vec<WorkerIndex>,
}

#[derive(Clone, Copy, Debug)]
struct Grid {
    workers: u16,
    columns: u16,
}

impl Grid {
    /// The worker in the column of `to` that takes parcels from `from`.
    fn relay(self, from: WorkerIndex, to: WorkerIndex) -> WorkerIndex {
        let relay = self.head(from) + to % self.columns;
        if relay < self.workers { relay } else { relay - self.columns }
    }

    fn head(self, worker: WorkerIndex) -> WorkerIndex {
        worker - worker % self.columns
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
            head: Some(grid.head(me)).filter(|&head| head != me),
            followers: others(&|other| grid.head(other) == me),
        }
    }

    /// All that this worker sends to or hears from, in order. The relation is symmetric.
    pub fn neighbours(&self) -> Vec<WorkerIndex> {
        let mut all = [&self.row_receivers[..], &self.row_senders, &self.column].concat();
        all.sort_unstable();
        all.dedup();
        all
    }

    /// The quicker route for a step whose parcels have this many bytes in all.
    pub(crate) fn choose(&self, bytes: u64) -> Route {
        let rows = u64::from(self.grid.workers.div_ceil(self.grid.columns));
        if rows > 1 && bytes < rows * SPINE_BYTES { Route::Spine } else { Route::Grid }
    }

    pub(super) fn me(&self) -> WorkerIndex {
        self.me
    }

    pub(super) fn workers(&self) -> u16 {
        self.grid.workers
    }

    /// In ascending order.
    pub(super) fn receivers(&self, route: Route, hop: Hop) -> &[WorkerIndex] {
        match (route, hop) {
            (Route::Grid, Hop::Row) => &self.row_receivers,
            (Route::Spine, Hop::Row) => self.head.as_slice(),
            (Route::Spine, Hop::Back) => &self.followers,
            (_, Hop::Column) | (Route::Grid, Hop::Back) => self.senders(route, hop),
        }
    }

    pub(super) fn senders(&self, route: Route, hop: Hop) -> &[WorkerIndex] {
        match (route, hop) {
            (Route::Grid, Hop::Row) => &self.row_senders,
            (Route::Spine, Hop::Row) => &self.followers,
            (Route::Spine, Hop::Column) if self.head.is_some() => &[],
            (_, Hop::Column) => &self.column,
            (Route::Grid, Hop::Back) => &[],
            (Route::Spine, Hop::Back) => self.head.as_slice(),
        }
    }

    /// Where a parcel for `to` that is here must be after `hop`.
    pub(super) fn next(&self, route: Route, hop: Hop, to: WorkerIndex) -> WorkerIndex {
        match (route, hop) {
            _ if to == self.me => to,
            (Route::Grid, Hop::Row) => self.grid.relay(self.me, to),
            (Route::Spine, Hop::Row) => self.grid.head(self.me),
            (Route::Spine, Hop::Column) => self.grid.head(to),
            _ => to,
        }
    }
}

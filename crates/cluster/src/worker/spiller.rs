//! Moves rows to the local disk when they outgrow their part of the memory.
//!
//! Owned partitions and standbys share that part evenly, since a handover may swap them at any time. Rows
//! move a page at a time while the worker waits for others. A worker that is too busy for that lets its steps wait.
//! They wait for a slow disk only once it has fallen so far behind that memory would run out.

use std::time::Duration;

use epochwright_engine::{DiskError, Partition, Urgency};

use super::memory_guard::{MIN_VALUE_DIVISOR, Pressure};
use super::replicas::Replicas;
use super::{Context, Wake};

/// How often the memory is added up while the rows fit, and how long a busy worker may put off moving them.
const CHECK_GAP: Duration = Duration::from_millis(20);
/// What it then moves at a time.
const URGENT_PAGES: usize = 16;
/// How soon a disk that was busy is asked again.
const BUSY_PAUSE: Duration = Duration::from_millis(1);
/// Rows get at least this fraction of the memory for state, however large the rest is.
const MIN_ROW_DIVISOR: usize = 8;
/// They also get this much, or the smallest workers would write each row to a block of its own.
const MIN_ROW_BYTES: usize = 16 << 20;
/// A disk counts as full for so many pauses after a write has failed. Dropping standbys makes room on it, which does
/// not mean that they would now fit.
const FULL_PAUSES: u32 = 12;

#[derive(Default)]
pub(super) struct Spiller {
    due: Duration,
    /// The rows did not fit when it last looked.
    is_behind: bool,
    full_until: Option<Duration>,
}

impl Spiller {
    /// Whether more rows can be expected to fit on the disk.
    pub(super) fn has_room(&self, cx: &Context) -> bool {
        cx.disk.is_some() && self.full_until.is_none_or(|until| until <= cx.now.elapsed)
    }

    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        replicas: &mut Replicas,
        pressure: Pressure,
        is_idle: bool,
    ) -> Wake {
        let now = cx.now.elapsed;
        // Rows that may have no memory at all do not stay for a gap either.
        let gap = if cx.settings.row_bytes == 0 { Duration::ZERO } else { CHECK_GAP };
        let is_overdue = now >= self.due + gap;
        if now >= self.due && (is_idle || is_overdue) {
            match spill(cx, replicas, pressure, if is_overdue { URGENT_PAGES } else { 1 }) {
                Ok(true) => (self.due, self.is_behind) = (now + gap, false),
                Ok(false) => self.is_behind = true,
                Err(DiskError::Busy) => (self.due, self.is_behind) = (now + BUSY_PAUSE, true),
                Err(DiskError::Failed) => {
                    if self.has_room(cx) {
                        tracing::warn!(
                            "the disk of --data-dir takes no more rows, so they stay in memory"
                        );
                    }
                    self.full_until = Some(now + cx.settings.load_pause * FULL_PAUSES);
                    (self.due, self.is_behind) = (now + cx.settings.load_pause, true);
                }
            }
        }
        self.is_behind.then(|| self.due.max(now))
    }
}

/// Moves at most so many pages, each from the partition that has most in memory. Returns whether the rest fits.
fn spill(
    cx: &mut Context,
    replicas: &mut Replicas,
    pressure: Pressure,
    mut pages: usize,
) -> Result<bool, DiskError> {
    let Some(disk) = &cx.disk else { return Ok(true) };
    loop {
        let (mut rows, mut rest, mut fullest) = (0, 0, None);
        let owned = cx.engine.partitions().map(|it| (it, true));
        for (partition, is_owned) in owned.chain(replicas.partitions().map(|it| (it, false))) {
            let bytes = partition.spillable_bytes();
            (rows, rest) = (rows + bytes, rest + Partition::fixed_bytes(partition) - bytes);
            fullest = fullest.max(Some((bytes, partition.id(), is_owned)));
        }
        let room = room_for_rows(cx, rest, pressure);
        disk.set_room_for_loads(room.saturating_sub(rows));
        let is_far_behind = rows.saturating_sub(room) > cx.settings.state_bytes / MIN_ROW_DIVISOR;
        let urgency = if is_far_behind { Urgency::Waits } else { Urgency::Usual };
        match fullest.filter(|_| rows > room && pages > 0) {
            Some((_, id, true)) => cx.engine.spill(id, disk, urgency)?,
            Some((_, id, false)) => replicas.spill(id, disk, urgency)?,
            None => return Ok(rows <= room),
        }
        pages -= 1;
    }
}

/// `rest` is the memory that the partitions take for all else.
fn room_for_rows(cx: &Context, rest: usize, pressure: Pressure) -> usize {
    let all = cx.settings.state_bytes;
    let left = match pressure {
        Pressure::Low => (all - all / MIN_VALUE_DIVISOR).saturating_sub(rest),
        _ => 0,
    };
    left.max(all / MIN_ROW_DIVISOR).max(MIN_ROW_BYTES).min(cx.settings.row_bytes)
}

//! What a run leaves behind: its outcome, and what it did to each entity.

use super::access::Accesses;
use super::entity::WorkingCopy;
use super::maps::MapReads;
use super::predictions::Origin;
use super::{Detour, Outcome};
use crate::FunctionId;
use crate::model::diagnostic::Recording;
use crate::model::event::Emissions;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::row::Row;
use crate::tuning::TUNING;

/// What a run did to one entity.
#[derive(Debug, PartialEq)]
pub(crate) struct TouchedEntity {
    /// As the run left it, or `None` if the source lacked it.
    pub(crate) copy: Option<WorkingCopy>,
    pub(crate) origin: Origin,
    pub(crate) extent: CopyExtent,
    /// It read a large value that the copy lacks.
    pub(crate) lacks_value: bool,
    pub(crate) map_reads: MapReads,
    /// A caller used one of its results.
    pub(crate) is_read: bool,
    /// It has called a function, or emitted an event.
    pub(super) has_spoken: bool,
    /// How many of its functions have begun and not ended.
    pub(super) running: u16,
    /// Some function that was called on the entity may write.
    pub(super) has_writer: Hint,
    /// The first that was called on it.
    pub(crate) function: FunctionId,
    /// Kept by an optimistic run, except for its root, which is cheaper to check by running again.
    pub(crate) trace: Vec<u8>,
    /// Kept with the trace.
    pub(crate) accesses: Accesses,
}

/// A value that comes from what the worker has learned. Two runs that differ only in it are equal.
#[derive(Debug)]
pub(super) struct Hint(pub(super) bool);

impl PartialEq for Hint {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl TouchedEntity {
    /// Whether it lacks the entity, or a part of it that it read.
    pub(crate) fn is_incomplete(&self) -> bool {
        self.copy.is_none() || self.lacks_value || self.map_reads.has_gap
    }

    /// Whether another run of its transaction would probably write it.
    pub(crate) fn may_write(&self) -> bool {
        self.has_writer.0 || self.written().is_some()
    }

    /// Whether a caller has used a result that the same call might not get again.
    pub(crate) fn may_change_its_answer(&self) -> bool {
        let reads = self.accesses.relied_on(true).filter(|_| self.accesses.is_known());
        self.is_read && !reads.zip(self.written()).is_some_and(|(reads, row)| reads.hold(row))
    }

    pub(crate) fn written(&self) -> Option<&Row> {
        self.copy.as_ref().filter(|copy| copy.revision > 0).map(|copy| &copy.row)
    }
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Run {
    /// Its calls and its reads of maps.
    pub(super) reach: u32,
    /// `None` if it needs something that its source lacks, or is optimistic and too large.
    pub(crate) outcome: Option<Outcome>,
    /// It was interrupted before any guess, so more copies would not help.
    pub(crate) needs_serial_rows: bool,
    /// Some function asked who began the transaction.
    pub(crate) used_caller: bool,
    /// Why it has no outcome, if that is because of a slow function.
    pub(crate) detour: Option<Detour>,
    /// The root comes first.
    pub(crate) touches: KeyMap<TouchedEntity>,
    /// What counts towards [`TRANSACTION_BYTES`](crate::limits::TRANSACTION_BYTES), and that limit.
    pub(crate) size: usize,
    pub(crate) limit: usize,
    /// The bytes that it made, or wants to have fetched. Values that it only read are left out.
    pub(crate) output: usize,
    pub(crate) events: Emissions,
    pub(crate) used_time: bool,
    pub(crate) recording: Recording,
}

impl Run {
    pub(crate) fn aborted(&self) -> bool {
        matches!(self.outcome, Some(Err(_)))
    }

    /// If so, another run on the same state may differ.
    pub(super) fn is_out_of_stack(&self) -> bool {
        matches!(&self.outcome, Some(Err(abort)) if abort.is_out_of_stack())
    }

    pub(crate) fn is_too_large(&self) -> bool {
        self.size > self.limit
    }

    /// Whether it leaves less state than it found, or removes something and adds nothing. If it aborts,
    /// whether it tried to remove anything. `before` gives the rows that it ran on.
    pub(crate) fn frees_memory(&self, mut before: impl FnMut(&EntityKey) -> Option<Row>) -> bool {
        let bytes = |row: &Row| {
            let weights = row.maps().trees().map(|(field, _)| row.maps().weight(field));
            row.bytes() + row.maps().bytes() + weights.sum::<usize>()
        };
        let old: usize =
            self.writes().filter_map(|(key, _)| before(key)).map(|it| bytes(&it)).sum();
        let new: usize = self.writes().map(|(_, row)| bytes(row)).sum();
        let mut copies = self.touches.iter().filter_map(|(_, touch)| touch.copy.as_ref());
        new < old || new == old && copies.any(|copy| copy.has_removed)
    }

    /// What the entries that it clears or deletes count for. Zero if it aborted.
    pub(crate) fn removed_bytes(&self) -> usize {
        let touches = self.touches.iter().filter(|_| !self.aborted());
        touches.filter_map(|(_, touch)| Some(touch.copy.as_ref()?.removed_bytes)).sum()
    }

    /// The rows that it changed, as far as it got. None if it aborted.
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&EntityKey, &Row)> {
        let touches = self.touches.iter().filter(|_| !self.aborted());
        touches.filter_map(|(key, touch)| Some((key, touch.written()?)))
    }
}

/// The buffers of finished runs, which are reused because they are still in the CPU cache.
#[derive(Default)]
pub(super) struct Buffers {
    pub(super) touches: KeyMap<TouchedEntity>,
    pub(super) traces: Vec<(Vec<u8>, Accesses)>,
}

impl Buffers {
    /// Frees what an unusually large run has left. The rest stays, since an epoch may have only a few runs.
    pub(super) fn trim(&mut self) {
        let bytes = self.traces.iter().map(|(trace, accesses)| {
            size_of::<TouchedEntity>() + trace.capacity() + accesses.capacity()
        });
        if bytes.sum::<usize>() > TUNING.commit.max_reused_bytes {
            *self = Self::default();
        }
    }

    pub(super) fn take_back(&mut self, Run { outcome, mut touches, .. }: Run) -> Option<Outcome> {
        for touch in touches.values_mut() {
            touch.trace.clear();
            self.traces
                .push((std::mem::take(&mut touch.trace), std::mem::take(&mut touch.accesses)));
        }
        touches.clear();
        self.touches = touches;
        outcome
    }
}

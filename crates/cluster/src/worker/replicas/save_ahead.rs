//! Bounds the unsaved writes that a recovery holds.
//!
//! A worker that takes the place of many would otherwise hold the unsaved writes of them all. So above its
//! limit it stores some partitions' changes *ahead* of the view's first checkpoint, and drops them from
//! memory. It needs no other worker for that, and the partitions may be at any epochs.
//!
//! Only this view's snapshots have those changes. So if the view ends without a checkpoint, the worker
//! drops those partitions, and the objects are garbage. The log still has every write.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use epochwright_engine::PartitionId;

use super::replica::Contents;
use super::{Replicas, discard};
use crate::ViewNumber;
use crate::worker::{Context, Effect};

/// A recovery may hold this many times the unsaved writes at which a running worker stops its input. While the
/// store takes no writes, every worker is a little above that. As many workers must still recover, and serve reads.
const LIMIT_FACTOR: usize = 2;
/// One object takes about this fraction of the limit. While it is stored, the redo may add as much again.
const OBJECT_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct SavedAhead {
    view: ViewNumber,
    partitions: BTreeSet<PartitionId>,
    /// The memory of the changes that are on their way to the store.
    bytes_in_flight: usize,
}

impl Replicas {
    /// Returns whether there is room for more writes. Only what the recovery has loaded counts, since a
    /// swap must not wait for the store.
    pub(crate) fn make_room(
        &mut self,
        view: ViewNumber,
        running_limit: usize,
        has_huge_output: bool,
        effects: &mut VecDeque<Effect>,
    ) -> bool {
        let loaded = self.all.values_mut().filter(|replica| replica.is_loaded_as_owner);
        let mut loaded = Vec::from_iter(loaded.filter_map(|replica| match &mut replica.contents {
            Contents::Held(standby) => Some((standby.partition().unsaved_bytes(), standby)),
            _ => None,
        }));
        // No worker takes a huge write while any is above its limit, so as many workers never wait here for one.
        let factor = if has_huge_output { 1 } else { LIMIT_FACTOR };
        let (ahead, limit) = (&mut self.ahead, running_limit.saturating_mul(factor));
        let unsaved = ahead.bytes_in_flight + loaded.iter().map(|(bytes, _)| bytes).sum::<usize>();
        if unsaved > limit && ahead.bytes_in_flight == 0 {
            loaded.sort_by_key(|(bytes, _)| Reverse(*bytes));
            let mut changes = Vec::new();
            for (bytes, standby) in loaded {
                ahead.bytes_in_flight += bytes;
                ahead.partitions.insert(standby.id());
                let unsaved = standby.take_unsaved();
                self.checks.add(self.checks.schema.is_some().then(|| unsaved.clone()));
                changes.push((standby.id(), unsaved));
                if ahead.bytes_in_flight > limit / OBJECT_DIVISOR {
                    break;
                }
            }
            ahead.view = view;
            effects.push_back(Effect::SaveAhead(changes));
        }
        unsaved <= limit.saturating_add(limit / OBJECT_DIVISOR)
    }

    pub(crate) fn is_saving_ahead(&self) -> bool {
        self.ahead.bytes_in_flight > 0
    }

    /// Whether the home view's recovery has.
    pub(crate) fn has_saved_ahead(&self) -> bool {
        !self.ahead.partitions.is_empty()
    }

    pub(crate) fn saved_ahead(&mut self) {
        self.ahead.bytes_in_flight = 0;
    }

    /// At the end of a view, drops the partitions that rely on objects which no checkpoint names.
    pub(super) fn drop_unannounced(&mut self, cx: &mut Context) {
        let SavedAhead { view, partitions, .. } = std::mem::take(&mut self.ahead);
        if cx.history.checkpoint().is_none_or(|it| it.view.number != view) {
            discard(cx, partitions.iter().filter_map(|id| self.all.remove(id)?.take_standby()));
        }
    }
}

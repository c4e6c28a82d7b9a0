//! Which checkpoint the engine's partitions can return to, and which partitions are on their way.

use std::collections::BTreeSet;

use epochwright_engine::{Epoch, Partition, PartitionId};

use super::seat::Seat;
use super::{Context, Effect, Observation};

#[derive(Default)]
pub(super) struct Holdings {
    /// Every partition in the engine or in `loading` is, or can roll back to, this checkpoint.
    base: Option<Epoch>,
    loading: BTreeSet<PartitionId>,
    /// The owned partitions that the engine lacks.
    lacking: BTreeSet<PartitionId>,
    loaded: u64,
}

impl Holdings {
    pub(super) fn is_at(&self, checkpoint: Epoch) -> bool {
        self.base == Some(checkpoint)
    }

    pub(super) fn lacking(&self) -> usize {
        self.lacking.len()
    }

    /// How many partitions have ever been installed.
    pub(super) fn loaded(&self) -> u64 {
        self.loaded
    }

    /// Returns to the newest checkpoint, and asks for the seat's partitions that are not here.
    pub(super) fn take_seat(&mut self, cx: &mut Context, seat: &Seat) {
        let base = cx.history.base();
        if self.is_at(base) {
            cx.engine.roll_back(base);
        } else {
            self.clear(cx);
            self.base = Some(base);
        }
        let placement = &seat.view.placement;
        let given_up = cx.engine.join(seat.me, placement.clone());
        discard(cx, given_up);

        self.lacking = placement.owned_by(seat.me).collect();
        for partition in cx.engine.partitions() {
            self.lacking.remove(&partition.id());
        }
        let Some(checkpoint) = cx.history.checkpoint() else {
            for id in std::mem::take(&mut self.lacking) {
                cx.engine.install(Partition::empty(id));
            }
            return;
        };
        let partitions = Vec::from_iter(self.lacking.difference(&self.loading).copied());
        if !partitions.is_empty() {
            self.loading.extend(&partitions);
            cx.effects.push_back(Effect::Load { checkpoint: checkpoint.clone(), partitions });
        }
    }

    /// Keeps what the last view that was entered lacks. If another has come since, taking a seat in
    /// that one sorts it out.
    pub(super) fn install(&mut self, cx: &mut Context, from: Epoch, partitions: Vec<Partition>) {
        let mut unwanted = Vec::new();
        for partition in partitions {
            let id = partition.id();
            if self.is_at(from) && self.loading.remove(&id) && self.lacking.remove(&id) {
                self.loaded += 1;
                cx.engine.install(partition);
            } else {
                unwanted.push(partition);
            }
        }
        discard(cx, unwanted);
    }

    /// A checkpoint that this worker took has been announced.
    pub(super) fn release(&mut self, cx: &mut Context, checkpoint: Epoch) {
        cx.engine.release(checkpoint);
        self.base = Some(checkpoint);
        self.cancel_loads(cx);
        cx.effects.push_back(Effect::Observe(Observation::Checkpoint(checkpoint)));
    }

    pub(super) fn clear(&mut self, cx: &mut Context) {
        self.base = None;
        self.lacking.clear();
        self.cancel_loads(cx);
        let all = cx.engine.leave();
        discard(cx, all);
    }

    fn cancel_loads(&mut self, cx: &mut Context) {
        if !std::mem::take(&mut self.loading).is_empty() {
            cx.effects.push_back(Effect::CancelLoads);
        }
    }
}

fn discard(cx: &mut Context, partitions: Vec<Partition>) {
    if !partitions.is_empty() {
        cx.effects.push_back(Effect::Discard(partitions));
    }
}

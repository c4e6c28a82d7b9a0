//! Tracks which checkpoint the engine's partitions can roll back to, and which partitions are being
//! loaded.
//!
//! Partitions enter the engine only from a load or a preload, and those check whatever another
//! version stored. So this version can read everything in the engine.

use std::collections::BTreeSet;

use epochwright_engine::{Epoch, Partition, PartitionId};

use crate::worker::epoch::membership::Membership;
use crate::worker::recovery::preload::Preloads;
use crate::worker::{Context, Effect, Observation};

#[derive(Default)]
pub(crate) struct OwnedPartitions {
    /// Every partition in the engine or in `loading` is, or can roll back to, this checkpoint.
    base: Option<Epoch>,
    loading: BTreeSet<PartitionId>,
    /// The owned partitions that the engine lacks.
    lacking: BTreeSet<PartitionId>,
}

impl OwnedPartitions {
    pub(crate) fn is_at(&self, checkpoint: Epoch) -> bool {
        self.base == Some(checkpoint)
    }

    pub(crate) fn lacking(&self) -> usize {
        self.lacking.len()
    }

    /// Whether partitions are missing and none is being loaded.
    pub(crate) fn has_given_up(&self) -> bool {
        !self.lacking.is_empty() && self.loading.is_empty()
    }

    /// Keeps what can return to the newest checkpoint, and asks for the rest of this worker's partitions.
    pub(crate) fn join(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        preloads: &mut Preloads,
    ) {
        let base = cx.history.base();
        if !self.is_at(base) {
            self.clear(cx);
            self.base = Some(base);
        }
        let placement = &membership.view.placement;
        let given_up = cx.engine.join(membership.me, placement.clone(), membership.view.secret);
        discard(cx, given_up);

        self.lacking = placement.owned_by(membership.me).collect();
        for partition in cx.engine.partitions() {
            self.lacking.remove(&partition.id());
        }
        if cx.history.checkpoint().is_none() {
            for id in std::mem::take(&mut self.lacking) {
                cx.engine.install(Partition::empty(id, membership.view.secret));
            }
            return;
        }
        self.loading.extend(preloads.claim(&self.lacking));
        self.ask_for_lacking(cx);
    }

    pub(crate) fn ask_for_lacking(&mut self, cx: &mut Context) {
        let partitions = Vec::from_iter(self.lacking.difference(&self.loading).copied());
        if !partitions.is_empty() {
            self.loading.extend(&partitions);
            let checkpoint = cx.history.checkpoint().expect("nothing is lacking without one");
            let (checkpoint, schema) = (checkpoint.clone(), cx.schema_to_check());
            cx.effects.push_back(Effect::Load { checkpoint, partitions, schema });
        }
    }

    /// Call this after `join`, once the loads have started.
    pub(crate) fn roll_back(&self, cx: &mut Context) {
        let base = self.base.expect("a view has been joined");
        cx.engine.roll_back(base);
    }

    /// Installs the partitions that the last joined view lacks. If a newer view has arrived,
    /// joining it will correct the set.
    pub(crate) fn install(&mut self, cx: &mut Context, from: Epoch, partitions: Vec<Partition>) {
        let mut unwanted = Vec::new();
        for partition in partitions {
            let id = partition.id();
            if self.is_at(from) && self.loading.remove(&id) && self.lacking.remove(&id) {
                cx.progress.advance();
                cx.engine.install(partition);
            } else {
                unwanted.push(partition);
            }
        }
        discard(cx, unwanted);
    }

    /// A checkpoint that this worker took has been announced.
    pub(crate) fn release(&mut self, cx: &mut Context, checkpoint: Epoch) {
        cx.engine.release(checkpoint);
        self.base = Some(checkpoint);
        self.cancel_loads(cx);
        cx.effects.push_back(Effect::Observe(Observation::Checkpoint(checkpoint)));
        let total = |each: fn(&Partition) -> usize| cx.engine.partitions().map(each).sum();
        cx.effects.push_back(Effect::Observe(Observation::MemoryUse {
            live_bytes: total(Partition::live_bytes),
            value_bytes: total(Partition::value_bytes),
            cached_bytes: cx.engine.cached_bytes(),
            fixed_bytes: total(Partition::fixed_bytes),
            reply_bytes: total(Partition::reply_bytes),
            old_ids: total(Partition::old_ids),
        }));
    }

    pub(crate) fn clear(&mut self, cx: &mut Context) {
        self.base = None;
        self.lacking.clear();
        self.cancel_loads(cx);
        let all = cx.engine.leave();
        discard(cx, all);
    }

    /// Cancels all loads, and returns whether there were any.
    pub(crate) fn cancel_loads(&mut self, cx: &mut Context) -> bool {
        let any = !std::mem::take(&mut self.loading).is_empty();
        cx.effects.extend(any.then_some(Effect::CancelLoads));
        any
    }
}

fn discard(cx: &mut Context, partitions: Vec<Partition>) {
    if !partitions.is_empty() {
        cx.effects.push_back(Effect::Discard(partitions));
    }
}

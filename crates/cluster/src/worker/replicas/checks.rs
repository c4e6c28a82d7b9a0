//! An upgrade's check of what the old version writes while the new workers follow it.
//!
//! A load checks the checkpoint that it reads, large values included. From then on, each checkpoint that a
//! replica takes is checked as it would be stored. The old version quiesces before it hands over, so its
//! last checkpoint has everything, and only that one is left for the pause.
//!
//! A version that has crashed leaves writes after its last checkpoint. Those are checked before a promotion.

use std::collections::VecDeque;

use epochwright_engine::{Changes, Epoch, SchemaHistory};

use super::Replicas;
use super::replica::{Contents, Role};
use crate::ViewNumber;
use crate::worker::{Context, Effect};

#[derive(Default)]
pub(super) struct Checks {
    /// What every replica is checked against, if another version stores them.
    pub(super) schema: Option<SchemaHistory>,
    waiting: Vec<Changes>,
    is_running: bool,
    /// The last promotion for which the unsaved writes were added.
    unsaved: Option<(ViewNumber, Epoch)>,
}

impl Replicas {
    /// Has the owned partitions' writes up to `epoch` checked, if they are another version's. To get those,
    /// each takes a checkpoint that is never announced.
    pub(super) fn check_unsaved(&mut self, cx: &mut Context, epoch: Epoch) {
        let promotion = (cx.history.view_number(), epoch);
        let is_new = self.checks.unsaved.replace(promotion) != Some(promotion);
        if !(is_new && cx.inherits_writes()) {
            return;
        }
        let cut = cx.history.accepted(epoch).expect("a redo ends at a cut").cut();
        for replica in self.all.values_mut().filter(|it| it.role == Role::Owner) {
            if let Contents::Held(standby) = &mut replica.contents
                && !cut.takes_checkpoint
                && epoch > cx.history.base()
            {
                self.checks.add(Some(standby.checkpoint(epoch, cut.stamp.time)));
            }
        }
        self.checks.advance(&mut cx.effects);
    }
}

impl Checks {
    pub(super) fn add(&mut self, changes: Option<Changes>) {
        self.waiting.extend(changes.filter(|it| self.schema.is_some() && !it.is_empty()));
    }

    pub(super) fn advance(&mut self, effects: &mut VecDeque<Effect>) {
        if self.is_running || self.waiting.is_empty() {
            return;
        }
        let changes = std::mem::take(&mut self.waiting);
        if let Some(schema) = self.schema.clone() {
            effects.push_back(Effect::Check { changes, schema });
            self.is_running = true;
        }
    }

    pub(super) fn passed(&mut self, effects: &mut VecDeque<Effect>) {
        self.is_running = false;
        self.advance(effects);
    }

    pub(super) fn has_passed_all(&self) -> bool {
        !self.is_running && self.waiting.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.waiting.clear();
    }
}

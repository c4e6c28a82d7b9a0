//! An upgrade's check of what the old version writes while the new workers follow it.
//!
//! A load checks the checkpoint that it reads, large values included. From then on, each checkpoint that a
//! replica takes is checked as it would be stored. The old version quiesces before it hands over, so its
//! last checkpoint has everything, and only that one is left for the pause.

use std::collections::VecDeque;

use epochwright_engine::{Changes, SchemaHistory};

use crate::worker::Effect;

#[derive(Default)]
pub(super) struct Checks {
    /// What every replica is checked against, if another version stores them.
    pub(super) schema: Option<SchemaHistory>,
    waiting: Vec<Changes>,
    is_running: bool,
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

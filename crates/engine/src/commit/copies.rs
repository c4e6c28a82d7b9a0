//! One worker's copies of other workers' entities.

use super::{Message, wire};
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap};
use crate::row::{PackedRow, Row};
use crate::run::{Need, Run};

#[derive(Default)]
struct Copy {
    row: Row,
    asked: Option<Need>,
    received: Option<Need>,
}

#[derive(Default)]
pub(super) struct Copies(KeyMap<Copy>);

impl Copies {
    /// The entity as `newer` has it, if that is known, and otherwise as its owner sent it.
    pub(super) fn read(&self, key: &EntityKey, newer: Option<&Row>) -> Option<Row> {
        let copy = self.original(key);
        match (newer, copy) {
            (Some(newer), Some(copy)) => Some(newer.clone().filled_from(copy)),
            _ => newer.or(copy).cloned(),
        }
    }

    pub(super) fn original(&self, key: &EntityKey) -> Option<&Row> {
        self.0.get(key).filter(|copy| copy.received.is_some()).map(|copy| &copy.row)
    }

    pub(super) fn has(&self, key: &EntityKey, need: Need) -> bool {
        self.0.get(key).is_some_and(|copy| copy.received >= Some(need))
    }

    /// Whether `run` stopped for a large value that its owner does not have either.
    pub(super) fn awaits_store(&self, run: &Run) -> bool {
        run.outcome.is_none()
            && run.needs().any(|(key, need)| need == Need::LargeFields && self.has(key, need))
    }

    /// Asks the owner, unless that has been done.
    pub(super) fn fetch(&mut self, key: &EntityKey, need: Need, context: &mut Context) {
        let at = self.0.find_or_push(key, Copy::default);
        if self.0[at].asked.max(self.0[at].received) < Some(need) {
            self.0[at].asked = Some(need);
            context.post.facts.fetched = true;
            context.post.send(context.state.owner(key.hash()), &Message::Fetch(wire(key), need));
        }
    }

    pub(super) fn receive(&mut self, key: &[u8], need: Need, row: &PackedRow) {
        let at = self.0.find_or_push(&EntityKey::from_bytes(key), Copy::default);
        if self.0[at].received < Some(need) {
            (self.0[at].row, self.0[at].received) = (row.unpack(), Some(need));
        }
    }
}

/// An owner's answer to a `Fetch`.
pub(super) fn copy<'a>(key: &'a EntityKey, need: Need, row: &'a Row) -> Message<'a> {
    let packed = match need {
        Need::Row => row.pack(row),
        Need::LargeFields => row.pack(&Row::default()),
    };
    Message::Copy(wire(key), need, packed)
}

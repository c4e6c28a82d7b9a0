//! One worker's copies of other workers' entities.

use super::Message;
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap, KeyRef};
use crate::row::{PackedRow, Row};
use crate::run::{Need, Run};

#[derive(Default)]
struct Copy {
    row: Row,
    /// As the serial phase has left it, if that has changed it.
    written: Option<Row>,
    asked: Option<Need>,
    received: Option<Need>,
}

#[derive(Default)]
pub(super) struct Copies(KeyMap<Copy>);

impl Copies {
    /// The entity as `newer` has it, if that is known, and otherwise as it was last written or sent.
    pub(super) fn read(&self, key: &EntityKey, newer: Option<&Row>) -> Option<Row> {
        let copy = self.0.get(key).filter(|copy| copy.received.is_some());
        let (newer, copy) =
            (newer.or(copy.and_then(|copy| copy.written.as_ref())), copy.map(|copy| &copy.row));
        match (newer, copy) {
            (Some(newer), Some(copy)) => Some(newer.clone().filled_from(copy)),
            _ => newer.or(copy).cloned(),
        }
    }

    pub(super) fn write(&mut self, key: &EntityKey, row: &Row) {
        let at = self.0.find(key).expect("it was read before it was written");
        self.0[at].written = Some(row.clone());
    }

    /// Sends those that were written back to their owners.
    pub(super) fn give_back(&self, context: &mut Context) {
        for (key, Copy { row, written, .. }) in self.0.iter() {
            if let Some(written) = written {
                let message = Message::Return(key.as_ref(), written.pack(row));
                context.post.send(context.state.owner(key.hash()), &message);
            }
        }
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
            context.post.send(context.state.owner(key.hash()), &Message::Fetch(key.as_ref(), need));
        }
    }

    pub(super) fn receive(&mut self, key: KeyRef, need: Need, row: &PackedRow) {
        let at = self.0.find_or_push(&key.to_key(), Copy::default);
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
    Message::Copy(key.as_ref(), need, packed)
}

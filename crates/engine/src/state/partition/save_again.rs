//! Saves from memory what the store has lost.

use super::{EntryKey, Partition, field_key};
use crate::Changes;
use crate::model::expiry;
use crate::model::kind::{DEFERRED, ENTITY, ENTRY, EXPIRING, FIELD, OUTBOX, REPLY, VALUE_ID};
use crate::model::row::Row;

impl Partition {
    /// Adds the entries of one kind to the checkpoint that was just taken. Memory may lack large
    /// values and old replies, and the kind is then not marked as whole.
    pub(crate) fn save_again(&mut self, kind: u8, changes: &mut Changes) {
        let mut is_whole = true;
        match kind {
            ENTITY => {
                for (key, row) in self.rows().filter(|(_, row)| !row.small.is_empty()) {
                    changes.put_kind(ENTITY, key.bytes(), &row.small);
                }
            }
            FIELD | VALUE_ID => {
                for (key, row) in self.rows() {
                    for (field, large) in row.large_fields() {
                        let key = field_key(kind, &key, *field);
                        match (kind, large.value()) {
                            (VALUE_ID, _) => changes.put(&key, &large.value_id().encode()),
                            (_, None) => is_whole = false,
                            (_, value) => changes.share(key, value),
                        }
                    }
                }
            }
            ENTRY => {
                for (entity, row) in self.rows() {
                    for (field, change) in row.entry_changes(&Row::default()) {
                        let mut key = vec![ENTRY];
                        EntryKey { entity: entity.bytes(), field, key: change.key }.write(&mut key);
                        changes.put(&key, change.new.expect("an empty row has no entry to delete"));
                    }
                }
            }
            OUTBOX => self.event_outbox.checkpoint(&Default::default(), changes),
            // Every checkpoint has all of them.
            DEFERRED => {}
            REPLY | EXPIRING => {
                let held = || {
                    self.replies.iter().filter(|(id, _)| {
                        expiry::reply_kind(id) == kind
                            && self.may_have_answered(self.hash_id(id), id)
                    })
                };
                let answered = if kind == REPLY { self.ids.len() } else { self.expiring.len() };
                is_whole = held().count() == answered;
                // Some of them would not make the stack whole, and a reply is stored only once.
                for (id, reply) in held().filter(|_| is_whole) {
                    changes.put_kind(kind, id, reply);
                }
            }
            _ => is_whole = false,
        }
        changes.whole_kinds.extend(is_whole.then_some(kind));
    }
}

//! Repeating writes that an engine has made before.
//!
//! They are made like any others, so a rollback can take them back and the next checkpoint has them.

use serde_bytes::Bytes;
use smallvec::SmallVec;

use super::Partition;
use super::entries::split_field_key;
use super::maps::EntryKey;
use crate::FieldId;
use crate::model::encoding::append;
use crate::model::key::EntityKey;
use crate::model::kind::{DEFERRED, ENTITY, ENTRY, EXPIRING, FIELD, OUTBOX, REPLY, VALUE_ID};
use crate::model::large::Large;
use crate::state::admitted::Admitted;
use crate::state::changes::read_changes;
use crate::state::entities;
use crate::state::ids::{self, shorten};
use crate::tuning::TUNING;

impl Partition {
    /// About what [`copy_recent_changes`](Self::copy_recent_changes) will add.
    pub(crate) fn recent_bytes(&self) -> usize {
        let deferred = if self.has_resumed || !self.deferred.is_empty() { 256 } else { 0 };
        self.changes.recent_bytes()
            + self.event_outbox.recent_bytes()
            + deferred * (1 + self.deferred.len())
    }

    pub(crate) fn copy_recent_changes(&mut self, out: &mut Vec<u8>) {
        self.changes.copy_recent(out);
        self.event_outbox.copy_recent(out);
        if std::mem::take(&mut self.has_resumed) || !self.deferred.is_empty() {
            append(out, &(Bytes::new(&[DEFERRED]), Some(Bytes::new(&self.encode_deferred()))));
        }
    }

    pub(crate) fn forget_recent_changes(&mut self) {
        self.changes.forget_recent();
        self.event_outbox.copy_recent(&mut Vec::new());
        self.has_resumed = false;
    }

    /// Hands the deferred calls to a new epoch.
    pub(crate) fn take_deferred(&mut self) -> Vec<Admitted> {
        self.has_resumed |= !self.deferred.is_empty();
        std::mem::take(&mut self.deferred)
    }

    pub(crate) fn redo(&mut self, parts: &[&[u8]]) {
        let (mut rows, mut replies, mut deferred) = (Vec::new(), Vec::new(), None);
        let mut entries = Vec::new();
        for (key, value) in parts.iter().flat_map(|part| read_changes(part)) {
            if let [ENTRY, map @ ..] = key.prefix {
                let map = EntryKey::parse(map).expect("a key from an engine");
                entries.push((EntryKey { key: key.rest, ..map }, value));
                continue;
            }
            match (key.rest, value) {
                ([ENTITY, key @ ..], small) => rows.push((self.entities.key(key), None, small)),
                ([FIELD, rest @ ..], large) => {
                    let (key, field) =
                        split_field_key(&self.entities.secret, rest).expect("a key from an engine");
                    rows.push((key, Some(field), large));
                }
                ([ENTRY, rest @ ..], value) => {
                    entries.push((EntryKey::parse(rest).expect("a key from an engine"), value));
                }
                ([REPLY | EXPIRING, id @ ..], Some(reply)) => {
                    replies.push((self.hash_id(id), id, reply))
                }
                ([DEFERRED], calls) => deferred = calls,
                ([OUTBOX, key @ ..], chunk) => {
                    self.event_outbox.restore(key, chunk).expect("a key from an engine")
                }
                // Writing the value records its ID again.
                ([VALUE_ID, ..], _) => {}
                _ => unreachable!("an epoch writes nothing else"),
            }
        }
        if let Some(calls) = deferred {
            self.deferred = postcard::from_bytes(calls).expect("bytes from an engine");
        }
        for batch in rows.chunks(TUNING.state.prefetch_batch) {
            entities::warm(batch.iter().map(|(key, ..)| (&self.entities, key.hash())), true);
            batch.iter().for_each(|(key, field, value)| self.rewrite(key, *field, *value));
        }
        self.redo_entries(entries);
        for batch in replies.chunks(TUNING.state.prefetch_batch) {
            ids::warm(batch.iter().map(|(hash, ..)| (&self.ids, shorten(*hash))));
            batch.iter().for_each(|(hash, id, reply)| self.record_reply(*hash, id, reply));
        }
    }

    /// Replaces one large field, or else all the small ones.
    fn rewrite(&mut self, key: &EntityKey, large: Option<FieldId>, value: Option<&[u8]>) {
        let old = self.read(key);
        let mut new = old.clone();
        match large {
            Some(field) => new.set_large(field, value.map(|value| Large::new(value.into()))),
            None => new.small = SmallVec::from_slice(value.unwrap_or_default()),
        }
        self.write(key, &old, &new);
    }
}

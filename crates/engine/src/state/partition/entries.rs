//! A partition's form in a snapshot, which is a map from bytes to bytes.

use super::Partition;
use super::maps::EntryKey;
use super::well_formed::is_well_formed;
use crate::model::key::EntityKey;
use crate::model::kind::{
    DEFERRED, ENTITY, ENTRY, EXPIRING, EXPIRING_MARKS, FIELD, MARKS, OUTBOX, REPLY, VALUE_ID,
};
use crate::model::large::{Large, ValueId};
use crate::model::row::Row;
use crate::{Absent, Changes, FieldId, Malformed, Secret};

impl Partition {
    /// Takes one live entry of a snapshot. Each key comes once, in ascending order. Large values
    /// may be left out, and are then [absent](crate::Absent).
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        if !is_well_formed(key, value) {
            return Err(Malformed("snapshot entry"));
        } else if let [ENTITY, key @ ..] = key {
            self.entities.load(key, value);
            return Ok(());
        } else if let [ENTRY, rest @ ..] = key {
            self.restore_entry(EntryKey::check(rest, Some(value))?, value);
            return Ok(());
        }
        self.entities.index_loaded();
        let secret = self.entities.secret;
        match key {
            [FIELD, rest @ ..] => {
                let (key, field) = split_field_key(&secret, rest)?;
                let mut row = self.entities.read(&key);
                row.set_large(field, Some(Large::new(value.into())));
                self.entities.write(&key, &row);
            }
            [VALUE_ID, rest @ ..] => {
                let (key, field) = split_field_key(&secret, rest)?;
                let mut row = self.entities.read(&key);
                if row.large(field).is_none() {
                    row.set_large(field, Some(Large::in_store(ValueId::decode(value)?)));
                    self.entities.write(&key, &row);
                }
            }
            [DEFERRED] => {
                self.deferred =
                    postcard::from_bytes(value).map_err(|_| Malformed("snapshot entry"))?;
            }
            [OUTBOX, key @ ..] => self.event_outbox.restore(key, Some(value))?,
            [REPLY | EXPIRING, id @ ..] => self.record_reply(self.hash_id(id), id, value),
            [MARKS | EXPIRING_MARKS, ..] => self.restore_marks(key, value)?,
            // A load that has every reply needs no spare IDs.
            [crate::kind::SPARE_IDS, _] => {}
            _ => return Err(Malformed("snapshot key")),
        }
        Ok(())
    }

    /// The large values that are not in memory, for tests. It reads every row.
    pub fn absent_values(&self) -> impl Iterator<Item = Absent> {
        self.rows().flat_map(|(key, row)| {
            let fields = row.large_fields().iter();
            Vec::from_iter(fields.filter_map(|(field, large)| {
                large.absent(self.id, || field_key(FIELD, &key, *field))
            }))
        })
    }

    /// Notes the large values that a write changes, for the epoch, the next checkpoint and a rollback.
    pub(super) fn log_values(&mut self, key: &EntityKey, old: &Row, new: &Row) {
        let undo = self.undo.back_mut().expect("an installed partition");
        let mut keep_old = |field| {
            let kept = undo.values.entry(field_key(FIELD, key, field));
            if let Some(savepoint) = self.savepoints.back_mut() {
                savepoint.values.push((kept.key().clone(), old.large(field).cloned()));
            }
            kept.or_insert_with(|| old.large(field).cloned());
        };
        // A value may be written again unchanged. Its new cell is then no change, but is undone.
        for (field, large) in new.large_fields() {
            if !old.large(*field).is_some_and(|old| old.shares_cell(large)) {
                keep_old(*field);
                undo.written.push(large.note_written(&self.unsaved_values));
            }
        }
        for (field, large) in new.large_changes(old) {
            keep_old(field);
            self.recent_values.push(field_key(FIELD, key, field));
            self.changes.set_large(key, field, large);
        }
    }
}

impl Changes {
    pub(super) fn set_large(&mut self, key: &EntityKey, field: FieldId, large: Option<&Large>) {
        let value = large.map(|large| large.value().expect("the store does not have it yet"));
        self.share(field_key(FIELD, key, field), value);
        let key = field_key(VALUE_ID, key, field);
        match large {
            Some(large) => self.put(&key, &large.value_id().encode()),
            None => self.delete(&key),
        }
    }
}

pub(crate) fn field_key(kind: u8, key: &EntityKey, field: FieldId) -> Vec<u8> {
    [&[kind], key.bytes(), &field.0.to_le_bytes()].concat()
}

/// Takes apart what follows the kind in a [`field_key`].
pub(crate) fn split_field_key(
    secret: &Secret,
    rest: &[u8],
) -> Result<(EntityKey, FieldId), Malformed> {
    let (key, field) = rest.split_last_chunk().ok_or(Malformed("snapshot key"))?;
    Ok((EntityKey::from_bytes(secret, key), FieldId(u32::from_le_bytes(*field))))
}

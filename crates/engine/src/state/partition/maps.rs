//! The entries of sorted maps, as they are checkpointed, loaded, redone and undone.
//!
//! All four go by entry, and name it by its key in a snapshot. That key begins with the entity's key and
//! its length, so the entries of one map are together and in order.

use itertools::Itertools;
use serde_bytes::Bytes;

use super::Partition;
use crate::model::encoding::append;
use crate::model::key::EntityKey;
use crate::model::kind::ENTRY;
use crate::model::map::{CLEARED_VALUE_BYTES, COPIED_VALUE_BYTES, Change};
use crate::model::row::Row;
use crate::model::timer::{TIMERS, Timer};
use crate::state::timer_index::TimerIndex;
use crate::{FieldId, Malformed};

/// An entry's key in a snapshot, taken apart.
#[derive(Clone, Copy)]
pub(crate) struct EntryKey<'a> {
    pub(crate) entity: &'a [u8],
    pub(crate) field: FieldId,
    pub(crate) key: &'a [u8],
}

/// An entry, with a value to give it.
pub(super) type EntryWrite<'a> = (EntryKey<'a>, Option<&'a [u8]>);

impl<'a> EntryKey<'a> {
    /// Takes what follows the kind.
    pub(crate) fn parse(rest: &'a [u8]) -> Result<Self, Malformed> {
        let ((entity, field), key) =
            postcard::take_from_bytes(rest).map_err(|_| Malformed("snapshot key"))?;
        Ok(Self { entity, field: FieldId(u32::from_be_bytes(field)), key })
    }

    /// Takes a map as the stream names it.
    pub(crate) fn in_map(map: &'a [u8], key: &'a [u8]) -> Self {
        Self { key, ..Self::parse(&map[1..]).expect("a map from an engine") }
    }

    /// Parses an entry from the store, and checks its value if the engine will decode that.
    pub(super) fn check(rest: &'a [u8], value: Option<&[u8]>) -> Result<Self, Malformed> {
        let entry = Self::parse(rest)?;
        let timer = value.filter(|_| entry.field == TIMERS);
        let is_valid = timer.is_none_or(|stored| Timer::is_valid(entry.entity, entry.key, stored));
        is_valid.then_some(entry).ok_or(Malformed("snapshot entry"))
    }

    /// Appends what follows the kind.
    pub(super) fn write(self, out: &mut Vec<u8>) {
        append(out, &(Bytes::new(self.entity), self.field.0.to_be_bytes()));
        out.extend_from_slice(self.key);
    }
}

/// Sees every change to an entry: of an epoch, a redo, a rollback, a load or a later checkpoint.
fn note_entry(timers: &mut TimerIndex, entity: &EntityKey, field: FieldId, change: Change) {
    if field == TIMERS {
        timers.note(entity, change);
    }
}

impl Partition {
    /// Notes the entries that a write changes, in the stream and for a rollback.
    pub(super) fn log_entries(&mut self, entity: &EntityKey, old: &Row, new: &Row) {
        let mut stored = Vec::new();
        for (field, changes) in &new.entry_changes(old).chunk_by(|(field, _)| *field) {
            stored.clear();
            stored.push(ENTRY);
            EntryKey { entity: entity.bytes(), field, key: &[] }.write(&mut stored);
            let mut push_entry = self.stretch.push_map(&stored);
            let is_cleared = 2 * new.maps().len(field) < old.maps().len(field);
            let copied_bytes = if is_cleared { CLEARED_VALUE_BYTES } else { COPIED_VALUE_BYTES };
            for (_, change) in changes {
                push_entry(change.key, change.new);
                let undo = self.undo.back_mut().expect("an installed partition");
                let is_shared = change.old.is_some_and(|old| old.len() > copied_bytes);
                if is_shared {
                    let shared = old.maps().tree(field).and_then(|tree| tree.share(change.key));
                    let shared = shared.expect("it had a value");
                    undo.shared_bytes += size_of_val(&shared)
                        + if is_cleared { shared.value().len() } else { shared.held_bytes() };
                    undo.shared.push(shared);
                }
                let copied = change.old.filter(|_| !is_shared).map(Bytes::new);
                append(&mut undo.entries, &(copied, is_shared));
                note_entry(&mut self.timers, entity, field, change);
            }
        }
    }

    /// Takes one live entry of a snapshot.
    pub(super) fn restore_entry(
        &mut self,
        EntryKey { entity, field, key }: EntryKey,
        value: &[u8],
    ) {
        let entity = self.entities.key(entity);
        self.entities.load_entry(&entity, field, (key, value));
        note_entry(&mut self.timers, &entity, field, Change { key, old: None, new: Some(value) });
    }

    /// Makes these writes in order, as an epoch would.
    pub(super) fn redo_entries<'a>(&mut self, writes: impl IntoIterator<Item = EntryWrite<'a>>) {
        self.edit_entries(writes, Self::write);
    }

    /// The same, but neither a checkpoint nor a rollback learns of them.
    pub(super) fn set_entries<'a>(&mut self, writes: impl IntoIterator<Item = EntryWrite<'a>>) {
        self.edit_entries(writes, |partition, entity, old, new| {
            partition.entities.write(entity, new);
            for (field, change) in new.entry_changes(old) {
                note_entry(&mut partition.timers, entity, field, change);
            }
        });
    }

    fn edit_entries<'a>(
        &mut self,
        writes: impl IntoIterator<Item = EntryWrite<'a>>,
        write: impl Fn(&mut Self, &EntityKey, &Row, &Row),
    ) {
        for (entity, writes) in &writes.into_iter().chunk_by(|(entry, _)| entry.entity) {
            let entity = self.entities.key(entity);
            let old = self.read(&entity);
            let mut new = old.clone();
            new.edit_maps(|maps| writes.for_each(|(it, value)| maps.put(it.field, it.key, value)));
            write(self, &entity, &old, &new);
        }
    }
}

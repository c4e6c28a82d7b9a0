//! A partition's part of an epoch's [writes](crate::Writes): taking it, and applying it elsewhere.
//!
//! Applied writes join the partition's own stream, so a rollback can take them back and the next
//! checkpoint has them.

use std::time::Duration;

use super::Partition;
use super::entries::split_field_key;
use super::maps::EntryKey;
use crate::model::encoding::append;
use crate::model::key::EntityKey;
use crate::model::large::Large;
use crate::model::row::Row;
use crate::state::admitted::Admitted;
use crate::state::stream::{Part, Record, read_part};
use crate::state::{entities, marks, patch};
use crate::tuning::TUNING;

impl Partition {
    /// What has been written since the last call, redo, checkpoint or rollback, if anything.
    pub(in crate::state) fn take_part(&mut self) -> Option<Part<'_, impl Iterator<Item = &[u8]>>> {
        let mut passing = self.event_outbox.take_recent();
        for key in std::mem::take(&mut self.recent_values) {
            append(&mut passing, &Record::Large(&key, self.changes.shared[&key].as_deref()));
        }
        if std::mem::take(&mut self.has_resumed) || !self.deferred.is_empty() {
            append(&mut passing, &Record::Deferred(&self.encode_deferred()));
        }
        let (kept, (reply_bytes, replies)) =
            (self.stretch.take_recent(), self.replies.take_recent());
        let has_any = reply_bytes + kept.len() + passing.len() > 0;
        has_any.then_some(Part { partition: self.id, replies, reply_bytes, kept, passing })
    }

    /// Leaves what has been written so far out of the next part.
    pub(crate) fn forget_recent_changes(&mut self) {
        (self.recent_values, self.has_resumed) = Default::default();
        _ = (
            self.event_outbox.take_recent(),
            self.stretch.take_recent(),
            self.replies.take_recent(),
        );
    }

    /// Hands the deferred calls to a new epoch.
    pub(crate) fn take_deferred(&mut self) -> Vec<Admitted> {
        self.has_resumed |= !self.deferred.is_empty();
        std::mem::take(&mut self.deferred)
    }

    /// Applies the parts of consecutive epochs. The partition must be as it was before the first.
    pub(crate) fn redo(&mut self, parts: &[&[u8]]) {
        let (mut rows, mut entries, mut replies) = (Vec::new(), Vec::new(), Vec::new());
        let (mut map, mut deferred, mut marks) = (&[][..], None, Vec::new());
        for (answered, records) in parts.iter().map(|part| read_part(part)) {
            replies.extend(answered.map(|(id, reply)| (self.hash_id(id), id, reply)));
            for record in records {
                match record {
                    Record::Row(key, patch) => rows.push((key, patch)),
                    Record::Map(named) => map = named,
                    Record::Entry(key, value) => entries.push((EntryKey::in_map(map, key), value)),
                    Record::Large(key, value) => self.redo_large(key, value),
                    Record::Events(key, chunk) => {
                        self.event_outbox.restore(&key[1..], Some(chunk)).expect("an engine's key");
                    }
                    Record::Deferred(calls) => deferred = Some(calls),
                    Record::Seen(_) => {}
                    Record::Mark(mark) => marks.push(mark),
                    Record::Unmarked(unmarked) => self.record_unmarked(unmarked),
                }
            }
        }
        if let Some(calls) = deferred {
            self.deferred = postcard::from_bytes(calls).expect("bytes from an engine");
        }
        // A standby has only a few of each, so the replies' memory is fetched while the rows are written.
        let (first, later) = replies.split_at(replies.len().min(TUNING.state.prefetch_batch));
        first.iter().for_each(|(hash, ..)| self.prefetch_reply(*hash));
        self.stretch.prefetch_end();
        self.redo_rows(&rows);
        self.redo_entries(entries);
        for some in marks.chunks(TUNING.state.prefetch_batch) {
            marks::warm(some.iter().map(|mark| (&self.marks, *mark)));
            some.iter().for_each(|mark| assert!(self.add_mark(*mark), "a mark was written twice"));
        }
        for (at, (hash, id, reply)) in replies.iter().enumerate() {
            later.get(at).inspect(|(hash, ..)| self.prefetch_reply(*hash));
            self.record_reply(*hash, id, reply);
        }
        self.forget_recent_changes();
    }

    /// Has the disk begin to fetch the rows that [`redo`](Self::redo) will need for this part.
    pub(super) fn prefetch_part(&self, part: &[u8]) {
        self.rows_to_fetch(part).for_each(|hash| self.entities.prefetch_spilled(hash));
    }

    /// Fetches those that the disk has at hand, and returns whether that is all of them.
    pub(super) fn fetch_part(&self, part: &[u8]) -> bool {
        self.rows_to_fetch(part).all(|hash| self.entities.fetch(hash, &mut Duration::default()))
    }

    fn rows_to_fetch(&self, part: &[u8]) -> impl Iterator<Item = u64> {
        let records = (self.spilled_bytes() > 0 && !part.is_empty()).then(|| read_part(part).1);
        records.into_iter().flatten().filter_map(|record| match record {
            Record::Row(key, _) => Some(self.entities.key(key).hash()),
            _ => None,
        })
    }

    fn redo_large(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (key, field) =
            split_field_key(&self.entities.secret, &key[1..]).expect("a field's key");
        let old = self.read(&key);
        let mut new = old.clone();
        new.set_large(field, value.map(|value| Large::new(value.into())));
        self.write(&key, &old, &new);
    }

    /// Takes keys with their patches. All rows pass through the same buffers.
    fn redo_rows(&mut self, rows: &[(&[u8], &[u8])]) {
        let (mut keys, mut old, mut new): (Vec<EntityKey>, Row, Row) = Default::default();
        for batch in rows.chunks(TUNING.state.prefetch_batch) {
            keys.clear();
            keys.extend(batch.iter().map(|(key, _)| self.entities.key(key)));
            entities::warm(keys.iter().map(|key| (&self.entities, key.hash())), true);
            for (key, (_, patch)) in keys.iter().zip(batch) {
                self.entities.read_into(key, &mut old);
                new.small.clear();
                patch::apply(&old.small, patch, |bytes| new.small.extend_from_slice(bytes));
                new.large = old.large.take();
                self.stretch.push_row(key.bytes(), &old.small, patch);
                self.entities.write(key, &new);
            }
        }
    }
}

//! A whole partition as bytes, from which another worker makes a [`Standby`].
//!
//! An *image* begins with the entries of a snapshot. After them comes what a snapshot leaves out: the replies and
//! large values that the store may lack, and the before-images that lead back to the announced checkpoint. So
//! the new standby knows exactly what the store lacks, however old that checkpoint is. An owner's image also has
//! its savepoints, with which the reader takes back the epochs that are not accepted.
//!
//! An image is never stored, so its format needs no versions. Every structure is taken apart field by field, so that
//! a new field cannot be forgotten here.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::rewind::{Place, Savepoint};
use super::undo::Undo;
use super::{EntryKey, Partition, Standby, Unmarked, field_key, split_field_key};
use crate::model::encoding::{append, append_bytes, read_all};
use crate::model::kind::{ENTITY, ENTRY, EXPIRING_MARKS, FIELD, MARKS};
use crate::model::large::{Cell, Large, ValueId};
use crate::model::map::SharedValue;
use crate::state::admitted::Admitted;
use crate::state::event_outbox::{EventOutbox, decode_chunks, encode_chunks};
use crate::state::marks;
use crate::state::stream::Stretch;
use crate::{Epoch, Malformed};

/// What follows the entries.
#[derive(Serialize, Deserialize)]
struct Rest {
    /// The large fields, by their keys in a snapshot.
    values: Vec<(ByteBuf, Value)>,
    ids: ByteBuf,
    expiring: ByteBuf,
    /// Those since the oldest checkpoint. A place among them is given as the number that follow it.
    replies: ByteBuf,
    unmarked: Option<Unmarked>,
    deferred: Vec<Admitted>,
    events: ByteBuf,
    stretch: Stretch,
    undo: Vec<UndoImage>,
    savepoints: Vec<SavepointImage>,
}

#[derive(Serialize, Deserialize)]
enum Value {
    Stored(ValueId),
    /// Its place among the written values of all checkpoints.
    Written(usize),
}

type OldValues = Vec<(ByteBuf, Option<Value>)>;

#[derive(Serialize, Deserialize)]
struct UndoImage {
    epoch: Epoch,
    time: u64,
    stretch: Stretch,
    values: OldValues,
    entries: ByteBuf,
    shared: Vec<ByteBuf>,
    shared_bytes: usize,
    written: Vec<ByteBuf>,
    later_replies: usize,
    deferred: Vec<Admitted>,
    events: ByteBuf,
}

#[derive(Serialize, Deserialize)]
struct SavepointImage {
    epoch: Epoch,
    place: Place,
    later_replies: usize,
    deferred: ByteBuf,
    values: OldValues,
    published: ByteBuf,
}

/// The large values that no announced checkpoint has, by their cells.
#[derive(Default)]
struct Written(BTreeMap<*const Cell, usize>, Vec<Arc<Cell>>);

impl Written {
    fn name(&self, large: &Large) -> Value {
        let place = large.cell().and_then(|cell| self.0.get(&Arc::as_ptr(cell)));
        place.map_or_else(|| Value::Stored(large.value_id()), |place| Value::Written(*place))
    }

    fn name_all<'a>(
        &self,
        values: impl Iterator<Item = (&'a Vec<u8>, &'a Option<Large>)>,
    ) -> OldValues {
        values
            .map(|(key, old)| (key.clone().into(), old.as_ref().map(|it| self.name(it))))
            .collect()
    }

    /// Returns the bytes of those that are still in use.
    fn add(&mut self, undo: &Undo) -> Vec<ByteBuf> {
        let cells = undo.written.iter().filter_map(|cell| cell.upgrade());
        let values = cells.filter_map(|cell| {
            let value = cell.value()?;
            self.0.insert(Arc::as_ptr(&cell), self.1.len());
            self.1.push(cell);
            Some(value.to_vec().into())
        });
        values.collect()
    }
}

impl Partition {
    /// About the size of its [image](Self::image).
    pub fn image_bytes(&self) -> usize {
        let hashes = self.ids.len() * 5 + self.expiring.len() * 8 + self.marks.bytes();
        let values = self.entities.large_total().count * size_of::<ValueId>();
        self.live_bytes() - self.value_bytes() + values + hashes + self.unsaved_bytes()
    }

    /// It reads every row, and gives up as soon as `is_wanted` says so. There is none of a partition that lacks
    /// some IDs, since the store may have them again.
    pub fn image(&self, is_wanted: impl Fn() -> bool) -> Option<Vec<u8>> {
        let Self {
            id: _,
            entities: _,
            // These follow from the rest.
            timers: _,
            unsaved_values: _,
            changes: _,
            // These matter only for the epoch that is running.
            has_resumed: _,
            recent_values: _,
            patch: _,
            replies,
            ids,
            expiring,
            lacks_ids: false,
            lacks_ids_through: None,
            marks: _,
            unmarked,
            deferred,
            event_outbox,
            stretch,
            undo,
            savepoints,
        } = self
        else {
            return None;
        };
        let mut written = Written::default();
        let written_values = Vec::from_iter(undo.iter().map(|undo| written.add(undo)));
        let mut image = Vec::with_capacity(self.image_bytes() * 9 / 8);
        let values = self.write_entries(&mut image, &written, is_wanted)?;
        let undo = undo.iter().zip(written_values);
        let rest = Rest {
            values,
            ids: Vec::from_iter(ids.hashes()).into_flattened().into(),
            expiring: Vec::from_iter(expiring.all_hashes()).into_flattened().into(),
            replies: Vec::from_iter(replies.encoded_after(self.stored_replies())).concat().into(),
            unmarked: *unmarked,
            deferred: deferred.clone(),
            events: event_outbox.encode().into(),
            stretch: stretch.clone(),
            undo: undo.map(|(undo, values)| self.undo_image(undo, values, &written)).collect(),
            savepoints: savepoints.iter().map(|it| self.savepoint_image(it, &written)).collect(),
        };
        append(&mut image, &rest);
        Some(image)
    }

    /// An empty key ends them. Returns the large fields.
    fn write_entries(
        &self,
        image: &mut Vec<u8>,
        written: &Written,
        is_wanted: impl Fn() -> bool,
    ) -> Option<Vec<(ByteBuf, Value)>> {
        let mut put = |key: &[u8], value: &[u8]| {
            append_bytes(image, key);
            append_bytes(image, value);
        };
        let (mut key, mut values, mut with_maps) = (Vec::new(), Vec::new(), Vec::new());
        for (entity, row) in self.rows() {
            is_wanted().then_some(())?;
            if !row.small.is_empty() {
                key.clear();
                key.push(ENTITY);
                key.extend_from_slice(entity.bytes());
                put(&key, &row.small);
            }
            for (field, large) in row.large_fields() {
                values.push((field_key(FIELD, &entity, *field).into(), written.name(large)));
            }
            if !row.maps().is_empty() {
                with_maps.push((entity, row));
            }
        }
        for (entity, row) in with_maps {
            for (field, tree) in row.maps().trees() {
                tree.ascend(&[], |name: &[u8], value: &[u8]| {
                    key.clear();
                    key.push(ENTRY);
                    EntryKey { entity: entity.bytes(), field, key: name }.write(&mut key);
                    put(&key, value);
                    is_wanted()
                });
            }
        }
        for kind in [MARKS, EXPIRING_MARKS] {
            let mut next = 0;
            while let list @ [_, ..] = &self.marks.list_from(kind, &mut next)[..] {
                is_wanted().then_some(())?;
                marks::write_lists(list.iter().copied(), &mut put);
            }
        }
        put(&[], &[]);
        is_wanted().then_some(values)
    }

    fn undo_image(&self, undo: &Undo, values: Vec<ByteBuf>, written: &Written) -> UndoImage {
        let Undo {
            epoch,
            time,
            stretch,
            values: old_values,
            entries,
            shared,
            shared_bytes,
            written: _,
            taken_bytes: _,
            replies,
            deferred,
            event_outbox,
        } = undo;
        UndoImage {
            epoch: *epoch,
            time: *time,
            stretch: Stretch::clone(stretch),
            values: written.name_all(old_values.iter()),
            entries: entries.clone().into(),
            shared: shared.iter().map(|it| it.value().to_vec().into()).collect(),
            shared_bytes: *shared_bytes,
            written: values,
            later_replies: self.replies.count_after(*replies),
            deferred: deferred.clone(),
            events: event_outbox.encode().into(),
        }
    }

    fn savepoint_image(&self, savepoint: &Savepoint, written: &Written) -> SavepointImage {
        let Savepoint { epoch, place, replies, deferred, values, published } = savepoint;
        SavepointImage {
            epoch: *epoch,
            place: *place,
            later_replies: self.replies.count_after(*replies),
            deferred: deferred.clone().into(),
            values: written.name_all(values.iter().map(|(key, old)| (key, old))),
            published: encode_chunks(published.iter().map(|(id, it)| (id, it))).into(),
        }
    }

    fn take_rest(&mut self, rest: Rest, partitions: usize) -> Result<(), Malformed> {
        let Rest {
            values,
            ids,
            expiring,
            replies,
            unmarked,
            deferred,
            events,
            stretch,
            undo,
            savepoints,
        } = rest;
        self.restore_old_ids(&[ids.as_chunks().0], partitions);
        self.restore_expiring_ids(&[expiring.as_chunks().0]);
        self.begin(partitions, 0);

        let mut places = vec![self.replies.end()];
        for (id, reply) in read_all::<(&[u8], &[u8])>(&replies) {
            self.replies.insert(self.hash_id(id), id, reply);
            places.push(self.replies.end());
        }
        places.reverse();

        let written = undo.iter().flat_map(|it| &it.written);
        let written = Vec::from_iter(written.map(|value| Large::new(value[..].into())));
        let large = |value| match value {
            Value::Stored(id) => Large::in_store(id),
            Value::Written(place) => written[place].clone(),
        };
        let old = |all: OldValues| all.into_iter().map(|(key, it)| (key.into_vec(), it.map(large)));
        for (key, value) in values {
            let (entity, field) = split_field_key(&self.entities.secret, &key[1..])?;
            let mut row = self.read(&entity);
            row.set_large(field, Some(large(value)));
            self.entities.write(&entity, &row);
        }

        let mut unsaved = written.iter().map(|it| it.note_written(&self.unsaved_values));
        let undo = undo.into_iter().map(|it| Undo {
            epoch: it.epoch,
            time: it.time,
            stretch: Arc::new(it.stretch),
            values: old(it.values).collect(),
            entries: it.entries.into_vec(),
            shared: it.shared.iter().map(|value| SharedValue::of(value)).collect(),
            shared_bytes: it.shared_bytes,
            written: unsaved.by_ref().take(it.written.len()).collect(),
            taken_bytes: 0,
            replies: places[it.later_replies],
            deferred: it.deferred,
            event_outbox: EventOutbox::decode(&it.events),
        });
        self.undo = undo.collect();
        let savepoints = savepoints.into_iter().map(|it| Savepoint {
            epoch: it.epoch,
            place: it.place,
            replies: places[it.later_replies],
            deferred: it.deferred.into_vec(),
            values: old(it.values).collect(),
            published: decode_chunks(&it.published),
        });
        self.savepoints = savepoints.collect();
        (self.unmarked, self.deferred, self.stretch) = (unmarked, deferred, stretch);
        self.event_outbox = EventOutbox::decode(&events);
        Ok(())
    }
}

impl Standby {
    /// Fills an empty partition from an [image](Partition::image) that has passed a checksum, in a cluster with so
    /// many `partitions`.
    /// `epoch` is that of the standby which made it, or an accepted one that its owner had run.
    pub fn from_image(
        mut partition: Partition,
        partitions: usize,
        mut image: &[u8],
        epoch: Epoch,
    ) -> Result<Self, Malformed> {
        let malformed = |_| Malformed("image of a partition");
        loop {
            let (key, value): (&Bytes, &Bytes);
            ((key, value), image) = postcard::take_from_bytes(image).map_err(malformed)?;
            if key.is_empty() {
                break;
            }
            partition.restore(key, value)?;
        }
        partition.take_rest(postcard::from_bytes(image).map_err(malformed)?, partitions)?;
        if !partition.savepoints.is_empty() {
            return Ok(Self::from_owned(partition, epoch));
        }
        partition.forget_recent_changes();
        partition.list_changed_values();
        Ok(Self { partition })
    }
}

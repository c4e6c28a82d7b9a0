//! Saves from memory what the store has lost.
//!
//! One kind of a partition's entries may fill most of a worker's memory, and that worker now has the
//! only copy. So it is saved in *pieces* of a fixed size, one with each checkpoint, as ordinary writes.
//! Calls may run in between, since their writes are saved too. After the last piece every live entry
//! has been written since the first, and the snapshot drops what is older.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::{EntryKey, Partition, field_key};
use crate::model::expiry;
use crate::model::key::EntityKey;
use crate::model::kind::{
    DEFERRED, ENTITY, ENTRY, EXPIRING, EXPIRING_MARKS, FIELD, MARKS, OUTBOX, REPLY, SPARE_IDS,
    VALUE_ID,
};
use crate::model::row::Row;
use crate::{Changes, FieldId, PartitionId};

/// About the memory that an entry or a row takes while it is sorted, beside its own bytes.
const SORTING_BYTES: usize = 64;

/// The partitions and [kinds](crate::kind) that one worker has yet to save again. A rollback undoes
/// pieces, so it must be dropped then.
#[derive(Default)]
pub struct SavingAgain {
    waiting: BTreeSet<(PartitionId, u8)>,
    begun: Option<Progress>,
}

struct Progress {
    partition: PartitionId,
    kind: u8,
    /// The entity, the field and the key in its map at which the next piece begins.
    next: (Vec<u8>, FieldId, Vec<u8>),
    /// The place among the marks at which it begins.
    next_marks: u64,
    /// Memory may lack large values and old replies. The older entries are then still needed.
    is_whole: bool,
}

struct Piece<'a> {
    changes: &'a mut Changes,
    room: &'a mut usize,
}

impl Piece<'_> {
    /// The last entry may be larger than the room, so that each piece has at least one.
    fn takes(&mut self, bytes: usize) -> bool {
        let has_room = *self.room > 0;
        *self.room = self.room.saturating_sub(bytes + SORTING_BYTES);
        has_room
    }
}

impl SavingAgain {
    /// One that has begun is saved once more afterwards, since the new loss may be one of its pieces.
    pub fn add(&mut self, lost: impl IntoIterator<Item = (PartitionId, u8)>) {
        self.waiting.extend(lost);
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.begun.is_none()
    }

    /// Adds about `room` bytes to the checkpoint that was just taken of the `owned` partitions.
    pub(crate) fn save_piece(
        &mut self,
        owned: &mut [(&mut Partition, &mut Changes)],
        mut room: usize,
    ) {
        while room > 0 {
            let is_new = self.begun.is_none();
            let Some(mut progress) = self.begun.take().or_else(|| self.begin()) else { return };
            let found = owned.iter_mut().find(|(held, _)| held.id == progress.partition);
            let Some((held, changes)) = found else { continue };
            changes.begun_kinds.extend(is_new.then_some(progress.kind));
            if !held.save_piece(&mut progress, &mut Piece { changes, room: &mut room }) {
                self.begun = Some(progress);
                return;
            }
            changes.whole_kinds.extend(progress.is_whole.then_some(progress.kind));
            // No checkpoint ends one round of a kind and then begins the next.
            if self.waiting.contains(&(progress.partition, progress.kind)) {
                return;
            }
        }
    }

    fn begin(&mut self) -> Option<Progress> {
        let (partition, kind) = self.waiting.pop_first()?;
        let next = (vec![], FieldId(0), vec![]);
        Some(Progress { partition, kind, next, next_marks: 0, is_whole: true })
    }
}

impl Partition {
    /// Returns whether this was the last piece.
    fn save_piece(&mut self, progress: &mut Progress, piece: &mut Piece) -> bool {
        let before = piece.changes.bytes();
        match progress.kind {
            ENTITY | FIELD | VALUE_ID | ENTRY => return self.save_rows(progress, piece),
            MARKS | EXPIRING_MARKS => return self.save_marks(progress, piece),
            // The other kinds take a small and bounded part of the memory.
            OUTBOX => self.event_outbox.checkpoint(&Default::default(), piece.changes),
            REPLY | EXPIRING => progress.is_whole = self.save_replies(progress.kind, piece.changes),
            SPARE_IDS => {
                [REPLY, EXPIRING].into_iter().for_each(|it| self.save_ids(it, piece.changes))
            }
            // Every checkpoint has all of them.
            DEFERRED => {}
            _ => progress.is_whole = false,
        }
        *piece.room = piece.room.saturating_sub(piece.changes.bytes().saturating_sub(before));
        true
    }

    fn save_rows(&self, progress: &mut Progress, piece: &mut Piece) -> bool {
        let has_kind = |row: &Row| match progress.kind {
            ENTITY => !row.small.is_empty(),
            ENTRY => !row.maps().is_empty(),
            _ => !row.large_fields().is_empty(),
        };
        // So many rows never fit. If all are saved, there were no more.
        let too_many = piece.room.div_ceil(SORTING_BYTES) + 1;
        self.rows()
            .filter(|(key, row)| has_kind(row) && *key.bytes() >= *progress.next.0)
            .k_smallest_by(too_many, |(a, _), (b, _)| a.bytes().cmp(b.bytes()))
            .all(|(entity, row)| {
                if entity.bytes() != progress.next.0 {
                    progress.next = (entity.bytes().to_vec(), FieldId(0), Vec::new());
                }
                save_row(&entity, &row, progress, piece)
            })
    }

    fn save_marks(&self, progress: &mut Progress, piece: &mut Piece) -> bool {
        if let (MARKS, 0, Some(unmarked)) = (progress.kind, progress.next_marks, self.unmarked) {
            piece.changes.put_unmarked(unmarked);
        }
        while *piece.room > 0 {
            let list = self.marks.list_from(progress.kind, &mut progress.next_marks);
            if list.is_empty() {
                return true;
            }
            piece.takes(size_of_val(&list[..]));
            piece.changes.put_marks(list.into_iter());
        }
        false
    }

    /// Returns whether memory has them all. If not, the hashes of their IDs keep the others from
    /// running again.
    fn save_replies(&self, kind: u8, changes: &mut Changes) -> bool {
        let held = || {
            self.replies.iter().filter(|(id, _)| {
                expiry::reply_kind(id) == kind && self.may_have_answered(self.hash_id(id), id)
            })
        };
        let answered = if kind == REPLY { self.ids.len() } else { self.expiring.len() };
        let is_whole = held().count() == answered && self.knows_ids(kind, changes.time);
        held().for_each(|(id, reply)| changes.put_kind(kind, id, reply));
        if !is_whole {
            self.save_ids(kind, changes);
        }
        is_whole
    }

    fn knows_ids(&self, kind: u8, time: u64) -> bool {
        match kind {
            REPLY => !self.lacks_ids,
            _ => self.lacks_ids_through.is_none_or(|second| expiry::has_passed(second, time)),
        }
    }

    fn save_ids(&self, kind: u8, changes: &mut Changes) {
        let mut value = vec![u8::from(self.knows_ids(kind, changes.time))];
        match kind {
            REPLY => value.extend(self.ids.hashes().sorted_unstable().dedup().flatten()),
            _ => value.extend(self.expiring.hashes().flatten()),
        }
        changes.put_kind(SPARE_IDS, &[kind], &value);
    }
}

/// Returns whether the rest of the row fitted.
fn save_row(entity: &EntityKey, row: &Row, progress: &mut Progress, piece: &mut Piece) -> bool {
    let Progress { kind, next: (_, next_field, next_key), is_whole, .. } = progress;
    let (first_field, key_bytes) = (*next_field, entity.bytes().len());
    match *kind {
        ENTITY => {
            let fits = piece.takes(key_bytes + row.small.len());
            if fits {
                piece.changes.put_kind(ENTITY, entity.bytes(), &row.small);
            }
            fits
        }
        ENTRY => row.maps().trees().filter(|it| it.0 >= first_field).all(|(field, tree)| {
            let (mut stored, mut fits) = (vec![ENTRY], true);
            // The map in which the last piece ended may have been emptied since, and then it is gone.
            let first_key = if field == first_field { next_key.clone() } else { Vec::new() };
            tree.ascend(&first_key, |key: &[u8], value: &[u8]| {
                fits = piece.takes(key_bytes + key.len() + value.len());
                if fits {
                    stored.truncate(1);
                    EntryKey { entity: entity.bytes(), field, key }.write(&mut stored);
                    piece.changes.put(&stored, value);
                } else {
                    (*next_field, *next_key) = (field, key.to_vec());
                }
                fits
            });
            fits
        }),
        kind => row.large_fields().iter().filter(|it| it.0 >= first_field).all(|(field, large)| {
            *next_field = *field;
            let value = large.value().filter(|_| kind == FIELD);
            let fits = piece.takes(key_bytes + value.as_ref().map_or(0, |it| it.len()));
            let key = field_key(kind, entity, *field);
            match (kind, value) {
                _ if !fits => {}
                (VALUE_ID, _) => piece.changes.put(&key, &large.value_id().encode()),
                (_, None) => *is_whole = false,
                (_, value) => piece.changes.share(key, value),
            }
            fits
        }),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::Secret;

    fn partition() -> Partition {
        let mut partition = Partition::empty(0, Secret::PUBLIC);
        for number in 0..50_u8 {
            let mut row = Row::default();
            row.set(FieldId(1), &[number]);
            for field in [2, 3] {
                row.set(FieldId(field), &[number; 300]);
                for key in 0..number {
                    row.edit_maps(|maps| maps.put(FieldId(10 * field), &[key], Some(&[number])));
                }
            }
            partition.entities.write(&partition.entities.key(&[number; 6]), &row);
        }
        partition
    }

    /// All that was saved, and the size of the largest piece.
    fn save_all(room: usize) -> (BTreeMap<Vec<u8>, Vec<u8>>, usize) {
        let (mut partition, mut saving) = (partition(), SavingAgain::default());
        let kinds = [ENTITY, FIELD, VALUE_ID, ENTRY];
        saving.add(kinds.map(|kind| (0, kind)).into_iter().chain([(1, ENTITY)]));
        let (mut saved, mut largest, mut begun, mut whole) = (BTreeMap::new(), 0, vec![], vec![]);
        while !saving.is_done() {
            let mut changes = Changes::default();
            saving.save_piece(&mut [(&mut partition, &mut changes)], room);
            begun.extend_from_slice(&changes.begun_kinds);
            for (key, value) in changes.to_vec() {
                assert!(begun.contains(&key[0]) && !whole.contains(&key[0]));
                assert_eq!(saved.insert(key, value.unwrap()), None);
            }
            whole.extend_from_slice(&changes.whole_kinds);
            largest = largest.max(changes.bytes());
        }
        assert_eq!([begun, whole], [kinds; 2]);
        (saved, largest)
    }

    #[test]
    fn a_map_that_is_emptied_between_two_pieces_hides_no_entry_of_the_next() {
        let mut partition = Partition::empty(0, Secret::PUBLIC);
        let (entity, mut row) = (partition.entities.key(&[1; 6]), Row::default());
        for (field, key) in [20, 30].into_iter().cartesian_product(0..9) {
            row.edit_maps(|maps| maps.put(FieldId(field), &[key], Some(&[0])));
        }
        partition.entities.write(&entity, &row);
        let (mut saving, mut rest) = (SavingAgain::default(), Changes::default());
        saving.add([(0, ENTRY)]);
        saving.save_piece(&mut [(&mut partition, &mut Changes::default())], 200);

        for key in 0..9 {
            row.edit_maps(|maps| maps.put(FieldId(20), &[key], None));
        }
        let mut later = Partition::empty(0, Secret::PUBLIC);
        later.entities.write(&entity, &row);
        saving.save_piece(&mut [(&mut later, &mut rest)], 1 << 20);
        assert_eq!((rest.to_vec().len(), &rest.whole_kinds[..]), (9, &[ENTRY][..]));
    }

    #[test]
    fn pieces_of_any_size_hold_every_entry_once() {
        let (all, _) = save_all(1 << 20);
        assert_eq!(all.len(), 50 * 5 + 2 * (0..50).sum::<usize>());
        for room in [1, 200, 3000] {
            let (saved, largest) = save_all(room);
            assert_eq!(saved, all);
            assert!(largest <= room + 320, "a piece of {largest} bytes in a room of {room}");
        }
    }
}

//! A packed page: a few thousand small entities, with an index of four bytes for each slot.
//!
//! A slot is too small for a whole hash, so the index can be rebuilt only from the records. A page
//! is small so that rebuilding it, or closing the gaps between records, causes no long pause.

use super::records::{CHUNK_BYTES, Place, Record, Records};
use crate::Secret;
use crate::model::key::entity_hash;
use crate::model::prefetch::prefetch;
use crate::tuning::TUNING;

/// The highest eight bits of an entity's hash, and its place counted from 1.
#[derive(Clone, Copy, PartialEq)]
struct Slot(u32);

impl Slot {
    const PLACE_BITS: u32 = 24;
    const EMPTY: Self = Self(0);
    /// The slot of a removed record. A search continues past it.
    const VACATED: Self = Self(1 << Self::PLACE_BITS);

    fn new(hash: u64, place: Place) -> Self {
        assert!(place + 1 < 1 << Self::PLACE_BITS, "a page outgrew its index");
        Self(Self::tag(hash) << Self::PLACE_BITS | (place as u32 + 1))
    }

    fn tag(hash: u64) -> u32 {
        (hash >> 56) as u32
    }

    fn place_for(self, hash: u64) -> Option<Place> {
        self.place().filter(|_| self.0 >> Self::PLACE_BITS == Self::tag(hash))
    }

    fn place(self) -> Option<Place> {
        ((self.0 % (1 << Self::PLACE_BITS)) as Place).checked_sub(1)
    }

    fn moved_to(self, place: Place) -> Self {
        Self::new(u64::from(self.0) << 32, place)
    }
}

pub(super) struct PackedPage {
    /// Probed linearly, and at most four fifths taken.
    slots: Box<[Slot]>,
    taken: usize,
    records: Records,
}

impl Default for PackedPage {
    fn default() -> Self {
        Self::new(Records::default(), [])
    }
}

impl PackedPage {
    /// The records' keys are all different, and `hashes` are theirs, in order.
    pub(super) fn new(records: Records, hashes: impl IntoIterator<Item = u64>) -> Self {
        let mut slots: Box<_> =
            vec![Slot::EMPTY; TUNING.state.min_slots + records.count() * 7 / 4].into();
        let mut hashes = hashes.into_iter();
        records.iter().for_each(|(place, _)| {
            let hash = hashes.next().expect("a hash for each record");
            let at = search(&slots, hash, |_| false).expect_err("nothing matches");
            slots[at] = Slot::new(hash, place);
        });
        Self { slots, taken: records.count(), records }
    }

    pub(super) fn has_room(records: &Records) -> bool {
        records.live_bytes() < TUNING.state.max_page_bytes
    }

    pub(super) fn records(&self) -> &Records {
        &self.records
    }

    pub(super) fn into_records(self) -> Records {
        self.records
    }

    pub(super) fn get(&self, hash: u64, key: &[u8]) -> Option<&[u8]> {
        self.find(hash, key).ok().map(|(_, place)| self.records.get(place).small)
    }

    /// Visits every record with this hash, and perhaps some others.
    pub(super) fn visit_hash(&self, hash: u64, mut visit: impl FnMut(Record)) {
        _ = search(&self.slots, hash, |place| {
            visit(self.records.get(place));
            false
        });
    }

    /// Prefetches what [`locate`](Self::locate) reads.
    pub(super) fn prefetch(&self, hash: u64) {
        let home = self.slots.as_ptr().wrapping_add(home(&self.slots, hash));
        prefetch(home);
        prefetch(home.wrapping_add(8));
        self.records.prefetch_chunks();
    }

    /// The memory that the entity with this hash is likely to be in, found without reading it.
    pub(super) fn locate(&self, hash: u64) -> Option<&[u8]> {
        let (_, place) = search(&self.slots, hash, |_| true).ok()?;
        Some(self.records.bytes(place))
    }

    /// Adds or replaces a record. Returns false, having done nothing, if the page is full.
    pub(super) fn put(&mut self, secret: &Secret, hash: u64, record: Record) -> bool {
        let at = match self.find(hash, record.key) {
            Ok((_, place)) if self.records.get(place).len() == record.len() => {
                self.records.small_mut(place).copy_from_slice(record.small);
                return true;
            }
            _ if !Self::has_room(&self.records) => return false,
            Ok((at, place)) => {
                self.records.remove(place);
                at
            }
            Err(at) => {
                self.taken += 1;
                at
            }
        };
        self.slots[at] = Slot::new(hash, self.records.push(record));
        self.tidy(secret);
        true
    }

    pub(super) fn remove(&mut self, secret: &Secret, hash: u64, key: &[u8]) {
        if let Ok((at, place)) = self.find(hash, key) {
            self.slots[at] = Slot::VACATED;
            self.records.remove(place);
            self.tidy(secret);
        }
    }

    /// As [`get`](Self::get), but only if no record follows.
    pub(super) fn last(&self, hash: u64, key: &[u8]) -> Option<&[u8]> {
        let (_, place) = self.find(hash, key).ok()?;
        self.records.is_last(place).then(|| self.records.get(place).small)
    }

    fn find(&self, hash: u64, key: &[u8]) -> Result<(usize, Place), usize> {
        search(&self.slots, hash, |place| self.records.get(place).key == key)
    }

    /// The records keep their slots, so no key is hashed.
    fn close_gaps(&mut self) {
        let moved = self.records.close_gaps();
        for slot in &mut self.slots {
            if let Some(place) = slot.place() {
                *slot = slot.moved_to(moved(place));
            }
        }
    }

    fn tidy(&mut self, secret: &Secret) {
        let allowed = (self.records.live_bytes() / TUNING.state.dead_divisor).max(CHUNK_BYTES);
        let has_gaps = self.records.dead_bytes() > allowed;
        if has_gaps {
            self.close_gaps();
        }
        // An index that removals have left mostly empty is made again too.
        let is_sparse =
            has_gaps && self.slots.len() > TUNING.state.min_slots + 2 * self.records.count();
        if self.taken * 5 <= self.slots.len() * 4 && !is_sparse {
            return;
        }
        let hashes =
            Vec::from_iter(self.records.iter().map(|(_, record)| entity_hash(secret, record.key)));
        *self = Self::new(std::mem::take(&mut self.records), hashes);
    }
}

/// The slot and place of the first record that `is_it`, or else the empty slot where it would go.
#[inline]
fn search(
    slots: &[Slot],
    hash: u64,
    mut is_it: impl FnMut(Place) -> bool,
) -> Result<(usize, Place), usize> {
    let mut at = home(slots, hash);
    while slots[at] != Slot::EMPTY {
        if let Some(place) = slots[at].place_for(hash).filter(|place| is_it(*place)) {
            return Ok((at, place));
        }
        at = if at + 1 == slots.len() { 0 } else { at + 1 };
    }
    Err(at)
}

/// The first slot to probe. It uses hash bits above those that select the page, and below those
/// that select the partition.
fn home(slots: &[Slot], hash: u64) -> usize {
    ((u64::from((hash >> 8) as u32) * slots.len() as u64) >> 32) as usize
}

//! The entities of one partition, in little more memory than their keys and fields take.
//!
//! A small entity is a [record](super::records) in a [packed page](super::packed_page), which its
//! hash selects. That costs about eight bytes, and no allocation. Pages are split one at a time, in
//! turn, as the partition grows (linear hashing). So no write does more than one page's work,
//! however big the partition is. When it shrinks, pages are merged again in the reverse order.
//!
//! An entity that is too big for a record, or has large fields, is kept in the
//! [overflow](super::overflow) table. When memory is short, entities [move to the disk](spilling). No entity is in
//! two places.

mod spilling;

use std::borrow::Cow;
use std::hint::select_unpredictable;

use smallvec::SmallVec;

use self::spilling::Load;
use super::overflow::{LargeTotal, Overflow};
use super::packed_page::PackedPage;
use super::record_form;
use super::records::{Record, Records};
use super::spill::Spilled;
use crate::model::key::{EntityKey, entity_hash};
use crate::model::map::TreeBuilder;
use crate::model::prefetch::{prefetch, prefetch_entry};
use crate::model::row::Row;
use crate::tuning::TUNING;
use crate::{FieldId, Secret};

pub(super) struct Entities {
    pub(super) secret: Secret,
    /// Never empty.
    pages: Vec<PackedPage>,
    packed_bytes: usize,
    overflow: Overflow,
    /// Once any entity has gone to the disk.
    spilled: Option<Box<Spilled>>,
    /// The last page that went there.
    spilled_page: usize,
    load: Option<Box<Load>>,
    /// Loaded entities, which cannot be found by key until [`index_loaded`](Self::index_loaded) is
    /// called.
    unindexed: Records,
    /// The same for the entries so far of the sorted map that is being loaded.
    loading_map: Option<(EntityKey, FieldId, TreeBuilder)>,
}

impl Entities {
    pub(super) fn new(stagger: u32, secret: Secret) -> Self {
        Self {
            secret,
            pages: vec![PackedPage::default()],
            packed_bytes: 0,
            overflow: Overflow::new(stagger),
            spilled: None,
            spilled_page: 0,
            load: None,
            unindexed: Records::default(),
            loading_map: None,
        }
    }

    /// Hashes a stored key.
    pub(super) fn key(&self, bytes: &[u8]) -> EntityKey {
        EntityKey::from_bytes(&self.secret, bytes)
    }

    /// The length of all keys and fields.
    pub(super) fn live_bytes(&self) -> usize {
        self.packed_bytes
            + self.overflow.live_bytes()
            + self.unindexed.live_bytes()
            + self.spilled_bytes()
    }

    pub(super) fn large_total(&self) -> LargeTotal {
        self.overflow.large
    }

    pub(super) fn read(&self, key: &EntityKey) -> Row {
        match self.page(key.hash()).get(key.hash(), key.bytes()) {
            Some(fields) => record_form::decode(fields),
            None => self.overflow.read(key).or_else(|| self.read_spilled(key)).unwrap_or_default(),
        }
    }

    /// The same, into a row whose memory is used again.
    pub(super) fn read_into(&self, key: &EntityKey, row: &mut Row) {
        let small;
        (small, row.large) = match self.page(key.hash()).get(key.hash(), key.bytes()) {
            Some(fields) if record_form::has_entries(fields) => {
                return *row = record_form::decode(fields);
            }
            Some(small) => (small, None),
            None => match self.overflow.fields(key) {
                Some(fields) => fields,
                None => match self.read_spilled(key) {
                    Some(found) => return *row = found,
                    None => Default::default(),
                },
            },
        };
        row.small.clear();
        row.small.extend_from_slice(small);
    }

    /// The entities with this hash, in order of key. There are almost never two.
    pub(super) fn with_hash(&self, hash: u64) -> SmallVec<[(EntityKey, Row); 1]> {
        let mut found = SmallVec::<[_; 1]>::new();
        let mut add = |record: Record| found.push(self.decode(record));
        self.page(hash).visit_hash(hash, &mut add);
        self.spilled.iter().for_each(|spilled| spilled.visit_hash(hash, &mut add));
        self.overflow.visit_hash(hash, |key, row| found.push((self.key(key), row)));
        found.retain(|(key, _)| key.hash() == hash);
        found.sort_unstable_by(|a, b| a.0.bytes().cmp(b.0.bytes()));
        found
    }

    pub(super) fn write(&mut self, key: &EntityKey, row: &Row) {
        if self.spilled.is_some() {
            self.bring_back(key);
        }
        self.write_in_memory(key, row);
    }

    /// The disk must not have this entity.
    fn write_in_memory(&mut self, key: &EntityKey, row: &Row) {
        let (hash, at) = (key.hash(), page_for(key.hash(), self.pages.len()));
        let page = &mut self.pages[at];
        self.packed_bytes -= page.records().live_bytes();
        let fields = record_form::encode(row);
        let record = fields.as_deref().and_then(|fields| Record::new(key.bytes(), fields));
        if record.is_some_and(|record| page.put(&self.secret, hash, record)) {
            self.overflow.remove(key);
        } else {
            page.remove(&self.secret, hash, key.bytes());
            self.overflow.write(key, row);
        }
        self.packed_bytes += page.records().live_bytes();
        if self.packed_bytes > self.pages.len() * TUNING.state.page_bytes {
            self.split();
        } else if self.packed_bytes * TUNING.state.sparse_page_factor
            < (self.pages.len() - 1) * TUNING.state.page_bytes
        {
            self.merge();
        }
    }

    /// Removes an entity if it is only small fields and the last record of its page, so that it leaves no gap.
    /// It merges no pages, since that would change which one is last.
    pub(super) fn remove_if_last(&mut self, key: &EntityKey) {
        let at = page_for(key.hash(), self.pages.len());
        let page = &mut self.pages[at];
        if page.last(key.hash(), key.bytes()).is_some_and(|it| !record_form::has_entries(it)) {
            self.packed_bytes -= page.records().live_bytes();
            page.remove(&self.secret, key.hash(), key.bytes());
            self.packed_bytes += page.records().live_bytes();
        }
    }

    /// Adds an entity that is not here, as one of many. It only copies the bytes.
    pub(super) fn load(&mut self, key: &[u8], small: &[u8]) {
        let is_plain = !small.is_empty() && !record_form::has_entries(small);
        match Record::new(key, small).filter(|_| self.packed_bytes == 0 && is_plain) {
            Some(record) => _ = self.unindexed.push(record),
            None => self.write_in_memory(&self.key(key), &Row::of_small(small)),
        }
        self.note_loaded(key.len() + small.len());
    }

    /// Adds an entry. The entries of one map come together and in order, so its tree is built at once.
    pub(super) fn load_entry(&mut self, key: &EntityKey, field: FieldId, entry: (&[u8], &[u8])) {
        if self.loading_map.as_ref().is_none_or(|it| (&it.0, it.1) != (key, field)) {
            self.index_loaded();
        }
        let empty = || (key.clone(), field, TreeBuilder::default());
        self.loading_map.get_or_insert_with(empty).2.push(entry.0, entry.1);
    }

    /// Makes all that was loaded findable.
    pub(super) fn index_loaded(&mut self) {
        self.index_records();
        if let Some((key, field, entries)) = self.loading_map.take() {
            let mut row = self.read(&key);
            row.edit_maps(|maps| maps.replace(field, entries.finish()));
            self.write(&key, &row);
        }
    }

    /// Distributes the loaded entities over as many pages as they need, and then indexes each page
    /// once.
    fn index_records(&mut self) {
        if self.unindexed.count() == 0 {
            return;
        }
        assert_eq!(self.packed_bytes, 0, "entities were written in the middle of a load");
        let count = self.unindexed.live_bytes().div_ceil(TUNING.state.page_bytes);
        let mut dealt = Vec::from_iter((0..count).map(|_| (Records::default(), Vec::new())));
        std::mem::take(&mut self.unindexed).drain(|record| {
            let hash = entity_hash(&self.secret, record.key);
            let (records, hashes) = &mut dealt[page_for(hash, count)];
            if PackedPage::has_room(records) {
                records.push(record);
                hashes.push(hash);
            } else {
                let (key, row) = (self.key(record.key), Row::of_small(record.small));
                self.overflow.write(&key, &row);
            }
        });
        self.packed_bytes = dealt.iter().map(|(records, _)| records.live_bytes()).sum();
        self.pages =
            dealt.into_iter().map(|(records, hashes)| PackedPage::new(records, hashes)).collect();
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = (EntityKey, Row)> {
        assert!(self.loading_map.is_none(), "a partition was read in the middle of a load");
        let records = self.pages.iter().map(PackedPage::records).chain([&self.unindexed]);
        let packed = records.flat_map(Records::iter).map(|(_, record)| self.decode(record));
        let spilled = self.spilled.iter().flat_map(|it| it.rows()).map(|it| self.decode(it.get()));
        packed.chain(self.overflow.rows(self.secret)).chain(spilled)
    }

    /// The stored keys, in no order that a replay would repeat.
    pub(super) fn keys(&self) -> impl Iterator<Item = Cow<'_, [u8]>> {
        let records = self.pages.iter().flat_map(|page| page.records().iter());
        let in_memory = records.map(|(_, record)| record.key).chain(self.overflow.keys());
        let spilled = self.spilled.iter().flat_map(|it| it.rows());
        in_memory.map(Cow::Borrowed).chain(spilled.map(|it| it.get().key.to_vec().into()))
    }

    pub(super) fn fingerprint(&self) -> u64 {
        let digests = self.rows().map(|(key, row)| row.digest(&Row::default(), key.hash()));
        digests.fold(0, u64::wrapping_add)
    }

    fn decode(&self, Record { key, small }: Record) -> (EntityKey, Row) {
        (self.key(key), record_form::decode(small))
    }

    fn page(&self, hash: u64) -> &PackedPage {
        &self.pages[page_for(hash, self.pages.len())]
    }

    fn split(&mut self) {
        let count = self.pages.len() + 1;
        let old = page_to_split(self.pages.len());
        let mut halves: [(Records, Vec<u64>); 2] = Default::default();
        std::mem::take(&mut self.pages[old]).into_records().drain(|record| {
            let hash = entity_hash(&self.secret, record.key);
            let (records, hashes) = &mut halves[usize::from(page_for(hash, count) != old)];
            records.push(record);
            hashes.push(hash);
        });
        let [staying, moving] = halves.map(|(records, hashes)| PackedPage::new(records, hashes));
        self.pages[old] = staying;
        self.pages.push(moving);
    }

    /// Undoes the last split.
    fn merge(&mut self) {
        let last = self.pages.len() - 1;
        let into = page_to_split(last);
        let (mut records, mut hashes) = (Records::default(), Vec::new());
        for at in [into, last] {
            std::mem::take(&mut self.pages[at]).into_records().drain(|record| {
                records.push(record);
                hashes.push(entity_hash(&self.secret, record.key));
            });
        }
        self.pages[into] = PackedPage::new(records, hashes);
        self.pages.pop();
    }
}

/// Prefetches entities into the CPU cache. If they `are_written`, it also prefetches the place for
/// a new or resized record. Finding an entity takes three dependent memory reads, and these short
/// loops let the reads for many entities overlap. So do those from the disk, which begin here.
pub(super) fn warm<'a>(wanted: impl Iterator<Item = (&'a Entities, u64)>, are_written: bool) {
    let wanted = wanted.inspect(|(all, hash)| all.prefetch_spilled(*hash));
    let wanted = wanted.map(|(all, hash)| (all.page(hash), &all.overflow, hash));
    let wanted = SmallVec::<[_; TUNING.state.prefetch_batch]>::from_iter(
        wanted.inspect(|it| prefetch(it.0)),
    );
    for (page, overflow, hash) in &wanted {
        page.prefetch(*hash);
        overflow.prefetch(*hash);
    }
    for (page, overflow, hash) in &wanted {
        if let Some(bytes) = overflow.locate(*hash).or_else(|| page.locate(*hash)) {
            prefetch_entry(bytes.as_ptr());
        }
        if are_written {
            page.records().prefetch_end();
        }
    }
}

/// Which of so many pages gives half of its entities to the next new one.
pub(super) fn page_to_split(pages: usize) -> usize {
    pages - (pages + 1).next_power_of_two() / 2
}

pub(super) fn page_for(hash: u64, pages: usize) -> usize {
    let span = pages.next_power_of_two();
    let at = hash as usize & (span - 1);
    select_unpredictable(at < pages, at, at & !(span / 2))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::testing::SeededRng;

    pub(super) fn assert_holds(entities: &Entities, model: &BTreeMap<Vec<u8>, Row>) {
        let rows = Vec::from_iter(entities.rows().map(|(key, row)| (key.bytes().to_vec(), row)));
        assert_eq!((rows.len(), entities.keys().count()), (model.len(), model.len()));
        assert!(BTreeMap::from_iter(rows) == *model);
        assert!(model.iter().all(|(key, row)| entities.read(&entities.key(key)) == *row));
        let bytes = model.iter().map(|(key, row)| key.len() + row.bytes());
        assert_eq!(entities.live_bytes(), bytes.sum::<usize>());
    }

    fn loaded(model: &BTreeMap<Vec<u8>, Row>) -> Entities {
        let mut entities = Entities::new(0, Secret::PUBLIC);
        model.iter().for_each(|(key, row)| entities.load(key, &row.small));
        entities.index_loaded();
        for (key, row) in model.iter().filter(|(_, row)| row.large.is_some()) {
            entities.write(&entities.key(key), row);
        }
        entities
    }

    #[test]
    fn it_holds_what_a_map_does_through_splits_removals_and_loads() {
        let (mut entities, mut model, rng) =
            (Entities::new(0, Secret::PUBLIC), BTreeMap::new(), &mut SeededRng(1));
        for step in 1..=150_000 {
            let key = EntityKey::new(&Secret::PUBLIC, [1; 4], rng.below(step / 4 + 1).to_string());
            assert_eq!(entities.read(&key), model.remove(key.bytes()).unwrap_or_default());
            let mut row = Row::default();
            if rng.below(8) > 0 {
                let length = [20, 20, rng.below(300) as usize][rng.below(3) as usize];
                row.set(FieldId(0), &vec![step as u8; length]);
                model.insert(key.bytes().to_vec(), row.clone());
            }
            if step % 3 == 0 {
                entities.remove_if_last(&key);
            }
            entities.write(&key, &row);
            if step % 50_000 == 0 {
                assert_holds(&entities, &model);
                entities = loaded(&model);
                assert_holds(&entities, &model);
            }
        }
        assert!(entities.pages.len() > 8);
    }

    #[test]
    fn removing_the_newest_first_leaves_no_gaps() {
        let keys = Vec::from_iter(
            (0..20_000).map(|n| EntityKey::new(&Secret::PUBLIC, [1; 4], n.to_string())),
        );
        let mut entities = Entities::new(0, Secret::PUBLIC);
        keys.iter().for_each(|key| entities.write(key, &Row::of_small(&[7; 30])));
        keys[100..].iter().rev().for_each(|key| entities.remove_if_last(key));
        let kept = keys[..100].iter().map(|key| (key.bytes().to_vec(), Row::of_small(&[7; 30])));
        assert_holds(&entities, &kept.collect());
        assert!(entities.pages.iter().all(|page| page.records().dead_bytes() == 0));
    }

    #[test]
    fn pages_are_merged_as_entities_are_deleted() {
        let key = |n: u32| EntityKey::new(&Secret::PUBLIC, [1; 4], n.to_string());
        let (mut entities, row) = (Entities::new(0, Secret::PUBLIC), Row::of_small(&[7; 100]));
        (0..30_000).for_each(|n| entities.write(&key(n), &row));
        assert!(entities.pages.len() > 20);
        for n in (0..30_000).filter(|n| n % 100 != 0) {
            entities.write(&key(n), &Row::default());
        }
        assert_eq!(entities.pages.len(), 1);
        let kept = (0..300).map(|n| (key(n * 100).bytes().to_vec(), row.clone()));
        assert_holds(&entities, &kept.collect());
    }

    #[test]
    fn keys_that_all_pick_one_page_overflow_it_without_harm() {
        let keys = (0u32..).map(|n| EntityKey::new(&Secret::PUBLIC, [1; 4], n.to_string()));
        let (mut entities, mut model) = (Entities::new(0, Secret::PUBLIC), BTreeMap::new());
        for key in keys.filter(|key| key.hash() % 64 == 0).take(20_000) {
            let row = Row::of_small(&[7; 240]);
            entities.write(&key, &row);
            model.insert(key.bytes().to_vec(), row);
        }
        assert!(entities.overflow.live_bytes() > 0);
        assert_holds(&entities, &model);
        assert_holds(&loaded(&model), &model);
    }
}

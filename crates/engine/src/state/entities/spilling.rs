//! Moves a partition's rows between memory and the [disk](crate::state::spill).
//!
//! Pages leave in turn, whole. A row that is in use comes back at its next read, so it costs one read each time
//! that all of the memory for rows has been filled anew, and no read has to keep a note of its use.

use std::sync::Arc;
use std::time::Duration;

use super::Entities;
use crate::model::disk::{Disk, DiskError, LoadShare, Urgency};
use crate::model::key::EntityKey;
use crate::model::row::Row;
use crate::state::packed_page::PackedPage;
use crate::state::record_form;
use crate::state::records::{Record, Records};
use crate::state::spill::Spilled;
use crate::tuning::TUNING;

/// A load looks at the memory each time that it has taken so many bytes.
const LOAD_STEP_BYTES: usize = 4 * TUNING.state.page_bytes;

pub(super) struct Load {
    share: LoadShare,
    unchecked_bytes: usize,
}

/// The memory that rows of this length take, with their indexes and gaps.
pub(super) fn in_memory(bytes: usize) -> usize {
    bytes * 3 / 2
}

impl Entities {
    /// The memory that [`spill`](Self::spill) could free.
    pub(in crate::state) fn spillable_bytes(&self) -> usize {
        let rows =
            self.packed_bytes + self.overflow.spillable_bytes() + self.unindexed.live_bytes();
        in_memory(rows) + self.spilled.as_ref().map_or(0, |it| it.fetched_bytes())
    }

    /// The length of the keys and fields on the disk.
    pub(in crate::state) fn spilled_bytes(&self) -> usize {
        self.spilled.as_ref().map_or(0, |it| it.live_bytes())
    }

    /// The memory that they take, without large values.
    pub(in crate::state) fn memory_bytes(&self) -> usize {
        let rows = self.live_bytes() - self.spilled_bytes() - self.overflow.large.bytes;
        in_memory(rows)
            + self.spilled.as_ref().map_or(0, |it| it.index_bytes() + it.fetched_bytes())
    }

    /// Moves about a page of rows to the disk, if there are any that can go. If a merge is due, it makes that instead.
    pub(in crate::state) fn spill(
        &mut self,
        disk: &Arc<Disk>,
        urgency: Urgency,
    ) -> Result<(), DiskError> {
        self.keep_fetched();
        if self.spillable_bytes() == 0 {
            return Ok(());
        }
        disk.device.is_ready(urgency)?;
        let spilled = self.spilled.get_or_insert_with(|| Box::new(Spilled::new(self.secret)));
        if spilled.merge(disk, urgency)? {
            return Ok(());
        }
        if self.unindexed.count() > 0 {
            spilled.add(disk, self.unindexed.iter().map(|(_, record)| record), urgency)?;
            self.unindexed = Records::default();
        } else if self.packed_bytes >= self.overflow.spillable_bytes() {
            let (count, pages) = (self.pages.len(), &self.pages);
            let mut turns = (1..=count).map(|step| (self.spilled_page + step) % count);
            let at = turns.find(|at| pages[*at].records().count() > 0).expect("some have rows");
            let rows = pages[at].records().iter().map(|(_, record)| record);
            spilled.add(disk, rows, urgency)?;
            self.packed_bytes -= pages[at].records().live_bytes();
            (self.pages[at], self.spilled_page) = (PackedPage::default(), at);
        } else {
            self.overflow.spill(|rows| spilled.add(disk, rows.iter().copied(), urgency))?;
        }
        Ok(())
    }

    /// Until [`end_load`](Self::end_load), loaded rows go to the disk whenever memory has no room.
    pub(in crate::state) fn load_onto(&mut self, disk: Arc<Disk>) {
        self.load = Some(Box::new(Load { share: LoadShare::new(disk), unchecked_bytes: 0 }));
    }

    pub(in crate::state) fn end_load(&mut self) {
        self.index_loaded();
        self.load = None;
    }

    pub(super) fn note_loaded(&mut self, bytes: usize) {
        if let Some(load) = &mut self.load {
            load.unchecked_bytes += bytes;
            if load.unchecked_bytes >= LOAD_STEP_BYTES {
                self.fit_load();
            }
        }
    }

    /// If the disk is full, the rows stay, and the worker's guard on its memory decides.
    pub(in crate::state) fn fit_load(&mut self) {
        let Some(mut load) = self.load.take() else { return };
        while !load.share.fits(self.memory_bytes())
            && self.spillable_bytes() > 0
            && self.spill(&load.share.disk, Urgency::Waits).is_ok()
        {}
        load.unchecked_bytes = 0;
        self.load = Some(load);
    }

    #[inline]
    pub(super) fn read_spilled(&self, key: &EntityKey) -> Option<Row> {
        let mut found = None;
        self.spilled.as_ref()?.visit_hash(key.hash(), |record| {
            if record.key == key.bytes() {
                found = Some(record_form::decode(record.small));
            }
        });
        found
    }

    /// Makes sure that the disk does not have this entity.
    #[cold]
    pub(super) fn bring_back(&mut self, key: &EntityKey) {
        if !self.is_in_memory(key) {
            self.read_spilled(key);
            self.keep_fetched();
        }
    }

    /// Has the disk begin to fetch the entity with this hash, if it is there.
    #[inline]
    pub(in crate::state) fn prefetch_spilled(&self, hash: u64) {
        if let Some(spilled) = &self.spilled {
            spilled.prefetch(hash);
        }
    }

    /// Whether reading the entity with this hash needs no more time than `patience`, which it uses up.
    #[inline]
    pub(in crate::state) fn fetch(&self, hash: u64, patience: &mut Duration) -> bool {
        self.spilled.as_ref().is_none_or(|it| it.fetch(hash, Some(patience), |_| ()))
    }

    fn is_in_memory(&self, key: &EntityKey) -> bool {
        self.page(key.hash()).get(key.hash(), key.bytes()).is_some()
            || self.overflow.fields(key).is_some()
    }

    fn keep_fetched(&mut self) {
        let Some(spilled) = &mut self.spilled else { return };
        for fetched in spilled.take_fetched() {
            let Record { key, small } = fetched.get();
            let key = self.key(key);
            debug_assert!(!self.is_in_memory(&key), "a row was in memory and on the disk");
            self.write_in_memory(&key, &record_form::decode(small));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::super::tests::assert_holds;
    use super::*;
    use crate::testing::{DiskLost, MemoryDevice, SeededRng};
    use crate::{FieldId, Secret};

    fn key(n: u64) -> EntityKey {
        EntityKey::new(&Secret::PUBLIC, [1; 4], format!("{n:012}"))
    }

    fn row(n: u64) -> Row {
        Row::of_small(&n.to_le_bytes().repeat(14))
    }

    /// They are loaded with no room in memory.
    fn on_disk(rows: u64) -> (Entities, Arc<Disk>, MemoryDevice) {
        let (mut entities, device) = (Entities::new(0, Secret::PUBLIC), MemoryDevice::default());
        let disk = Disk::new(device.clone());
        disk.set_room_for_loads(0);
        entities.load_onto(Arc::clone(&disk));
        for n in 0..rows {
            entities.load(key(n).bytes(), &row(n).small);
            assert!(entities.spillable_bytes() <= in_memory(LOAD_STEP_BYTES));
        }
        entities.fit_load();
        entities.end_load();
        (entities, disk, device)
    }

    #[test]
    fn it_holds_what_a_map_does_while_rows_come_and_go_and_the_disk_fills() {
        let (mut entities, disk, device) = on_disk(0);
        let (mut model, rng, mut refused) = (BTreeMap::new(), &mut SeededRng(1), 0);
        for step in 1..=120_000 {
            let key = key(rng.below(step / 3 + 1));
            let old = model.remove(key.bytes()).unwrap_or_default();
            let mut row = Row::default();
            // Some writes are blind.
            match rng.below(4) {
                0 => assert_eq!(entities.read(&key), old),
                1 => {
                    entities.read_into(&key, &mut row);
                    assert_eq!(std::mem::take(&mut row), old);
                }
                2 => {
                    let found = entities.with_hash(key.hash()).pop();
                    assert_eq!(found.map(|(_, row)| row).unwrap_or_default(), old);
                }
                _ => {}
            }
            for field in 0..[0, 1, 1, 1, 1, 1, 3, rng.below(40)][rng.below(8) as usize] {
                let length = [20, 100, rng.below(270) as usize][rng.below(3) as usize];
                row.set(FieldId(field as u32), &vec![step as u8; length]);
            }
            if rng.below(4) == 0 {
                row = old;
            } else {
                entities.write(&key, &row);
            }
            model.extend((row != Row::default()).then(|| (key.bytes().to_vec(), row)));
            device.lock().fails_one_write_in = [0, 5][step as usize / 7000 % 2];
            device.lock().is_busy_one_time_in = [0, 9][step as usize / 5000 % 2];
            if entities.spillable_bytes() > [600_000, 20_000][step as usize / 30_000 % 2] {
                refused += u32::from(entities.spill(&disk, Urgency::Usual).is_err());
            }
            if step % 20_000 == 0 {
                assert_holds(&entities, &model);
            }
        }
        assert!(refused > 10 && entities.spilled_bytes() > 4 << 20, "{refused} were refused");
        drop(entities);
        assert_eq!(disk.used_bytes(), 0);
    }

    #[test]
    fn a_row_costs_one_read_and_three_bytes_and_a_new_key_hardly_a_read() {
        const ROWS: u64 = 100_000;
        let (entities, _, device) = on_disk(ROWS);
        assert!(entities.memory_bytes() < 3 * ROWS as usize, "{}", entities.memory_bytes());
        let reads = |keys: std::ops::Range<u64>| {
            device.lock().reads = 0;
            for n in keys {
                assert_eq!(entities.read(&key(n)), if n < ROWS { row(n) } else { Row::default() });
            }
            device.lock().reads
        };
        assert!((10_000..10_100).contains(&reads(0..10_000)));
        assert_eq!(reads(0..10_000), 0);
        assert!(reads(ROWS..ROWS + 10_000) < 100);
    }

    #[test]
    fn rewrites_do_not_make_the_disk_or_its_index_grow() {
        const ROWS: u64 = 30_000;
        let ((mut entities, disk, device), rng) = (on_disk(ROWS), &mut SeededRng(2));
        let mut halfway = 0;
        for n in 0..10 * ROWS {
            halfway = if n == 5 * ROWS { device.lock().bytes.len() } else { halfway };
            entities.write(&key(rng.below(ROWS)), &row(n));
            if entities.spillable_bytes() > entities.live_bytes() / 20 {
                entities.spill(&disk, Urgency::Usual).unwrap();
            }
        }
        let index = entities.memory_bytes() - entities.spillable_bytes();
        let device = device.lock();
        assert!(index < 5 * ROWS as usize, "{index}");
        assert!(device.bytes.len() < halfway * 11 / 10, "{halfway}, {}", device.bytes.len());
        assert!(device.bytes.len() < entities.live_bytes() * 5 / 2, "{}", device.bytes.len());
        assert!(device.written_bytes < 10 * 5 * entities.live_bytes(), "{}", device.written_bytes);
    }

    #[test]
    fn a_batch_is_asked_for_before_any_of_it_is_read() {
        let (entities, _, device) = on_disk(10_000);
        device.lock().reads = 0;
        device.lock().unannounced_reads = 0;
        super::super::warm((0..64).map(|n| (&entities, key(n).hash())), false);
        assert_eq!(device.lock().reads, 0);
        (0..64).for_each(|n| assert_eq!(entities.read(&key(n)), row(n)));
        assert_eq!(device.lock().unannounced_reads, 0);
    }

    #[test]
    fn a_damaged_block_is_never_taken_for_a_row_or_for_the_lack_of_one() {
        let (entities, _, device) = on_disk(100);
        device.lock().bytes[30] ^= 1;
        let mut lost = 0;
        for n in 0..100 {
            match catch_unwind(AssertUnwindSafe(|| entities.read(&key(n)))) {
                Ok(found) => assert_eq!(found, row(n)),
                Err(cause) => lost += u32::from(cause.is::<DiskLost>()),
            }
        }
        assert!((20..40).contains(&lost), "{lost}");
    }
}

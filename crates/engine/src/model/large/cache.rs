//! The large values that are both in memory and in the store, and so can be dropped.
//!
//! A value enters when it is fetched, or when the checkpoint that stored it is announced. It cannot
//! enter sooner: a checkpoint that was written but never announced is deleted as garbage, and a
//! recovery must find every absent value in the one that it rolls back to.
//!
//! Values leave in the order in which they came, except that one which was read meanwhile goes to
//! the back of the queue. This is the second-chance algorithm of page replacement.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use super::{Cell, Content, Found, Large, Meter, Shelf};
use crate::model::disk::DiskError;
use crate::tuning::TUNING;

#[derive(Default)]
pub(crate) struct ValueCache {
    /// Each with the time when it was queued. Some have been overwritten, and their cells are gone.
    queue: VecDeque<(Weak<Cell>, u64)>,
    meter: Meter,
    /// Counts epochs.
    now: u64,
    /// The values that were fetched for the coming step, and the bytes of all that this epoch has
    /// fetched only to lend them.
    fetched: Vec<Weak<Cell>>,
    lent_bytes: usize,
    pub(crate) shelf: Option<Shelf>,
}

impl ValueCache {
    pub(crate) fn bytes(&self) -> usize {
        self.meter.bytes()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub(crate) fn count_epoch(&mut self) {
        (self.now, self.lent_bytes) = (self.now + 1, 0);
        self.fetched.clear();
    }

    /// `has_only_lent` says that the step ran nothing on this worker's own rows. The values that were
    /// fetched for it can then go again at once, and do so if the epoch has fetched many.
    pub(crate) fn end_step(&mut self, has_only_lent: bool) {
        let mut has_dropped = false;
        for cell in self.fetched.drain(..).filter(|_| has_only_lent).filter_map(|it| it.upgrade()) {
            let mut content = cell.content.lock();
            self.lent_bytes += content.as_ref().map_or(0, |content| content.value.len());
            if self.lent_bytes > TUNING.commit.max_copied_value_bytes {
                (*content, has_dropped) = (None, true);
            }
        }
        if has_dropped {
            let is_held = |cell: Arc<Cell>| cell.content.lock().is_some();
            self.queue.retain(|(cell, _)| cell.upgrade().is_some_and(is_held));
        }
    }

    /// After a rollback, no call is about to read what it asked for.
    pub(crate) fn forget_readers(&mut self) {
        self.now += TUNING.state.min_cached_epochs;
    }

    /// Takes a written value that an announced checkpoint has stored.
    pub(crate) fn add(&mut self, cell: Weak<Cell>) {
        if let Some(live) = cell.upgrade() {
            live.charge_to(&self.meter);
            self.queue.push_back((cell, self.now));
        }
    }

    /// Does nothing unless `large` is absent, and `found` is its value.
    pub(crate) fn fill(&mut self, large: &Large, found: &Found) {
        if large.value().is_none() && large.value_id() == found.value_id {
            let cell = large.cell().expect("it has a value ID");
            *cell.content.lock() = Some(Content { value: found.value.clone(), meter: None });
            self.add(Arc::downgrade(cell));
            self.fetched.push(Arc::downgrade(cell));
        }
    }

    pub(crate) fn drop_all(self) {
        let cells = self.queue.into_iter().filter_map(|(cell, _)| cell.upgrade());
        cells.for_each(|cell| *cell.content.lock() = None);
    }

    /// Drops some values, if they take more than `keep` bytes. Returns whether it stopped early, and
    /// could drop more at once.
    pub(crate) fn shrink(
        &mut self,
        keep: usize,
        spares_used: bool,
        mut on_drop: impl FnMut(&Arc<[u8]>),
    ) -> bool {
        self.shelf.iter_mut().for_each(Shelf::make_way);
        for _ in 0..TUNING.state.max_examined_values {
            let is_over = self.bytes() > keep;
            // The queue is processed even when memory is plentiful, or overwritten entries would
            // pile up.
            let is_due = is_over || self.queue.len() > 2 * self.meter.values();
            let is_old = |(_, since): &mut (_, u64)| {
                is_due && *since + TUNING.state.min_cached_epochs <= self.now
            };
            let Some((entry, since)) = self.queue.pop_front_if(is_old) else { return false };
            let Some(cell) = entry.upgrade() else { continue };
            if !is_over || (cell.is_used.swap(false, Relaxed) && spares_used) {
                self.queue.push_back((entry, self.now));
                continue;
            }
            // A checkpoint frees many values at once, so they get a little time to reach the disk.
            let shelved = self.shelf.as_mut().map(|shelf| shelf.add(&cell));
            if shelved == Some(Err(DiskError::Busy)) && self.bytes().saturating_sub(keep) < keep / 2
            {
                self.queue.push_front((entry, since));
                return false;
            }
            if let Some(content) = cell.content.lock().take() {
                on_drop(&content.value);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stored(cache: &mut ValueCache, byte: u8) -> Large {
        let large = Large::new([byte; 300].into());
        cache.add(large.note_written(&Meter::default()));
        large
    }

    #[test]
    fn the_oldest_values_go_first_unless_they_are_read_or_have_just_come() {
        let mut cache = ValueCache::default();
        let values = [1, 2, 3, 4].map(|byte| stored(&mut cache, byte));
        let held = || values.each_ref().map(|large| large.value().is_some());
        cache.shrink(0, true, |_| ());
        assert_eq!((held(), cache.bytes()), ([true; 4], 1200));

        (0..TUNING.state.min_cached_epochs).for_each(|_| cache.count_epoch());
        values[0].read();
        cache.shrink(600, true, |_| ());
        assert_eq!((held(), cache.bytes()), ([true, false, false, true], 600));
        assert_eq!(values[1].value_id(), Large::new([2; 300].into()).value_id());
        assert_ne!(values[1], Large::new([2; 300].into()), "the store may have lost it");
        assert_ne!(values[1], values[2]);
    }

    #[test]
    fn dropped_values_come_back_from_the_disk_unless_it_has_no_room_or_damages_them() {
        let (mut cache, device) = (ValueCache::default(), crate::testing::MemoryDevice::default());
        let disk = crate::Disk::new(device.clone());
        cache.shelf = Some(Shelf::new(disk.clone(), 3 * crate::BLOCK_BYTES as u64));
        let values = [1, 2, 3, 4].map(|byte| stored(&mut cache, byte));
        cache.forget_readers();
        cache.shrink(0, true, |_| ());
        let read = |large: &Large| large.absent(0, Vec::new).unwrap().read_from_disk();
        let count = || values.iter().filter(|large| read(large).is_ok()).count();
        assert_eq!((count(), &*read(&values[3]).unwrap().value), (3, &[4; 300][..]));

        device.lock().bytes[3 * crate::BLOCK_BYTES] ^= 1;
        assert_eq!((count(), read(&values[3]).err()), (2, Some(DiskError::Failed)));
        drop(values);
        assert_eq!(disk.used_bytes(), 0);
    }

    #[test]
    fn a_value_that_is_overwritten_for_ever_takes_bounded_memory() {
        let mut cache = ValueCache::default();
        let (cold, mut hot) = (stored(&mut cache, 0), stored(&mut cache, 1));
        for round in 0..1000 {
            hot = stored(&mut cache, round as u8);
            cache.count_epoch();
            cache.shrink(600, true, |_| panic!("there is room for both"));
            assert!(cache.queue.len() < 10);
        }
        assert!(cold.value().is_some() && hot.value().is_some());
    }
}

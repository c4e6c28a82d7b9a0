//! The large values that memory has dropped, and that the worker's local disk holds as well as the store.
//!
//! A value's cell owns its blocks. So an overwritten value frees them, nothing here can be out of date, and there is no
//! index. What comes back is checked against the value's hash, and otherwise the store is asked.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;

use super::Cell;
use crate::model::disk::{BLOCK_BYTES, Disk, DiskError, Urgency};

/// How many values leave at a time while the disk is short of space.
const EVICTION_BATCH: usize = 64;

pub(crate) struct Shelf {
    disk: Arc<Disk>,
    max_blocks: u64,
    /// Each with its number of blocks. Some of the cells are gone.
    values: VecDeque<(Weak<Cell>, u64)>,
    blocks: u64,
}

impl Shelf {
    pub(crate) fn new(disk: Arc<Disk>, bytes: u64) -> Self {
        Self { disk, max_blocks: bytes / BLOCK_BYTES as u64, values: VecDeque::new(), blocks: 0 }
    }

    /// Takes a value that is about to be dropped, unless it has that already.
    pub(super) fn add(&mut self, cell: &Arc<Cell>) -> Result<(), DiskError> {
        let value = cell.content.lock().as_ref().map(|content| content.value.clone());
        let Some(value) = value.filter(|_| cell.on_disk.lock().is_none()) else { return Ok(()) };
        self.disk.device.is_ready(Urgency::Optional)?;
        let blocks = value.len().div_ceil(BLOCK_BYTES) as u64;
        *cell.on_disk.lock() = Some(Arc::new(self.disk.write(Bytes::from_owner(value))?));
        // Or the cells that are gone would pile up.
        for _ in 0..2 {
            match self.values.pop_front() {
                Some((gone, blocks)) if gone.strong_count() == 0 => self.blocks -= blocks,
                live => self.values.extend(live),
            }
        }
        self.values.push_back((Arc::downgrade(cell), blocks));
        self.blocks += blocks;
        while self.blocks > self.max_blocks {
            self.evict();
        }
        Ok(())
    }

    /// Gives some space back, if rows or other programs may need it.
    pub(super) fn make_way(&mut self) {
        if self.blocks > 0 && self.disk.device.is_ready(Urgency::Optional) == Err(DiskError::Failed)
        {
            (0..EVICTION_BATCH).for_each(|_| self.evict());
        }
    }

    fn evict(&mut self) {
        if let Some((cell, blocks)) = self.values.pop_front() {
            cell.upgrade().inspect(|cell| *cell.on_disk.lock() = None);
            self.blocks -= blocks;
        }
    }
}

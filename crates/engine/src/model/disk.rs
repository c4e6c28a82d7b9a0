//! A worker's local disk, as its partitions share it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

/// The least that is read. Disks and the kernel's cache read no less.
pub const BLOCK_BYTES: usize = 4 << 10;

/// What it takes to read the blocks of one write. Only memory has it.
pub type WriteKey = [u8; 16];

/// Numbered blocks that last no longer than the process. Any thread may use them.
///
/// Nothing that a device does can change an epoch's outcome: the engine checks each block against a
/// checksum in memory, and does not go on without a block that it needs.
pub trait Device: Send + Sync {
    /// Whether it has caught up with earlier writes. Ask before each batch of them.
    fn is_ready(&self, urgency: Urgency) -> Result<(), DiskError>;

    /// Takes bytes for the blocks from `first` on, and does not wait for the disk. They can be read at once.
    fn write(&self, first: u32, bytes: Bytes) -> Result<WriteKey, DiskError>;

    /// That write will not be read again.
    fn forget(&self, key: &WriteKey, blocks: Range<u32>);

    /// Begins to fetch blocks that are about to be read, and does not wait for them.
    fn prefetch(&self, blocks: Range<u32>);

    /// Reads some of one write, from the block `first` on. With a `patience`, it waits no longer than that, and
    /// takes from it the time that it has waited.
    fn read(
        &self,
        key: &WriteKey,
        first: u32,
        bytes: &mut [u8],
        patience: Option<&mut Duration>,
    ) -> Result<(), DiskError>;

    /// Ends the worker as a crash would, since a block is unreadable or damaged. Standbys and the
    /// store have its rows.
    fn give_up(&self, block: u32) -> !;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// The store has these bytes too, so they get only the time and the space that rows leave.
    Optional,
    /// It can be tried again later.
    Usual,
    /// It waits for a slow disk.
    Waits,
}

/// Whatever was meant for the disk is still in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskError {
    /// It is full or broken.
    Failed,
    /// It would have had to wait.
    Busy,
}

/// Where partitions put the rows and large values for which memory has no room.
pub struct Disk {
    pub(crate) device: Box<dyn Device>,
    free: Mutex<FreeBlocks>,
    /// The memory that is left for rows, and what the loads in progress have taken of that.
    room: AtomicUsize,
    loading: AtomicUsize,
}

impl Disk {
    pub fn new(device: impl Device + 'static) -> Arc<Self> {
        let mut free = FreeBlocks::default();
        free.add(0..u32::MAX);
        let (room, loading) = (usize::MAX.into(), 0.into());
        Arc::new(Self { device: Box::new(device), free: free.into(), room, loading })
    }

    /// The blocks in use, in bytes.
    pub fn used_bytes(&self) -> u64 {
        u64::from(u32::MAX - self.free.lock().count) * BLOCK_BYTES as u64
    }

    /// Partitions that are being loaded keep only so many bytes of rows in memory, all together.
    pub fn set_room_for_loads(&self, bytes: usize) {
        self.room.store(bytes, Relaxed);
    }

    pub(crate) fn write(self: &Arc<Self>, bytes: Bytes) -> Result<Extent, DiskError> {
        let count = u32::try_from(bytes.len().div_ceil(BLOCK_BYTES)).ok();
        let blocks = count.and_then(|it| self.free.lock().take(it)).ok_or(DiskError::Failed)?;
        let written = self.device.write(blocks.start, bytes);
        let key = written.inspect_err(|_| self.free.lock().add(blocks.clone()))?;
        Ok(Extent { disk: Arc::clone(self), blocks, key })
    }
}

/// The blocks of one write. Once it is dropped they are free again, and nobody can read what they hold.
pub(crate) struct Extent {
    disk: Arc<Disk>,
    blocks: Range<u32>,
    key: WriteKey,
}

impl Extent {
    /// Blocks are counted from its first, here and below.
    pub(crate) fn prefetch(&self, Range { start, end }: Range<usize>) {
        self.disk.device.prefetch(self.block(start)..self.block(end));
    }

    pub(crate) fn read(
        &self,
        first: usize,
        bytes: &mut [u8],
        patience: Option<&mut Duration>,
    ) -> Result<(), DiskError> {
        self.disk.device.read(&self.key, self.block(first), bytes, patience)
    }

    pub(crate) fn give_up(&self, first: usize) -> ! {
        self.disk.device.give_up(self.block(first))
    }

    fn block(&self, at: usize) -> u32 {
        assert!(at <= self.blocks.len(), "a block of another write");
        self.blocks.start + at as u32
    }
}

impl std::fmt::Debug for Extent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.blocks.fmt(formatter)
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.disk.device.forget(&self.key, self.blocks.clone());
        self.disk.free.lock().add(self.blocks.clone());
    }
}

/// One load's part of the memory that is left for rows.
pub(crate) struct LoadShare {
    pub(crate) disk: Arc<Disk>,
    bytes: usize,
}

impl LoadShare {
    pub(crate) fn new(disk: Arc<Disk>) -> Self {
        Self { disk, bytes: 0 }
    }

    /// Notes what this load holds now. Returns whether all loads together fit.
    pub(crate) fn fits(&mut self, bytes: usize) -> bool {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        let total = self.disk.loading.fetch_add(change, Relaxed).wrapping_add(change);
        total <= self.disk.room.load(Relaxed)
    }
}

impl Drop for LoadShare {
    fn drop(&mut self) {
        self.fits(0);
    }
}

/// Ranges of which no two touch.
#[derive(Default)]
struct FreeBlocks {
    /// The end of each, by its start.
    ends: BTreeMap<u32, u32>,
    /// The length and the start of each.
    by_length: BTreeSet<(u32, u32)>,
    count: u32,
}

impl FreeBlocks {
    /// Takes from the shortest range that will do. The longest is the one past the end of the file,
    /// so that grows only if no gap fits.
    fn take(&mut self, count: u32) -> Option<Range<u32>> {
        assert!(count > 0, "an empty write");
        let &(_, start) = self.by_length.range((count, 0)..).next()?;
        let end = self.remove(start).expect("both indexes have it");
        if start + count < end {
            self.add(start + count..end);
        }
        Some(start..start + count)
    }

    fn add(&mut self, Range { mut start, mut end }: Range<u32>) {
        if let Some((&before, &before_end)) = self.ends.range(..end).next_back() {
            assert!(before_end <= start, "a block was freed twice");
            if before_end == start {
                self.remove(before);
                start = before;
            }
        }
        end = self.remove(end).unwrap_or(end);
        self.ends.insert(start, end);
        self.by_length.insert((end - start, start));
        self.count += end - start;
    }

    fn remove(&mut self, start: u32) -> Option<u32> {
        let end = self.ends.remove(&start)?;
        self.by_length.remove(&(end - start, start));
        self.count -= end - start;
        Some(end)
    }
}

#[test]
fn freed_neighbours_are_joined_and_used_before_new_blocks() {
    let mut free = FreeBlocks::default();
    free.add(0..100);
    let [a, b, c, _] = [2, 3, 4, 5].map(|count| free.take(count).unwrap());
    [a, c].into_iter().for_each(|range| free.add(range));
    assert_eq!(free.take(5), Some(14..19));
    free.add(b);
    assert_eq!((free.take(9), free.take(82), free.count), (Some(0..9), None, 81));
}

//! A large field's value, which may be in memory or only in the store.
//!
//! Each value has a *cell*, which knows its length and hash and may hold its bytes. All copies of a
//! row share the cell, those kept for rollback included, and a write replaces it with a new one. So
//! a cell always stands for the same bytes, and emptying or filling it changes no state:
//!
//! - Values go into the digest by their hashes, which do not depend on what is in memory.
//! - A partition is loaded with empty cells, and the [cache] empties cold ones.
//! - A value from the store fills a cell only if its hash matches, so a late or stale one does no harm.

mod cache;
mod shelf;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

pub(crate) use cache::ValueCache;
use parking_lot::Mutex;
pub(crate) use shelf::Shelf;

use super::disk::{BLOCK_BYTES, DiskError, Extent};
use crate::{Malformed, PartitionId};

#[derive(Clone, Debug)]
pub(crate) enum Large {
    /// With its length, so that sizes are known without reading the cell.
    Held(u32, Arc<Cell>),
    /// In a copy of a row that was sent without it. Only its length is known.
    Elsewhere(u32),
}

#[derive(Debug, Default)]
pub(crate) struct Cell {
    /// Computed when it is first needed, and always before the value is dropped.
    hash: OnceLock<[u8; 32]>,
    /// It has been read since the cache last looked at it.
    is_used: AtomicBool,
    content: Mutex<Option<Content>>,
    on_disk: Mutex<Option<Arc<Extent>>>,
}

#[derive(Debug)]
struct Content {
    value: Arc<[u8]>,
    /// `None` for a value that is not part of a partition.
    meter: Option<Meter>,
}

/// Counts the values that are charged to it, until they are dropped or overwritten for good.
#[derive(Clone, Debug, Default)]
pub(crate) struct Meter(Arc<AtomicUsize>);

impl Meter {
    pub(crate) fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn values(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

impl Content {
    fn charge_to(&mut self, meter: Option<&Meter>) {
        meter.inspect(|new| _ = new.0.fetch_add(self.value.len(), Relaxed));
        if let Some(old) = std::mem::replace(&mut self.meter, meter.cloned()) {
            old.0.fetch_sub(self.value.len(), Relaxed);
        }
    }
}

impl Drop for Content {
    fn drop(&mut self) {
        self.charge_to(None);
    }
}

impl Cell {
    pub(crate) fn value(&self) -> Option<Arc<[u8]>> {
        self.content.lock().as_ref().map(|content| content.value.clone())
    }

    fn charge_to(&self, meter: &Meter) {
        self.content.lock().iter_mut().for_each(|content| content.charge_to(Some(meter)));
    }
}

/// Identifies a value. Clients choose values, so the hash is BLAKE3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct ValueId {
    bytes: u32,
    #[serde(with = "serde_bytes")]
    hash: [u8; 32],
}

impl ValueId {
    pub(crate) fn encode(self) -> Vec<u8> {
        [&self.bytes.to_le_bytes()[..], &self.hash].concat()
    }

    pub(crate) fn decode(encoded: &[u8]) -> Result<Self, Malformed> {
        let decode = || {
            let (bytes, hash) = encoded.split_first_chunk()?;
            Some(Self { bytes: u32::from_le_bytes(*bytes), hash: hash.try_into().ok()? })
        };
        decode().ok_or(Malformed("ID of a large value"))
    }
}

/// Whether `id`, as a snapshot stores it, identifies `value`.
pub fn is_value_id_of(id: &[u8], value: &[u8]) -> bool {
    ValueId::decode(id).is_ok_and(|id| blake3::hash(value) == id.hash)
}

impl Large {
    pub(crate) fn new(value: Arc<[u8]>) -> Self {
        let bytes = value.len() as u32;
        let content = Mutex::new(Some(Content { value, meter: None }));
        Self::Held(bytes, Arc::new(Cell { content, ..Cell::default() }))
    }

    pub(crate) fn in_store(ValueId { bytes, hash }: ValueId) -> Self {
        Self::Held(bytes, Arc::new(Cell { hash: hash.into(), ..Cell::default() }))
    }

    pub(crate) fn value(&self) -> Option<Arc<[u8]>> {
        self.cell()?.value()
    }

    /// As [`value`](Self::value), for a transaction. The cache then keeps it for longer.
    pub(crate) fn read(&self) -> Option<Arc<[u8]>> {
        self.cell()?.is_used.store(true, Relaxed);
        self.value()
    }

    pub(crate) fn bytes(&self) -> usize {
        let (Self::Held(bytes, _) | Self::Elsewhere(bytes)) = self;
        *bytes as usize
    }

    /// The value's ID, whether or not it is in memory. It must not be `Elsewhere`.
    pub(crate) fn value_id(&self) -> ValueId {
        let Self::Held(bytes, cell) = self else {
            unreachable!("an owner's rows leave nothing out")
        };
        let hash = || blake3::hash(&self.value().expect("it is hashed before it is dropped"));
        ValueId { bytes: *bytes, hash: *cell.hash.get_or_init(|| hash().into()) }
    }

    pub(crate) fn shares_cell(&self, other: &Self) -> bool {
        self.cell().zip(other.cell()).is_some_and(|(a, b)| Arc::ptr_eq(a, b))
    }

    /// Counts a value that has just been written. The cache can take it once it is in the store.
    pub(crate) fn note_written(&self, unsaved: &Meter) -> Weak<Cell> {
        self.value_id();
        let cell = self.cell().expect("it has a value ID");
        cell.charge_to(unsaved);
        Arc::downgrade(cell)
    }

    /// `key` is asked for only if the value is not in memory.
    pub(crate) fn absent(
        &self,
        partition: PartitionId,
        key: impl FnOnce() -> Vec<u8>,
    ) -> Option<Absent> {
        let cell = Arc::downgrade(self.cell().filter(|cell| cell.content.lock().is_none())?);
        Some(Absent { partition, key: key().into(), value_id: self.value_id(), cell })
    }

    pub(crate) fn cell(&self) -> Option<&Arc<Cell>> {
        match self {
            Self::Held(_, cell) => Some(cell),
            Self::Elsewhere(_) => None,
        }
    }
}

/// Bytes that are written over an empty cell always differ from it, since the store may have lost them.
impl PartialEq for Large {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Elsewhere(a), Self::Elsewhere(b)) => a == b,
            _ if self.shares_cell(other) => true,
            (Self::Held(a, _), Self::Held(b, _)) if a == b => match (self.value(), other.value()) {
                (None, None) => self.value_id() == other.value_id(),
                (a, b) => a == b,
            },
            _ => false,
        }
    }
}

/// A large value that is only in the store.
///
/// While the current state [has it](crate::Engine::still_lacks), it has not changed since the newest
/// announced checkpoint. So that checkpoint and every later one has it under its key. Or else a recovery
/// has [saved it ahead](crate::Standby::take_unsaved) of the next one.
#[derive(Clone, Debug)]
pub struct Absent {
    pub partition: PartitionId,
    /// Its key in a snapshot.
    pub key: Arc<[u8]>,
    value_id: ValueId,
    cell: Weak<Cell>,
}

impl Absent {
    pub fn bytes(&self) -> usize {
        self.value_id.bytes as usize
    }

    pub fn matches(&self, found: &Found) -> bool {
        self.key == found.key && self.value_id == found.value_id
    }

    /// Has the local disk begin to fetch it, and returns whether that has it.
    pub fn prefetch(&self) -> bool {
        let blocks = 0..self.bytes().div_ceil(BLOCK_BYTES);
        self.extent().inspect(|extent| extent.prefetch(blocks)).is_some()
    }

    /// It does not wait for the disk. It copies and hashes the value, so call it off the engine's thread.
    pub fn read_from_disk(&self) -> Result<Found, DiskError> {
        let (extent, mut bytes) = (self.extent().ok_or(DiskError::Failed)?, vec![0; self.bytes()]);
        let read = extent.read(0, &mut bytes, Some(&mut Duration::default()));
        match read.map(|()| Found::new(&self.key, &bytes)) {
            Ok(found) if self.matches(&found) => Ok(found),
            Err(DiskError::Busy) => Err(DiskError::Busy),
            _ => {
                self.cell.upgrade().inspect(|cell| *cell.on_disk.lock() = None);
                Err(DiskError::Failed)
            }
        }
    }

    fn extent(&self) -> Option<Arc<Extent>> {
        self.cell.upgrade()?.on_disk.lock().clone()
    }

    /// Whether it is in memory now, or in no row any more. It then counts as read.
    pub(crate) fn has_come(&self) -> bool {
        self.cell.upgrade().is_none_or(|cell| {
            cell.is_used.store(true, Relaxed);
            cell.content.lock().is_some()
        })
    }

    /// Whether it is still as it was in `large`, and has not been written again meanwhile.
    pub(crate) fn is_still(&self, large: &Large) -> bool {
        large.cell().is_some_and(|cell| Arc::as_ptr(cell) == self.cell.as_ptr())
            && large.value().is_none()
    }
}

/// A large value that was read from the store. It may have been overwritten since.
#[derive(Debug)]
pub struct Found {
    /// Its key in a snapshot.
    pub key: Arc<[u8]>,
    value_id: ValueId,
    pub(crate) value: Arc<[u8]>,
}

impl Found {
    /// Copies and hashes the value, so call it off the engine's thread.
    pub fn new(key: &[u8], value: &[u8]) -> Self {
        let value_id = ValueId { bytes: value.len() as u32, hash: blake3::hash(value).into() };
        Self { key: key.into(), value_id, value: value.into() }
    }

    pub fn bytes(&self) -> usize {
        self.value.len()
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_value_that_was_made_to_collide_under_a_quick_hash_is_not_accepted() {
        let twin = concat!(
            "Zz6hvtrObpM9cWdU1eI6-580pk5CmfKWOBuBO8xqkVURAcOvCVTHv_in3fwJI6Mo",
            "LuzF143D8Rr_AztXz0ydAJ6ixkLKe8vt1yWkgttqZOaoAPsNT_I_L6jwtjxsG6cO"
        );
        let (value, twin) = ([b'x'; 128], twin.as_bytes());
        assert_eq!((xxh3_64(&value), value.len()), (xxh3_64(twin), twin.len()));
        let large = Large::in_store(Large::new(value.into()).value_id());
        let mut cache = ValueCache::default();
        cache.fill(&large, &Found::new(b"f", twin));
        assert_eq!(large.value(), None);
        cache.fill(&large, &Found::new(b"f", &value));
        assert_eq!(large.value(), Some(value.into()));
    }
}

//! A large field's value, which may not have come from the store yet.
//!
//! A partition can be restored without its large values. Each is then a *cell*, which knows the
//! value's length and hash and is filled once. All copies of a row share the cell, those kept for
//! rollback included, and a write replaces it. So a value that arrives late cannot do harm: it
//! fills a cell that nothing refers to any more.

use std::sync::{Arc, OnceLock, Weak};

use crate::Malformed;

#[derive(Clone, Debug)]
pub(crate) enum Large {
    Here(Arc<[u8]>),
    Restored(Arc<Cell>),
    /// In a copy of a row that was sent without it. Only its length is known.
    Elsewhere(u32),
}

#[derive(Debug)]
pub(crate) struct Cell {
    summary: Summary,
    value: OnceLock<Arc<[u8]>>,
}

/// Stands for a value that has not arrived: it decides whether what arrives is the right one.
/// Clients choose values, so the hash is BLAKE3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Summary {
    bytes: u32,
    hash: [u8; 32],
}

impl Summary {
    pub(crate) fn of(value: &[u8]) -> Self {
        Self { bytes: value.len() as u32, hash: blake3::hash(value).into() }
    }

    pub(crate) fn encode(self) -> Vec<u8> {
        [&self.bytes.to_le_bytes()[..], &self.hash].concat()
    }

    pub(crate) fn decode(encoded: &[u8]) -> Result<Self, Malformed> {
        let decode = || {
            let (bytes, hash) = encoded.split_first_chunk()?;
            Some(Self { bytes: u32::from_le_bytes(*bytes), hash: hash.try_into().ok()? })
        };
        decode().ok_or(Malformed("summary of a large field"))
    }
}

impl Large {
    pub(crate) fn awaiting(summary: Summary) -> Self {
        Self::Restored(Arc::new(Cell { summary, value: OnceLock::new() }))
    }

    pub(crate) fn value(&self) -> Option<&Arc<[u8]>> {
        match self {
            Self::Here(value) => Some(value),
            Self::Restored(cell) => cell.value.get(),
            Self::Elsewhere(_) => None,
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Here(value) => value.len(),
            Self::Restored(cell) => cell.summary.bytes as usize,
            Self::Elsewhere(bytes) => *bytes as usize,
        }
    }

    /// The same whether or not the value has arrived. Only the entity's owner may ask.
    pub(crate) fn summary(&self) -> Summary {
        match self {
            Self::Here(value) => Summary::of(value),
            Self::Restored(cell) => cell.summary,
            Self::Elsewhere(_) => unreachable!("an owner's rows leave nothing out"),
        }
    }

    /// `key` is asked for only if the value is still in the store.
    pub(crate) fn absent(&self, key: impl FnOnce() -> Vec<u8>) -> Option<Absent> {
        let Self::Restored(cell) = self else { return None };
        let (summary, is_empty) = (cell.summary, cell.value.get().is_none());
        is_empty.then(|| Absent { key: key().into(), summary, cell: Arc::downgrade(cell) })
    }
}

/// A value that is absent differs from every other, so this may err towards "no".
impl PartialEq for Large {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Elsewhere(a), Self::Elsewhere(b)) => a == b,
            (Self::Restored(a), Self::Restored(b)) if Arc::ptr_eq(a, b) => true,
            _ => self.value().zip(other.value()).is_some_and(|(a, b)| Arc::ptr_eq(a, b) || a == b),
        }
    }
}

/// A large value that a partition was restored without.
///
/// While it [is wanted](Self::is_wanted), it is what the snapshot has under its key, at the oldest
/// checkpoint that the partition can roll back to.
#[derive(Clone, Debug)]
pub struct Absent {
    key: Arc<[u8]>,
    summary: Summary,
    cell: Weak<Cell>,
}

/// A value for an [`Absent`], which matches its hash.
#[derive(Debug)]
pub struct Found {
    cell: Weak<Cell>,
    value: Arc<[u8]>,
}

impl Absent {
    /// Its key in a snapshot.
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn bytes(&self) -> usize {
        self.summary.bytes as usize
    }

    /// Takes a copy of `value`, if it is the right one.
    pub fn accept(&self, value: &[u8]) -> Option<Found> {
        (Summary::of(value) == self.summary)
            .then(|| Found { cell: self.cell.clone(), value: value.into() })
    }

    /// False once it has arrived, or has been overwritten for good.
    pub fn is_wanted(&self) -> bool {
        self.cell.upgrade().is_some_and(|cell| cell.value.get().is_none())
    }
}

impl Found {
    /// Call it between the engine's steps, so that one step sees one state.
    pub fn fill(self) {
        if let Some(cell) = self.cell.upgrade() {
            cell.value.get_or_init(|| self.value);
        }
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
        let absent = Large::awaiting(Summary::of(&value)).absent(Vec::new).unwrap();
        assert!(absent.accept(twin).is_none() && absent.accept(&value).is_some());
    }
}

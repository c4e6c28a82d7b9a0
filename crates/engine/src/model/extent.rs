//! How much of an entity to copy.

use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_64;

use crate::FieldId;

/// How much of an entity a run needs. One extent is greater than another if it includes it.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) enum CopyExtent {
    Row,
    /// The row, and each large value whose length fits in this many bits.
    LargeFields(u8),
    /// The same, and the values of some fields whatever their length. Those are a Bloom filter, so
    /// that an extent has a fixed size. A false positive only copies a value in vain.
    Named(u8, u64),
}

impl CopyExtent {
    pub(crate) const ALL: Self = Self::LargeFields(u8::MAX);

    /// Every value that is shorter than this one, or about as long.
    pub(crate) fn for_value(bytes: usize) -> Self {
        Self::LargeFields(bytes.max(1).ilog2() as u8 + 1)
    }

    pub(crate) fn for_field(field: FieldId) -> Self {
        let hash = xxh3_64(&field.0.to_le_bytes());
        Self::Named(0, [0, 6, 12].iter().fold(0, |filter, at| filter | 1 << (hash >> at & 63)))
    }

    /// Whether a copy includes this large value.
    pub(crate) fn covers(self, field: FieldId, bytes: usize) -> bool {
        self >= Self::for_value(bytes) || self >= Self::for_field(field)
    }

    pub(crate) fn union(self, other: Self) -> Self {
        let ((bits, filter), (other_bits, other_filter)) = (self.parts(), other.parts());
        match (bits.max(other_bits), filter | other_filter) {
            (0, 0) => Self::Row,
            (bits, 0) => Self::LargeFields(bits),
            (bits, filter) => Self::Named(bits, filter),
        }
    }

    pub(crate) fn parts(self) -> (u8, u64) {
        match self {
            Self::Row => (0, 0),
            Self::LargeFields(bits) => (bits, 0),
            Self::Named(bits, filter) => (bits, filter),
        }
    }
}

impl PartialEq for CopyExtent {
    fn eq(&self, other: &Self) -> bool {
        self.parts() == other.parts()
    }
}

impl PartialOrd for CopyExtent {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let both = self.union(*other);
        match (both == *self, both == *other) {
            (true, true) => Some(Ordering::Equal),
            (true, false) => Some(Ordering::Greater),
            (false, true) => Some(Ordering::Less),
            (false, false) => None,
        }
    }
}

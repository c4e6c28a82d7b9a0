//! One entity's state, in a form that is cheap to copy however large the entity is.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::FieldId;

/// A longer value is kept beside the row and shared between its copies.
const SMALL_BYTES: usize = u8::MAX as usize;
/// A small field's ID and length.
const HEADER_BYTES: usize = 5;

/// In order of field. A value is `None` in a copy that was sent without it.
pub(crate) type LargeFields = Vec<(FieldId, Option<Arc<[u8]>>)>;

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Row {
    /// ID, length and value of each small field, in order of field.
    pub(crate) small: SmallVec<[u8; 80]>,
    pub(crate) large: Option<Arc<LargeFields>>,
}

impl Clone for Row {
    fn clone(&self) -> Self {
        // The derived clone would copy the bytes one at a time.
        Self { small: SmallVec::from_slice(&self.small), large: self.large.clone() }
    }
}

pub(crate) enum Value<'a> {
    Unwritten,
    Small(&'a [u8]),
    Large(&'a Arc<[u8]>),
    /// Large, and left with the entity's owner.
    Elsewhere,
}

impl Row {
    pub(crate) fn get(&self, field: FieldId) -> Value<'_> {
        let place = self.place_of(field);
        if !place.is_empty() {
            return Value::Small(&self.small[place.start + HEADER_BYTES..place.end]);
        }
        match self.large_fields().iter().find(|(id, _)| *id == field) {
            None => Value::Unwritten,
            Some((_, Some(value))) => Value::Large(value),
            Some((_, None)) => Value::Elsewhere,
        }
    }

    pub(crate) fn set(&mut self, field: FieldId, value: &[u8]) {
        let place = self.place_of(field);
        if place.len() == HEADER_BYTES + value.len() {
            return self.small[place.start + HEADER_BYTES..place.end].copy_from_slice(value);
        }
        let rest = SmallVec::<[u8; 80]>::from_slice(&self.small[place.end..]);
        self.small.truncate(place.start);
        if value.len() <= SMALL_BYTES {
            self.small.extend_from_slice(&field.0.to_le_bytes());
            self.small.push(value.len() as u8);
            self.small.extend_from_slice(value);
            self.set_large(field, None);
        } else {
            self.set_large(field, Some(value.into()));
        }
        self.small.extend_from_slice(&rest);
    }

    /// Adds, replaces or removes a large field.
    pub(crate) fn set_large(&mut self, field: FieldId, value: Option<Arc<[u8]>>) {
        let found = self.large_fields().binary_search_by_key(&field, |(id, _)| *id);
        if found.is_err() && value.is_none() {
            return;
        }
        let fields = Arc::make_mut(self.large.get_or_insert_default());
        match (found, value) {
            (Ok(at), None) => drop(fields.remove(at)),
            (Ok(at), value) => fields[at].1 = value,
            (Err(at), value) => fields.insert(at, (field, value)),
        }
        if fields.is_empty() {
            self.large = None;
        }
    }

    pub(crate) fn large_fields(&self) -> &[(FieldId, Option<Arc<[u8]>>)] {
        self.large.as_deref().map_or(&[], Vec::as_slice)
    }

    /// The large fields that differ from `old`'s, with `None` for those that are no longer large.
    pub(crate) fn large_changes<'a>(
        &'a self,
        old: &'a Self,
    ) -> impl Iterator<Item = (FieldId, Option<&'a Arc<[u8]>>)> {
        let same = |new: &Arc<[u8]>, old| match old {
            Value::Large(old) => Arc::ptr_eq(new, old) || new == old,
            _ => false,
        };
        let written = self.large_fields().iter().filter_map(move |(field, value)| {
            value.as_ref().filter(|new| !same(new, old.get(*field))).map(|new| (*field, Some(new)))
        });
        let removed = (old.large_fields().iter())
            .filter(|(field, _)| self.large_fields().iter().all(|(id, _)| id != field));
        written.chain(removed.map(|(field, _)| (*field, None)))
    }

    /// A hash of the change from `old`, which does not read large fields that stayed the same.
    pub(crate) fn digest(&self, old: &Self, seed: u64) -> u64 {
        self.large_changes(old).fold(xxh3_64_with_seed(&self.small, seed), |seed, (field, new)| {
            xxh3_64_with_seed(new.map_or(&[], |new| new), seed ^ u64::from(field.0))
        })
    }

    pub(crate) fn pack(&self, with_large: bool) -> PackedRow<'_> {
        let large = self.large_fields().iter().map(|(field, value)| {
            (*field, value.as_deref().filter(|_| with_large).map(serde_bytes::Bytes::new))
        });
        PackedRow { small: &self.small, large: large.collect() }
    }

    /// Where a small field is, or the empty range where it would go.
    fn place_of(&self, field: FieldId) -> std::ops::Range<usize> {
        let mut start = 0;
        while let Some(&[a, b, c, d, length]) = self.small[start..].first_chunk() {
            let end = start + HEADER_BYTES + usize::from(length);
            match u32::from_le_bytes([a, b, c, d]).cmp(&field.0) {
                std::cmp::Ordering::Less => start = end,
                std::cmp::Ordering::Equal => return start..end,
                std::cmp::Ordering::Greater => break,
            }
        }
        start..start
    }
}

/// A row on its way to another worker.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PackedRow<'a> {
    #[serde(with = "serde_bytes")]
    small: &'a [u8],
    #[serde(borrow)]
    large: Vec<(FieldId, Option<&'a serde_bytes::Bytes>)>,
}

impl PackedRow<'_> {
    /// Large values that were left behind are taken from `original`, where it has them.
    pub(crate) fn unpack(&self, original: &Row) -> Row {
        let large = self.large.iter().map(|&(field, value)| match (value, original.get(field)) {
            (Some(value), _) => (field, Some(value[..].into())),
            (None, Value::Large(value)) => (field, Some(value.clone())),
            (None, _) => (field, None),
        });
        let large = (!self.large.is_empty()).then(|| Arc::new(large.collect()));
        Row { small: SmallVec::from_slice(self.small), large }
    }
}

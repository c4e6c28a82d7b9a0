//! Finds entries that an edited conversion would leave wrong or missing.
//!
//! A value is converted whenever it is read, but an index keeps the first result. An index's identity has only
//! the conversion's name, so a new body starts no build. Instead, an entity notes each conversion that an index
//! relies on, and a new version must repeat it with the same result.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::definition::{Index, IndexId};
use super::upkeep;
use crate::{Application, FieldId};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Conversion {
    pub(super) index: IndexId,
    field: FieldId,
    /// A copy, because the check sees one entry of a snapshot at a time. A huge value has a [`stand_in`].
    stored: ByteBuf,
    result_hash: u64,
}

impl Conversion {
    pub(super) fn new(index: IndexId, field: FieldId, stored: &[u8], result: &[u8]) -> Self {
        let stored = stand_in(stored).unwrap_or_else(|| stored.into()).into();
        Self { index, field, stored, result_hash: xxh3_64(result) }
    }
}

/// Copies of larger values could take a note past the limit on a field.
const MAX_COPY_BYTES: usize = 32 << 10;
/// No MessagePack begins with this byte.
const STAND_IN: u8 = 0xc1;

fn stand_in(stored: &[u8]) -> Option<Vec<u8>> {
    (stored.len() > MAX_COPY_BYTES)
        .then(|| [&[STAND_IN][..], &xxh3_128(stored).to_le_bytes()].concat())
}

/// A version's indexes that have a field with conversions.
pub(crate) struct Converted {
    indexes: Vec<Index>,
    /// The result's hash for each huge value, from its note or from the value itself, whichever came first.
    huge: Mutex<BTreeMap<u128, u64>>,
}

impl Converted {
    pub(crate) fn of(application: &dyn Application) -> Option<Self> {
        let mut indexes = Index::all_of(application);
        indexes.retain(|it| it.fields.iter().any(|(_, ids)| ids.len() > 1));
        (!indexes.is_empty()).then_some(Self { indexes, huge: Mutex::default() })
    }

    /// Repeats the conversions in an entity's note.
    pub(crate) fn check(&self, application: &dyn Application, note: &[u8]) -> Result<(), String> {
        for noted in upkeep::noted_conversions(note) {
            for place in self.places(noted.field).filter(|(index, _)| index.id == noted.index) {
                let other = match noted.stored.first() {
                    Some(&STAND_IN) => self.first_result(&noted),
                    _ => convert(application, place, noted.field, &noted.stored)?.result_hash,
                };
                compare(place, noted.result_hash, other)?;
            }
        }
        Ok(())
    }

    /// Repeats those of a value of which no note has a copy.
    pub(crate) fn check_value(
        &self,
        application: &dyn Application,
        (entity, field): (&str, FieldId),
        stored: &[u8],
    ) -> Result<(), String> {
        let is_due = |(index, _): &Place| stored.len() > MAX_COPY_BYTES && index.entity == entity;
        self.places(field).filter(is_due).try_for_each(|place| {
            let again = convert(application, place, field, stored)?;
            compare(place, again.result_hash, self.first_result(&again))
        })
    }

    /// Where a value under this ID is indexed after a conversion.
    fn places(&self, field: FieldId) -> impl Iterator<Item = Place<'_>> {
        let all = self.indexes.iter().flat_map(|it| (0..it.fields.len()).map(move |at| (it, at)));
        all.filter(move |(index, at)| index.fields[*at].1[1..].contains(&field))
    }

    fn first_result(&self, Conversion { index, field, stored, result_hash }: &Conversion) -> u64 {
        let key = xxh3_128(&[&index.0[..], &field.0.to_le_bytes(), stored].concat());
        *self.huge.lock().entry(key).or_insert(*result_hash)
    }
}

/// An index, and the number of one of its fields.
type Place<'a> = (&'a Index, usize);

fn convert(
    application: &dyn Application,
    place: Place,
    field: FieldId,
    stored: &[u8],
) -> Result<Conversion, String> {
    let mut result = Vec::new();
    upkeep::encode(application, place, field, stored, &mut result)?;
    Ok(Conversion::new(place.0.id, field, stored, &result))
}

fn compare((index, at): Place, result_hash: u64, other: u64) -> Result<(), String> {
    if result_hash == other {
        return Ok(());
    }
    Err(format!(
        "the conversions of `{}` give another value than the index `{}` has. Undo your edit of \
         them, or give the index another name, which builds it anew",
        index.fields[at].0.name, index.name
    ))
}

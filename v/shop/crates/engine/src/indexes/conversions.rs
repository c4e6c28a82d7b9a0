//! Finds entries that an edited conversion would leave wrong or missing.
//!
//! A value is converted whenever it is read, but an index keeps the first result. An index's identity has only
//! the conversion's name, so a new body starts no build. Instead, an entity notes each conversion that an index
//! relies on, and a new version must repeat it with the same result.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

use super::definition::{Index, IndexId};
use super::upkeep;
use crate::{Application, FieldId};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Conversion {
    pub(super) index: IndexId,
    field: FieldId,
    /// A copy, because the check sees one entry of a snapshot at a time, and a large field or note has its own.
    stored: ByteBuf,
    result_hash: u64,
}

impl Conversion {
    pub(super) fn new(index: IndexId, field: FieldId, stored: &[u8], result: &[u8]) -> Self {
        Self { index, field, stored: ByteBuf::from(stored), result_hash: xxh3_64(result) }
    }
}

/// A version's indexes that have a field with conversions.
pub(crate) struct Converted(Vec<Index>);

impl Converted {
    pub(crate) fn of(application: &dyn Application) -> Option<Self> {
        let mut indexes = Index::all_of(application);
        indexes.retain(|it| it.fields.iter().any(|(_, ids)| ids.len() > 1));
        (!indexes.is_empty()).then_some(Self(indexes))
    }

    /// Repeats the conversions in an entity's note.
    pub(crate) fn check(&self, application: &dyn Application, note: &[u8]) -> Result<(), String> {
        for Conversion { index, field, stored, result_hash } in upkeep::noted_conversions(note) {
            let Some(index) = self.0.iter().find(|it| it.id == index) else { continue };
            let fields = index.fields.iter().enumerate();
            for (at, (declared, _)) in fields.filter(|(_, (_, ids))| ids.contains(&field)) {
                let mut result = Vec::new();
                upkeep::encode(application, (index, at), field, &stored, &mut result)?;
                if xxh3_64(&result) != result_hash {
                    return Err(format!(
                        "the conversions of `{}` give another value than the index `{}` has. Undo \
                         your edit of them, or give the index another name, which builds it anew",
                        declared.name, index.name
                    ));
                }
            }
        }
        Ok(())
    }
}

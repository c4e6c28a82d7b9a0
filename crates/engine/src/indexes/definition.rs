//! What follows from an index's declaration: its identity, and which shard has an entry.

use std::fmt;

use foundationdb_tuple::pack_into;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{IndexType, IndexedField, ValueKind, values};
use crate::model::application::live_types;
use crate::model::encoding::append;
use crate::{Application, FieldId, limits};

/// These two are part of the stored format. Entries with the same first value lie in `SPREAD` neighbouring
/// shards. So a query for that value reads few shards, and yet no one worker takes all its writes.
pub(super) const SHARDS: u8 = 64;
const SPREAD: u8 = 8;

/// An entry's key has so much of a longer entity key, and then a hash. Its value has the whole.
pub(super) const KEPT_KEY_BYTES: usize = 1900;

/// A hash of all that decides an index's entries. So a changed index is another index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct IndexId(pub(super) [u8; 8]);

impl fmt::Display for IndexId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

impl IndexId {
    pub(super) fn shard_key(self, shard: u8) -> String {
        format!("{self}/{shard}")
    }
}

pub(super) struct Index {
    pub(super) id: IndexId,
    /// As in `order.by_show`.
    pub(super) name: String,
    pub(super) entity: String,
    pub(super) stored_entity: String,
    pub(super) is_unique: bool,
    /// Each with the IDs that its value may have, newest first.
    pub(super) fields: Vec<(IndexedField, Vec<FieldId>)>,
}

/// Says what is wrong with a declaration.
pub fn check(IndexType { entity, name, is_unique, fields }: &IndexType) -> Result<(), String> {
    let (least, most) = (usize::from(*is_unique), limits::INDEXED_FIELDS);
    if !(least..=most).contains(&fields.len()) {
        return Err(format!("the index `{entity}.{name}` must have {least} to {most} fields"));
    }
    fields.iter().try_for_each(|field| {
        values::encode_stored(field.kind, &field.default, &mut Vec::new()).map_err(|problem| {
            format!("`{entity}.{}` is indexed, so its default {problem}", field.name)
        })
    })
}

impl Index {
    pub(super) fn all_of(application: &dyn Application) -> Vec<Self> {
        application.indexes().iter().map(|declared| Self::new(application, declared)).collect()
    }

    pub(super) fn new(application: &dyn Application, declared: &IndexType) -> Self {
        check(declared).unwrap_or_else(|problem| panic!("{problem}"));
        let IndexType { entity, name, is_unique, fields } = declared.clone();
        let of = live_types(application).find(|it| it.name == entity).expect("a declared type");
        let mut identity = Vec::new();
        append(&mut identity, &(&of.stored, &name, is_unique));
        let fields = Vec::from_iter(fields.into_iter().map(|field| {
            let schema = of.parts.iter().find(|it| it.is_live() && it.name == field.name);
            let mut ids = Vec::from_iter(schema.expect("a declared field").ids());
            ids.reverse();
            let shape =
                (field.kind == ValueKind::Alias).then(|| application.shape(&entity, ids[0]));
            // Its outline would start a new build for any edit of a `from`.
            let shape = shape.map(|it| it.lines().next().unwrap_or_default());
            append(&mut identity, &(ids[0], field.kind, &field.default, shape));
            (field, ids)
        }));
        let (id, name) = (IndexId(xxh3_64(&identity).to_be_bytes()), format!("{entity}.{name}"));
        Self { id, name, entity, stored_entity: of.stored.clone(), is_unique, fields }
    }

    /// The shard of an entry, whose `first` value begins its encoded `values`. Equal values of a unique index
    /// meet in one shard.
    pub(super) fn shard(&self, first: &[u8], values: &[u8], key: &str) -> u8 {
        let own = xxh3_64(if self.is_unique { values } else { key.as_bytes() });
        if self.fields.is_empty() {
            own as u8 % SHARDS
        } else {
            near(first, (own >> 32) as u8 % SPREAD)
        }
    }

    /// The shards that may have entries with this first value.
    pub(super) fn shards_of(first: &[u8]) -> impl Iterator<Item = u8> {
        (0..SPREAD).map(move |step| near(first, step))
    }
}

fn near(first: &[u8], step: u8) -> u8 {
    (xxh3_64(first) as u8 % SHARDS + step) % SHARDS
}

/// The key and the value of an entry in its shard's map.
pub(super) fn entry<'a>(values: &[u8], key: &'a str) -> (Vec<u8>, &'a [u8]) {
    let mut entry = Vec::with_capacity(values.len() + key.len() + 2);
    entry.extend_from_slice(values);
    pack_into(&key, &mut entry);
    if entry.len() - values.len() <= KEPT_KEY_BYTES {
        return (entry, &[]);
    }
    entry.truncate(values.len() + KEPT_KEY_BYTES);
    entry.extend_from_slice(blake3::hash(key.as_bytes()).as_bytes());
    (entry, key.as_bytes())
}

/// What an [`entry`] is ordered by. Those whose keys were cut to the same *stem* are stored in the order of
/// their hashes, so the whole key decides among them.
pub(super) fn rank<'a>(entry: &'a [u8], long_key: &'a [u8]) -> (&'a [u8], &'a [u8]) {
    let hash_bytes = if long_key.is_empty() { 0 } else { blake3::OUT_LEN };
    (&entry[..entry.len().saturating_sub(hash_bytes)], long_key)
}

/// The stem and the long key of an entry that is followed by its value, if its key was cut.
pub(super) fn split_long(joined: &[u8], value_bytes: usize) -> Option<(&[u8], &[u8])> {
    let (stem, rest) = joined.split_at_checked(value_bytes + KEPT_KEY_BYTES)?;
    Some((stem, rest.get(blake3::OUT_LEN..)?))
}

/// The bounds of the entries with this stem.
pub(super) fn stem_bounds(stem: &[u8]) -> (Vec<u8>, Vec<u8>) {
    ([stem, &[0]].concat(), [stem, &[0xff; blake3::OUT_LEN + 1]].concat())
}

const _: () = assert!(
    limits::INDEXED_FIELDS * (limits::INDEXED_BYTES + 2) + KEPT_KEY_BYTES + blake3::OUT_LEN
        < limits::ENTRY_KEY_BYTES
);

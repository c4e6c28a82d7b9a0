//! Computes an entity's note again, if it is a large value that the store has lost.
//!
//! Every change of the entity reads its note, so nothing else could end that loss. The state has the note's hash,
//! and only a guess that matches it is used. So no result depends on whether a note was read or computed.

use itertools::Itertools;

use super::definition::Index;
use super::upkeep::{Noted, NotedEntry};
use super::{ValueKind, values};
use crate::Application;
use crate::model::key::EntityKey;
use crate::model::row::{Row, Value};
use crate::run::Catalog;

/// A note has its entries in the order in which they last moved. This many are all the orders of six.
const MAX_ORDERS: usize = 720;

/// The notes that this entity is likely to have.
pub(crate) fn likely_notes(
    application: &dyn Application,
    key: &EntityKey,
    row: &Row,
) -> impl Iterator<Item = Vec<u8>> + use<> {
    let mut indexes = Index::all_of(application);
    indexes.retain(|it| Catalog::tag(&it.stored_entity) == key.tag());
    let entries = Vec::from_iter(indexes.iter().filter_map(|it| entry(it, key.name(), row)));
    let count = entries.len();
    entries.into_iter().permutations(count).take(MAX_ORDERS).map(|entries| {
        let noted = Noted { has_field: true, entries, conversions: Vec::new() };
        postcard::to_stdvec(&noted).expect("a vector takes any write")
    })
}

/// It runs none of the application's code, and so converts no value.
fn entry(index: &Index, key: &str, row: &Row) -> Option<NotedEntry> {
    let (mut encoded, mut first_end, mut is_blank) = (Vec::new(), None, false);
    for (field, ids) in &index.fields {
        let (start, value) = (encoded.len(), row.get(ids[0]));
        let stored = match &value {
            Value::Unwritten => &field.default[..],
            _ if field.kind == ValueKind::Alias => return None,
            Value::Small(bytes) => bytes,
            Value::Large(bytes) => bytes,
            Value::Elsewhere => return None,
        };
        values::encode_stored(field.kind, stored, &mut encoded).ok()?;
        is_blank |= values::is_blank(&encoded[start..]);
        first_end.get_or_insert(encoded.len());
    }
    let shard = index.shard(&encoded[..first_end.unwrap_or(0)], &encoded, key);
    let entry = NotedEntry { index: index.id, shard, values: encoded.into() };
    (!(index.is_unique && is_blank)).then_some(entry)
}

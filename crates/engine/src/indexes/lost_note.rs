//! Computes an entity's note again, if an earlier release kept it as a large value and the store has lost that.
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

/// It is enough for six indexes.
const MAX_ARRANGEMENTS: usize = 2000;

/// The notes that this entity is likely to have.
pub(crate) fn likely_notes(
    application: &dyn Application,
    key: &EntityKey,
    row: &Row,
) -> impl Iterator<Item = Vec<u8>> + use<> {
    let mut indexes = Index::all_of(application);
    indexes.retain(|it| Catalog::tag(&it.stored_entity) == key.tag());
    let entries = Vec::from_iter(indexes.iter().filter_map(|it| entry(it, key.name(), row)));
    arrangements(entries).map(|entries| {
        let noted = Noted { has_field: true, entries, conversions: Vec::new() };
        postcard::to_stdvec(&noted).expect("a vector takes any write")
    })
}

/// A note has its entries in the order in which they last moved, and lacks those that a build has yet to add.
fn arrangements<T: Clone>(entries: Vec<T>) -> impl Iterator<Item = Vec<T>> {
    let counts = (1..=entries.len()).rev();
    counts
        .flat_map(move |count| entries.clone().into_iter().permutations(count))
        .take(MAX_ARRANGEMENTS)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_found_in_any_order_and_without_the_entries_of_new_indexes() {
        let all = Vec::from_iter(arrangements(Vec::from_iter(0..6)));
        assert!([vec![5, 4, 3, 2, 1, 0], vec![4, 1], vec![5]].iter().all(|it| all.contains(it)));
    }
}

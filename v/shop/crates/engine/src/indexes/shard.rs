//! The entries of one shard, which is the running entity.

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::definition::entry;
use crate::{Entries, FieldId, Scope, Span, Stop};

pub(super) const ENTRIES: FieldId = FieldId::named("\0entries");
/// The values that several entities had when a unique index was built, and still have.
const DUPLICATES: FieldId = FieldId::named("\0duplicates");

/// How many of those an operator is shown.
pub(super) const LISTED_DUPLICATES: u32 = 100;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Edit<'a> {
    /// These two read nothing, so many transactions' edits of one shard are applied together.
    Insert,
    Remove,
    /// For a unique index. It aborts with this message if another entity has the values.
    Claim(&'a str),
    /// The same for an entity that had its values before the index came. It only notes a duplicate.
    Adopt,
    Release,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Change<'a> {
    pub(super) edit: Edit<'a>,
    pub(super) values: &'a Bytes,
    pub(super) key: &'a str,
}

pub(super) fn change(
    scope: &mut dyn Scope,
    Change { edit, values, key }: Change,
) -> Result<(), Stop> {
    let (entry, value) = entry(values, key);
    let stays = !matches!(edit, Edit::Remove | Edit::Release);
    scope.put_entry(ENTRIES, &entry, stays.then_some(value))?;
    match edit {
        Edit::Claim(message) if holders(scope, values)? > 1 => {
            Err(Stop::abort("duplicate", message))
        }
        Edit::Adopt if holders(scope, values)? > 1 => {
            scope.put_entry(DUPLICATES, values, Some(&[]))
        }
        Edit::Release if holders(scope, values)? < 2 => scope.put_entry(DUPLICATES, values, None),
        _ => Ok(()),
    }
}

/// How many entities have these values, up to two.
fn holders(scope: &mut dyn Scope, values: &[u8]) -> Result<usize, Stop> {
    let high = [values, &[0xff]].concat();
    let span =
        Span { field: ENTRIES, low: values, high: Some(&high), is_descending: false, limit: 2 };
    Ok(scope.read_entries(span)?.len())
}

pub(super) fn first(scope: &mut dyn Scope, field: FieldId, limit: u32) -> Result<Entries, Stop> {
    scope.read_entries(Span { field, low: &[], high: None, is_descending: false, limit })
}

/// Removes up to `limit` entries of each map. Returns whether that has left the shard empty.
pub(super) fn remove_some(scope: &mut dyn Scope, limit: u32) -> Result<bool, Stop> {
    let mut is_empty = true;
    for field in [ENTRIES, DUPLICATES] {
        let entries = first(scope, field, limit)?;
        entries.iter().try_for_each(|(key, _)| scope.put_entry(field, key, None))?;
        is_empty &= entries.len() < limit as usize;
    }
    Ok(is_empty)
}

#[derive(Serialize, Deserialize)]
pub(super) struct Counts {
    pub(super) entries: usize,
    pub(super) duplicates: usize,
    pub(super) first_duplicates: Vec<ByteBuf>,
}

pub(super) fn count(scope: &mut dyn Scope) -> Result<Counts, Stop> {
    let (entries, duplicates) = (scope.count_entries(ENTRIES)?, scope.count_entries(DUPLICATES)?);
    let listed = first(scope, DUPLICATES, LISTED_DUPLICATES)?;
    let first_duplicates = listed.iter().map(|(values, _)| ByteBuf::from(values)).collect();
    Ok(Counts { entries, duplicates, first_duplicates })
}

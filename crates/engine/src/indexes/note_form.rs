//! Where an entity keeps its note.
//!
//! Every change reads it, so it must never be a large value, which has no mirror in the store. A long note is
//! the only entry of a map with the same ID, and the field then only says so. Earlier releases kept all in the field.

use super::upkeep::without_dropped;
use crate::actions::store::entry;
use crate::model::index::NOTED;
use crate::model::row::{Row, SMALL_BYTES, Value};
use crate::{Application, Scope, Stop, Stored, limits};

/// No note begins with this byte.
const IN_MAP: &[u8] = &[2];

pub(super) fn read<T>(
    scope: &mut dyn Scope,
    decode: impl FnOnce(&[u8]) -> T,
) -> Result<Option<T>, Stop> {
    match scope.read(NOTED)? {
        None => Ok(None),
        Some(Stored::Small(IN_MAP)) => Ok(entry(scope, NOTED, [])?.as_deref().map(decode)),
        Some(Stored::Small(bytes) | Stored::Large { bytes, .. }) => Ok(Some(decode(bytes))),
    }
}

/// An empty `note` removes it.
pub(super) fn write(scope: &mut dyn Scope, note: &[u8]) -> Result<(), Stop> {
    let is_long = (SMALL_BYTES + 1..=limits::ENTRY_VALUE_BYTES).contains(&note.len());
    if is_long || matches!(scope.read(NOTED)?, Some(Stored::Small(IN_MAP))) {
        scope.put_entry(NOTED, &[], is_long.then_some(note))?;
    }
    // Only a write counts as a change of the entity.
    scope.write(NOTED, if is_long { IN_MAP } else { note });
    if note.is_empty() {
        scope.erase(NOTED);
    }
    Ok(())
}

/// Removes what a row's note has for indexes that are gone.
pub(crate) fn forget_dropped(row: &mut Row, application: &dyn Application) {
    let kept = |note: &[u8]| without_dropped(note, application);
    match row.get(NOTED) {
        Value::Small(IN_MAP) => {
            let note = row.entries(NOTED).next().map(|(_, note)| kept(note));
            row.edit_maps(|maps| maps.put(NOTED, &[], note.as_deref()));
        }
        Value::Small(note) => row.set(NOTED, &kept(note)),
        Value::Large(note) => row.set(NOTED, &kept(&note)),
        Value::Unwritten | Value::Elsewhere => {}
    }
}

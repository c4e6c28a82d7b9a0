//! Whether one version of an application can take over what others have stored.
//!
//! Only data decides: a type or a field that was never written may change in any way.

use std::collections::BTreeMap;

use crate::run::Catalog;
use crate::{Application, Claim, FieldId, FieldSchema, Named, Partition, SchemaHistory};

/// A stored value that would be lost, be taken for something else, or not fit its field.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this version of the application cannot take over the stored entity `{entity}/{key}`: {problem}"
)]
pub struct Unreadable {
    pub entity: String,
    pub key: String,
    pub problem: String,
}

/// Checks every field of a partition that was loaded whole, from a checkpoint with this `history`.
/// `on_row` shows progress.
pub fn vet(
    application: &dyn Application,
    history: &SchemaHistory,
    partition: &Partition,
    on_row: impl Fn(),
) -> Result<(), Unreadable> {
    let is_return = history.has_run(application);
    // By stored type and field: its old type's name, and the type that reads it now, if any.
    let mut readers = BTreeMap::new();
    for old_type in &history.types {
        let new_type = heir("type", old_type, application.schema(), is_return);
        for old in &old_type.parts {
            for id in old.ids() {
                let reader = new_type.clone().and_then(|new_type| {
                    let Some(Named { name, parts, .. }) = new_type else { return Ok(None) };
                    let Some(new) = heir("field", old, parts, is_return)? else { return Ok(None) };
                    check_conversions(old, new, id, is_return).map(|()| Some(name))
                });
                readers.insert((Catalog::tag(&old_type.stored), id), (&old_type.name, reader));
            }
        }
    }
    for (key, row) in partition.rows() {
        on_row();
        for (id, value) in row.fields() {
            let Some((entity, reader)) = readers.get(&(key.tag(), id)) else { continue };
            let checked = match reader {
                Ok(Some(reader)) => application.check_field(reader, id, value),
                Ok(None) => Ok(()),
                Err(problem) => Err(problem.clone()),
            };
            checked.map_err(|problem| Unreadable {
                entity: entity.to_string(),
                key: key.name().into(),
                problem,
            })?;
        }
    }
    Ok(())
}

/// Which of `declared` takes the data of `old`, or `None` if that is dropped. A version that has
/// run before gets its own data back, whatever it has been called since.
fn heir<'a, T>(
    kind: &str,
    old: &Named<T>,
    declared: &'a [Named<T>],
    is_return: bool,
) -> Result<Option<&'a Named<T>>, String> {
    let Named { name, stored, .. } = old;
    match old.heir(declared) {
        Some(new) if new.claim == Claim::Explicit || is_return => Ok(Some(new)),
        Some(new) if new.name == *name && old.is_live() => Ok(Some(new)),
        Some(new) => Err(format!(
            "the {kind} `{}` would get the data of the {} {kind} `{name}`. If it should, give it \
             `stored_as = \"{stored}\"`. To start it empty, add \"{stored}\" to the dropped {kind}s",
            new.name,
            if old.is_live() { "earlier" } else { "dropped" },
        )),
        None if old.is_dropped(declared) => Ok(None),
        None => Err(format!(
            "the data of the {kind} `{name}` would be lost. If it was renamed, give the new {kind} \
             `stored_as = \"{stored}\"`. To give the data up, add \"{stored}\" to the dropped {kind}s"
        )),
    }
}

/// Values are converted only when they are read, so a conversion is needed for good. Only a version
/// from before it can do without, and only until a value has been stored in the newer type.
fn check_conversions(
    old: &FieldSchema,
    new: &FieldSchema,
    id: FieldId,
    is_return: bool,
) -> Result<(), String> {
    if new.parts.starts_with(&old.parts) || is_return && new.ids().any(|known| known == id) {
        return Ok(());
    }
    Err(format!(
        "its field `{}` has been converted to another type. Keep `convert = [{}]`, and add any \
         further conversion at the end",
        old.name,
        old.parts.join(", ")
    ))
}

//! Whether one version of an application can take over what others have stored.
//!
//! Only data decides: a type or a field that was never written may change in any way.

use std::collections::BTreeMap;

use crate::model::key::EntityKey;
use crate::model::kind::FIELD;
use crate::run::Catalog;
use crate::state::{field_key, split_field_key};
use crate::{
    Absent, Application, Claim, FieldId, FieldSchema, Found, Named, Partition, SchemaHistory,
    Secret,
};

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

/// Checks every field of a partition, from a checkpoint with this `history`. `on_row` shows progress.
/// Returns the large values that are not in memory, which must be given to [`check_value_schemas`].
pub fn check_schema(
    application: &dyn Application,
    history: &SchemaHistory,
    partition: &Partition,
    on_row: impl Fn(),
) -> Result<Vec<Absent>, Unreadable> {
    let (readers, mut unchecked) = (Readers::new(application, history), Vec::new());
    for (key, row) in partition.rows() {
        on_row();
        for (id, value) in row.small_fields() {
            readers.check(&key, id, value)?;
        }
        for (id, tree) in row.maps().trees() {
            let Some(reader) = readers.reader(&key, id)? else { continue };
            for (entry, value) in tree.iter() {
                on_row();
                let checked = application.check_entry(reader, id, entry, value);
                checked.map_err(|problem| readers.unreadable(&key, id, problem))?;
            }
        }
        for (id, large) in row.large_fields() {
            match large.value() {
                Some(value) => readers.check(&key, *id, &value)?,
                None if readers.reader(&key, *id)?.is_none() => {}
                None => {
                    unchecked.extend(large.absent(partition.id(), || field_key(FIELD, &key, *id)));
                }
            }
        }
    }
    Ok(unchecked)
}

/// Checks large values that have been read from the store.
pub fn check_value_schemas<'a>(
    application: &dyn Application,
    history: &SchemaHistory,
    mut values: impl Iterator<Item = &'a Found>,
) -> Result<(), Unreadable> {
    let readers = Readers::new(application, history);
    values.try_for_each(|found| {
        let (key, id) = split_field_key(&Secret::PUBLIC, &found.key[1..]).expect("a field's key");
        readers.check(&key, id, &found.value)
    })
}

/// The type that reads a stored field now, if any, or why none can.
type Reader<'a> = Result<Option<&'a str>, String>;

struct Readers<'a> {
    application: &'a dyn Application,
    /// By stored type and field, with its old type's name.
    by_field: BTreeMap<([u8; 4], FieldId), (&'a str, Reader<'a>)>,
}

impl<'a> Readers<'a> {
    fn new(application: &'a dyn Application, history: &'a SchemaHistory) -> Self {
        let is_return = history.has_run(application);
        let mut by_field = BTreeMap::new();
        for old_type in &history.types {
            let new_type = successor("type", old_type, application.schema(), is_return);
            for old in &old_type.parts {
                for id in old.ids() {
                    let reader = new_type.clone().and_then(|new_type| {
                        let Some(Named { name, parts, .. }) = new_type else { return Ok(None) };
                        let Some(new) = successor("field", old, parts, is_return)? else {
                            return Ok(None);
                        };
                        check_conversions(old, new, id, is_return).map(|()| Some(&name[..]))
                    });
                    let field = (Catalog::tag(&old_type.stored), id);
                    by_field.insert(field, (&old_type.name[..], reader));
                }
            }
        }
        Self { application, by_field }
    }

    fn reader(&self, key: &EntityKey, id: FieldId) -> Result<Option<&'a str>, Unreadable> {
        let Some((_, reader)) = self.by_field.get(&(key.tag(), id)) else { return Ok(None) };
        reader.clone().map_err(|problem| self.unreadable(key, id, problem))
    }

    fn check(&self, key: &EntityKey, id: FieldId, value: &[u8]) -> Result<(), Unreadable> {
        let Some(reader) = self.reader(key, id)? else { return Ok(()) };
        let checked = self.application.check_field(reader, id, value);
        checked.map_err(|problem| self.unreadable(key, id, problem))
    }

    fn unreadable(&self, key: &EntityKey, id: FieldId, problem: String) -> Unreadable {
        let entity = self.by_field[&(key.tag(), id)].0.into();
        Unreadable { entity, key: key.name().into(), problem }
    }
}

/// Which of `declared` takes the data of `old`, or `None` if that is dropped. A version that has
/// run before gets its own data back, whatever it has been called since.
fn successor<'a, T>(
    kind: &str,
    old: &Named<T>,
    declared: &'a [Named<T>],
    is_return: bool,
) -> Result<Option<&'a Named<T>>, String> {
    let Named { name, stored, .. } = old;
    match old.successor(declared) {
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

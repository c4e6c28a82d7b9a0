//! Whether one version of an application can take over what others have stored.
//!
//! Only data decides: a type or a field that was never written may change in any way.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::model::key::EntityKey;
use crate::model::kind::{ENTITY, ENTRY, FIELD};
use crate::model::row::small_fields;
use crate::run::Catalog;
use crate::state::{EntryKey, split_field_key};
use crate::{Application, Claim, FieldId, FieldSchema, Named, Partition, SchemaHistory, Secret};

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

/// Checks the entries of a snapshot one by one, so that the state need not fit in memory.
pub struct SchemaCheck {
    application: Arc<dyn Application>,
    /// By stored type and field, with its old type's name.
    by_field: BTreeMap<([u8; 4], FieldId), (String, Reader)>,
}

/// The type that reads a stored field now, if any, or why none can.
type Reader = Result<Option<String>, String>;

impl SchemaCheck {
    /// The kinds of entry that hold the application's data.
    pub const KINDS: [u8; 3] = [ENTITY, FIELD, ENTRY];

    /// For a checkpoint with this `history`.
    pub fn new(application: Arc<dyn Application>, history: &SchemaHistory) -> Self {
        let is_return = history.has_run(&*application);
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
                        check_conversions(old, new, id, is_return).map(|()| Some(name.clone()))
                    });
                    let field = (Catalog::tag(&old_type.stored), id);
                    by_field.insert(field, (old_type.name.clone(), reader));
                }
            }
        }
        Self { application, by_field }
    }

    /// Checks one live entry of a snapshot. A malformed key is left for the load to find.
    pub fn check(&self, key: &[u8], value: &[u8]) -> Result<(), Unreadable> {
        let (application, entity) =
            (&self.application, |key| EntityKey::from_bytes(&Secret::PUBLIC, key));
        match key {
            [ENTITY, key @ ..] => {
                let key = entity(key);
                small_fields(value).try_for_each(|(id, value)| {
                    self.read(&key, id, |reader| application.check_field(reader, id, value))
                })
            }
            [FIELD, rest @ ..] => {
                split_field_key(&Secret::PUBLIC, rest).map_or(Ok(()), |(key, id)| {
                    self.read(&key, id, |reader| application.check_field(reader, id, value))
                })
            }
            [ENTRY, rest @ ..] => EntryKey::parse(rest).map_or(Ok(()), |it| {
                self.read(&entity(it.entity), it.field, |reader| {
                    application.check_entry(reader, it.field, it.key, value)
                })
            }),
            _ => Ok(()),
        }
    }

    /// Checks what a partition holds in memory.
    pub fn check_partition(&self, partition: &Partition) -> Result<(), Unreadable> {
        let application = &self.application;
        partition.rows().try_for_each(|(key, row)| {
            let field =
                |id, value: &[u8]| self.read(&key, id, |it| application.check_field(it, id, value));
            small_fields(&row.small).try_for_each(|(id, value)| field(id, value))?;
            for (id, large) in row.large_fields() {
                large.value().map_or(Ok(()), |value| field(*id, &value))?;
            }
            row.maps().trees().try_for_each(|(id, tree)| {
                tree.iter().try_for_each(|(entry, value)| {
                    self.read(&key, id, |it| application.check_entry(it, id, entry, value))
                })
            })
        })
    }

    /// Calls `decode` with the type that reads this field now, unless its data has been dropped.
    fn read(
        &self,
        key: &EntityKey,
        id: FieldId,
        decode: impl FnOnce(&str) -> Result<(), String>,
    ) -> Result<(), Unreadable> {
        let Some((entity, reader)) = self.by_field.get(&(key.tag(), id)) else { return Ok(()) };
        let read = reader.as_ref().map_err(String::clone);
        read.and_then(|reader| reader.as_deref().map_or(Ok(()), decode)).map_err(|problem| {
            Unreadable { entity: entity.clone(), key: key.name().into(), problem }
        })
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

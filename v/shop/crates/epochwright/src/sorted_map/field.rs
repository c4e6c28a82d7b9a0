//! What `#[entity]` puts in the place of a sorted map. It mirrors [`Field`](crate::field::Field).

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use epochwright_engine::{FieldId, StoredEntity};

use super::{Key, SortedMap, Value, key};
use crate::export::{FieldWriter, write_json};
use crate::layout::{Layout, Parts, decode};

/// Names the parts of a map's type, which the macro has only as a whole.
pub trait MapType {
    type Key;
    type Value;
}

impl<K, V> MapType for SortedMap<K, V> {
    type Key = K;
    type Value = V;
}

pub struct MapField<M, const ID: u32>(M);

impl<K: Key, V: Value, const ID: u32> MapField<SortedMap<K, V>, ID> {
    pub const fn unread(layout: &'static Layout<V>) -> Self {
        Self(SortedMap { field: FieldId(ID), layout, key: PhantomData })
    }

    pub fn save(Self(map): &Self) {
        assert!(map.field.0 == ID, "the sorted map `{}` cannot be swapped", map.layout.name);
    }

    pub fn expire(_: &Self) {}

    /// Refuses a whole value that was stored under this field's name.
    pub fn check_field(layout: &Layout<V>, id: FieldId) -> Result<(), String> {
        let last = layout.conversions.iter().fold(FieldId(ID), |id, name| id.converted(name));
        let is_ours = id == last || layout.earlier.iter().any(|(earlier, _)| *earlier == id);
        if is_ours { Err(changed_kind(layout.name)) } else { Ok(()) }
    }

    pub fn export(
        layout: &Layout<V>,
        stored: &StoredEntity,
        out: &mut FieldWriter,
    ) -> Result<(), String> {
        out.map(layout.name, stored.entries(FieldId(ID)), |key, value, out| {
            let (decode, value) = layout.entry_decoder(value, decode)?;
            write_json(&(key::decode::<K>(key).ok_or("a key")?, decode(value, Parts::Skip)?), out)
        })
    }

    pub fn check_entry(
        layout: &Layout<V>,
        id: FieldId,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), String> {
        match key::decode::<K>(key) {
            _ if id.0 != ID => Ok(()),
            Some(_) => layout.check_entry_value(value),
            None => Err(changed_key(layout.name)),
        }
    }
}

impl<M, const ID: u32> Deref for MapField<M, ID> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.0
    }
}

impl<M, const ID: u32> DerefMut for MapField<M, ID> {
    fn deref_mut(&mut self) -> &mut M {
        &mut self.0
    }
}

pub fn changed_kind(field: &str) -> String {
    format!(
        "its field `{field}` is a sorted map in only one of the two versions. Give the new field \
         another name, and move the data in a function"
    )
}

pub fn changed_key(field: &str) -> String {
    format!(
        "a key of its sorted map `{field}` does not fit the new type. Keys cannot be converted: add \
         another map, and move the entries in a function"
    )
}

//! Where one field is stored, and how values of its earlier types are read.

use std::panic::catch_unwind;

use epochwright_engine::{Claim, FieldId, FieldSchema};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::item_counts::loses_items;

/// One field, as `#[entity]` describes it.
pub struct Layout<T: 'static> {
    pub name: &'static str,
    pub stored: &'static str,
    pub claim: Claim,
    pub conversions: &'static [&'static str],
    /// The types that it had before, newest first.
    pub earlier: &'static [(FieldId, Decode<T>)],
}

/// Reads a stored value, and converts it if it is of an earlier type.
type Decode<T> = fn(&[u8], Parts) -> Result<T, String>;

/// What to do about a part of a stored struct that its type no longer has.
#[derive(Clone, Copy)]
pub enum Parts {
    Skip,
    Refuse,
}

#[inline]
pub fn decode<T: DeserializeOwned>(bytes: &[u8], unknown: Parts) -> Result<T, String> {
    if let Parts::Skip = unknown {
        return rmp_serde::from_slice(bytes).map_err(|error| error.to_string());
    }
    let (mut lost, mut stored) = (None, rmp_serde::Deserializer::from_read_ref(bytes));
    let value = serde_ignored::deserialize(&mut stored, |path| lost = Some(path.to_string()));
    match (value, lost) {
        (Err(error), _) => Err(error.to_string()),
        (Ok(_), Some(path)) => Err(format!("its part `{}` would be lost", path.replace("?.", ""))),
        (Ok(value), None) => Ok(value),
    }
}

/// For a value that no conversion is declared for.
fn decode_unconverted<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    unknown: Parts,
) -> Result<T, String> {
    let value = decode(bytes, unknown)?;
    let again = rmp_serde::to_vec_named(&value).map_err(|error| error.to_string())?;
    if loses_items(bytes, &again) { Err("repeated items would be lost".into()) } else { Ok(value) }
}

impl<T: Serialize + DeserializeOwned> Layout<T> {
    pub fn schema(&self) -> FieldSchema {
        let parts = self.conversions.iter().map(|name| name.to_string()).collect();
        FieldSchema { name: self.name.into(), stored: self.stored.into(), claim: self.claim, parts }
    }

    /// Whether all of `bytes` can be read, if `id` is `current` or one of the earlier ones.
    pub fn check(&self, current: FieldId, id: FieldId, bytes: &[u8]) -> Result<(), String> {
        let mut types =
            self.earlier.iter().copied().chain([(current, decode_unconverted::<T> as Decode<T>)]);
        let Some((_, decode)) = types.find(|(known, _)| *known == id) else { return Ok(()) };
        let decoded = catch_unwind(|| decode(bytes, Parts::Refuse).map(drop));
        decoded.unwrap_or_else(|_| Err("its conversion panicked".into())).map_err(|problem| {
            format!(
                "its field `{}` does not fit the new type ({problem}). Give it its old type back, \
                 or a conversion from that type, with `#[field(convert = [...])]`",
                self.name
            )
        })
    }
}

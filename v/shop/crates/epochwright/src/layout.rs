//! Where one field is stored, and how values of its earlier types are read.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;

use epochwright_engine::{Claim, FieldId, FieldSchema, Stop};
use serde::de::DeserializeOwned;

use crate::error::unwind;
use crate::sorted_map::field::changed_kind;
use crate::stored::proof::Proof;
use crate::{Value, stored};

/// One field, as `#[entity]` describes it.
pub struct Layout<T: 'static> {
    pub name: &'static str,
    pub stored: &'static str,
    pub claim: Claim,
    pub conversions: &'static [&'static str],
    /// The types that it had before, newest first.
    pub earlier: &'static [(FieldId, Decode<T>)],
    pub proof: &'static LazyLock<Proof>,
}

/// Reads a stored value, and converts it if it is of an earlier type.
pub(crate) type Decode<T> = fn(&[u8], Parts) -> Result<T, String>;

/// What to do about a part of a stored struct that its type no longer has.
#[derive(Clone, Copy)]
pub enum Parts {
    Skip,
    Refuse,
}

#[inline]
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8], unknown: Parts) -> Result<T, String> {
    if let Parts::Skip = unknown {
        return stored::read(bytes);
    }
    let (mut lost, mut stored) = (None, rmp_serde::Deserializer::from_read_ref(bytes));
    let value = serde_ignored::deserialize(&mut stored, |path| lost = Some(path.to_string()));
    match (value, lost) {
        (Err(error), _) => Err(error.to_string()),
        (Ok(_), Some(path)) => Err(format!("its part `{}` would be lost", path.replace("?.", ""))),
        (Ok(value), None) => Ok(value),
    }
}

/// Like `decode`, but `Parts::Refuse` also compares the value with what is stored.
pub fn decode_whole<T: Value>(bytes: &[u8], unknown: Parts) -> Result<T, String> {
    let value = stored::read(bytes)?;
    // A type that writes the same bytes again loses nothing, even if it never reads a part, such as a tag.
    let mut again = Vec::new();
    if matches!(unknown, Parts::Skip) || stored::write(&value, &mut again).is_ok() && again == bytes
    {
        return Ok(value);
    }
    match decode::<T>(bytes, unknown) {
        // Serde's ignored parts cannot be tracked under a key such as a tuple. The comparison needs no help.
        Err(problem) if problem != "non-string key" => Err(problem),
        _ => stored::check_kept(bytes, &value).map(|()| value),
    }
}

impl<T: Value> Layout<T> {
    pub fn schema(&self) -> FieldSchema {
        let parts = self.conversions.iter().map(|name| name.to_string()).collect();
        FieldSchema { name: self.name.into(), stored: self.stored.into(), claim: self.claim, parts }
    }

    /// How a function reads a value of the present type.
    #[inline]
    pub(crate) fn decoder(&self) -> Decode<T> {
        if !self.proof.round_trips {
            return decode;
        }
        |bytes, unknown| stored::read_in_order(bytes).map_or_else(|| decode(bytes, unknown), Ok)
    }

    /// Appends a value in its stored form, or aborts if that would not be read back as it is.
    #[inline]
    pub(crate) fn encode(&self, value: &T, out: &mut Vec<u8>) {
        let (start, is_proved) = (out.len(), self.proof.round_trips);
        let mut written = stored::write(value, out);
        if is_proved {
            debug_assert!(written.is_err() || stored::read_back(value, &out[start..]).is_ok());
        } else {
            written = written.and_then(|()| stored::read_back(value, &out[start..]));
        }
        if let Err(problem) = written {
            let message = format!("the field `{}` cannot hold this: {problem}", self.name);
            unwind(Stop::abort("bad_field", message));
        }
    }

    /// Whether all of `bytes` can be read, if `id` is `current` or one of the earlier ones.
    pub fn check(&self, current: FieldId, id: FieldId, bytes: &[u8]) -> Result<(), String> {
        let mut types =
            self.earlier.iter().copied().chain([(current, decode_whole::<T> as Decode<T>)]);
        let Some((_, decode)) = types.find(|(known, _)| *known == id) else { return Ok(()) };
        self.check_with(|| decode(bytes, Parts::Refuse))
    }

    /// What it would store for the value that it reads from `bytes`, if `id` is one of its own.
    pub fn convert(
        &self,
        current: FieldId,
        id: FieldId,
        bytes: &[u8],
    ) -> Option<Result<Vec<u8>, String>> {
        let mut types = self.earlier.iter().copied().chain([(current, self.decoder())]);
        let ((_, decode), mut out) = (types.find(|(known, _)| *known == id)?, Vec::new());
        Some(decode(bytes, Parts::Skip).and_then(|it| stored::write(&it, &mut out)).map(|()| out))
    }

    /// Refuses an entry of a sorted map that was stored under this plain field's name.
    pub fn check_not_entry(&self, id: FieldId) -> Result<(), String> {
        if id == FieldId::named(self.stored) { Err(changed_kind(self.name)) } else { Ok(()) }
    }

    /// Whether all of a sorted map's value can be read.
    pub(crate) fn check_entry_value(&self, stored: &[u8]) -> Result<(), String> {
        self.check_with(|| {
            let (decode, bytes) = self.entry_decoder(stored, decode_whole)?;
            decode(bytes, Parts::Refuse)
        })
    }

    /// How to read a sorted map's value, which is `current` if it has been through every conversion.
    /// Also returns the bytes to give it.
    pub(crate) fn entry_decoder<'a>(
        &self,
        stored: &'a [u8],
        current: Decode<T>,
    ) -> Result<(Decode<T>, &'a [u8]), String> {
        let (&conversions, bytes) = stored.split_first().ok_or("it is empty")?;
        let mut by_version = self.earlier.iter().rev().map(|(_, decode)| *decode).chain([current]);
        Ok((by_version.nth(conversions.into()).ok_or("a later version has converted it")?, bytes))
    }

    fn check_with(&self, decode: impl FnOnce() -> Result<T, String>) -> Result<(), String> {
        let decoded = catch_unwind(AssertUnwindSafe(|| decode().map(drop)));
        decoded.unwrap_or_else(|_| Err("its conversion panicked".into())).map_err(|problem| {
            format!(
                "its field `{}` does not fit the new type ({problem}). Give it its old type back, \
                 or a conversion from that type, with `#[field(convert = [...])]`",
                self.name
            )
        })
    }
}

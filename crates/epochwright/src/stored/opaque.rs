//! The wrapper for a stored type that declares nothing.

use std::borrow::Cow;
use std::ops::{Deref, DerefMut};

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::value::{Kind, Value};

/// Stores a type that cannot be marked [`#[value]`](macro@crate::value), in the bytes that the type itself
/// writes. The type needs serde's two traits and `PartialEq`.
///
/// Nothing is known about such a type, so it is checked instead:
///
/// - Each write is read back, and aborts with `bad_field` unless the result is equal to the value.
/// - While such a value is stored, an upgrade must declare that the type reads it as before, with
///   [`same_types_as`](crate::Application::same_types_as).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Opaque<T>(pub T);

impl<T: Serialize + DeserializeOwned + PartialEq + 'static> Value for Opaque<T> {
    fn kind() -> Kind {
        Kind::Opaque
    }

    fn is_like<const ALL: bool>(&self, other: &Self) -> bool {
        !ALL || super::is_equal_and_written_alike(self, other)
    }
}

impl<T> From<T> for Opaque<T> {
    fn from(value: T) -> Self {
        Self(value)
    }
}

impl<T> Deref for Opaque<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Opaque<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T> JsonSchema for Opaque<T> {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Opaque".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({})
    }
}

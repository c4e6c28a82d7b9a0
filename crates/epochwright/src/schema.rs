//! JSON Schemas of a function's arguments and result.
//!
//! A type needs only serde's traits to be an argument, so it may have no schema. Method lookup
//! tells the two kinds apart: `(&Probe::<T>::NEW).schema(..)` finds [`Described`] if `T` has one,
//! and otherwise borrows again and finds [`Undescribed`].

use std::marker::PhantomData;

use epochwright_engine::Signature;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Map, Value, json};

pub struct Probe<T: ?Sized>(PhantomData<T>);

impl<T: ?Sized> Probe<T> {
    pub const NEW: Self = Self(PhantomData);
}

impl<T> Probe<T> {
    pub fn of_parameter<R>(_: &impl FnOnce(T) -> R) -> Self {
        Self::NEW
    }
}

pub trait Described {
    fn schema(&self, generator: &mut SchemaGenerator) -> Value;
}

impl<T: JsonSchema + ?Sized> Described for Probe<T> {
    fn schema(&self, generator: &mut SchemaGenerator) -> Value {
        generator.subschema_for::<T>().to_value()
    }
}

pub trait Undescribed {
    fn schema(&self, _: &mut SchemaGenerator) -> Value {
        json!({})
    }
}

impl<T: ?Sized> Undescribed for &Probe<T> {}

/// Each parameter comes with its schema, and whether it may be left out.
pub fn signature(doc: &[&str], parameters: &[(&str, Value, bool)], result: Value) -> Signature {
    let doc: Vec<_> = doc.iter().map(|line| line.strip_prefix(' ').unwrap_or(line)).collect();
    let properties: Map<_, _> =
        parameters.iter().map(|(name, schema, _)| (name.to_string(), schema.clone())).collect();
    let required: Vec<_> =
        parameters.iter().filter(|(.., optional)| !optional).map(|(name, ..)| name).collect();
    let arguments = json!({
        "type": "object",
        "properties": properties,
        "required": required,
        "additionalProperties": false,
    });
    Signature { doc: doc.join("\n"), arguments, result, read_only: false }
}

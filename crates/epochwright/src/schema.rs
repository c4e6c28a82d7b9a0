//! JSON Schemas of a function's arguments and result, and of an entity's fields.
//!
//! A type needs only serde's traits to be an argument, so it may have no schema. Method lookup
//! tells the two kinds apart: `(&Probe::<T>::NEW).schema(..)` finds [`Described`] if `T` has one,
//! and otherwise borrows again and finds [`Undescribed`].

use std::marker::PhantomData;

use epochwright_engine::Signature;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_64;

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

/// A hash of the structure of an entity's fields, wherever their types are defined. The second is as
/// commit 3d6868b had it.
pub(crate) fn fingerprints(field_types: fn(&mut SchemaGenerator) -> Vec<Value>) -> [u64; 2] {
    let mut generator = SchemaGenerator::default();
    let mut all = json!([field_types(&mut generator), generator.take_definitions(false)]);
    remove_prose(&mut all);
    let present = all.to_string();
    remove_later_parts(&mut all);
    [present, all.to_string()].map(|it| xxh3_64(it.as_bytes()))
}

/// Removes what `#[value]` adds to a schema.
fn remove_later_parts(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(remove_later_parts),
        Value::Object(parts) => {
            let is_omitted = parts.contains_key("x-omitted");
            let is_later = |key: &str| key == "x-variants" || key == "x-omitted";
            parts.retain(|key, _| !(is_later(key) || is_omitted && key == "default"));
            parts.values_mut().for_each(remove_later_parts);
        }
        _ => {}
    }
}

fn remove_prose(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(remove_prose),
        Value::Object(parts) => {
            // A property with one of these names has a schema as its value, and not a string.
            parts.retain(|key, it| !(it.is_string() && matches!(&**key, "title" | "description")));
            parts.values_mut().for_each(remove_prose);
        }
        _ => {}
    }
}

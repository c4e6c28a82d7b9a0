//! What a type's shape is made from: its JSON Schema, with all that a schema leaves out.
//!
//! A schema knows only stored names, and not which member or variant has each. It has nothing on a map's
//! keys, on a default that is not JSON, or on any part of a type that has one part without a schema. So
//! an *outline* describes the standard containers itself, and `#[value]` puts a [`Note`] on each of its
//! parts. The notes exist only while a shape is made, so no other schema has them, nor has the version.

use std::any::type_name;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use schemars::transform::Transform;
use schemars::{Schema, SchemaGenerator};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::constants::is_word;
use crate::schema::Probe;

/// The beginning of a key that refers to a note. Its index follows.
const NOTE: &str = "x-note-";

/// For each type without `#[value]` in an application's source, a hash of how it is customized.
pub type Definitions = &'static [(&'static str, u64)];

thread_local! {
    static NOTES: RefCell<Option<Vec<Note>>> = const { RefCell::new(None) };
    /// Those of the application whose shapes are being made.
    pub(crate) static DEFINITIONS: Cell<Definitions> = const { Cell::new(&[]) };
}

/// It is worked out later, because a transform gets no generator.
#[derive(Clone, Copy)]
pub struct Note(pub fn(&mut SchemaGenerator) -> Value);

/// Schemars need not be able to parse a closure.
#[doc(hidden)]
#[macro_export]
macro_rules! __note {
    (|$generator:ident| $note:tt) => {
        $crate::glue::outline::Note(|$generator| $crate::glue::json!($note))
    };
}

impl Transform for Note {
    fn transform(&mut self, schema: &mut Schema) {
        NOTES.with_borrow_mut(|notes| {
            if let Some(notes) = notes {
                schema.insert(format!("{NOTE}{}", notes.len()), true.into());
                notes.push(*self);
            }
        });
    }
}

pub(super) struct Notes(Vec<Value>);

impl Notes {
    /// The result of `outline`, and the notes that it refers to.
    pub(super) fn collect(
        generator: &mut SchemaGenerator,
        outline: impl FnOnce(&mut SchemaGenerator) -> Value,
    ) -> (Value, Self) {
        NOTES.set(Some(Vec::new()));
        let (root, mut all) = (outline(generator), Vec::new());
        while let Some(Note(note)) = NOTES.with_borrow(|it| it.as_ref()?.get(all.len()).copied()) {
            all.push(note(generator));
        }
        NOTES.set(None);
        (root, Self(all))
    }

    /// The parts with this name of the notes on `schema`, from the outermost type inwards.
    pub(super) fn on(&self, schema: &Value, name: &str) -> impl Iterator<Item = &Value> + use<'_> {
        let keys = schema.as_object().into_iter().flat_map(|it| it.keys());
        let indexes = keys.filter_map(|key| key.strip_prefix(NOTE)?.parse::<usize>().ok());
        let indexes = BTreeSet::from_iter(indexes);
        let parts = indexes.into_iter().rev().filter_map(|at| self.0[at].get(name));
        Vec::from_iter(parts.filter(|it| !it.is_null())).into_iter()
    }
}

pub fn option(inner: Value) -> Value {
    json!({"anyOf": [inner, {"type": "null"}], "x-type": inner["x-type"]})
}

pub fn list(item: Value) -> Value {
    json!({"type": "array", "items": item})
}

pub fn set(item: Value) -> Value {
    json!({"type": "array", "items": item, "uniqueItems": true})
}

pub fn array(item: Value, len: usize) -> Value {
    json!({"type": "array", "items": item, "minItems": len, "maxItems": len})
}

pub fn tuple(parts: &[Value]) -> Value {
    json!({"type": "array", "prefixItems": parts, "minItems": parts.len(), "maxItems": parts.len()})
}

pub fn map(key: Value, value: Value) -> Value {
    json!({"type": "object", "x-keys": key, "additionalProperties": value})
}

/// The arguments of a function, as a record. What stands in for a missing one is the function's
/// own affair, so none is required and none shows a default.
pub fn arguments(parameters: &[(&str, Value)]) -> Value {
    let members = parameters.iter().map(|(name, outline)| (name, json!({"allOf": [outline]})));
    json!({"type": "object", "properties": BTreeMap::from_iter(members)})
}

/// Adds the name of `T`, without modules, unless it is one of the standard library's.
pub fn named<T: ?Sized>(schema: Value) -> Value {
    own_name(type_name::<T>()).into_iter().fold(schema, |it, name| with(it, "x-type", name))
}

fn with(schema: Value, key: &str, value: impl Into<Value>) -> Value {
    let mut schema = if schema.is_object() { schema } else { json!({}) };
    schema[key] = value.into();
    schema
}

/// Adds the hash of `T`'s definition, if the source has that. It decides where a shape `is_partial`.
pub(crate) fn defined<T>(schema: Value, is_partial: bool) -> Value {
    let names = type_name::<T>().split(|it| !is_word(it));
    let hashes = names.filter_map(|name| DEFINITIONS.get().iter().find(|it| it.0 == name));
    let hash = hashes.map(|it| it.1).reduce(u64::wrapping_add);
    hash.into_iter().fold(schema, |it, hash| with(it, "x-definition", json!([hash, is_partial])))
}

/// For a `#[value]` that has been observed. Its own notes describe the parts that showed nothing.
pub fn supplement(mut schema: Value) -> Value {
    let nodes = schema.get_mut("x-observed").and_then(Value::as_array_mut).into_iter().flatten();
    nodes.filter_map(Value::as_object_mut).for_each(|node| _ = node.remove("is_opaque"));
    schema
}

pub(super) fn own_name(full: &str) -> Option<String> {
    let root = full.split_once("::").map(|(root, _)| root);
    let is_own = |root: &str| !["core", "alloc", "std"].iter().any(|it| root.ends_with(it));
    if !root.is_some_and(is_own) || full.starts_with(['(', '[']) {
        return None;
    }
    let words = full.split_inclusive(['<', '>', ',', '(', '[']);
    Some(words.filter_map(|word| word.rsplit("::").next()).collect())
}

/// A type whose outline is known in full, however it is spelled.
pub trait Outlined {
    /// It has parameters, which its own code cannot observe.
    const IS_GENERIC: bool = false;

    fn outline(generator: &mut SchemaGenerator) -> Value;
}

macro_rules! outlined {
    ($generator:ident; $([$($parameter:ident)*] $type:ty => $outline:expr,)+) => {$(
        impl<$($parameter: Outlined),*> Outlined for $type {
            fn outline($generator: &mut SchemaGenerator) -> Value {
                $outline
            }
        }
    )+};
    (scalars $($type:ty)+) => {
        outlined!(it; $([] $type => it.subschema_for::<Self>().to_value(),)+);
    };
    (tuples $(($($part:ident)+))+) => {
        outlined!(it; $([$($part)+] ($($part,)+) => tuple(&[$($part::outline(it)),+]),)+);
    };
}

outlined!(scalars u8 u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize f32 f64 bool char String);
outlined!(tuples (A) (A B) (A B C) (A B C D) (A B C D E) (A B C D E F));
outlined! { it;
    [] () => it.subschema_for::<Self>().to_value(),
    [T] Box<T> => T::outline(it),
    [T] Arc<T> => T::outline(it),
    [T] Option<T> => option(T::outline(it)),
    [T] Vec<T> => list(T::outline(it)),
    [T] VecDeque<T> => list(T::outline(it)),
    [T] BTreeSet<T> => set(T::outline(it)),
    [K V] BTreeMap<K, V> => map(K::outline(it), V::outline(it)),
}

impl<T: Outlined, const N: usize> Outlined for [T; N] {
    fn outline(generator: &mut SchemaGenerator) -> Value {
        array(T::outline(generator), N)
    }
}

/// This and the traits below are chosen as [`Probe`] describes.
pub trait WithOutline {
    fn is_outlined(&self) -> bool;

    fn outline(
        &self,
        generator: &mut SchemaGenerator,
        schema: impl FnOnce(&mut SchemaGenerator) -> Value,
        observe: impl FnOnce(Value) -> Value,
    ) -> Value;
}

impl<T: Outlined + ?Sized> WithOutline for Probe<T> {
    fn is_outlined(&self) -> bool {
        !T::IS_GENERIC
    }

    fn outline(
        &self,
        generator: &mut SchemaGenerator,
        _: impl FnOnce(&mut SchemaGenerator) -> Value,
        observe: impl FnOnce(Value) -> Value,
    ) -> Value {
        if T::IS_GENERIC {
            supplement(observe(T::outline(generator)))
        } else {
            T::outline(generator)
        }
    }
}

pub trait WithoutOutline<T: ?Sized> {
    fn is_outlined(&self) -> bool {
        false
    }

    fn outline(
        &self,
        generator: &mut SchemaGenerator,
        schema: impl FnOnce(&mut SchemaGenerator) -> Value,
        observe: impl FnOnce(Value) -> Value,
    ) -> Value {
        named::<T>(observe(schema(generator)))
    }
}

impl<T: ?Sized> WithoutOutline<T> for &Probe<T> {}

pub trait WithObservation<T> {
    fn observed(&self, schema: Value, print: impl Fn(&T) -> String) -> Value;
}

impl<T: Serialize + DeserializeOwned> WithObservation<T> for Probe<T> {
    /// Adds what can be [observed](super::observe) to the schema of a type without `#[value]`.
    fn observed(&self, schema: Value, print: impl Fn(&T) -> String) -> Value {
        let seen = super::observe::observe(&print, schema != json!({}));
        let schema = seen.nodes.into_iter().fold(schema, |it, nodes| with(it, "x-observed", nodes));
        defined::<T>(schema, seen.is_partial)
    }
}

pub trait WithoutObservation<T: ?Sized> {
    fn observed(&self, schema: Value, _: impl Fn(&T) -> String) -> Value {
        schema
    }
}

impl<T: ?Sized> WithoutObservation<T> for &Probe<T> {}

pub trait WithEncoding<T> {
    fn encode_default(&self, default: impl FnOnce() -> T) -> Option<Vec<u8>>;
}

impl<T: Serialize> WithEncoding<T> for Probe<T> {
    /// As the schema has it, if JSON can express it.
    fn encode_default(&self, default: impl FnOnce() -> T) -> Option<Vec<u8>> {
        let default = default();
        match serde_json::to_value(&default) {
            Ok(json) if super::is_finite(&default) => rmp_serde::to_vec(&json).ok(),
            _ => rmp_serde::to_vec_named(&default).ok(),
        }
    }
}

pub trait WithoutEncoding<T> {
    fn encode_default(&self, _: impl FnOnce() -> T) -> Option<Vec<u8>> {
        None
    }
}

impl<T> WithoutEncoding<T> for &Probe<T> {}

//! What a field's stored bytes mean, where they do not say it themselves.
//!
//! An enum may be stored as its number, a record by the positions of its members, a member or a variant
//! under another's name, and a member that has its default not at all. A new version can decode such bytes without an error, write the same bytes
//! again, and yet take them for something else. Only the old type could tell, and the new version does
//! not have it. So each version describes its types, the [history](crate::SchemaHistory) keeps that, and
//! an upgrade reads every stored value by both descriptions.
//!
//! The last version's shape is enough: when that version took over, all the stored values had the same
//! meaning for it as for the one before. Early builds recorded no shapes. A value of theirs is taken over
//! only if it needs none, or if the new version [has the same types](crate::Application::same_types_as).

mod comparison;
mod inferred;
pub mod nodes;
pub mod outline;
mod unrecorded;

use std::borrow::Cow;
use std::collections::BTreeMap;

use rmpv::Value;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub(crate) use self::comparison::Trust;
use self::nodes::{Member, Node, Record};
use self::outline::Outline;

/// A type and all the types inside it, which refer to each other by their index. It is stored as JSON.
#[derive(Default, Serialize, Deserialize)]
pub struct Shape(pub Vec<Node>);

/// What a shape describes.
#[derive(Clone, Copy)]
pub(crate) enum Encoded<'a> {
    Stored(&'a [u8]),
    /// A timer's, in JSON.
    Arguments(&'a [u8]),
}

impl Encoded<'_> {
    pub(crate) fn parse(self) -> Result<Value, String> {
        match self {
            Self::Stored(bytes) => parse_stored(bytes),
            Self::Arguments(json) => serde_json::from_slice(json)
                .and_then(from_json)
                .map_err(|error| format!("it cannot be compared: {error}")),
        }
    }
}

/// It takes one level at a time. A `serde_json::Value` has at most 128, and no integer beyond a float's range,
/// but a timer in Python may have either.
fn from_json(json: &RawValue) -> serde_json::Result<Value> {
    let text = json.get();
    Ok(match text.as_bytes()[0] {
        b'n' => Value::Nil,
        b't' | b'f' => (text == "true").into(),
        b'"' => String::deserialize(json)?.into(),
        b'[' => Value::Array(
            Vec::deserialize(json)?.into_iter().map(from_json).collect::<Result<_, _>>()?,
        ),
        b'{' => {
            let members = BTreeMap::<String, _>::deserialize(json)?.into_iter();
            Value::Map(
                members
                    .map(|(name, it)| from_json(it).map(|it| (name.into(), it)))
                    .collect::<Result<_, _>>()?,
            )
        }
        _ => (text.parse::<u64>().map(Value::from).or(text.parse::<i64>().map(Value::from)))
            .unwrap_or_else(|_| text.parse::<f64>().unwrap_or_default().into()),
    })
}

/// A map's key, and the number that it would be if JSON had turned that into text.
fn key_forms(key: &Value) -> impl Iterator<Item = Cow<'_, Value>> {
    let number = key.as_str().and_then(|text| text.parse::<i64>().ok());
    [Cow::Borrowed(key)].into_iter().chain(number.map(|it| Cow::Owned(it.into())))
}

/// Any stored value.
pub fn parse_stored(mut bytes: &[u8]) -> Result<Value, String> {
    // The library counts each level twice, and a scalar up to three times.
    rmpv::decode::read_value_with_max_depth(&mut bytes, 2 * crate::limits::STORED_DEPTH + 4)
        .map_err(|error| format!("it cannot be compared: {error}"))
}

/// Whether `read` is exactly the number, the text or the other scalar that `stored` is.
pub fn is_same_scalar(stored: &Value, read: &Value) -> bool {
    use Value::{Binary, F32, F64, Integer, String};
    let whole = |it: &Value| it.as_i64().map(i128::from).or(it.as_u64().map(i128::from));
    match (stored, read) {
        (F32(_) | F64(_), F32(_) | F64(_)) => stored
            .as_f64()
            .zip(read.as_f64())
            .is_some_and(|(a, b)| a == b || a.is_nan() && b.is_nan()),
        (Integer(_), F32(_) | F64(_)) => {
            read.as_f64().is_some_and(|it| it.fract() == 0.0 && whole(stored) == Some(it as i128))
        }
        (F32(_) | F64(_), Integer(_)) => is_same_scalar(read, stored),
        (String(_) | Binary(_), String(_) | Binary(_)) => stored.as_slice() == read.as_slice(),
        // A decimal is stored as text.
        (Integer(_), String(text)) => text.as_str().and_then(|it| it.parse().ok()) == whole(stored),
        (F32(_) | F64(_), String(text)) => {
            text.as_str().and_then(|it| it.parse().ok()) == stored.as_f64()
        }
        _ => stored == read,
    }
}

fn is_described(value: &Value, described: &serde_json::Value) -> bool {
    match value {
        Value::String(text) => text.as_str().is_some_and(|text| described == text),
        Value::Integer(it) => {
            (it.as_i64(), it.as_u64()) == (described.as_i64(), described.as_u64())
        }
        Value::Boolean(_) | Value::Array(_) | Value::Map(_) => {
            !described.is_string()
                && serde_json::value::to_raw_value(described)
                    .and_then(|it| from_json(&it))
                    .is_ok_and(|it| includes(value, &it))
        }
        _ => value.as_f64().is_some_and(|number| described == number),
    }
}

/// It leaves out the empty parts, since every checkpoint has the shapes.
fn short_json(nodes: &impl Serialize) -> String {
    fn shorten(list: &mut serde_json::Value) {
        for parts in list.as_array_mut().into_iter().flatten().filter_map(|it| it.as_object_mut()) {
            parts.retain(|key, it| {
                let is_off = *it == false && key != "is_signed";
                !(is_off || it.is_null() || it.as_array().is_some_and(Vec::is_empty))
            });
            parts.values_mut().for_each(shorten);
        }
    }
    let mut nodes = serde_json::to_value(nodes).expect("JSON has every part of a node");
    shorten(&mut nodes);
    nodes.to_string()
}

impl Shape {
    /// That of a type whose stored bytes say all that there is.
    pub const PLAIN: &str = "[]";

    /// Why a value is refused in a part that one of the two shapes does not describe.
    pub(crate) const OPAQUE: &str = "a version does not declare what its values mean";

    /// Ends the reason for refusing an argument's part for which the new type has no member.
    pub(crate) const PASSED_OVER: &str = "` would be lost";

    /// The empty text says nothing about its type.
    pub fn parse(text: &str) -> Result<Self, String> {
        let Some(text) = text.lines().next() else { return Ok(Self::default()) };
        serde_json::from_str(text).map_err(|error| format!("it cannot be compared: {error}"))
    }

    pub fn to_text(&self) -> String {
        short_json(self)
    }

    /// Whether `new` says the same about every value of this shape. Only its enums may have gained members.
    pub(crate) fn is_kept_by(&self, new: &Self) -> bool {
        if self.0.is_empty() || new.0.is_empty() {
            return self.is_plain_but_for_validators() && new.is_plain_but_for_validators();
        }
        let without_names = |node: &Node| {
            let mut parts = serde_json::json!(node);
            for part in ["names", "tags", "validators"] {
                parts[part] = Default::default();
            }
            parts
        };
        self.0.len() == new.0.len()
            && self.0.iter().zip(&new.0).all(|(old, new)| {
                old.names.iter().all(|it| new.names.contains(it))
                    && new.tags.starts_with(&old.tags)
                    && without_names(old) == without_names(new)
            })
    }

    /// For the shape of a function's arguments.
    fn is_plain_but_for_validators(&self) -> bool {
        let Some((arguments, parts)) = self.0.split_first() else { return true };
        let has_meaning = |it: &Node| {
            !(it.names.is_empty() && it.records.is_empty())
                || it.is_datetime
                || it.is_set
                || it.float_bits.is_some()
        };
        !arguments.validators.is_empty() && !parts.iter().any(has_meaning)
    }

    /// The shape `old` of a function's only parameter, with the name that this has in the shape `new`.
    pub(crate) fn with_parameter_of(old: &str, new: &str) -> Option<String> {
        fn only(shape: &mut Shape) -> Option<&mut Member> {
            let members = &mut shape.0.first_mut()?.records.first_mut()?.members;
            if let [member] = &mut members[..] { Some(member) } else { None }
        }
        let (mut shape, mut theirs) = (Self::parse(old).ok()?, Self::parse(new).ok()?);
        if let Some((was, is)) = only(&mut shape).zip(only(&mut theirs)) {
            (was.name, was.code) = (is.name.clone(), is.code.clone());
        }
        let Some(mut outline) = Outline::parse(old).ok()? else { return Some(shape.to_text()) };
        outline.take_parameter_of(&Outline::parse(new).ok()??);
        Some(outline.after(&shape.to_text()))
    }

    /// Whether a type of the same shape may still take a value for something else.
    pub(crate) fn has_opaque_parts(&self) -> bool {
        self.0.iter().any(|node| node.is_opaque)
    }

    /// Puts back the members that the encoding of a value has left out for having their defaults, and
    /// ends each positional record with [`end_of_record`](Self::end_of_record).
    pub fn complete(&self, value: &mut Value) {
        self.complete_at(value, Some(0));
    }

    fn complete_at(&self, value: &mut Value, node: Option<usize>) {
        let Some(node) = self.node(node) else { return };
        let record = node.record(value);
        if let Some(record) = record.filter(|record| record.omits_defaults) {
            for member in record.absent(value) {
                match (&mut *value, member.default()) {
                    (Value::Map(entries), Some(it)) => entries.push((member.name[..].into(), it)),
                    (Value::Array(items), Some(default)) => items.push(default),
                    _ => {}
                }
            }
        }
        match value {
            Value::Array(items) => {
                for (at, item) in items.iter_mut().enumerate() {
                    self.complete_at(item, node.item(record, at));
                }
                items.extend(record.map(|_| Self::end_of_record()));
            }
            Value::Map(entries) => entries.iter_mut().for_each(|(key, value)| {
                self.complete_at(value, node.value(record, key));
                self.complete_at(key, node.keys);
            }),
            _ => {}
        }
    }

    /// Tells a record, which may gain members, from a list.
    pub fn end_of_record() -> Value {
        Value::Ext(127, b"end".into())
    }

    fn node(&self, index: Option<usize>) -> Option<&Node> {
        self.0.get(index?)
    }
}

impl Node {
    fn hides(&self, stored: &Value) -> bool {
        let is_named =
            |it: Cow<Value>| self.names.iter().any(|(_, value)| is_described(&it, value));
        self.is_opaque && !stored.is_nil() && !key_forms(stored).any(is_named)
    }

    fn record(&self, value: &Value) -> Option<&Record> {
        self.records.iter().find(|record| match (value, &record.tag) {
            (Value::Array(items), tag) if record.is_positional => {
                tag.iter().all(|(_, tag)| items.first().is_some_and(|it| is_described(it, tag)))
            }
            (Value::Array(_), _) if record.reads_lists => {
                self.items.is_none() && self.positions.is_empty()
            }
            (Value::Map(_), tag) if !record.is_positional => {
                // A record that has only now been given a tag reads values that lack one.
                let is_its = |(key, tag): &(String, _)| {
                    let mut tags = record.tag_aliases.iter().chain([tag]);
                    member_of(value, key).is_none_or(|it| tags.any(|tag| is_described(it, tag)))
                };
                let is_there = |it: &Member| !it.is_required || it.is_in(value);
                tag.iter().all(is_its) && record.members.iter().all(is_there)
            }
            _ => false,
        })
    }

    fn item(&self, record: Option<&Record>, at: usize) -> Option<usize> {
        match record {
            Some(record) => record.at(at).map(|member| member.node),
            None => self.positions.get(at).copied().or(self.items),
        }
    }

    fn value(&self, record: Option<&Record>, key: &Value) -> Option<usize> {
        // A record has other values if it has a flattened map.
        let member = record.zip(key.as_str()).and_then(|(record, name)| record.named(name));
        member.map(|member| member.node).or(self.values)
    }
}

fn has_top_bit(stored: &Value) -> bool {
    matches!(stored, Value::Binary(bytes) if bytes.first() >= Some(&0x80))
}

fn member_of<'a>(record: &'a Value, name: &str) -> Option<&'a Value> {
    record.as_map()?.iter().find(|(key, _)| key.as_str() == Some(name)).map(|(_, value)| value)
}

impl Record {
    /// The member that reads this stored name.
    fn named(&self, name: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.names().any(|it| it == name))
    }

    fn in_code(&self, code: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.code() == code)
    }

    fn has(&self, key: &Value) -> bool {
        let is_tag = |key| self.tag.as_ref().is_some_and(|(name, _)| name == key);
        key.as_str().is_some_and(|key| is_tag(key) || self.named(key).is_some())
    }

    fn at(&self, position: usize) -> Option<&Member> {
        self.members.get(position.checked_sub(self.tag.is_some().into())?)
    }

    fn absent(&self, stored: &Value) -> Vec<&Member> {
        match stored {
            Value::Array(items) => (items.len()..).map_while(|at| self.at(at)).collect(),
            _ => self.members.iter().filter(|it| !it.is_in(stored)).collect(),
        }
    }
}

impl Member {
    fn code(&self) -> &str {
        self.code.as_ref().unwrap_or(&self.name)
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        [&self.name].into_iter().chain(&self.aliases)
    }

    fn is_in(&self, stored: &Value) -> bool {
        self.names().any(|name| member_of(stored, name).is_some())
    }

    fn default(&self) -> Option<Value> {
        parse_stored(self.default.as_ref()?).ok()
    }
}

/// Whether `new` is `old`, apart from members that records have gained.
fn includes(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| includes(new, old))
        }
        (Value::Map(new), Value::Map(old)) => {
            new.is_empty() == old.is_empty()
                && old
                    .iter()
                    .all(|(key, old)| new.iter().any(|it| it.0 == *key && includes(&it.1, old)))
        }
        _ => is_same_scalar(old, new),
    }
}

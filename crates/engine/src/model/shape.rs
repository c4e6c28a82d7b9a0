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

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use rmpv::Value;
use serde::Deserialize;

/// The types of a sorted map's key parts that are stored alike.
const ALIKE: [&str; 2] = ["int", "datetime"];

/// A type and all the types inside it, which refer to each other by their index. It is stored as JSON.
#[derive(Default, Deserialize)]
pub struct Shape(Vec<Node>);

/// One type. A union fills in a part for each of its alternatives.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Node {
    /// What the code calls the type. Types may be renamed, but a tuple's must not change places.
    title: Option<String>,
    /// The same in full, or for the type inside an option, where the title does not say it.
    type_name: Option<String>,
    /// The variants that are stored by name. The first that has a name reads it.
    tags: Vec<Tag>,
    /// An enum's members, with their values. An alias comes after the name that it stands for.
    names: Vec<(String, serde_json::Value)>,
    /// Its integers are sets of those members.
    is_flag: bool,
    /// The variants of an untagged enum, of which the first that fits reads a value.
    untagged: Vec<String>,
    /// They read every name that is not among the tags. Earlier builds recorded no tags.
    has_all_tags: bool,
    /// Their types.
    variants: Vec<usize>,
    /// The values that it takes, if an untagged enum depends on that. Without any it takes all.
    forms: Vec<Form>,
    /// For an integer of 128 bits, which is stored as 16 bytes.
    is_signed: Option<bool>,
    /// Python stores a datetime as text, unless it is in UTC.
    is_datetime: bool,
    /// It rounds every number to a float of this size.
    float_bits: Option<u8>,
    /// It merges equal items.
    is_set: bool,
    /// For the values of a sorted map: the types of its keys' parts, if some are stored alike.
    key_parts: Vec<String>,
    items: Option<usize>,
    /// For a tuple of a fixed length.
    positions: Vec<usize>,
    /// What each of those is read as if it is not stored.
    defaults: Vec<Option<Vec<u8>>>,
    keys: Option<usize>,
    values: Option<usize>,
    records: Vec<Record>,
    /// For a Rust type without `#[value]`: a second description, made by decoding values with it.
    observed: Shape,
    /// That did not show what its values mean, apart from those among the names.
    is_opaque: bool,
    /// The `Debug` text of each `Type.member` in it that no stored value changes.
    constants: BTreeMap<String, String>,
    /// A hash of the source that customizes it, and whether that is all that is known of some part.
    definition: Option<(u64, bool)>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Tag {
    /// What the code calls the variant.
    code: String,
    /// The stored names that it reads, unless that is just the one in the code.
    names: Vec<String>,
    /// The member that holds the name. Without one, the name is the whole value, or a map's key.
    key: Option<String>,
}

/// Some values of one of JSON's types.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Form {
    kind: String,
    /// The limits of an integer, or of a list's length.
    min: Option<f64>,
    max: Option<f64>,
    only: Vec<serde_json::Value>,
    /// What else a value must be, such as a date. Nothing here can test that.
    condition: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Record {
    title: Option<String>,
    /// The key and the value that tell it from a union's other records.
    tag: Option<(String, serde_json::Value)>,
    /// Other values of the tag that it reads.
    tag_aliases: Vec<serde_json::Value>,
    /// It also reads a list that another type has stored, by position.
    reads_lists: bool,
    /// It is stored as a list, which begins with the tag's value.
    is_positional: bool,
    omits_defaults: bool,
    refuses_other_members: bool,
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    /// It is empty if the member is never stored.
    name: String,
    /// What the code calls it, if that differs.
    code: Option<String>,
    /// Other stored names that it reads.
    #[serde(default)]
    aliases: Vec<String>,
    node: usize,
    /// A value without it is of another record of the union.
    #[serde(default)]
    is_required: bool,
    /// It is left out if it has its default, although its record may store others.
    #[serde(default)]
    is_omitted: bool,
    /// What it is read as if it is not stored, in MessagePack.
    default: Option<Vec<u8>>,
}

/// What a shape describes.
#[derive(Clone, Copy)]
pub(crate) enum Encoded<'a> {
    Stored(&'a [u8]),
    /// A timer's, in JSON.
    Arguments(&'a [u8]),
}

impl Encoded<'_> {
    fn parse(self) -> Result<Value, String> {
        fn convert(json: serde_json::Value) -> Value {
            use serde_json::Value::*;
            match json {
                Null => Value::Nil,
                Bool(flag) => flag.into(),
                Number(it) => (it.as_u64().map(Value::from).or(it.as_i64().map(Value::from)))
                    .unwrap_or_else(|| it.as_f64().unwrap_or_default().into()),
                String(text) => text.into(),
                Array(items) => Value::Array(items.into_iter().map(convert).collect()),
                Object(all) => {
                    Value::Map(all.into_iter().map(|(key, it)| (key.into(), convert(it))).collect())
                }
            }
        }
        match self {
            Self::Stored(bytes) => parse_stored(bytes),
            Self::Arguments(json) => serde_json::from_slice(json)
                .map(convert)
                .map_err(|error| format!("it cannot be compared: {error}")),
        }
    }
}

/// A map's key, and the number that it would be if JSON had turned that into text.
fn key_forms(key: &Value) -> impl Iterator<Item = Cow<'_, Value>> {
    let number = key.as_str().and_then(|text| text.parse::<i64>().ok());
    [Cow::Borrowed(key)].into_iter().chain(number.map(|it| Cow::Owned(it.into())))
}

/// Any stored value.
pub fn parse_stored(mut bytes: &[u8]) -> Result<Value, String> {
    // The library counts each level twice. No value is stored with over 1,024 levels.
    rmpv::decode::read_value_with_max_depth(&mut bytes, 2100)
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
        _ => value.as_f64().is_some_and(|number| described == number),
    }
}

impl Shape {
    /// That of a type whose stored bytes say all that there is.
    pub const PLAIN: &str = "[]";

    /// Why a value in an opaque part is refused.
    pub(crate) const OPAQUE: &str =
        "a type lacks `#[value]`, and does not show what its values mean";

    /// The empty text says nothing about its type.
    pub fn parse(text: &str) -> Result<Self, String> {
        if text.is_empty() {
            return Ok(Self::default());
        }
        serde_json::from_str(text).map_err(|error| format!("it cannot be compared: {error}"))
    }

    /// Whether a type of the same shape may still take a value for something else.
    pub(crate) fn has_opaque_parts(&self) -> bool {
        self.0.iter().any(|node| node.is_opaque || node.observed.has_opaque_parts())
    }

    /// Fails if a type of the shape `new` would take a value of this shape for something else. It
    /// `is_return` if its version has run before. Opaque parts pass only if they are `trusted`.
    pub(crate) fn check(
        &self,
        new: &Self,
        stored: Encoded,
        is_return: bool,
        trusted: bool,
    ) -> Result<(), String> {
        let is_arguments = matches!(stored, Encoded::Arguments(_));
        if self.0.is_empty() && !is_arguments {
            return Ok(());
        }
        let shapes = Shapes { old: self, new, is_return, trusted, is_arguments };
        shapes.check(&stored.parse()?, Some(0), Some(0))
    }

    /// Fails if another type could have meant something else by `stored`, and this one would not notice.
    pub(crate) fn check_unambiguous(&self, stored: Encoded) -> Result<(), String> {
        self.check_unambiguous_at(&stored.parse()?, Some(0))
    }

    fn check_unambiguous_at(&self, stored: &Value, node: Option<usize>) -> Result<(), String> {
        let Some(node) = self.node(node) else { return Ok(()) };
        if let Some(ambiguity) = self.ambiguity(node, stored) {
            return Err(ambiguity);
        }
        node.observed.check_unambiguous_at(stored, Some(0))?;
        let record = node.record(stored);
        match stored {
            Value::Array(items) => (0..)
                .zip(items)
                .try_for_each(|(at, item)| self.check_unambiguous_at(item, node.item(record, at))),
            Value::Map(entries) => entries.iter().try_for_each(|(key, value)| {
                key_forms(key).try_for_each(|key| self.check_unambiguous_at(&key, node.keys))?;
                self.check_unambiguous_at(value, node.value(record, key))
            }),
            _ => Ok(()),
        }
    }

    /// What `node` adds to the meaning of `stored`, apart from the parts inside that.
    fn ambiguity(&self, node: &Node, stored: &Value) -> Option<String> {
        let spells = |value: &serde_json::Value, name: &str| {
            value.as_str().is_some_and(|text| text.eq_ignore_ascii_case(name))
        };
        let mut members = node.names.iter().filter(|(_, value)| is_described(stored, value));
        let is_named = members.clone().any(|(name, value)| spells(value, name));
        let is_flags = node.is_flag && stored.as_u64().is_some_and(|bits| bits != 0);
        let title_at = |at: &usize| self.node(Some(*at))?.title.as_ref();
        let has_titles = node.positions.windows(2).any(|it| title_at(&it[0]) != title_at(&it[1]));
        let record = node.record(stored);
        let tag = record.and_then(|it| Some((&it.tag.as_ref()?.1, it.title.as_ref()?)));
        let absent = record.map(|it| it.absent(stored)).unwrap_or_default();
        let has_default = |it: &&Member| it.default.is_some() && !it.name.is_empty();

        Some(if let Some(part) = node.key_parts.iter().find(|it| ALIKE.contains(&&it[..])) {
            format!("a key's `{part}` is stored as a number")
        } else if is_flags || members.next().is_some() && !is_named {
            "a member of an enum is not stored by its name".into()
        } else if node.hides(stored) {
            Self::OPAQUE.into()
        } else if !node.untagged.is_empty() && !stored.is_nil() {
            "an enum is stored without a tag".into()
        } else if node.is_signed.is_some() && has_top_bit(stored) {
            "a number is stored without its sign".into()
        } else if record.is_some_and(|it| it.is_positional) || stored.is_array() && has_titles {
            "its parts are stored by position".into()
        } else if let Some((_, title)) =
            tag.filter(|(tag, title)| node.records.len() > 1 && !spells(tag, title))
        {
            format!("the tag of `{title}` is not its name")
        } else {
            let name = &absent.into_iter().find(has_default)?.name;
            format!("its part `{name}` is not stored, and is read as its default")
        })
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

    /// The variants of an untagged enum that may have read `stored`, each with the conditions for that.
    fn readers<'a>(&'a self, node: &'a Node, stored: &Value) -> Vec<(&'a str, Vec<&'a str>)> {
        let mut readers = Vec::new();
        for (name, variant) in node.untagged.iter().zip(&node.variants) {
            let mut conditions = Vec::new();
            if self.fits(stored, Some(*variant), &mut conditions) {
                let is_certain = conditions.is_empty();
                readers.push((&name[..], conditions));
                if is_certain {
                    break;
                }
            }
        }
        readers
    }

    fn fits<'a>(&'a self, value: &Value, at: Option<usize>, unsure: &mut Vec<&'a str>) -> bool {
        let Some(node) = self.node(at).filter(|it| !it.forms.is_empty()) else { return true };
        let forms = node.forms.iter().filter(|form| form.takes(value));
        let Some(form) = forms.min_by_key(|form| form.condition.is_some()) else { return false };
        unsure.extend(form.condition.as_deref());
        let record = node.record(value);
        match value {
            Value::Array(items) => {
                (0..).zip(items).all(|(at, item)| self.fits(item, node.item(record, at), unsure))
            }
            Value::Map(entries) => {
                let is_other =
                    |key: &Value| record.is_some_and(|it| it.refuses_other_members && !it.has(key));
                (record.is_some() || node.records.is_empty())
                    && entries.iter().all(|(key, value)| {
                        !is_other(key) && self.fits(value, node.value(record, key), unsure)
                    })
            }
            _ => true,
        }
    }

    fn node(&self, index: Option<usize>) -> Option<&Node> {
        self.0.get(index?)
    }

    /// The outermost types with names, in or at this one.
    fn type_names(&self, index: Option<usize>) -> BTreeSet<&str> {
        let (mut names, mut seen, mut open) = (BTreeSet::new(), BTreeSet::new(), vec![index]);
        while let Some(index) = open.pop() {
            let Some(node) = self.node(index).filter(|_| seen.insert(index)) else { continue };
            match node.type_name.as_ref().or(node.title.as_ref()) {
                Some(name) => _ = names.insert(&name[..]),
                None => {
                    open.extend([node.items, node.keys, node.values]);
                    open.extend(node.positions.iter().copied().map(Some));
                }
            }
        }
        names
    }
}

impl Form {
    fn takes(&self, value: &Value) -> bool {
        let is_within =
            |it: f64| self.min.is_none_or(|min| it >= min) && self.max.is_none_or(|max| it <= max);
        let is_of_kind = match (&self.kind[..], value) {
            ("integer", Value::Integer(number)) => number.as_f64().is_some_and(is_within),
            ("array", Value::Array(items)) => is_within(items.len() as f64),
            ("number", _) => value.is_number(),
            ("null", Value::Nil)
            | ("boolean", Value::Boolean(_))
            | ("string", Value::String(_) | Value::Binary(_))
            | ("object", Value::Map(_)) => true,
            _ => false,
        };
        is_of_kind && (self.only.is_empty() || self.only.iter().any(|it| is_described(value, it)))
    }
}

impl Node {
    fn hides(&self, stored: &Value) -> bool {
        let is_named =
            |it: Cow<Value>| self.names.iter().any(|(_, value)| is_described(&it, value));
        self.is_opaque && !stored.is_nil() && !key_forms(stored).any(is_named)
    }

    fn has_names(&self) -> bool {
        !(self.names.is_empty() && self.tags.is_empty() && self.records.is_empty())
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

    fn value_of(&self, name: &str) -> Option<&serde_json::Value> {
        self.names.iter().find(|(known, _)| known == name).map(|(_, value)| value)
    }

    fn names_of<'a>(&'a self, value: &'a serde_json::Value) -> impl Iterator<Item = &'a str> {
        self.names.iter().filter(move |(_, known)| known == value).map(|(name, _)| &name[..])
    }

    /// Fails if the `new` type decides in another way what `stored` is.
    fn check_reading(&self, new: &Self, stored: &Value) -> Result<(), String> {
        let first_change = |old: &[String], new: &[String]| {
            old.iter().zip(new).find(|(old, new)| old != new).map(|(a, b)| (a.clone(), b.clone()))
        };
        if let Some((was, is)) = first_change(&self.key_parts, &new.key_parts) {
            return Err(format!("a key's `{was}` would be read as `{is}`"));
        }
        if let Some((was, is)) = first_change(&self.untagged, &new.untagged)
            && !stored.is_nil()
        {
            return Err(format!("an untagged enum has `{is}` in the place of its variant `{was}`"));
        }
        if self.is_datetime && !new.is_datetime && stored.is_str() {
            return Err("a `datetime` would be read as text".into());
        }
        match (self.is_signed, new.is_signed) {
            (Some(was), Some(is)) if was != is && has_top_bit(stored) => {
                Err("a number would change its sign".into())
            }
            (Some(_), None) if matches!(stored, Value::Binary(_)) => {
                Err("a number of 128 bits could be read as its bytes".into())
            }
            _ => Ok(()),
        }
    }

    /// Fails if the `new` type would round this argument, or merge its items.
    fn check_argument_kept(&self, new: &Self, stored: &Value) -> Result<(), String> {
        if let (Some(bits), Some(number)) = (new.float_bits, stored.as_f64())
            && self.float_bits != new.float_bits
        {
            // JSON has the shortest text for a float, so `0.1` serves both sizes.
            let short = number as f32;
            let forms = [short.into(), short.to_string().parse().unwrap_or(number)];
            let forms = if bits == 32 { forms } else { [number; 2] };
            if !forms.iter().any(|read| is_same_scalar(stored, &Value::F64(*read))) {
                return Err(format!("{stored} would be rounded"));
            }
        }
        let items = stored.as_array().filter(|_| new.is_set && !self.is_set);
        if items
            .is_some_and(|it| BTreeSet::from_iter(it.iter().map(Value::to_string)).len() < it.len())
        {
            return Err("repeated items would be lost".into());
        }
        Ok(())
    }

    /// Whether `key` would be an entry of a map, and not a member. `None` if there is no such map.
    fn is_entry(&self, record: Option<&Record>, key: &Value) -> Option<bool> {
        let has_map = self.values.is_some() && self.untagged.is_empty();
        has_map.then(|| !record.is_some_and(|record| record.has(key)))
    }

    /// Fails if the name that `stored` has would select another variant of the `new` enum. A variant
    /// may be renamed: then each of its two names is in the code of only one version.
    fn check_tags(&self, new: &Self, stored: &Value) -> Result<(), String> {
        let has = |node: &Self, tag: &Tag| node.tags.iter().any(|it| it.code == tag.code);
        let all = self.tags.iter().chain(&new.tags);
        for (key, name) in all.filter_map(|tag| Some((&tag.key, tag.name_in(stored)?))) {
            let [was, is] = [self, new]
                .map(|node| node.tags.iter().find(|tag| tag.key == *key && tag.reads(name)));
            let is_moved = match (was, is) {
                (Some(was), Some(is)) => was.code != is.code && (has(new, was) || has(self, is)),
                (Some(_), None) => !new.tags.is_empty() || new.has_all_tags,
                _ => self.has_all_tags,
            };
            if is_moved {
                let [was, is] = [was, is].map(|it| it.map(|it| format!("`{}`", it.code)));
                let [was, is] = [was, is].map(|it| it.unwrap_or("another variant".into()));
                return Err(format!("the stored name `{name}` would pass from {was} to {is}"));
            }
        }
        Ok(())
    }

    /// What the member at this place of a list is read as if it is not stored.
    fn default_at(&self, record: Option<&Record>, at: usize) -> Option<Value> {
        match record {
            Some(record) => record.at(at)?.default(),
            None => parse_stored(self.defaults.get(at)?.as_ref()?).ok(),
        }
    }

    /// Fails if a stored tag has passed from one record of a union to another.
    fn check_tag(&self, new: &Self, was: &Record, is: &Record) -> Result<(), String> {
        let has = |node: &Self, title| node.records.iter().any(|it| it.title.as_ref() == title);
        match was.title.as_ref().zip(is.title.as_ref()) {
            Some((was, is)) if was != is && (has(new, Some(was)) || has(self, Some(is))) => {
                Err(format!("a stored `{was}` would be read as `{is}`. Keep its tag"))
            }
            _ => Ok(()),
        }
    }

    fn single_flags(&self) -> u64 {
        let values = self.names.iter().filter_map(|(_, value)| value.as_u64());
        values.filter(|bits| bits.count_ones() == 1).fold(0, |all, bit| all | bit)
    }

    /// Fails if `stored` is a member of this enum, and another one of the `new` enum.
    fn check_member(&self, new: &Self, stored: &Value) -> Result<(), String> {
        let bits = stored.as_u64().filter(|_| self.is_flag).unwrap_or(0);
        let is_in = |value: &serde_json::Value| {
            is_described(stored, value)
                || value.as_u64().is_some_and(|it| it != 0 && it & !bits == 0)
        };
        for (_, value) in
            self.names.iter().filter(|(_, value)| !new.names.is_empty() && is_in(value))
        {
            let name = self.names_of(value).next().expect("it has this one");
            // A name for several flags means no more than they do.
            let is_sum = |bits: u64| bits.count_ones() > 1 && bits & !self.single_flags() == 0;
            if self.is_flag && value.as_u64().is_some_and(is_sum) {
                continue;
            }
            let has_moved = new.value_of(name).is_some_and(|now| now != value);
            let is_kept = self.names_of(value).any(|name| new.value_of(name) == Some(value));
            // Text says what it means, so its member may be renamed.
            let is_renamed =
                value.is_string() && new.names_of(value).all(|name| self.value_of(name).is_none());
            if has_moved || !(is_kept || is_renamed) {
                let now =
                    new.names_of(value).next().map_or("nothing".into(), |it| format!("`{it}`"));
                return Err(format!(
                    "the stored member `{name}` of an enum would be read as {now}. Keep its name, and \
                     its value {value}"
                ));
            }
        }
        Ok(())
    }
}

fn member_of_key(key: &str) -> &str {
    key.split_once('.').map_or(key, |(_, member)| member)
}

/// Whether a `Debug` text is as it was, but for new members of its structs.
fn keeps_text(was: &str, is: &str) -> bool {
    fn parts(text: &str) -> impl Iterator<Item = &str> {
        text.split([',', '{', '}']).map(str::trim).filter(|it| !it.is_empty())
    }
    let is_member = |part: &str| {
        part.contains(": ") && part.starts_with(|it: char| it.is_lowercase() || it == '_')
    };
    let (mut was, mut is_in_new_member) = (parts(was).peekable(), false);
    let has_no_other = parts(is).all(|part| {
        let is_old = was.next_if_eq(&part).is_some();
        is_in_new_member = !is_old && (is_in_new_member || is_member(part));
        is_old || is_in_new_member
    });
    has_no_other && was.next().is_none()
}

fn has_top_bit(stored: &Value) -> bool {
    matches!(stored, Value::Binary(bytes) if bytes.first() >= Some(&0x80))
}

fn member_of<'a>(record: &'a Value, name: &str) -> Option<&'a Value> {
    record.as_map()?.iter().find(|(key, _)| key.as_str() == Some(name)).map(|(_, value)| value)
}

impl Tag {
    fn reads(&self, name: &str) -> bool {
        self.names.iter().any(|it| it == name) || self.names.is_empty() && self.code == name
    }

    /// The name of this variant that `stored` has, if any.
    fn name_in<'a>(&self, stored: &'a Value) -> Option<&'a str> {
        let if_read = |name: &'a Value| name.as_str().filter(|name| self.reads(name));
        match (&self.key, stored) {
            (Some(key), _) => if_read(member_of(stored, key)?),
            (None, Value::Map(entries)) => entries.iter().find_map(|(key, _)| if_read(key)),
            (None, _) => if_read(stored),
        }
    }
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

#[derive(Clone, Copy)]
struct Shapes<'a> {
    old: &'a Shape,
    new: &'a Shape,
    is_return: bool,
    trusted: bool,
    /// Nothing else checks that the new type uses all of those.
    is_arguments: bool,
}

impl Shapes<'_> {
    fn check(&self, stored: &Value, old: Option<usize>, new: Option<usize>) -> Result<(), String> {
        self.check_observed(stored, old, new)?;
        let unknown = Node::default();
        let old = self.old.node(old).or(self.is_arguments.then_some(&unknown));
        let Some(old) = old else { return Ok(()) };
        let new = self.new.node(new).unwrap_or(&unknown);
        if !self.trusted && (old.hides(stored) || old.has_names() && new.hides(stored)) {
            return Err(Shape::OPAQUE.into());
        }
        if !self.trusted && !stored.is_nil() {
            self.check_unstored(old, new)?;
        }
        old.check_reading(new, stored)?;
        if self.is_arguments {
            old.check_argument_kept(new, stored)?;
        }
        self.check_variant(stored, old, new)?;
        old.check_tags(new, stored)?;
        let (was, is) = (old.record(stored), new.record(stored));
        was.zip(is).map_or(Ok(()), |(was, is)| old.check_tag(new, was, is))?;
        match stored {
            Value::Array(items) => {
                let places = old.positions.iter().zip(&new.positions);
                self.check_places(places.map(|(was, is)| [Some(*was), Some(*is)]))?;
                for at in items.len()..old.defaults.len() {
                    let Some(default) = old.default_at(None, at) else { continue };
                    let Some(node) = new.item(is, at) else { continue };
                    if !new.default_at(is, at).is_some_and(|now| includes(&now, &default)) {
                        return Err(changed_default(&at.to_string()));
                    }
                    self.check(&default, old.item(None, at), Some(node))?;
                }
            }
            Value::Map(entries) if !entries.is_empty() => {
                self.check_places([[old.keys, new.keys], [old.values, new.values]].into_iter())?;
            }
            _ => {}
        }
        was.map_or(Ok(()), |was| self.check_absent(stored, was, is))?;
        match stored {
            Value::Array(items) => items.iter().enumerate().try_for_each(|(at, item)| {
                let name = |record: Option<&Record>| Some(record?.at(at)?.name.clone());
                if let Some((was, is)) = was.zip(is) {
                    check_owner([was, is], [was.at(at), is.at(at)])?;
                }
                match name(was).zip(name(is)) {
                    Some((was, is)) if was != is => Err(format!(
                        "its part `{was}` is stored by position, and would be read as `{is}`"
                    )),
                    _ => self.check(item, old.item(was, at), new.item(is, at)),
                }
            }),
            Value::Map(entries) => entries.iter().try_for_each(|(key, value)| {
                key_forms(key).try_for_each(|key| self.check(&key, old.keys, new.keys))?;
                if old.is_entry(was, key) == Some(true) && new.is_entry(is, key) == Some(false) {
                    return Err(format!("the entry {key} of a map would pass to a member"));
                }
                if let (Some(was), Some(is), Some(name)) = (was, is, key.as_str()) {
                    let members = [was.named(name), is.named(name)];
                    check_owner([was, is], members)?;
                    if self.is_arguments && matches!(members, [Some(_), None]) && !value.is_nil() {
                        return Err(format!("its part `{name}` would be lost"));
                    }
                }
                self.check(value, old.value(was, key), new.value(is, key))
            }),
            _ => old.check_member(new, stored),
        }
    }

    /// Compares what was observed of the two types. If that is only one of them, the other's own
    /// description stands in. Earlier builds observed nothing, so two schemas are left to themselves.
    fn check_observed(
        &self,
        stored: &Value,
        old: Option<usize>,
        new: Option<usize>,
    ) -> Result<(), String> {
        let [was, is] = [self.old.node(old), self.new.node(new)]
            .map(|node| node.map(|it| &it.observed).filter(|it| !it.0.is_empty()));
        if was.is_none() && (is.is_none() || self.new.node(new).is_some_and(Node::has_names)) {
            return Ok(());
        }
        let shapes = Shapes { old: was.unwrap_or(self.old), new: is.unwrap_or(self.new), ..*self };
        shapes.check(stored, was.map_or(old, |_| Some(0)), is.map_or(new, |_| Some(0)))
    }

    /// Fails if a type without `#[value]` has changed in a way that no stored value shows.
    fn check_unstored(&self, old: &Node, new: &Node) -> Result<(), String> {
        if let Some((was, is)) = old.definition.zip(new.definition)
            && was.0 != is.0
            && (was.1 || is.1)
        {
            return Err(format!("{}, and its definition has changed", Shape::OPAQUE));
        }
        for (key, text) in &old.constants {
            let member = member_of_key(key);
            let is_stored = |shape: &Shape| {
                shape.0.iter().flat_map(|it| &it.records).any(|it| it.in_code(member).is_some())
            };
            // Its type may have been renamed.
            let mut successors = (new.constants.iter())
                .filter(|it| member_of_key(it.0) == member && !old.constants.contains_key(it.0))
                .peekable();
            let is_kept = match new.constants.get(key) {
                Some(now) => keeps_text(text, now),
                None if successors.peek().is_some() => successors.any(|it| keeps_text(text, it.1)),
                None => is_stored(self.old) || !is_stored(self.new),
            };
            if !is_kept {
                return Err(format!("{}: `{key}` is not stored, and was {text}", Shape::OPAQUE));
            }
        }
        Ok(())
    }

    /// A variant of an untagged enum that takes more values, or fewer, may change another's.
    fn check_variant(&self, stored: &Value, old: &Node, new: &Node) -> Result<(), String> {
        let (was, is) = (self.old.readers(old, stored), self.new.readers(new, stored));
        // The old type did read it, so its last candidate needs no conditions. Nor does the new one's.
        let Some(((last, _), earlier)) = was.split_last() else { return Ok(()) };
        let is_kept = is.starts_with(earlier)
            && is.get(earlier.len()).is_some_and(|(name, conditions)| {
                let are_same = *conditions == was[earlier.len()].1;
                name == last && (are_same || conditions.is_empty() || is.len() == was.len())
            });
        if is_kept || is.is_empty() {
            return Ok(());
        }
        let other = is.iter().find(|(name, _)| name != last).unwrap_or(&is[0]).0;
        Err(format!("the variant `{last}` of an untagged enum could be read as `{other}`"))
    }

    /// Fails if a type has left its place in a tuple or in a map's entries for another.
    fn check_places(&self, places: impl Iterator<Item = [Option<usize>; 2]>) -> Result<(), String> {
        let (mut left, mut arrived) = (BTreeSet::<&str>::new(), BTreeSet::<&str>::new());
        for [was, is] in places {
            let (was, is) = (self.old.type_names(was), self.new.type_names(is));
            left.extend(was.difference(&is));
            arrived.extend(is.difference(&was));
        }
        match left.intersection(&arrived).next() {
            Some(name) => Err(format!("`{name}` has changed its place in a tuple")),
            None => Ok(()),
        }
    }

    /// A member that is not stored has been read as its default.
    fn check_absent(
        &self,
        stored: &Value,
        was: &Record,
        is: Option<&Record>,
    ) -> Result<(), String> {
        for old in was.absent(stored) {
            let (name, Some(default)) = (old.code(), old.default()) else { continue };
            let has_it = |new: &Member| new.default().is_some_and(|now| includes(&now, &default));
            let is_harmless = |new: &Member| was.named(&new.name).is_some() || has_it(new);
            let by_name = || is?.named(&old.name).filter(|_| !old.name.is_empty());
            let by_code = is.and_then(|is| is.in_code(name));
            let is_omitted = was.omits_defaults || old.is_omitted && is.is_some();
            let is_renamed = |new: &Member| was.named(&new.name).is_none() && has_it(new);
            let may_go = |is: &Record| {
                is.members.iter().all(is_harmless)
                    && (self.is_return || is.members.iter().any(is_renamed))
            };
            match by_code.or_else(by_name) {
                Some(new) if has_it(new) => {
                    self.check(&default, Some(old.node), Some(new.node))?;
                }
                Some(_) => return Err(changed_default(name)),
                // It may only have been added, and the version from before must be able to return. If
                // it has been renamed, it must keep its default.
                None if is.is_some_and(may_go) => {}
                None if is_omitted => {
                    return Err(format!("its part `{name}`, which has its default, would be lost"));
                }
                None => {}
            }
        }
        Ok(())
    }
}

/// Fails if what is stored for one member has passed to another. As for [variants](Node::check_tags),
/// that differs from a new name for the same member.
fn check_owner([old, new]: [&Record; 2], members: [Option<&Member>; 2]) -> Result<(), String> {
    let [Some(was), Some(is)] = members.map(|it| it.map(Member::code)) else { return Ok(()) };
    if was != is && (new.in_code(was).is_some() || old.in_code(is).is_some()) {
        return Err(format!("its part `{was}` would be read as `{is}`"));
    }
    Ok(())
}

fn changed_default(part: &str) -> String {
    format!("its part `{part}` is not stored, and would change with its default")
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

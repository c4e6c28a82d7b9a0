//! The shape of a type without `#[value]`, as far as it can be observed from outside.
//!
//! Such a type is given made-up values to decode. Serde's errors name the variants and the required
//! members. What the type writes again shows the other members and their defaults, and its `Debug` text
//! shows which variant a number stands for, and the members that are [not stored](super::constants).
//! The compiler gives the names of the types that it writes. This works through tags and flattened members too, where
//! serde hides a type's requests from a deserializer.
//!
//! It takes two steps. [`sample`] finds one value that a part of the type accepts, and [`Observer`] then
//! varies each part of a whole value. A part that cannot be made out is marked *opaque*, and an upgrade
//! refuses what is stored there. An untagged enum is one, because it swallows its variants' errors.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use epochwright_engine::parse_stored;
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value as Json, json};

use super::constants::{Constants, is_word};
use super::outline::own_name;
use super::tokens::{Compound, Token, walk_with_types};

const MAX_NUMBER: i64 = 1023;
const MAX_LENGTH: usize = 64;
/// These bound the work for a type that nests without end, or in very many ways.
const MAX_DEPTH: usize = 32;
const MAX_DECODES: usize = 200_000;
/// The index of the node for all parts whose bytes say all that there is.
const PLAIN: usize = 1;
/// Only a float accepts it, and every other type's error quotes it.
const MISFIT: f64 = 0.123456789;
const UNTAGGED: &str = "did not match any variant";

thread_local! {
    static IS_OBSERVING: Cell<bool> = const { Cell::new(false) };
}

pub(super) struct Observation {
    /// Those of the shape, unless the type needs none.
    pub(super) nodes: Option<Json>,
    /// The type lacks `Debug`, or only its schema describes one of its parts.
    pub(super) is_partial: bool,
}

/// `print` gives the `Debug` text, or the empty one.
pub(super) fn observe<T: Serialize + DeserializeOwned>(
    print: &dyn Fn(&T) -> String,
    has_schema: bool,
) -> Observation {
    // All else is the same for every type, and is compiled only once.
    let read = |bytes: &[u8], take: &mut dyn FnMut(Token)| {
        let value: T = super::read(bytes)?;
        walk_with_types(&value, take)?;
        Ok((rmp_serde::to_vec_named(&value).map_err(|error| error.to_string())?, print(&value)))
    };
    observe_by(&read, has_schema)
}

/// Decodes the bytes and walks the value. Returns what that writes, and what it prints.
type Read<'a> = &'a dyn Fn(&[u8], &mut dyn FnMut(Token)) -> Result<(Vec<u8>, String), String>;

fn observe_by(read: Read, has_schema: bool) -> Observation {
    let (decodes, lacks_debug) = (Cell::new(0), Cell::new(false));
    let constants = RefCell::new(Constants::default());
    let decode = |value: &Value| {
        decodes.set(decodes.get() + 1);
        if decodes.get() > MAX_DECODES {
            return Err("the type is too large".into());
        }
        quietly(|| {
            let (mut skipped, mut types) = (BTreeSet::new(), BTreeMap::new());
            let (mut constants, mut route, mut owners) = (constants.borrow_mut(), vec![], vec![]);
            let (bytes, printed) = read(&encode(value), &mut |token| match token {
                Token::Skipped(name) => _ = skipped.insert(name),
                Token::Begin(compound) => {
                    // A variant is written as a map's key, and its content as the value.
                    route.push(if let Compound::Variant(_) = compound { 2 } else { 0 });
                    owners.push(compound);
                }
                Token::End => _ = (route.pop(), owners.pop()),
                Token::Member(name) => {
                    route.last_mut().into_iter().for_each(|at| *at += 1);
                    if let [.., Compound::Variant(owner), _] = owners[..] {
                        constants.exclude(owner, name);
                    }
                    if let [.., Compound::Struct(owner)] = owners[..] {
                        constants.exclude(owner, name);
                    }
                }
                Token::Type(name) => {
                    route.last_mut().into_iter().for_each(|at| *at += 1);
                    types.insert(route.clone(), name);
                }
                _ => {}
            })?;
            constants.add(&printed);
            lacks_debug.set(printed.is_empty());
            Ok(Reading { written: parse_stored(&bytes)?, printed, skipped, types })
        })
    };
    let mut observer =
        Observer { nodes: vec![json!({}); 2], inside: Vec::new(), has_schema, is_partial: false };
    let root = Place { decode: &decode, whole: Value::Nil, path: Vec::new() };
    observer.describe(&root, 0);
    if decodes.get() > MAX_DECODES {
        observer.nodes = vec![observer.opaque()];
    }
    let constants = constants.take().finish();
    if !constants.is_empty() {
        observer.nodes[0]["constants"] = json!(constants);
    }
    Observation {
        is_partial: observer.is_partial || lacks_debug.get(),
        nodes: (observer.nodes[0] != json!({})).then(|| observer.nodes.into()),
    }
}

/// A hand-written `Deserialize` may panic on a made-up value. That is neither fatal nor worth a report.
fn quietly(decode: impl FnOnce() -> Result<Reading, String>) -> Result<Reading, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !IS_OBSERVING.get() || cfg!(panic = "abort") {
                usual(panic);
            }
        }));
    });
    IS_OBSERVING.set(true);
    let reading = panic::catch_unwind(AssertUnwindSafe(decode));
    IS_OBSERVING.set(false);
    reading.unwrap_or_else(|_| Err("it panicked".into()))
}

fn encode(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    rmpv::encode::write_value(&mut bytes, value).expect("a vector takes any write");
    bytes
}

/// What the type has made of a value.
struct Reading {
    written: Value,
    printed: String,
    /// The names of all the members in it that `skip_serializing_if` has left out.
    skipped: BTreeSet<&'static str>,
    /// The type of each part, by its place at each level. Places count from 1, and keys have their own.
    types: BTreeMap<Vec<usize>, &'static str>,
}

/// Whether one part of the type accepts a value, or else serde's error.
type Test<'a> = &'a dyn Fn(Value) -> Result<(), String>;
type Entries = Vec<(Value, Value)>;

fn error(test: Test, value: impl Into<Value>) -> String {
    test(value.into()).err().unwrap_or_default()
}

fn with(entries: &[(Value, Value)], key: impl Into<Value>, value: Value) -> Entries {
    [entries, &[(key.into(), value)]].concat()
}

fn missing_member(error: &str) -> Option<&str> {
    error.strip_prefix("missing field `")?.strip_suffix('`')
}

/// The stored names that an enum reads.
fn variants(test: Test) -> Vec<String> {
    let error = error(test, "\0");
    let names = error.strip_prefix("unknown variant `\0`").unwrap_or_default();
    names.split('`').skip(1).step_by(2).map(String::from).collect()
}

/// What tells a struct or an enum from the types around it. Other types cannot contain themselves.
fn identity(test: Test) -> Option<String> {
    let names = variants(test);
    let error = error(test, MISFIT);
    let expected = error.split_once(", expected ").map(|(_, it)| it);
    let expected = expected.filter(|it| it.contains("struct ") || it.contains("enum "));
    if names.is_empty() { expected.map(String::from) } else { Some(names.join(" ")) }
}

/// Simple values, and the text that common libraries accept.
fn scalars() -> impl Iterator<Item = Value> {
    let texts = "a 1 a@a.a a://a 2000-01-01 00:00:00 2000-01-01T00:00:00 2000-01-01T00:00:00Z \
                 Mon Jan UTC US en 1.0.0 0.0.0.0 00000000-0000-0000-0000-000000000000";
    let texts = texts.split(' ').chain([""]).map(Value::from);
    [1.into(), 0.into(), false.into()].into_iter().chain(texts)
}

/// Another value that a type may accept if it accepts this one.
fn neighbour(value: &Value) -> Value {
    match (value.as_array(), value.as_str()) {
        (Some(items), _) => items.iter().map(neighbour).collect(),
        (_, Some(text)) => text.replace('1', "2").replace("00:", "01:").replace('a', "b").into(),
        _ => value.as_i64().map_or(Value::Nil, |number| (number + 1).into()),
    }
}

/// What a type may accept that checks the length of a text, or reads a tuple with errors of its own.
fn repetitions() -> impl Iterator<Item = Value> {
    let texts = |len| ["a", "A", "1"].map(|it| it.repeat(len).into());
    (2..=MAX_LENGTH)
        .flat_map(move |len| texts(len).into_iter().chain([vec![Value::from(1); len].into()]))
}

/// The numbers among which the variants of an enum are looked for, and two years.
fn all_numbers() -> impl Iterator<Item = i64> {
    (-128..=MAX_NUMBER).chain([2000, 2001])
}

fn takes_numbers(test: Test) -> bool {
    let error = error(test, 0);
    !error.starts_with("invalid type") && !error.contains("marker")
}

/// A value that `test` accepts, inside the types with these identities.
fn sample(test: Test, inside: &[Option<String>]) -> Option<Value> {
    if test(Value::Nil).is_ok() { Some(Value::Nil) } else { full_sample(test, inside) }
}

/// The same, but never `None` or the unit.
fn full_sample(test: Test, inside: &[Option<String>]) -> Option<Value> {
    let identity = identity(test);
    if inside.len() > MAX_DEPTH || identity.is_some() && inside.contains(&identity) {
        return None;
    }
    let inside = &[inside, &[identity]].concat();
    let names = variants(test);
    if !names.is_empty() {
        return names.iter().find_map(|name| variant_sample(test, name, inside));
    }
    match test(Value::Map(Vec::new())) {
        Ok(()) => return Some(Value::Map(Vec::new())),
        Err(error) if missing_member(&error).is_some() => {
            return complete(test, Vec::new(), inside).map(Value::Map);
        }
        Err(_) => {}
    }
    let is_accepted = |it: &Value| test(it.clone()).is_ok();
    let numbers = || all_numbers().map(Value::from).find(is_accepted);
    (scalars().find(is_accepted).or_else(|| list_sample(test, inside)))
        .or_else(|| Some(vec![0u8; 16].into()).filter(is_accepted))
        .or_else(|| takes_numbers(test).then(numbers)?)
        .or_else(|| repetitions().find(is_accepted))
}

fn variant_sample(test: Test, name: &str, inside: &[Option<String>]) -> Option<Value> {
    let holding = |content| Value::Map(vec![(name.into(), content)]);
    match test(name.into()) {
        Ok(()) => Some(name.into()),
        Err(_) => sample(&|content| test(holding(content)), inside).map(holding),
    }
}

/// An empty list, or a tuple with its required parts.
fn list_sample(test: Test, inside: &[Option<String>]) -> Option<Value> {
    let mut items = Vec::new();
    while let Err(error) = test(Value::Array(items.clone())) {
        if !error.starts_with(&format!("invalid length {},", items.len())) {
            return None;
        }
        let wants_next = format!("invalid length {},", items.len() + 1);
        let with = |more: &[Value]| test(Value::Array([&items[..], more].concat()));
        // The error of a tuple inside it would not change with one more part.
        let item = |item: Value| match with(std::slice::from_ref(&item)) {
            Err(error) if !error.starts_with(&wants_next) => Err(error),
            Err(error) if with(&[item, MISFIT.into()]).is_err_and(|it| it == error) => Err(error),
            _ => Ok(()),
        };
        items.push(sample(&item, inside)?);
    }
    Some(Value::Array(items))
}

/// Tests one member of a record that may lack others. Serde notices that it is given twice only after
/// it has accepted the first.
fn member_test<'a>(
    test: Test<'a>,
    entries: &'a [(Value, Value)],
    name: &'a str,
) -> impl Fn(Value) -> Result<(), String> {
    move |value| match test(Value::Map(with(&with(entries, name, value), name, Value::Nil))) {
        Err(error) if error == format!("duplicate field `{name}`") => Ok(()),
        other => other,
    }
}

/// Adds the required members that a record still lacks.
fn complete(test: Test, mut entries: Entries, inside: &[Option<String>]) -> Option<Entries> {
    while let Err(error) = test(Value::Map(entries.clone())) {
        let name = missing_member(&error)?;
        if entries.iter().any(|(key, _)| key.as_str() == Some(name)) {
            return None;
        }
        if let Some(names) = tag_names(test, &entries, name) {
            let variant = |it: &String| complete(test, with(&entries, name, it[..].into()), inside);
            return names.iter().find_map(variant);
        }
        let value = sample(&member_test(test, &entries, name), inside)?;
        entries.push((name.into(), value));
    }
    Some(entries)
}

/// The names of the variants, if this member is the tag of an enum.
fn tag_names(test: Test, entries: &[(Value, Value)], name: &str) -> Option<Vec<String>> {
    let member = member_test(test, entries, name);
    let is_tag = error(&member, MISFIT).ends_with("expected variant identifier")
        && error(&member, Value::Map(with(&[], "\0", Value::Nil))).starts_with("invalid type")
        || entries.is_empty() && error(test, MISFIT).contains("adjacently tagged");
    is_tag.then(|| variants(&member))
}

/// The part of each text in which it differs from the others, in whole words.
fn differences<'a>(texts: &[&'a str]) -> Vec<&'a str> {
    let (mut before, mut after) = texts.first().map_or(("", ""), |it| (*it, *it));
    for text in texts {
        let same = before.chars().zip(text.chars()).take_while(|(a, b)| a == b);
        before = &before[..same.map(|(it, _)| it.len_utf8()).sum()];
        let same = after.chars().rev().zip(text.chars().rev()).take_while(|(a, b)| a == b);
        after = &after[after.len() - same.map(|(it, _)| it.len_utf8()).sum::<usize>()..];
    }
    let (before, after) = (before.trim_end_matches(is_word), after.trim_start_matches(is_word));
    texts.iter().map(|it| it.get(before.len()..it.len() - after.len()).unwrap_or("")).collect()
}

/// The variants that are stored under these names, each with the `Debug` text of a value that has it.
fn tags(variants: &[(String, String)], key: Option<&str>) -> Vec<Json> {
    let codes = differences(&Vec::from_iter(variants.iter().map(|(_, printed)| &printed[..])));
    let tags = variants.iter().zip(codes).map(|((name, _), code)| {
        let code = code.split([' ', '(']).next().filter(|it| !it.is_empty()).unwrap_or(name);
        json!({"code": code, "names": [name], "key": key})
    });
    tags.collect()
}

#[derive(Clone)]
enum Step {
    Item(usize),
    Value(Value),
    /// That of a map's only entry.
    Key,
}

fn find<'a>(value: &'a mut Value, path: &[Step]) -> Option<&'a mut Value> {
    path.iter().try_fold(value, |value, step| match (value, step) {
        (Value::Array(items), Step::Item(at)) => items.get_mut(*at),
        (Value::Map(entries), Step::Value(key)) => {
            entries.iter_mut().find(|it| it.0 == *key).map(|(_, value)| value)
        }
        (Value::Map(entries), Step::Key) => entries.first_mut().map(|(key, _)| key),
        _ => None,
    })
}

/// One part of a value whose other parts the type accepts.
struct Place<'a> {
    decode: &'a dyn Fn(&Value) -> Result<Reading, String>,
    whole: Value,
    path: Vec<Step>,
}

impl Place<'_> {
    fn holding(&self, value: Value) -> Value {
        let mut whole = self.whole.clone();
        *find(&mut whole, &self.path).expect("the place is in it") = value;
        whole
    }

    /// The result's `written` is only this part, and nil if that is left out.
    fn read(&self, value: Value) -> Result<Reading, String> {
        let mut reading = (self.decode)(&self.holding(value))?;
        reading.written =
            find(&mut reading.written, &self.path).map_or(Value::Nil, |it| it.clone());
        Ok(reading)
    }

    /// Varies a part that has the type of the one around it at this depth, so that it is no constant.
    fn nest(&self, depth: usize) -> Option<Reading> {
        let mut whole = self.holding(full_sample(&self.test(), &[])?);
        self.read(find(&mut whole, &self.path[..depth])?.clone()).ok()
    }

    /// What the code calls the type of this part, unless it is one of the standard library's.
    fn type_name(&self) -> Option<String> {
        let reading = (self.decode)(&self.holding(sample(&self.test(), &[])?)).ok()?;
        let (mut value, mut route) = (&reading.written, Vec::new());
        for step in &self.path {
            let (at, part) = match (value, step) {
                (Value::Array(items), Step::Item(at)) => (at + 1, items.get(*at)?),
                (Value::Map(entries), Step::Value(key)) => {
                    let at = entries.iter().position(|it| it.0 == *key)?;
                    (2 * at + 2, &entries[at].1)
                }
                (Value::Map(entries), Step::Key) => (1, &entries.first()?.0),
                _ => return None,
            };
            route.push(at);
            value = part;
        }
        let mut name = reading.types.get(&route)?.trim_start_matches('&');
        // A standard wrapper is named after what it holds. The parts of a map have names of their own.
        while own_name(name).is_none() {
            let (wrapper, inner) = name.strip_suffix('>')?.split_once('<')?;
            name = Some(inner)
                .filter(|_| !wrapper.ends_with("Map") && !wrapper.ends_with("Result"))?;
        }
        own_name(name)
    }

    fn test(&self) -> impl Fn(Value) -> Result<(), String> {
        |value| self.read(value).map(drop)
    }

    fn part(&self, value: Value, step: Step) -> Self {
        let path = [&self.path[..], &[step]].concat();
        Self { decode: self.decode, whole: self.holding(value), path }
    }

    /// Adds the member, unless the record has it.
    fn member(&self, record: &[(Value, Value)], key: &Value) -> Self {
        let has_it = record.iter().any(|it| it.0 == *key);
        let record = if has_it { record.into() } else { with(record, key.clone(), Value::Nil) };
        self.part(Value::Map(record), Step::Value(key.clone()))
    }
}

/// Makes the nodes that `epochwright_engine::Shape` reads.
struct Observer {
    nodes: Vec<Json>,
    /// The identity, the index and the depth of each type around the present one.
    inside: Vec<(Option<String>, usize, usize)>,
    /// The type's schema describes what cannot be observed.
    has_schema: bool,
    is_partial: bool,
}

impl Observer {
    fn opaque(&mut self) -> Json {
        self.is_partial |= self.has_schema;
        if self.has_schema { json!({}) } else { json!({"is_opaque": true}) }
    }

    /// The same as [`index`](Self::index), for a part that has no name but that of its type.
    fn named_index(&mut self, place: &Place) -> usize {
        let mut at = self.index(place);
        let Some(name) = place.type_name() else { return at };
        if at == PLAIN {
            at = self.nodes.len();
            self.nodes.push(json!({}));
        }
        self.nodes[at]["type_name"] = name.into();
        at
    }

    fn index(&mut self, place: &Place) -> usize {
        let identity = identity(&place.test());
        if let Some((_, outer, depth)) =
            self.inside.iter().find(|it| it.0.is_some() && it.0 == identity)
        {
            place.nest(*depth);
            return *outer;
        }
        let at = self.nodes.len();
        self.nodes.push(json!({}));
        self.describe(place, at);
        if self.nodes[at] == json!({}) {
            self.nodes.truncate(at);
            return PLAIN;
        }
        at
    }

    fn describe(&mut self, place: &Place, at: usize) {
        self.inside.push((identity(&place.test()), at, place.path.len()));
        let node = (self.inside.len() <= MAX_DEPTH + 1).then(|| self.describe_parts(place));
        self.inside.pop();
        let mut node = node.flatten().unwrap_or_else(|| self.opaque());
        // A type that contains itself has been named meanwhile.
        if let Some(name) = self.nodes[at].get("type_name") {
            node["type_name"] = name.clone();
        }
        self.nodes[at] = node;
    }

    /// `None` if the type cannot be made out.
    fn describe_parts(&mut self, place: &Place) -> Option<Json> {
        let test = &place.test();
        let (list, map) = (Value::Array(Vec::new()), Value::Map(Vec::new()));
        let others = [MISFIT.into(), true.into(), "\0".into(), list.clone(), map.clone()];
        let errors = others.map(|it| error(test, it));
        if errors.iter().any(|it| it.contains(UNTAGGED)) {
            return None;
        } else if errors.iter().all(String::is_empty) {
            // It takes any value, as `serde_json::Value` does.
            return Some(json!({}));
        }
        let names = variants(test);
        if !names.is_empty() {
            return self.variants(place, &names);
        }
        let [.., as_list, as_map] = &errors;
        if as_map.is_empty() || missing_member(as_map).is_some() {
            let mut node = json!({});
            self.records(place, Vec::new(), None, &mut node)?;
            return Some(node);
        }
        if test(Value::Map(with(&[], "\0", Value::Nil))).is_ok() {
            return Some(with_catch_all(place));
        }
        let sample = full_sample(test, &[]);
        // A stored part must not look like a constant.
        sample.iter().map(neighbour).chain(scalars()).for_each(|it| _ = test(it));
        match sample {
            Some(Value::Integer(_)) => numbers(place),
            Some(Value::Array(items)) => self.list(place, items),
            Some(_) if as_list.is_empty() => self.list(place, Vec::new()),
            Some(_) => Some(json!({})),
            None if test(Value::Nil).is_err() && takes_numbers(test) => None,
            None => (!as_list.starts_with("invalid length")).then(|| json!({})),
        }
    }

    fn variants(&mut self, place: &Place, names: &[String]) -> Option<Json> {
        let (mut printed, mut records) = (Vec::new(), Vec::new());
        for name in names {
            let sample = variant_sample(&place.test(), name, &[]);
            if !sample.as_ref().is_some_and(Value::is_str) {
                let node = self.index(&place.member(&[], &name[..].into()));
                let member = json!({"name": name, "node": node, "is_required": true});
                records.push(json!({"members": [member]}));
            }
            let reading = sample.and_then(|it| place.read(it).ok());
            printed.extend(reading.map(|it| (name.clone(), it.printed)));
        }
        Some(json!({"tags": tags(&printed, None), "records": records}))
    }

    fn list(&mut self, place: &Place, required: Vec<Value>) -> Option<Json> {
        let written = place.read(Value::Array(required.clone())).ok()?.written;
        let Some(all) = written.as_array().filter(|it| !it.is_empty()) else {
            if !required.is_empty() {
                return Some(json!({}));
            }
            let item = self.named_index(&place.part(Value::Array(vec![Value::Nil]), Step::Item(0)));
            return Some(if item == PLAIN { json!({}) } else { json!({"items": item}) });
        };
        let part = |at| self.named_index(&place.part(written.clone(), Step::Item(at)));
        let positions = Vec::from_iter((0..all.len()).map(part));
        let defaults = (0..).zip(all).map(|(at, it)| (at >= required.len()).then(|| encode(it)));
        if all.len() <= required.len() && positions.iter().all(|it| *it == PLAIN) {
            return Some(json!({}));
        }
        Some(json!({"positions": positions, "defaults": Vec::from_iter(defaults)}))
    }

    /// Adds the record that begins with these members to `node`, or one for each variant if it has a
    /// tag. Returns the `Debug` text of a value.
    fn records(
        &mut self,
        place: &Place,
        mut entries: Entries,
        tag: Option<(&str, &str)>,
        node: &mut Json,
    ) -> Option<String> {
        let test = &place.test();
        let required = complete(test, entries.clone(), &[])?;
        for (key, value) in &required[entries.len()..] {
            let key = key.as_str()?;
            if let Some(names) = tag_names(test, &entries, key) {
                // A shape has room for one tag in a record.
                tag.is_none().then_some(())?;
                let mut printed = Vec::new();
                for name in names {
                    let entries = with(&entries, key, name[..].into());
                    let text = self.records(place, entries, Some((key, &name)), node)?;
                    printed.push((name, text));
                }
                node["tags"] = tags(&printed, Some(key)).into();
                return Some(String::new());
            }
            entries.push((key.into(), value.clone()));
        }
        let reading = place.read(Value::Map(required.clone())).ok()?;
        let members = self.members(place, &required, &reading, tag.map(|it| it.0))?;
        self.entries(place, &required, members.is_empty(), node);
        if !members.is_empty() || tag.is_some() {
            let reads_lists = tag.is_none() && reading.skipped.is_empty() && reads_lists(place);
            let record = json!({"tag": tag, "reads_lists": reads_lists, "members": members});
            let earlier = node["records"].as_array().into_iter().flatten().cloned();
            node["records"] = earlier.chain([record]).collect();
        }
        Some(reading.printed)
    }

    fn members(
        &mut self,
        place: &Place,
        required: &[(Value, Value)],
        reading: &Reading,
        tag: Option<&str>,
    ) -> Option<Vec<Json>> {
        let again = place.read(Value::Map(required.into())).ok()?.written;
        let in_record = |record: &Value, name: &str| {
            let mut entries = record.as_map().into_iter().flatten();
            entries.find(|it| it.0.as_str() == Some(name)).map(|it| it.1.clone())
        };
        let written = reading.written.as_map().into_iter().flatten();
        let names = written.chain(required).filter_map(|(key, _)| key.as_str());
        // Serde reports no skipped member of a flattened struct, but the text may name it.
        let labels = reading.printed.split(' ').filter_map(|word| word.strip_suffix(':'));
        let is_flattened = !reads_lists(place);
        let unwritten = reading.skipped.iter().copied().chain(labels.filter(|_| is_flattened));
        let mut members = Vec::<Json>::new();
        for name in names.chain(unwritten).filter(|it| Some(*it) != tag) {
            if members.iter().any(|it| it["name"] == name) {
                continue;
            }
            let (part, mut member) = (place.member(required, &name.into()), json!({"name": name}));
            if required.iter().any(|it| it.0.as_str() == Some(name)) {
                member["is_required"] = true.into();
            } else if let Some(default) = in_record(&reading.written, name) {
                // A default that differs each time is none.
                if in_record(&again, name).as_ref() == Some(&default) {
                    member["default"] = encode(&default).into();
                }
            } else if !has_member(place, required, name) {
                continue;
            } else {
                let empty = [Value::Nil, Value::Array(Vec::new()), Value::Map(Vec::new())];
                let names = variants(&part.test()).into_iter().map(Value::from);
                let others = names.chain(scalars()).chain([true.into()]);
                let mut all = empty.into_iter().chain(others).chain(all_numbers().map(Value::from));
                let is_default = |it: Reading| it.written.is_nil() && it.printed == reading.printed;
                let default = all.find(|it| part.read(it.clone()).is_ok_and(is_default))?;
                (member["default"], member["is_omitted"]) = (encode(&default).into(), true.into());
            }
            member["node"] = self.index(&part).into();
            member["code"] = code(&part).filter(|it| it != name).into();
            members.push(member);
        }
        // The text may have shown the members of other types.
        let codes = members.iter().map(|it| it["code"].as_str().or(it["name"].as_str()));
        let are_distinct = BTreeSet::from_iter(codes).len() == members.len();
        for member in members.iter_mut().filter_map(Json::as_object_mut) {
            member.retain(|key, it| key != "code" || are_distinct && !it.is_null());
        }
        Some(members)
    }

    /// Describes the keys and the values of a map, which may be flattened among these members.
    fn entries(
        &mut self,
        place: &Place,
        members: &[(Value, Value)],
        is_map: bool,
        node: &mut Json,
    ) {
        let test = place.test();
        let key_test = |key| match test(Value::Map(with(members, key, MISFIT.into()))) {
            Err(error) if error.contains(&MISFIT.to_string()) || error.contains(UNTAGGED) => Ok(()),
            other => other,
        };
        let key = if is_map { full_sample(&key_test, &[]) } else { Some("\0".into()) };
        let Some(key) = key else { return *node = self.opaque() };
        let entry = place.member(members, &key);
        let is_ignored = |it: Reading| it.written.is_nil();
        let misfit = entry.read(MISFIT.into());
        if misfit.map_or_else(|it| it.starts_with("unknown field"), is_ignored) {
            return;
        }
        let values = self.named_index(&entry);
        if values != PLAIN || !is_map {
            node["values"] = values.into();
        }
        if let Some(value) = sample(&entry.test(), &[]).filter(|_| is_map && members.is_empty()) {
            let keys = self.named_index(&place.part(Value::Map(vec![(key, value)]), Step::Key));
            if keys != PLAIN {
                node["keys"] = keys.into();
            }
        }
    }
}

/// A struct does, unless it has a flattened member.
fn reads_lists(record: &Place) -> bool {
    !error(&record.test(), Value::Array(Vec::new())).starts_with("invalid type")
}

/// Only a member cannot be given twice.
fn has_member(record: &Place, required: &[(Value, Value)], name: &str) -> bool {
    let member = record.member(required, &name.into());
    !error(&member.test(), Value::Nil).starts_with("unknown field")
        && sample(&member.test(), &[]).is_some_and(|value| {
            let twice = with(&with(required, name, value.clone()), name, value);
            error(&record.test(), Value::Map(twice)).starts_with("duplicate field")
        })
}

/// What the `Debug` text calls a member that holds a scalar.
fn code(member: &Place) -> Option<String> {
    let is_scalar = |it: &Reading| !it.written.is_map() && !it.written.is_array();
    let readings = scalars().chain([true.into()]).filter_map(|it| member.read(it).ok());
    let mut texts = readings.filter(is_scalar).map(|it| it.printed);
    let one = texts.next()?;
    let other = texts.find(|it| *it != one)?;
    let (end, _) = one.char_indices().zip(other.chars()).find(|((_, a), b)| a != b)?.0;
    Some(one[..end].rsplit_once(": ")?.0.rsplit(' ').next()?.into())
}

/// An enum with `#[serde(other)]` reports no names. It also reads its variants by their index, which
/// shows those without content.
fn with_catch_all(place: &Place) -> Json {
    let readings = (0..=MAX_NUMBER).filter_map(|index| place.read(index.into()).ok());
    let mut printed = Vec::from_iter(
        readings.filter_map(|it| Some((it.written.as_str()?.to_owned(), it.printed))),
    );
    printed.dedup();
    let names = Vec::from_iter(printed.iter().map(|(name, _)| [name, name]));
    json!({"tags": tags(&printed, None), "names": names, "is_opaque": true})
}

/// An integer, or an enum that is stored as one.
fn numbers(place: &Place) -> Option<Json> {
    let read = |numbers: &mut dyn Iterator<Item = i64>| {
        let all = numbers.filter_map(|number| Some((number, place.read(number.into()).ok()?)));
        let kept = Vec::from_iter(all.filter(|(number, it)| it.written.as_i64() == Some(*number)));
        let texts = differences(&Vec::from_iter(kept.iter().map(|(_, it)| &it.printed[..])));
        Vec::from_iter(kept.iter().zip(texts).map(|((number, _), it)| (it.to_owned(), *number)))
    };
    // `Other(7)` and `A | 0x8` are not names.
    let is_name = |(text, number): &(String, i64)| {
        text.starts_with(char::is_uppercase)
            && !text.contains(&format!("({number})"))
            && !text.contains("0x")
    };
    let few = read(&mut [0, 1, 2, 9, 99].into_iter());
    let is_other_type = place.read(1.into()).is_ok_and(|it| !it.written.is_i64());
    if few.len() == 5 && !few.iter().any(is_name) || few.is_empty() && is_other_type {
        return Some(json!({}));
    }
    let all = read(&mut all_numbers());
    let names = Vec::from_iter(all.iter().filter(|it| is_name(it)));
    // Unless some text shows a number, every value is a variant, and one without a name here is unknown.
    let is_opaque = all.iter().all(|it| is_name(it) || !it.0.contains(|it: char| it.is_numeric()))
        && all.iter().filter(|(_, number)| (1..=127).contains(number)).count() < 127;
    // Ten flags have a thousand sums, and every checkpoint has the shapes.
    let is_sum = |(text, _): &(String, i64)| text.contains(" | ");
    if names.iter().any(|it| is_sum(it)) {
        let flags = Vec::from_iter(names.into_iter().filter(|it| !is_sum(it)));
        return Some(json!({"names": flags, "is_flag": true}));
    }
    Some(match names.is_empty() && !is_opaque {
        true => json!({}),
        false => json!({"names": names, "is_opaque": is_opaque}),
    })
}

//! Whether a value that a new type has read still holds all that was stored.
//!
//! Every stored part must be found again, with the same value. The new type may add members, and
//! may put items in another order, as a set does. Whatever cannot be found counts as lost.
//!
//! A member or a variant may come back under another name, through `#[serde(alias)]`. Serde does not
//! say so, and the same value under a new name may be a coincidence. So the type is asked: it is given
//! the stored value with that part spoiled, and must notice.

use std::collections::BTreeMap;

use epochwright_engine::{Shape, is_same_scalar, parse_stored};
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::digest::digest;
use super::tree::Tree;

/// Fails unless `value`, which was decoded from `stored`, has all of it.
pub(crate) fn check_kept<T: Serialize + DeserializeOwned>(
    stored: &[u8],
    value: &T,
) -> Result<(), String> {
    compare(stored, &Tree::of(value)?, |bytes| digest(&super::read::<T>(bytes).ok()?).ok())
}

/// The same for another language. `again` is the encoding of what `stored` was decoded as, by a type
/// of this `shape`.
pub fn check_kept_encoded(stored: &[u8], again: &[u8], shape: &str) -> Result<(), String> {
    let mut again = parse_stored(again)?;
    Shape::parse(shape)?.complete(&mut again);
    compare(stored, &again.into(), |_| None)
}

fn compare(stored: &[u8], read: &Tree, decode: Decode) -> Result<(), String> {
    let whole = &parse_stored(stored)?;
    let mut comparison = Comparison { stored, whole, decode, aliases: BTreeMap::new() };
    comparison.keeps(whole, read).map_err(Loss::explain)
}

/// A digest of what the new type reads these bytes as, if it can read them.
type Decode = fn(&[u8]) -> Option<u64>;

struct Comparison<'a> {
    stored: &'a [u8],
    whole: &'a Value,
    decode: Decode,
    /// Whether a stored name is read by the struct that has these members, or as this variant.
    aliases: BTreeMap<(&'a str, Vec<&'static str>), bool>,
}

struct Loss {
    /// From the inside out.
    path: Vec<String>,
    kind: Kind,
}

enum Kind {
    Missing,
    Changed,
    Repeats,
}

type Kept<T = ()> = Result<T, Loss>;

impl Loss {
    fn of(kind: Kind) -> Self {
        Self { path: Vec::new(), kind }
    }

    fn in_item(mut self, index: usize) -> Self {
        self.path.push(format!("[{index}]"));
        self
    }

    fn under(mut self, key: &Value) -> Self {
        self.path.push(format!(".{}", key.as_str().map_or_else(|| key.to_string(), Into::into)));
        self
    }

    fn explain(self) -> String {
        let path = String::from_iter(self.path.into_iter().rev());
        let what = match path.strip_prefix('.').unwrap_or(&path) {
            "" => "it".into(),
            path => format!("its part `{path}`"),
        };
        match self.kind {
            Kind::Missing => format!("{what} would be lost"),
            Kind::Changed => format!("{what} would be read as another value"),
            Kind::Repeats => format!("repeated items would be lost from {what}"),
        }
    }
}

fn unchanged(is_unchanged: bool) -> Kept {
    if is_unchanged { Ok(()) } else { Err(Loss::of(Kind::Changed)) }
}

impl<'a> Comparison<'a> {
    fn keeps(&mut self, stored: &'a Value, read: &Tree) -> Kept {
        match (stored, read) {
            (Value::Array(items), Tree::List(read)) => self.keeps_items(items, read),
            (Value::Array(items), Tree::Tuple(read)) => {
                items.iter().enumerate().try_for_each(|(at, item)| {
                    self.keeps_at(item, read.get(at)).map_err(|loss| loss.in_item(at))
                })
            }
            (Value::Map(entries), Tree::Map(read)) => self.keeps_entries(entries, read),
            (Value::Map(entries), Tree::Struct(members)) => {
                entries.iter().try_for_each(|(key, value)| {
                    self.keeps_member(key, value, entries, members).map_err(|loss| loss.under(key))
                })
            }
            // A struct reads a tuple by position.
            (Value::Array(items), Tree::Struct(members)) if items.len() <= members.len() => {
                items.iter().zip(members).try_for_each(|(item, (_, member))| {
                    member.as_ref().map_or(Ok(()), |member| self.keeps(item, member))
                })
            }
            (Value::Map(entries), Tree::Variant(name, Some(content))) if entries.len() == 1 => {
                let (key, value) = &entries[0];
                self.keeps_variant(key, name)?;
                self.keeps(value, content).map_err(|loss| loss.under(key))
            }
            (_, Tree::Variant(name, None)) => self.keeps_variant(stored, name),
            (Value::Integer(number), Tree::Wide(_, wide)) => unchanged(
                *wide == number.as_i64().map(i128::from).or(number.as_u64().map(Into::into)),
            ),
            (Value::Binary(bytes), Tree::Wide(wide, _)) => unchanged(bytes == wide),
            (Value::Binary(bytes), Tree::List(items) | Tree::Tuple(items)) => {
                let is_same = |(byte, item): (&u8, &Tree)| matches!(item, Tree::Scalar(it) if *it == Value::from(*byte));
                unchanged(bytes.len() == items.len() && bytes.iter().zip(items).all(is_same))
            }
            (Value::Array(items), Tree::Scalar(Value::Binary(bytes))) => unchanged(
                items.iter().map(Value::as_u64).eq(bytes.iter().map(|it| Some((*it).into()))),
            ),
            (_, Tree::Scalar(read)) => unchanged(is_same_scalar(stored, read)),
            _ => unchanged(false),
        }
    }

    fn keeps_at(&mut self, stored: &'a Value, read: Option<&Tree>) -> Kept {
        read.map_or(Err(Loss::of(Kind::Missing)), |read| self.keeps(stored, read))
    }

    fn keeps_items(&mut self, stored: &'a [Value], read: &[Tree]) -> Kept {
        if stored.len() != read.len() {
            return Err(Loss::of(if stored.len() > read.len() {
                Kind::Repeats
            } else {
                Kind::Changed
            }));
        }
        let paired = self.pair(&Vec::from_iter(stored), &Vec::from_iter(read));
        paired.map(drop).map_err(|(index, loss)| loss.in_item(index))
    }

    fn keeps_entries(&mut self, stored: &'a [(Value, Value)], read: &[(Tree, Tree)]) -> Kept {
        let stored_keys = Vec::from_iter(stored.iter().map(|(key, _)| key));
        let read_keys = Vec::from_iter(read.iter().map(|(key, _)| key));
        let places = self.pair(&stored_keys, &read_keys).map_err(|(index, loss)| {
            if loss.path.is_empty() { Loss::of(Kind::Missing) } else { loss }
                .under(stored_keys[index])
        })?;
        stored.iter().zip(places).try_for_each(|((key, value), at)| {
            self.keeps(value, &read[at].1).map_err(|loss| loss.under(key))
        })
    }

    /// Finds a place of its own in `read` for each stored item, or else gives an item that has none.
    fn pair(&mut self, stored: &[&'a Value], read: &[&Tree]) -> Result<Vec<usize>, (usize, Loss)> {
        let mut places = Vec::from_iter(0..stored.len());
        let mut moved = Vec::new();
        for (at, item) in stored.iter().enumerate() {
            let kept = self.keeps_at(item, read.get(at).copied());
            moved.extend(kept.err().map(|loss| (at, loss)));
        }
        if moved.is_empty() {
            return Ok(places);
        }
        let free = moved.iter().map(|(at, _)| *at).filter(|at| *at < read.len());
        let free = Vec::from_iter(free.chain(stored.len()..read.len()));
        // Trying every place for every item would take too long. An item's rarest scalar says where
        // to look first.
        let mut by_scalar = BTreeMap::<u64, Vec<usize>>::new();
        for &at in &free {
            read_scalars(read[at], &mut |hash| by_scalar.entry(hash).or_default().push(at));
        }
        let mut is_taken = vec![false; read.len()];
        for (at, loss) in moved {
            let mut likely = &free;
            stored_scalars(stored[at], &mut |hash| {
                likely =
                    by_scalar.get(&hash).filter(|it| it.len() < likely.len()).unwrap_or(likely);
            });
            let mut others = likely.iter().chain(&free).filter(|it| **it != at && !is_taken[**it]);
            let found = others.find(|other| self.keeps(stored[at], read[**other]).is_ok());
            places[at] = *found.ok_or((at, loss))?;
            is_taken[places[at]] = true;
        }
        Ok(places)
    }

    fn keeps_member(
        &mut self,
        key: &'a Value,
        value: &'a Value,
        entries: &[(Value, Value)],
        members: &[(&'static str, Option<Tree>)],
    ) -> Kept {
        let mut loss = Loss::of(Kind::Missing);
        let Some(name) = key.as_str() else { return Err(loss) };
        if let Some((_, member)) = members.iter().find(|(known, _)| *known == name) {
            return member.as_ref().map_or(Ok(()), |member| self.keeps(value, member));
        }
        let names = Vec::from_iter(members.iter().map(|(name, _)| *name));
        let Self { stored, whole, decode, .. } = *self;
        let is_read = || decode(&spoil(whole, value, Value::Ext(127, vec![0]))) != decode(stored);
        if !*self.aliases.entry((name, names)).or_insert_with(is_read) {
            return Err(loss);
        }
        let is_new = |name| entries.iter().all(|(key, _)| key.as_str() != Some(name));
        for (_, member) in members.iter().rev().filter(|(name, _)| is_new(name)) {
            match member.as_ref().map_or(Ok(()), |member| self.keeps(value, member)) {
                Ok(()) => return Ok(()),
                Err(other) => loss = other,
            }
        }
        Err(loss)
    }

    /// `#[serde(other)]` takes any name, and keeps none.
    fn keeps_variant(&mut self, stored: &'a Value, variant: &'static str) -> Kept {
        let Some(name) = stored.as_str() else { return unchanged(false) };
        let Self { whole, decode, .. } = *self;
        let is_alias = || decode(&spoil(whole, stored, "\0".into())).is_none();
        unchanged(
            name == variant
                || *self.aliases.entry((name, vec!["", variant])).or_insert_with(is_alias),
        )
    }
}

/// The encoding of `whole`, with `other` in the place of its `part`.
fn spoil(whole: &Value, part: &Value, other: Value) -> Vec<u8> {
    fn copy(value: &Value, part: &Value, other: &Value) -> Value {
        let copy = |value| copy(value, part, other);
        match value {
            _ if std::ptr::eq(value, part) => other.clone(),
            Value::Array(items) => Value::Array(items.iter().map(copy).collect()),
            Value::Map(entries) => {
                Value::Map(entries.iter().map(|(key, it)| (copy(key), copy(it))).collect())
            }
            scalar => scalar.clone(),
        }
    }
    let mut bytes = Vec::new();
    rmpv::encode::write_value(&mut bytes, &copy(whole, part, &other))
        .expect("a vector takes any write");
    bytes
}

/// Gives a hash of each scalar in it.
fn stored_scalars(value: &Value, take: &mut impl FnMut(u64)) {
    match value {
        Value::Array(items) => items.iter().for_each(|item| stored_scalars(item, take)),
        Value::Map(entries) => entries.iter().for_each(|(key, value)| {
            stored_scalars(key, take);
            stored_scalars(value, take);
        }),
        Value::Ext(_, bytes) => take(xxh3_64(bytes)),
        // Large integers that are close to each other are the same float.
        Value::Integer(number) => {
            take(number.as_u64().or(number.as_i64().map(|it| it as u64)).unwrap_or(0))
        }
        Value::F32(_) | Value::F64(_) => {
            let number = value.as_f64().unwrap_or(0.0);
            take(if number.fract() == 0.0 { number as i128 as u64 } else { number.to_bits() });
        }
        _ => value.as_slice().map(xxh3_64).into_iter().for_each(take),
    }
}

fn read_scalars(tree: &Tree, take: &mut impl FnMut(u64)) {
    match tree {
        Tree::Scalar(value) => stored_scalars(value, take),
        Tree::Wide(bytes, number) => {
            take(xxh3_64(bytes));
            take(number.unwrap_or(0) as u64);
        }
        Tree::List(items) | Tree::Tuple(items) => {
            items.iter().for_each(|item| read_scalars(item, take))
        }
        Tree::Map(entries) => entries.iter().for_each(|(key, value)| {
            read_scalars(key, take);
            read_scalars(value, take);
        }),
        Tree::Struct(members) => {
            members.iter().flat_map(|(_, member)| member).for_each(|it| read_scalars(it, take));
        }
        Tree::Variant(name, content) => {
            take(xxh3_64(name.as_bytes()));
            content.iter().for_each(|content| read_scalars(content, take));
        }
    }
}

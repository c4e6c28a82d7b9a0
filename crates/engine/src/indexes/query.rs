//! Reading one page of an index, by merging its shards.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use serde_json::Value;

use super::ValueKind::{Alias, Date, Text, Uuid};
use super::definition::{Index, KEPT_KEY_BYTES, SHARDS, rank, split_long, stem_bounds};
use super::functions::{Builtin, Indexes};
use super::shard::ENTRIES;
use super::values;
use crate::{Scope, Span, Stop, limits};

const DEFAULT_LIMIT: u32 = 100;
/// So many entries with the longest keys fit in one result.
const LONG_ENTRIES: u32 = 64;

/// A part of an index. An entry's parts are its fields' values, and then its entity's key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    /// The values of the first fields.
    pub prefix: Vec<Value>,
    /// These three concern the part after the prefix. `stop` itself is left out.
    pub start: Option<Value>,
    pub stop: Option<Value>,
    pub starts_with: Option<String>,
    /// The `next` of the page before.
    pub after: Option<String>,
    pub descending: bool,
    pub limit: Option<u32>,
    /// It aborts if more than one entry matches.
    pub single: bool,
}

/// Some entries of an index, in the order that was asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// The entries.
    pub entries: Vec<Entry>,
    /// Where the next page begins, if there are more entries.
    pub next: Option<String>,
}

/// One entity in an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The entity's key.
    pub key: String,
    /// The values of the index's fields.
    pub values: Vec<Value>,
}

impl Page {
    /// The keys of its entities.
    pub fn keys(self) -> Vec<String> {
        self.entries.into_iter().map(|entry| entry.key).collect()
    }
}

/// Where a query's entries are.
pub(super) struct Bounds {
    low: Vec<u8>,
    high: Vec<u8>,
    shards: Vec<u8>,
    limit: usize,
    /// The cursor's stem and key, if that key is long. The bounds leave out all entries with that stem.
    after_long: Option<(Vec<u8>, Vec<u8>)>,
}

/// The keys and values of a shard's map.
pub(super) type Found = Vec<(ByteBuf, ByteBuf)>;

impl Bounds {
    pub(super) fn of(index: &Index, query: &Query, most: u32) -> Result<Self, String> {
        let limit = if query.single { 1 } else { query.limit.unwrap_or(DEFAULT_LIMIT) };
        if !(1..=most).contains(&limit) {
            return Err(format!("a page's limit must be 1 to {most}"));
        }
        let (given, fields) = (query.prefix.len(), index.fields.len());
        if given > fields {
            return Err(format!("`{}` has {fields} fields, but got {given} values", index.name));
        }
        let (mut prefix, mut first_end) = (Vec::new(), None);
        for (at, value) in query.prefix.iter().enumerate() {
            encode_part(index, at, value, &mut prefix)?;
            first_end.get_or_insert(prefix.len());
        }
        let shards = match first_end.map(|end| &prefix[..end]) {
            None => (0..SHARDS).collect(),
            Some(first) if index.is_unique && given == fields => {
                vec![index.shard(first, &prefix, "")]
            }
            Some(first) => Index::shards_of(first).collect(),
        };
        let bound = |value: &Value| {
            let mut bound = prefix.clone();
            encode_part(index, given, value, &mut bound).map(|()| bound)
        };
        // No part begins with 0xff, and only null with less than 1.
        let (mut low, mut high) = (prefix.clone(), [&prefix[..], &[0xff]].concat());
        if let Some(stop) = &query.stop {
            (low, high) = ([&prefix[..], &[1]].concat(), bound(stop)?);
        }
        if let Some(start) = &query.start {
            low = bound(start)?;
        }
        if let Some(text) = &query.starts_with {
            let kind = index.fields.get(given).map(|(field, _)| field.kind);
            if !matches!(kind, None | Some(Text | Alias | Date | Uuid)) {
                return Err("`starts_with` needs a field that holds strings".into());
            }
            // The last byte only ends the text, and no character begins with 0xff.
            let mut stem = prefix.clone();
            encode_text(&text.as_str().into(), &mut stem)?;
            stem.pop();
            high = high.min([&stem[..], &[0xff]].concat());
            low = low.max(stem);
        }
        let cursor = query.after.as_deref().map(parse_cursor).transpose()?;
        let after_long =
            cursor.as_deref().filter(|it| (&*low..&*high).contains(it)).and_then(|cursor| {
                let mut rest = cursor;
                decode_values(index, &mut rest)?;
                let (stem, key) = split_long(cursor, cursor.len() - rest.len())?;
                Some((stem.to_vec(), key.to_vec()))
            });
        let skipped = after_long.as_ref().map(|(stem, _)| stem_bounds(stem));
        match skipped.map(|(first, last)| if query.descending { first } else { last }).or(cursor) {
            Some(last) if query.descending => high = high.min(last),
            Some(last) => low = low.max([&last[..], &[0]].concat()),
            None => {}
        }
        Ok(Self { low, high, shards, limit: limit as usize, after_long })
    }
}

fn encode_part(index: &Index, at: usize, value: &Value, out: &mut Vec<u8>) -> Result<(), String> {
    let Some((field, _)) = index.fields.get(at) else { return encode_text(value, out) };
    values::encode_json(field.kind, value, out)
        .map_err(|problem| format!("in `{}`, a value of `{}` {problem}", index.name, field.name))
}

fn encode_text(value: &Value, out: &mut Vec<u8>) -> Result<(), String> {
    let text = value.as_str().filter(|text| text.len() <= 1 << 10);
    let text =
        text.ok_or("a key, or the text of `starts_with`, must be a string of at most 1 KiB")?;
    let start = out.len();
    foundationdb_tuple::pack_into(&text, out);
    // The rest would be compared with the hash that follows an entry's stem.
    if out.len() - start > KEPT_KEY_BYTES {
        return Err("a key, or the text of `starts_with`, has too many NULs for a bound".into());
    }
    Ok(())
}

fn parse_cursor(text: &str) -> Result<Vec<u8>, String> {
    let entry = hex::decode(text)
        .ok()
        .filter(|it| (1..limits::ENTRY_KEY_BYTES + limits::KEY_BYTES).contains(&it.len()));
    entry.ok_or_else(|| "`after` must be the `next` of an earlier page".into())
}

pub(super) fn run(
    indexes: &Indexes,
    scope: &mut dyn Scope,
    index: &Index,
    query: &Query,
    most: u32,
) -> Result<Page, Stop> {
    let Bounds { low, high, shards, limit, after_long } =
        Bounds::of(index, query, most).map_err(|problem| Stop::abort("bad_query", problem))?;
    indexes.require_ready(scope, index)?;
    let (is_descending, wanted) = (query.descending, limit + 1);
    let order = |a: &[u8], b: &[u8]| if is_descending { b.cmp(a) } else { a.cmp(b) };
    let mut read = |shard: u8, after: Option<&[u8]>, count: usize| {
        let next = after.filter(|_| !is_descending).map(|last| [last, &[0]].concat());
        let (low, high) =
            (next.as_ref().unwrap_or(&low), after.filter(|_| is_descending).or(Some(&high)));
        let span = Span { field: ENTRIES, low, high, is_descending, limit: count as u32 };
        indexes.ask::<Found>(scope, Builtin::Scan, &index.id.shard_key(shard), &span)
    };

    // A shard seldom has much more than its share of a page. All are asked before any answer is needed, so
    // that they are fetched together.
    let share = wanted.min(2 * wanted / shards.len() + 8);
    let answers = Vec::from_iter(shards.iter().map(|shard| read(*shard, None, share)));
    let (mut found, mut unfinished) = (Found::new(), Vec::new());
    for (shard, answer) in shards.iter().copied().zip(answers) {
        let part = answer?;
        unfinished.extend(part.get(share - 1).map(|(last, _)| (shard, last.clone())));
        found.extend(part);
    }
    found.sort_by(|a, b| order(&a.0, &b.0));
    let answers = Vec::from_iter(unfinished.iter().filter_map(|(shard, last)| {
        let room = wanted.saturating_sub(found.partition_point(|it| order(&it.0, last).is_le()));
        (room > 0).then(|| read(*shard, Some(last), room))
    }));
    for answer in answers {
        found.extend(answer?);
    }
    found.sort_by(|a, b| order(&a.0, &b.0));
    found.truncate(wanted);

    // A page may begin or end among the entries of one stem, whose order only all of them can tell.
    let last = found.get(limit).filter(|(_, long_key)| !long_key.is_empty());
    if let Some(stem) = last.map(|(entry, long_key)| rank(entry, long_key).0.to_vec()) {
        found.retain(|(entry, long_key)| long_key.is_empty() || rank(entry, long_key).0 != stem);
        found.extend(read_stem(indexes, scope, (index, &shards), &stem)?);
    }
    if let Some((stem, last)) = after_long {
        let all = read_stem(indexes, scope, (index, &shards), &stem)?;
        found.extend(all.into_iter().filter(|(_, long_key)| order(long_key, &last).is_gt()));
    }
    found.sort_by(|a, b| {
        let (a, b) = (rank(&a.0, &a.1), rank(&b.0, &b.1));
        order(a.0, b.0).then_with(|| order(a.1, b.1))
    });

    let cursor =
        |(entry, long_key): &(ByteBuf, ByteBuf)| hex::encode(entry) + &hex::encode(long_key);
    let next = (found.len() > limit).then(|| cursor(&found[limit - 1]));
    if query.single && next.is_some() {
        let message = format!("more than one entry of `{}` has these values", index.name);
        return Err(Stop::abort("not_unique", message));
    }
    let entries = found.iter().take(limit).map(|(key, value)| decode(index, key, value));
    // A run that has stopped may be given another index's entries, as a guess.
    Ok(Page { entries: entries.collect::<Option<_>>().ok_or(Stop::Pending)?, next })
}

/// All the entries whose keys were cut to this stem.
fn read_stem(
    indexes: &Indexes,
    scope: &mut dyn Scope,
    (index, shards): (&Index, &[u8]),
    stem: &[u8],
) -> Result<Found, Stop> {
    let ((low, high), mut found) = (stem_bounds(stem), Found::new());
    let mut unfinished = Vec::from_iter(shards.iter().map(|shard| (*shard, low.clone())));
    while !unfinished.is_empty() {
        let answers = Vec::from_iter(unfinished.drain(..).map(|(shard, low)| {
            let (high, limit) = (Some(&high[..]), LONG_ENTRIES);
            let span = Span { field: ENTRIES, low: &low, high, is_descending: false, limit };
            let key = index.id.shard_key(shard);
            (indexes.ask::<Found>(scope, Builtin::Scan, &key, &span), shard, low)
        }));
        for (answer, shard, low) in answers {
            let entries = answer?;
            // A guessed answer may not advance.
            let last = entries.get(LONG_ENTRIES as usize - 1).filter(|(last, _)| **last >= low);
            unfinished.extend(last.map(|(last, _)| (shard, [&last[..], &[0]].concat())));
            found.extend(entries);
        }
    }
    Ok(found)
}

fn decode(index: &Index, mut entry: &[u8], long_key: &[u8]) -> Option<Entry> {
    let values = decode_values(index, &mut entry)?;
    let key = match long_key {
        [] => crate::decode_part(&mut entry)?,
        _ => crate::text(long_key).ok()?.into(),
    };
    Some(Entry { key, values })
}

pub(super) fn decode_values(index: &Index, bytes: &mut &[u8]) -> Option<Vec<Value>> {
    index.fields.iter().map(|(field, _)| values::decode(field.kind, bytes)).collect()
}

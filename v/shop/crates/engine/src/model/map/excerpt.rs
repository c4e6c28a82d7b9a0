//! The part of a map that another worker has, and how it travels.
//!
//! An excerpt has all the entries in some intervals of keys. A run that reads beyond them cannot
//! finish, and asks for the rest. A write needs no interval, so adding to a queue never waits.
//!
//! Transactions that ask for the same span probably take its entries away, as those that pop from a
//! queue do. So the owner sends that many entries for each of them.
//!
//! ```text
//! the owner has        3  5  8  9  12  20  21
//! three calls ask for  the first entry
//! the excerpt has      3  5  8        and knows every key up to 8
//! they pop all three, and insert 30   and knows 30 too
//! the owner gets back  3, 5 and 8 removed, 30 added
//! ```

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::intervals::{Interval, Intervals};
use super::tree::weight;
use super::{Change, Map, Maps, Span, SpanRequest, Spans, Tree, diff, entries, visit_span};
use crate::FieldId;
use crate::model::encoding::{append, read_all};
use crate::tuning::TUNING;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Excerpt {
    known: Arc<Intervals>,
    /// How many of the owner's entries are outside those intervals.
    pub(super) unseen: usize,
    /// The sum of those entries' [weights](weight).
    pub(super) unseen_weight: usize,
    /// The keys outside them that have been written here.
    pub(super) blind_writes: Tree,
}

/// One map on its way to another worker.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PackedMap {
    field: FieldId,
    form: Form,
    #[serde(with = "serde_bytes")]
    contents: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Form {
    /// The contents are all the entries.
    Whole,
    /// They are the entries in these intervals, and there are so many others, of this weight.
    Excerpt(Intervals, usize, usize),
    /// They are keys, each with its new value if it has one.
    Writes,
}

impl PackedMap {
    pub(crate) fn bytes(&self) -> usize {
        let Form::Excerpt(known, ..) = &self.form else { return self.contents.len() };
        let bounds = known.iter().map(|it| it.low.len() + it.high.as_ref().map_or(0, Vec::len));
        self.contents.len() + bounds.sum::<usize>()
    }

    fn whole(field: FieldId, tree: Option<&Tree>) -> Self {
        let mut contents = Vec::new();
        tree.inspect(|tree| tree.pack(&mut contents));
        Self { field, form: Form::Whole, contents }
    }
}

impl Excerpt {
    pub(super) fn knows(&self, key: &[u8]) -> bool {
        self.known.contains(key) || self.blind_writes.get(key).is_some()
    }

    pub(super) fn note_blind_write(&mut self, key: &[u8]) {
        self.blind_writes.put(key, Some(&[]));
    }

    /// Divides a span into the part that can be read here, and the part from the first gap on.
    pub(super) fn split<'a>(&'a self, span: Span<'a>) -> (Option<Span<'a>>, Option<Span<'a>>) {
        let Some(Interval { low, high }) = self.known.at_start_of(&span) else {
            let is_known = span.is_one_key() && self.knows(span.low);
            return if is_known { (Some(span), None) } else { (None, Some(span)) };
        };
        match high.as_deref() {
            _ if span.is_descending && **low > *span.low => {
                (Some(Span { low, ..span }), Some(Span { high: Some(low), ..span }))
            }
            Some(end) if !span.is_descending && span.high.is_none_or(|high| end < high) => {
                (Some(Span { high: Some(end), ..span }), Some(Span { low: end, ..span }))
            }
            _ => (Some(span), None),
        }
    }
}

impl Maps {
    /// Whether a copy has the start of a span. A run that lacks the rest asks for exactly that too.
    pub(crate) fn has_start_of(&self, span: &Span) -> bool {
        let excerpt = self.get(span.field).and_then(|map| map.excerpt.as_ref());
        span.is_empty() || excerpt.is_none_or(|it| it.known.at_start_of(span).is_some())
    }

    /// The owner's answer to these requests. It stops when it has `room` bytes of entries.
    pub(crate) fn pack(&self, spans: Spans, mut room: usize) -> Vec<PackedMap> {
        let mut requests = Vec::from_iter(spans.iter().filter(|it| !it.span.is_empty()));
        requests.sort_unstable_by_key(|request| request.span);
        let pack = |(field, tree): (FieldId, &Tree)| {
            if tree.bytes() <= TUNING.maps.leaf_bytes {
                return PackedMap::whole(field, Some(tree));
            }
            let alike = requests.chunk_by(|a, b| a.span == b.span);
            let alike = alike.filter(|alike| alike[0].span.field == field);
            let known = Intervals::union_of(alike.filter_map(|it| cover(tree, it, &mut room)));
            let (mut contents, mut unseen, mut unseen_weight) =
                (Vec::new(), tree.len(), tree.weight());
            for Interval { low, high } in known.iter() {
                let high = high.as_deref();
                let span = Span { field, low, high, is_descending: false, limit: u32::MAX };
                visit_span(tree, span, |key, value| {
                    entries::pack(&mut contents, key, value);
                    unseen -= 1;
                    unseen_weight -= weight((key, value));
                    true
                });
            }
            let form =
                if unseen == 0 { Form::Whole } else { Form::Excerpt(known, unseen, unseen_weight) };
            PackedMap { field, form, contents }
        };
        self.trees().map(pack).collect()
    }

    /// What has been written to a copy since it was `received`.
    pub(crate) fn pack_since(&self, received: &Self) -> Vec<PackedMap> {
        let pack = |field| {
            let [old, new] = [received, self].map(|maps| maps.get(field)?.excerpt.as_ref());
            let tree = self.tree(field);
            if old.is_some() && new.is_none() {
                // It was cleared.
                return Some(PackedMap::whole(field, tree));
            }
            let mut contents = Vec::new();
            for Change { key, new, .. } in diff::changes(received.tree(field), tree) {
                append(&mut contents, &(Bytes::new(key), new.map(Bytes::new)));
            }
            for key in
                self.blind_writes(field).filter(|key| tree.and_then(|it| it.get(key)).is_none())
            {
                append(&mut contents, &(Bytes::new(key), None::<&Bytes>));
            }
            (!contents.is_empty()).then_some(PackedMap { field, form: Form::Writes, contents })
        };
        self.fields_with(received).filter_map(pack).collect()
    }

    /// Takes in a map that another worker has sent, or the writes that it has made.
    pub(crate) fn unpack(&mut self, PackedMap { field, form, contents }: &PackedMap) {
        match form {
            Form::Whole => self.replace(*field, Tree::from_packed(contents)),
            &Form::Excerpt(ref known, unseen, unseen_weight) => self.edit(*field, |map| {
                let (known, blind_writes) = (Arc::new(known.clone()), Tree::default());
                let excerpt =
                    Some(Arc::new(Excerpt { known, unseen, unseen_weight, blind_writes }));
                *map = Map { tree: Tree::from_packed(contents), excerpt };
            }),
            Form::Writes => {
                read_all(contents).for_each(|(key, value)| self.put(*field, key, value))
            }
        }
    }

    /// Adds what another copy of the same state has. What was written here stays.
    pub(crate) fn fill_from(&mut self, other: &Self) {
        for (field, Map { tree, excerpt }) in &mut self.0 {
            let (Some(excerpt), Some(other)) = (excerpt, other.get(*field)) else { continue };
            let excerpt = Arc::make_mut(excerpt);
            for (key, value) in other.tree.iter().filter(|(key, _)| !excerpt.known.contains(key)) {
                // A dry run may be given copies of two different states.
                excerpt.unseen = excerpt.unseen.saturating_sub(1);
                excerpt.unseen_weight = excerpt.unseen_weight.saturating_sub(weight((key, value)));
                if excerpt.blind_writes.get(key).is_none() {
                    tree.put(key, Some(value));
                }
            }
            excerpt.known = Arc::new(match &other.excerpt {
                Some(other) => {
                    Intervals::union_of(excerpt.known.iter().chain(other.known.iter()).cloned())
                }
                None => Intervals::everything(),
            });
            for (key, _) in excerpt.blind_writes.clone().iter() {
                if excerpt.known.contains(key) {
                    excerpt.blind_writes.put(key, None);
                }
            }
        }
    }
}

/// The keys that answer some requests for one span, or as many of them as there is room for.
fn cover(tree: &Tree, requests: &[SpanRequest], room: &mut usize) -> Option<Interval> {
    if *room == 0 {
        return None;
    }
    let span = requests[0].span;
    let (mut interval, found) = cover_span(tree, span, room);
    let read_ahead = requests.iter().map(|request| request.read_ahead).max()?;
    let limit = found.max(1).saturating_mul(requests.len() as u32 - 1).saturating_add(read_ahead);
    if limit > 0 && *room > 0 {
        if span.is_descending {
            let beyond = Span { low: &[], high: Some(&interval.low), limit, ..span };
            interval.low = cover_span(tree, beyond, room).0.low;
        } else if let Some(low) = &interval.high {
            interval.high = cover_span(tree, Span { low, high: None, limit, ..span }, room).0.high;
        }
    }
    Some(interval)
}

/// Also returns the number of entries.
fn cover_span(tree: &Tree, span: Span, room: &mut usize) -> (Interval, u32) {
    let (mut last, mut found) = (None, 0);
    visit_span(tree, span, |key, value| {
        (last, found) = (Some(key), found + 1);
        *room = room.saturating_sub(key.len() + value.len());
        *room > 0
    });
    let mut interval = Interval { low: span.low.into(), high: span.high.map(Vec::from) };
    match last.filter(|_| found == span.limit || *room == 0) {
        Some(last) if span.is_descending => interval.low = last.into(),
        Some(last) => interval.high = Some([last, &[0]].concat()),
        None => {}
    }
    (interval, found)
}

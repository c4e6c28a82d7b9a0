//! Sorted maps: the parts of an entity that are read, written, copied and stored by entry.
//!
//! The commit rule treats an entity's row as a value. It keeps every state that the row has had in an
//! epoch, and checks a visit by running it again. A map is a [`Tree`] whose copies share their nodes,
//! so a row stays cheap to copy and to compare, however many entries it has. Ranges need no locks and
//! can have no phantoms: a visit that would now find another entry in its range says something else.
//!
//! Only the entity's owner has the whole map. Another worker gets an [excerpt], with the
//! [`Span`]s that its transactions have asked for. When an epoch closes, the owner [compares](diff)
//! the row's last state with its first, and stores the entries that differ.

mod diff;
mod entries;
mod excerpt;
mod intervals;
mod span;
#[cfg(test)]
mod tests;
mod tree;

use std::sync::Arc;

pub(crate) use diff::Change;
pub use entries::Entries;
use excerpt::Excerpt;
pub(crate) use excerpt::PackedMap;
use smallvec::SmallVec;
pub use span::Span;
pub(crate) use span::{SpanRequest, Spans};
pub(crate) use tree::{CLEARED_VALUE_BYTES, COPIED_VALUE_BYTES, SharedValue, Tree, TreeBuilder};

use crate::FieldId;

#[derive(Clone, Debug, Default, PartialEq)]
struct Map {
    /// The entries that this worker has.
    tree: Tree,
    /// `None` if those are all of them.
    excerpt: Option<Arc<Excerpt>>,
}

/// One entity's maps, in order of field. A map that is known to be empty is left out.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Maps(Vec<(FieldId, Map)>);

/// What reading a span has found.
#[derive(Debug, Default)]
pub(crate) struct Scan<'a> {
    pub(crate) entries: Entries,
    /// The rest of the span, if the entries are only those up to a gap in an excerpt.
    pub(crate) missing: Option<Span<'a>>,
}

impl Maps {
    pub(crate) const fn new() -> Self {
        Self(Vec::new())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The length of the entries that are here.
    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|(_, map)| map.tree.bytes()).sum()
    }

    /// The entries that are here, which at the entity's owner are all of them.
    pub(crate) fn trees(&self) -> impl Iterator<Item = (FieldId, &Tree)> {
        self.0.iter().map(|(field, map)| (*field, &map.tree))
    }

    /// The maps that have any entries, here or with the entity's owner.
    pub(crate) fn with_entries(&self) -> impl Iterator<Item = FieldId> {
        self.0.iter().map(|(field, _)| *field).filter(|field| self.len(*field) > 0)
    }

    pub(crate) fn tree(&self, field: FieldId) -> Option<&Tree> {
        self.get(field).map(|map| &map.tree)
    }

    /// Whether some of a map's entries are only with the entity's owner.
    pub(crate) fn is_excerpt(&self, field: FieldId) -> bool {
        self.get(field).is_some_and(|map| map.excerpt.is_some())
    }

    pub(crate) fn has_excerpt(&self) -> bool {
        self.0.iter().any(|(_, map)| map.excerpt.is_some())
    }

    /// Reads a span, but stops once it has more than `max_bytes`.
    pub(crate) fn scan<'a>(&'a self, span: Span<'a>, max_bytes: usize) -> Scan<'a> {
        let Some(map) = self.get(span.field).filter(|_| !span.is_empty()) else {
            return Scan::default();
        };
        let (known, missing) = map.excerpt.as_ref().map_or((Some(span), None), |it| it.split(span));
        let mut entries = Entries::default();
        if let Some(known) = known {
            visit_span(&map.tree, known, |key, value| {
                entries.push(key, value);
                entries.packed().len() <= max_bytes
            });
        }
        let limit = span.limit - entries.len() as u32;
        Scan { entries, missing: missing.filter(|_| limit > 0).map(|rest| Span { limit, ..rest }) }
    }

    /// The number of entries. It is only a guess if there are [blind writes](Self::blind_writes).
    pub(crate) fn len(&self, field: FieldId) -> usize {
        self.get(field)
            .map_or(0, |map| map.tree.len() + map.excerpt.as_ref().map_or(0, |it| it.unseen))
    }

    /// The bytes of keys and values that removing all the entries would copy. It is a guess in the
    /// same case.
    pub(crate) fn weight(&self, field: FieldId) -> usize {
        let unseen = |map: &Map| map.excerpt.as_ref().map_or(0, |it| it.unseen_weight);
        self.get(field).map_or(0, |map| map.tree.weight() + unseen(map))
    }

    /// The keys that were written in an excerpt which cannot tell whether the owner has them.
    pub(crate) fn blind_writes(&self, field: FieldId) -> impl Iterator<Item = &[u8]> {
        let excerpt = self.get(field).and_then(|map| map.excerpt.as_deref());
        excerpt.into_iter().flat_map(|excerpt| excerpt.blind_writes.iter()).map(|(key, _)| key)
    }

    /// Sets an entry or removes it. An excerpt need not have it.
    pub(crate) fn put(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) {
        self.edit(field, |map| {
            map.tree.put(key, value);
            if let Some(excerpt) = map.excerpt.as_mut().filter(|excerpt| !excerpt.knows(key)) {
                Arc::make_mut(excerpt).note_blind_write(key);
            }
        });
    }

    /// Replaces a whole map. An empty tree clears it.
    pub(crate) fn replace(&mut self, field: FieldId, tree: Tree) {
        self.edit(field, |map| *map = Map { tree, excerpt: None });
    }

    /// The entries that differ from `old`'s, in order of field and key.
    pub(crate) fn changes<'a>(
        &'a self,
        old: &'a Self,
    ) -> impl Iterator<Item = (FieldId, Change<'a>)> {
        self.fields_with(old).flat_map(move |field| {
            diff::changes(old.tree(field), self.tree(field)).map(move |change| (field, change))
        })
    }

    /// The fields that either has, in order.
    fn fields_with(&self, other: &Self) -> impl Iterator<Item = FieldId> + use<> {
        let mut fields =
            SmallVec::<[_; 8]>::from_iter(self.0.iter().chain(&other.0).map(|it| it.0));
        fields.sort_unstable();
        fields.dedup();
        fields.into_iter()
    }

    fn get(&self, field: FieldId) -> Option<&Map> {
        self.0.iter().find(|(id, _)| *id == field).map(|(_, map)| map)
    }

    fn edit(&mut self, field: FieldId, edit: impl FnOnce(&mut Map)) {
        let at = self.0.binary_search_by_key(&field, |(id, _)| *id).unwrap_or_else(|at| {
            self.0.reserve_exact(1);
            self.0.insert(at, (field, Map::default()));
            at
        });
        let map = &mut self.0[at].1;
        edit(map);
        if map.tree.is_empty() && map.excerpt.is_none() {
            self.0.remove(at);
        }
    }
}

/// Visits the entries of a span, whose limit is at least 1, for as long as `visit` returns true.
fn visit_span<'a>(tree: &'a Tree, span: Span, mut visit: impl tree::Visitor<'a>) {
    let mut left = span.limit;
    let visit = |key: &'a [u8], value| {
        left -= 1;
        !tree::is_below(key, span.low)
            && span.high.is_none_or(|high| key < high)
            && visit(key, value)
            && left > 0
    };
    if span.is_descending { tree.descend(span.high, visit) } else { tree.ascend(span.low, visit) }
}

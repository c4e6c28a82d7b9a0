//! The rows on which an optimistic run goes on when it has no copy of another worker's entity.
//!
//! - A *kept copy* is one that an earlier epoch has brought, for a function that reads fields which
//!   rarely change. Its other fields may be far out of date.
//! - A *typical row* is the one on which the function last ran here, of any entity, without its sorted
//!   maps. It is for a function that calls or emits, so that a bare return would be a wrong guess. It
//!   predicts well if the entity is new, or if the function only checks that it may go ahead. If that run
//!   found every key that it looked up, as one that removes an entry does, then any key is there.
//!
//! The entity's owner validates every visit, by the values that it read or else by running it. So a
//! prediction needs no invalidation, and nothing here can change an outcome. A wrong one costs its
//! transaction the epoch that fetching a copy would have cost.

use smallvec::SmallVec;

use super::operations::Operations;
use super::result::TouchedEntity;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap, KeyRef};
use crate::model::large::Large;
use crate::model::map::Maps;
use crate::model::row::Row;
use crate::model::timer::TIMERS;
use crate::tuning::TUNING;
use crate::{FieldId, FunctionId, Json, Span};

/// Where a run has got its row of an entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// This worker's state or a copy from this epoch, if it has the row at all.
    Source,
    Kept,
    Typical,
}

pub(crate) struct Predictions {
    /// By the first function that a transaction calls on an entity.
    functions: Vec<Record>,
    /// Copies go in `young`, and move there when they are used. It replaces `old` when it is full or
    /// has lasted long enough.
    young: KeyMap<Kept>,
    old: KeyMap<Kept>,
    young_bytes: usize,
    young_epochs: u32,
}

/// A prediction is used while its score is positive.
#[derive(Clone, Default)]
struct Record {
    /// `None` until a copy has been kept for the function.
    kept_score: Option<i32>,
    typical_score: i32,
    typical: Row,
    /// The sorted maps that the real row had.
    emptied: SmallVec<[FieldId; 2]>,
    /// A value of each map in which the visit looked up keys, unless it missed any.
    looked_up: Vec<(FieldId, Json)>,
}

#[derive(Clone)]
struct Kept {
    row: Row,
    is_in_doubt: bool,
    /// The visit that it was kept for, and the encoded reads that this relied on.
    function: FunctionId,
    reads: Box<[u8]>,
}

fn adjust(score: &mut i32, change: i32) {
    *score = (*score + change).clamp(-TUNING.run.max_score, TUNING.run.max_score);
}

impl Predictions {
    pub(super) fn new(functions: usize) -> Self {
        let (young, old, young_bytes, young_epochs) = Default::default();
        Self {
            functions: vec![Record::default(); functions],
            young,
            old,
            young_bytes,
            young_epochs,
        }
    }

    /// Drops all kept copies.
    pub(crate) fn forget(&mut self) {
        *self = Self { functions: std::mem::take(&mut self.functions), ..Self::new(0) };
    }

    pub(super) fn begin_epoch(&mut self) {
        self.young_epochs += 1;
        if self.young_bytes >= TUNING.run.kept_bytes || self.young_epochs >= TUNING.run.kept_epochs
        {
            self.old = std::mem::take(&mut self.young);
            (self.young_bytes, self.young_epochs) = (0, 0);
        }
    }

    /// It changes nothing, so that a second run gets the same rows.
    #[inline]
    pub(super) fn predict(
        &self,
        key: &EntityKey,
        function: FunctionId,
        wants_kept: bool,
    ) -> Option<(&Row, Origin)> {
        let record = self.functions.get(usize::from(function.0))?;
        if wants_kept
            && record.kept_score > Some(0)
            && let Some(kept) = self.young.get(key).or_else(|| self.old.get(key))
            && !kept.is_in_doubt
        {
            return Some((&kept.row, Origin::Kept));
        }
        (record.typical_score > 0).then_some((&record.typical, Origin::Typical))
    }

    /// Whether this function's typical row can answer the read. A key or a range between two keys is often
    /// free. But a map that seems empty to its end contradicts the row's fields, and a loop may never end.
    pub(super) fn answers(&self, function: FunctionId, span: Span) -> bool {
        !span.low.is_empty() && span.high.is_some()
            || !self.functions[usize::from(function.0)].emptied.contains(&span.field)
    }

    /// What any key of this map has in the function's typical row.
    pub(super) fn entry(&self, function: FunctionId, field: FieldId) -> Option<&[u8]> {
        let looked_up = &self.functions[usize::from(function.0)].looked_up;
        looked_up.iter().find(|(other, _)| *other == field).map(|(_, value)| &value[..])
    }

    /// Takes a copy that has just come from its owner, which shows whether the kept one was still good.
    pub(crate) fn refresh(&mut self, key: &EntityKey, row: &Row) {
        let Some(kept) = self.young.get(key).or_else(|| self.old.get(key)) else { return };
        let change = if Operations(&kept.reads).hold(row) { 1 } else { -TUNING.run.miss_score };
        let (function, reads) = (kept.function, kept.reads.clone());
        adjust(self.functions[usize::from(function.0)].kept_score.get_or_insert(0), change);
        // The values are those of the new row, once a visit has read it.
        let reads = if change > 0 { reads } else { Box::default() };
        self.keep(key, Kept { row: row.clone(), is_in_doubt: false, function, reads });
    }

    /// Stops using a kept copy until a new one has come. That is for a transaction that has failed on it,
    /// and will not fetch one to this worker.
    pub(crate) fn doubt(&mut self, key: KeyRef) {
        for table in [&mut self.young, &mut self.old] {
            table.find_ref(key).into_iter().for_each(|at| table[at].is_in_doubt = true);
        }
    }

    /// Learns from a visit that ran on `found`, which was the entity's real row.
    #[inline]
    pub(crate) fn learn(&mut self, touch: &TouchedEntity, found: &Row) {
        let Some(record) = self.functions.get_mut(usize::from(touch.function.0)) else { return };
        let is_useful = match touch.is_read {
            true => *found == Row::default() && touch.written().is_some(),
            false => touch.has_spoken,
        };
        if is_useful {
            record.typical = typical(found);
            record.emptied = found.maps().trees().map(|(field, _)| field).collect();
            record.looked_up = looked_up(touch, found).unwrap_or_default();
        }
        adjust(&mut record.typical_score, TUNING.run.miss_score * if is_useful { 1 } else { -1 });
    }

    /// Keeps a copy from this epoch, unless its visit has changed what it relied on.
    pub(crate) fn offer(&mut self, key: &EntityKey, touch: &TouchedEntity, received: &Row) {
        let Some(reads) = touch.accesses.relied_on(touch.is_read) else { return };
        let is_steady = touch.copy.as_ref().is_some_and(|copy| reads.hold(&copy.row));
        if let Some(record) = self.functions.get_mut(usize::from(touch.function.0))
            && is_steady
            && reads.hold(received)
        {
            record.kept_score.get_or_insert(1);
            if self.young.get(key).is_none_or(|kept| kept.reads.is_empty()) {
                let (row, function) = (received.clone(), touch.function);
                self.keep(key, Kept { row, is_in_doubt: false, function, reads: reads.0.into() });
            }
        }
    }

    /// Counts a visit that had no real row as well predicted. If it was not, a real row will follow.
    #[inline]
    pub(crate) fn note_sent(&mut self, key: &EntityKey, touch: &TouchedEntity) {
        let Some(record) = self.functions.get_mut(usize::from(touch.function.0)) else { return };
        match touch.origin {
            Origin::Source => adjust(&mut record.typical_score, -1),
            // A result is far more often wrong, so only real rows count for it.
            Origin::Typical => adjust(&mut record.typical_score, (!touch.is_read).into()),
            Origin::Kept => {
                adjust(record.kept_score.get_or_insert(0), 1);
                if let (None, Some(kept)) = (self.young.get(key), self.old.get(key)) {
                    self.keep(key, kept.clone());
                }
            }
        }
    }

    fn keep(&mut self, key: &EntityKey, kept: Kept) {
        let weigh = |Kept { row, reads, .. }: &Kept| {
            let held = row.large_fields().iter().filter(|(_, it)| matches!(it, Large::Held(..)));
            size_of::<(EntityKey, Kept)>()
                + (key.bytes().len() + reads.len() + row.small.len() + row.maps().bytes())
                + held.map(|(_, large)| large.bytes()).sum::<usize>()
        };
        let (others, bytes) =
            (self.young_bytes - self.young.get(key).map_or(0, weigh), weigh(&kept));
        if others < TUNING.run.kept_bytes && bytes <= TUNING.run.kept_bytes / 4 {
            self.young_bytes = others + bytes;
            self.young.set(key, kept);
        }
    }
}

fn looked_up(touch: &TouchedEntity, found: &Row) -> Option<Vec<(FieldId, Json)>> {
    let mut values: Vec<(FieldId, Json)> = Vec::new();
    let spans = touch.map_reads.spans();
    for span in spans.iter().map(|it| it.span).filter(|it| it.is_one_key() && it.field != TIMERS) {
        let entries = found.maps().scan(span, usize::MAX).entries;
        let (_, value) = entries.iter().next()?;
        if value.len() <= TUNING.run.cheap_result_bytes
            && values.iter().all(|it| it.0 != span.field)
        {
            values.push((span.field, Json::from_slice(value)));
        }
    }
    Some(values)
}

/// A row that holds on to no map, and to no large value of the state.
fn typical(found: &Row) -> Row {
    let mut row = found.clone().with_maps(&Maps::new());
    let is_light = found.value_bytes(CopyExtent::ALL) <= TUNING.commit.lend_whole_bytes;
    for (field, large) in found.large_fields() {
        let own = is_light.then(|| large.value()).flatten().map(Large::new);
        row.set_large(*field, Some(own.unwrap_or(Large::Elsewhere(large.bytes() as u32))));
    }
    row
}

//! A function's use of its entity's sorted maps.
//!
//! A run notes each span that it reads, so that a later run on another worker gets those entries. Where
//! an excerpt lacks some, the run also notes the gap, and goes on with a guess. So a loop over many keys
//! finds them all in one run, as a loop over many entities does.
//!
//! An excerpt cannot count a map after a write to a key that it lacks, since the key may not be new. So
//! once some function has counted a map, runs also ask for the keys that they write.

use super::entity::WorkingCopy;
use super::limits;
use crate::model::encoding::append;
use crate::model::key::EntityKey;
use crate::model::map::{Maps, Scan, SpanRequest, Spans};
use crate::model::timer::{TIMERS, is_unnamed};
use crate::tuning::TUNING;
use crate::{FieldId, Span, Stop};

impl WorkingCopy {
    pub(super) fn scan<'a>(&'a self, span: Span<'a>) -> Result<Scan<'a>, Stop> {
        // A bound may be a key followed by a zero.
        check_key(span.low.len().max(span.high.map_or(0, <[u8]>::len)).saturating_sub(1))?;
        if span.limit > limits::RANGE_ENTRIES {
            let message = format!(
                "a range needs a limit of at most {}{}",
                limits::RANGE_ENTRIES,
                limits::JOB_ADVICE
            );
            return Err(Stop::abort("range_too_large", message));
        }
        let scan = self.row.maps().scan(span, limits::RANGE_BYTES);
        if scan.entries.packed().len() > limits::RANGE_BYTES {
            let message = format!("a range may return at most {} bytes", limits::RANGE_BYTES);
            return Err(Stop::abort("range_too_large", message));
        }
        Ok(scan)
    }

    /// Returns what it adds to the transaction's size. It is pending if an excerpt cannot tell whether
    /// the entity has too many timers.
    pub(super) fn put_entry(
        &mut self,
        (entity, field): (&EntityKey, FieldId),
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<usize, Stop> {
        let (bytes, limit) = (value.map_or(0, <[u8]>::len), limits::ENTRY_VALUE_BYTES);
        check_key(key.len())?;
        if bytes > limit {
            let message = format!("a sorted map's value may have {limit} bytes, not {bytes}");
            return Err(Stop::abort("entry_too_large", message));
        }
        self.has_removed |= value.is_none();
        self.edit_maps(|maps| maps.put(field, key, value));
        if field == TIMERS && value.is_some() && self.row.maps().len(TIMERS) > limits::TIMERS {
            let is_sure = self.uncounted_timers().next().is_none();
            return Err(if is_sure { super::too_many_timers() } else { Stop::Pending });
        }
        Ok(weigh_put(entity, key, bytes))
    }

    /// The timers that an excerpt may have counted once too often, since the owner may have had them.
    /// One without a name is always new, and those come last.
    pub(super) fn uncounted_timers(&self) -> impl Iterator<Item = &[u8]> {
        self.row.maps().blind_writes(TIMERS).take_while(|name| !is_unnamed(name))
    }

    /// What removing all the entries of one map, or of every map, adds to the transaction's size.
    /// The owner notes each entry for a checkpoint and for a rollback.
    pub(super) fn weigh_removal(&self, entity: &EntityKey, only: Option<FieldId>) -> usize {
        let maps = self.row.maps();
        let weigh = |field| {
            let entries = maps.len(field);
            let divisor = if field == TIMERS { limits::TIMER_KEY_DIVISOR } else { 1 };
            let bytes = entries * (entity.name().len() / divisor) + maps.weight(field);
            entries * limits::MAP_OPERATION_BYTES
                + bytes.saturating_sub(entries * limits::SHORT_ENTRY_BYTES)
        };
        self.map_fields(only).map(weigh).sum()
    }

    pub(super) fn map_fields(&self, only: Option<FieldId>) -> impl Iterator<Item = FieldId> {
        let fields = self.row.maps().trees().map(|(field, _)| field);
        fields.filter(move |field| only.is_none_or(|only| only == *field))
    }

    /// The same for any other write.
    pub(super) fn edit_maps(&mut self, edit: impl FnOnce(&mut Maps)) -> usize {
        self.row.edit_maps(edit);
        self.revision += 1;
        limits::MAP_OPERATION_BYTES
    }
}

/// What a read adds to the transaction's size.
pub(super) fn weigh(span: Span, packed_entries: &[u8]) -> usize {
    let bounds = span.low.len() + span.high.map_or(0, <[u8]>::len);
    limits::MAP_OPERATION_BYTES + bounds + packed_entries.len()
}

/// The same for setting or removing an entry.
pub(crate) fn weigh_put(entity: &EntityKey, key: &[u8], value_bytes: usize) -> usize {
    limits::MAP_OPERATION_BYTES + entity.name().len() + key.len() + value_bytes
}

fn check_key(bytes: usize) -> Result<(), Stop> {
    let limit = limits::ENTRY_KEY_BYTES;
    if bytes > limit {
        return Err(Stop::abort(
            "entry_too_large",
            format!("a sorted map's key may have {limit} bytes"),
        ));
    }
    Ok(())
}

/// What one run has read of one entity's maps.
#[derive(Debug, Default)]
pub(crate) struct MapReads {
    requests: Vec<u8>,
    /// The entries that its ranges have returned.
    scanned: u32,
    /// The reads that an excerpt could answer.
    pub(crate) answered: u32,
    /// Some read came to a gap in an excerpt.
    pub(crate) has_gap: bool,
}

/// They include guesses, so two runs that differ only in these are the same.
impl PartialEq for MapReads {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl MapReads {
    pub(crate) fn spans(&self) -> Spans<'_> {
        Spans(&self.requests)
    }

    pub(super) fn note(&mut self, span: Span, scan: &Scan, is_excerpt: bool) {
        if scan.missing != Some(span) {
            append(&mut self.requests, &SpanRequest { span, read_ahead: 0 });
        }
        if !span.is_one_key() {
            self.scanned += scan.entries.len() as u32;
        }
        match scan.missing {
            Some(gap) => self.note_gap(gap),
            None => self.answered += u32::from(is_excerpt),
        }
    }

    /// Asks for an entry that the run has not read.
    pub(super) fn note_key(&mut self, field: FieldId, key: &[u8]) {
        SpanRequest::append_key(&mut self.requests, field, key);
    }

    pub(super) fn note_gap(&mut self, span: Span) {
        let read_ahead =
            if span.is_one_key() { 0 } else { self.scanned * TUNING.maps.read_ahead_factor };
        append(&mut self.requests, &SpanRequest { span, read_ahead });
        self.has_gap = true;
    }

    /// Adds what a function would probably have read, had the run had its entity.
    pub(super) fn expect(&mut self, spans: Spans) {
        self.requests.extend_from_slice(spans.0);
    }
}

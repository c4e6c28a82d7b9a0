//! What a run assumes about an entity that it lacks, in order to find out what else it will need.
//!
//! The run guesses that a function returns what it last returned on this worker. A loop over wrong
//! guesses may never end, so the number of guesses is limited. A run gets enough for twice the
//! calls that its function has recently needed, and more for each real call. So a plain loop of
//! independent calls finds all its entities in one run, once this worker has seen that function
//! finish.
//!
//! Entries of sorted maps are guessed likewise: a lookup finds what the function's last one found. And a
//! function that read from an end of a map, as one that pops from a queue does, will do so again.

use crate::model::encoding::append;
use crate::model::map::Spans;
use crate::tuning::TUNING;
use crate::{Entries, FieldId, FunctionId, Json, Span};

pub(crate) struct Guesses {
    functions: Vec<FunctionHistory>,
    /// The sorted maps whose entries some function has counted.
    counted: Vec<FieldId>,
}

#[derive(Clone, Default)]
struct FunctionHistory {
    result: Option<Json>,
    /// The calls of the longest transaction that has recently begun with it.
    calls: f32,
    /// Whether it has ever written its entity, once it has returned here.
    writes: Option<bool>,
    /// For each map in which it has looked up a key: the value, if there was one.
    lookups: Vec<(FieldId, Option<Json>)>,
    /// The spans at the ends of maps that it read when it last read any map.
    ends: Vec<u8>,
}

impl Guesses {
    pub(crate) fn new(functions: usize) -> Self {
        Self { functions: vec![FunctionHistory::default(); functions], counted: Vec::new() }
    }

    pub(super) fn note_result(&mut self, function: FunctionId, result: &[u8]) {
        let last = &mut self.functions[usize::from(function.0)].result;
        if result.len()
            <= if last.is_some() {
                TUNING.run.cheap_result_bytes
            } else {
                TUNING.run.max_result_bytes
            }
        {
            let last = last.get_or_insert_default();
            last.clear();
            last.extend_from_slice(result);
        }
    }

    pub(super) fn note_return(&mut self, function: FunctionId, has_written: bool) {
        *self.functions[usize::from(function.0)].writes.get_or_insert_default() |= has_written;
    }

    pub(super) fn note_lookup(&mut self, function: FunctionId, field: FieldId, found: &Entries) {
        let lookups = &mut self.functions[usize::from(function.0)].lookups;
        if found.packed().len() <= TUNING.run.cheap_result_bytes {
            lookups.retain(|(other, _)| *other != field);
            lookups.push((field, found.iter().next().map(|(_, value)| Json::from_slice(value))));
        }
    }

    /// For the span of one key.
    pub(super) fn lookup(&self, function: FunctionId, span: Span) -> Entries {
        let (lookups, mut guess) =
            (&self.functions[usize::from(function.0)].lookups, Entries::default());
        if let Some((_, Some(value))) = lookups.iter().find(|(field, _)| *field == span.field) {
            guess.push(span.low, value);
        }
        guess
    }

    pub(super) fn note_count(&mut self, field: FieldId) {
        if !self.is_counted(field) {
            self.counted.push(field);
        }
    }

    pub(super) fn is_counted(&self, field: FieldId) -> bool {
        self.counted.contains(&field)
    }

    pub(super) fn note_spans(&mut self, function: FunctionId, spans: Spans) {
        let ends = &mut self.functions[usize::from(function.0)].ends;
        ends.clear();
        let at_an_end = spans.iter().filter(|request| request.span.is_at_an_end());
        at_an_end.take(TUNING.maps.max_expected_spans).for_each(|request| append(ends, &request));
    }

    pub(super) fn spans(&self, function: FunctionId) -> Spans<'_> {
        Spans(self.functions.get(usize::from(function.0)).map_or(&[], |it| &it.ends))
    }

    pub(super) fn may_write(&self, function: FunctionId) -> bool {
        self.functions.get(usize::from(function.0)).is_none_or(|it| it.writes != Some(false))
    }

    /// Records that a transaction of this function has reached its end, possibly on guesses.
    pub(super) fn note_end(&mut self, function: FunctionId, calls: u32) {
        let (usual, calls) = (&mut self.functions[usize::from(function.0)].calls, calls as f32);
        *usual = calls.max(*usual + (calls - *usual) * TUNING.run.call_count_decay);
    }

    /// How many guesses a transaction of this function may make after `real_calls`.
    pub(super) fn limit(&self, function: FunctionId, real_calls: u32) -> u32 {
        let usual = self.functions.get(usize::from(function.0)).map_or(0, |it| it.calls as u32);
        ((1 + real_calls) * TUNING.run.guesses_per_call).max(2 * usual)
    }

    pub(super) fn result(&self, function: FunctionId) -> Option<Json> {
        self.functions.get(usize::from(function.0))?.result.as_deref().map(Json::from_slice)
    }
}

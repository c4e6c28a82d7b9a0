//! What a run assumes about an entity that it lacks, in order to find out what else it will need.
//!
//! The run guesses that a function returns what it last returned on this worker. A loop over wrong
//! guesses may never end, so the number of guesses is limited. A run gets enough for twice the
//! calls that its function has recently needed, and more for each real call. So a plain loop of
//! independent calls finds all its entities in one run, once this worker has seen that function
//! finish.

use crate::tuning::TUNING;
use crate::{FunctionId, Json};

/// By function.
pub(crate) struct Guesses(Vec<FunctionHistory>);

#[derive(Clone, Default)]
struct FunctionHistory {
    result: Option<Json>,
    /// The calls of the longest transaction that has recently begun with it.
    calls: f32,
    /// Whether it has ever written its entity, once it has returned here.
    writes: Option<bool>,
}

impl Guesses {
    pub(crate) fn new(functions: usize) -> Self {
        Self(vec![FunctionHistory::default(); functions])
    }

    pub(super) fn note_result(&mut self, function: FunctionId, result: &[u8]) {
        let last = &mut self.0[usize::from(function.0)].result;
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
        *self.0[usize::from(function.0)].writes.get_or_insert_default() |= has_written;
    }

    pub(super) fn may_write(&self, function: FunctionId) -> bool {
        self.0.get(usize::from(function.0)).is_none_or(|it| it.writes != Some(false))
    }

    /// Records that a transaction of this function has reached its end, possibly on guesses.
    pub(super) fn note_end(&mut self, function: FunctionId, calls: u32) {
        let (usual, calls) = (&mut self.0[usize::from(function.0)].calls, calls as f32);
        *usual = calls.max(*usual + (calls - *usual) * TUNING.run.call_count_decay);
    }

    /// How many guesses a transaction of this function may make after `real_calls`.
    pub(super) fn limit(&self, function: FunctionId, real_calls: u32) -> u32 {
        let usual = self.0[usize::from(function.0)].calls as u32;
        ((1 + real_calls) * TUNING.run.guesses_per_call).max(2 * usual)
    }

    pub(super) fn result(&self, function: FunctionId) -> Option<Json> {
        self.0.get(usize::from(function.0))?.result.as_deref().map(Json::from_slice)
    }
}

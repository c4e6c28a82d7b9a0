//! Which functions get [forecasts](super::forecasts). Nothing here can change an outcome.
//!
//! An *allocator* is a function whose answer changes with each call, like one that gives out ticket numbers.
//! Nobody declares that. An owner announces it once many visits to one entity have assumed wrong answers, and
//! it lasts while the forecasts' answers differ.
//!
//! Forecasts fail if transactions keep doing something else than they said, or if the serial lane keeps the
//! entity. The function then *rests*, for longer each time, and its conflicts go to the serial lane.

use std::collections::{BTreeMap, BTreeSet};

use crate::step::allocation::{Allocation, Fate};
use crate::tuning::TUNING;
use crate::{Epoch, FunctionId};

#[derive(Default)]
pub(crate) struct Allocators {
    epoch: Epoch,
    functions: BTreeMap<FunctionId, Allocator>,
    /// By hash, the entities for which this epoch's transactions have asked for forecasts.
    reserved: BTreeSet<u64>,
    /// The functions whose transactions have aborted after an allocation, each with the last epoch of that.
    aborting: BTreeMap<FunctionId, Epoch>,
    /// See [`Retention::is_eager_to_forecast`](crate::Retention::is_eager_to_forecast).
    pub(crate) is_eager: bool,
}

#[derive(Default)]
struct Allocator {
    last_seen: Epoch,
    /// This epoch's visits that forecasts have served, less those that they have not.
    served: i64,
    /// Recent epochs in which that was negative, less those in which it was positive.
    bad_epochs: u32,
    rests_through: Epoch,
    last_rest: Epoch,
}

impl Allocator {
    fn end_epoch(&mut self, epoch: Epoch) {
        let change = -std::mem::take(&mut self.served).signum() as i32;
        self.bad_epochs = self.bad_epochs.saturating_add_signed(change);
        if self.bad_epochs == TUNING.forecasts.max_bad_epochs {
            let (least, most) = TUNING.forecasts.rest_epochs;
            let is_relapse = epoch <= self.rests_through + least;
            self.last_rest = if is_relapse { (self.last_rest * 4).clamp(least, most) } else { least };
            (self.rests_through, self.bad_epochs) = (epoch + self.last_rest, 0);
        }
    }
}

impl Allocators {
    pub(super) fn begin_epoch(&mut self) {
        self.functions.values_mut().for_each(|it| it.end_epoch(self.epoch));
        self.epoch += 1;
        self.functions.retain(|_, it| self.epoch <= it.last_seen + TUNING.forecasts.allocator_epochs);
        self.aborting.retain(|_, last| self.epoch <= *last + TUNING.forecasts.aborting_epochs);
        self.reserved.clear();
    }

    /// Takes what all owners have announced in one step.
    pub(crate) fn hear(&mut self, allocations: &[Allocation]) {
        for &Allocation { entity, function, visits, fate } in allocations {
            let (allocator, visits) = (self.functions.entry(function).or_default(), i64::from(visits));
            if matches!(fate, Fate::Conflict | Fate::Forecast { answers_differ: true }) {
                allocator.last_seen = self.epoch;
            }
            allocator.served += match fate {
                // They were counted as served.
                Fate::Conflict if self.reserved.contains(&entity) => -2 * visits,
                Fate::Conflict => continue,
                Fate::Forecast { .. } => visits,
                Fate::NoForecast => -visits,
            };
            self.reserved.insert(entity);
        }
    }

    /// So many conflicts at one entity in one pass are announced.
    pub(super) fn min_conflicts(&self) -> u32 {
        if self.is_eager { 1 } else { TUNING.forecasts.min_conflicts }
    }

    /// This is the only test that other applications pay for.
    #[inline]
    pub(super) fn are_none(&self) -> bool {
        self.functions.is_empty()
    }

    pub(super) fn includes(&self, function: FunctionId) -> bool {
        self.functions.get(&function).is_some_and(|it| self.epoch > it.rests_through)
    }

    /// Whether an allocation without a forecast would be in vain, or spoil those of others.
    pub(super) fn is_reserved(&self, entity: u64) -> bool {
        self.reserved.contains(&entity)
    }

    pub(super) fn note_abort(&mut self, root: FunctionId) {
        self.aborting.insert(root, self.epoch);
    }

    pub(super) fn may_abort(&self, root: FunctionId) -> bool {
        self.aborting.contains_key(&root)
    }
}

//! What a timer of each function has lately cost this worker, which decides how many fit in an epoch.
//!
//! The cost is that of one *finished* timer. So a function whose timers conflict, and are deferred
//! again and again, is started more slowly, and its backlog waits in the index instead of in epochs.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::model::timer::QueueId;
use crate::tuning::TUNING;
use crate::{Cost, FunctionId};

/// What one epoch did with one function's timers.
pub(super) struct Spent {
    function: FunctionId,
    pub(super) attempts: u32,
    pub(super) finished: u32,
}

impl Spent {
    pub(super) fn on(function: FunctionId) -> Self {
        Self { function, attempts: 0, finished: 0 }
    }
}

/// By queue: the time spent, and the timers that it finished.
#[derive(Default)]
pub(crate) struct Quotas(BTreeMap<QueueId, (Duration, f64)>);

impl Quotas {
    pub(super) fn cost(&self, queue: QueueId) -> Duration {
        let known = self.0.get(&queue).map(|(time, finished)| time.div_f64(finished.max(1.0)));
        known.unwrap_or(TUNING.timers.first_cost).max(TUNING.timers.overhead)
    }

    /// `costs` are those of the epoch's runs on this worker.
    pub(super) fn learn(&mut self, spent: BTreeMap<QueueId, Spent>, costs: &[(FunctionId, Cost)]) {
        for (queue, Spent { function, attempts, finished }) in spent {
            let runs = costs.iter().find(|(other, _)| *other == function);
            let run = runs.map_or(Duration::ZERO, |(_, cost)| cost.time / cost.runs.max(1));
            let past = self.0.entry(queue).or_insert((TUNING.timers.first_cost, 1.0));
            past.0 = past.0.mul_f64(TUNING.timers.kept) + (run + TUNING.timers.overhead) * attempts;
            past.1 = past.1 * TUNING.timers.kept + f64::from(finished);
        }
    }
}

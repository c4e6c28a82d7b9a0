//! What a timer of each function has lately cost this worker, which decides how many fit in an epoch.
//!
//! The cost is that of one *finished* timer. So a function whose timers conflict, and are deferred
//! again and again, is started more slowly, and its backlog waits in the index instead of in epochs.
//!
//! A timer that is shed, for example because its topic is blocked, stays due and so stays first in its
//! queue. If every epoch took the oldest, a few such timers would keep all others from running. So the
//! first one begins a [`Sweep`], in which each epoch goes on where the one before stopped, and every
//! timer gets one try. A sweep through very many is slow, so half of each epoch's quota then goes to the
//! timers that have only just fallen due. A sweep whose runs were slow rests before it ends. It then starts only
//! newer timers, so that runs in vain take little of the worker's time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::model::timer::{QueueId, TimerRef};
use crate::tuning::TUNING;
use crate::{Cost, FunctionId};

/// What one epoch did with one function's timers.
pub(super) struct Spent {
    function: FunctionId,
    pub(super) attempts: u32,
    pub(super) finished: u32,
    /// These stay due. They leave the epochs as finished ones do, and so count alike in the cost.
    pub(super) shed: u32,
}

impl Spent {
    pub(super) fn on(function: FunctionId) -> Self {
        Self { function, attempts: 0, finished: 0, shed: 0 }
    }
}

/// One pass through a queue in which a timer was shed.
#[derive(Default)]
struct Sweep {
    /// The [`TimerRef`] of the last timer that it started, or nothing.
    last: Vec<u8>,
    /// The time at which it began.
    until: u64,
    /// How long its shed timers have run.
    wasted: Duration,
    /// The end of its rest, once it has started every timer that was due when it began.
    ends: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Quotas {
    /// By queue: the time spent, and the timers that it finished.
    costs: BTreeMap<QueueId, (Duration, f64)>,
    sweeps: BTreeMap<QueueId, Sweep>,
    /// By queue: the last timer that was started ahead of a sweep. It outlives that sweep, so that no
    /// timer is missed between two.
    recent: BTreeMap<QueueId, Vec<u8>>,
}

impl Quotas {
    pub(super) fn cost(&self, queue: QueueId) -> Duration {
        let known = self.costs.get(&queue).map(|(time, finished)| time.div_f64(finished.max(1.0)));
        known.unwrap_or(TUNING.timers.first_cost).max(TUNING.timers.overhead)
    }

    /// The queue's next timers are those after this one. It is empty unless there is a sweep.
    pub(super) fn resume_after(&self, queue: QueueId) -> TimerRef<'_> {
        TimerRef(self.sweeps.get(&queue).map_or(&[], |sweep| &sweep.last))
    }

    /// During a sweep, the timers after this one have fallen due a moment ago, and have not been tried.
    pub(super) fn recent_after(&self, queue: QueueId, time: u64) -> Option<Vec<u8>> {
        let last = self.sweeps.get(&queue).and(self.recent.get(&queue))?;
        Some(last.clone().max(start_of(time.saturating_sub(TUNING.timers.recent_micros))))
    }

    pub(super) fn advance_recent(&mut self, queue: QueueId, last: Vec<u8>) {
        self.recent.insert(queue, last);
    }

    /// Takes the last timer that an epoch started from a queue, if it found any.
    pub(super) fn advance(&mut self, queue: QueueId, last: Option<Vec<u8>>, time: u64) {
        let Some(sweep) = self.sweeps.get_mut(&queue) else { return };
        if last.as_ref().is_none_or(|last| TimerRef(last).due() > sweep.until) {
            let rest = (sweep.wasted * TUNING.timers.rest_factor).min(TUNING.timers.max_rest);
            if time >= *sweep.ends.get_or_insert(time + rest.as_micros() as u64) {
                return drop(self.sweeps.remove(&queue));
            }
        }
        if let Some(last) = last {
            sweep.last = last;
        }
    }

    /// `costs` are those of the epoch's runs on this worker. The timers of the functions `on_reserve` have emitted
    /// to a blocked topic. That begins a sweep too, so that they hold up no timer which has no need of it.
    pub(super) fn learn(
        &mut self,
        spent: BTreeMap<QueueId, Spent>,
        costs: &[(FunctionId, Cost)],
        on_reserve: &BTreeSet<FunctionId>,
        time: u64,
    ) {
        for (queue, Spent { function, attempts, finished, shed }) in spent {
            let runs = costs.iter().find(|(other, _)| *other == function);
            let run = runs.map_or(Duration::ZERO, |(_, cost)| cost.time / cost.runs.max(1));
            let past = self.costs.entry(queue).or_insert((TUNING.timers.first_cost, 1.0));
            past.0 = past.0.mul_f64(TUNING.timers.kept) + (run + TUNING.timers.overhead) * attempts;
            past.1 = past.1 * TUNING.timers.kept + f64::from(finished + shed);
            if shed > 0 || on_reserve.contains(&function) {
                let new = Sweep { until: time, ..Sweep::default() };
                self.sweeps.entry(queue).or_insert(new).wasted += run * shed;
                self.recent.entry(queue).or_insert_with(|| start_of(time + 1));
            }
        }
    }
}

/// A place in a queue before every timer that is due at `time`.
fn start_of(time: u64) -> Vec<u8> {
    TimerRef::encode(time, 0, &[]).to_vec()
}

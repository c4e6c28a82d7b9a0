//! What an epoch did, and what that took. Workers add it up in the next epoch's first step.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{Cost, Function, FunctionId};
use serde::{Deserialize, Serialize};

use super::{Client, Flow, Flows, Tuning, Waiting};
use crate::Pace;

/// A backlog counts against the owners if it has more than one call for so many that ran. A rare function may wait or be
/// throttled for a reason of its own, such as a slow store. More owners would not help it, and would slow all others.
const STARTED_FOR_EACH_LEFT: u64 = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The busiest worker's time.
    pub work: Duration,
    /// That of all workers together.
    pub(super) total_work: Duration,
    /// The whole epoch's.
    pub(super) took: Duration,
    /// The calls that were deferred to it, and those that it deferred.
    pub(super) deferred: [u64; 2],
    /// The new calls that it ran, and the timers that it started.
    pub(crate) started: u64,
    /// Those of them that are background calls or timers.
    pub(crate) background: u64,
    /// Those of them that passed another flow's longer queue.
    pub(super) other_calls: u64,
    /// The calls that it left in the readers' queues, and in how many shards.
    pub(crate) queued: u64,
    pub(super) backlogged_shards: u16,
    /// The calls that readers shed, and that gateways throttled.
    pub(super) refused: u64,
    /// Some gateway's backlog keeps growing.
    pub(super) is_overloaded: bool,
    /// The longest wait of a call that a gateway reported in the queued records, if there were any.
    pub(crate) longest_wait: Option<Duration>,
    /// The most flows with long queues at any one reader.
    pub(super) heavy_flows: usize,
    /// The calls a second and the wait that workers with experience expect, for those with none.
    pub(super) expected: Option<(u64, Duration)>,
    pub(super) costs: BTreeMap<Flow, Cost>,
    /// The calls that readers chose to run when not all fitted, by function and client.
    pub(super) chosen: BTreeMap<(Flow, Client), u64>,
}

impl Usage {
    /// Adds what one worker's engine counted.
    pub fn add_epoch(
        &mut self,
        took: Duration,
        deferred: [u64; 2],
        costs: &[(FunctionId, Cost)],
        functions: &[Function],
    ) {
        (self.took, self.deferred) = (took, deferred);
        self.costs.extend(costs.iter().filter_map(|(FunctionId(index), cost)| {
            let Function { entity, name, .. } = functions.get(usize::from(*index))?;
            Some((Flows::of(entity, "", name).function, *cost))
        }));
    }

    /// Adds the calls that the epoch leaves in one shard's queue. Returns whether there are any.
    pub(super) fn add_queue<'a>(&mut self, queue: impl Iterator<Item = &'a Waiting>) -> bool {
        let calls: u64 = queue.map(|record| u64::from(record.requests)).sum();
        self.queued += calls;
        self.backlogged_shards += u16::from(calls > 0);
        calls > 0
    }

    /// About how much of the busiest worker's time was for background calls and timers, if its runs of
    /// calls took `call_time`.
    pub(crate) fn background_work(&self, call_time: Duration) -> Duration {
        let share = self.background as f64 / self.started.max(1) as f64;
        self.work.saturating_sub(call_time).mul_f64(share)
    }

    /// What a cut tells the coordinators of it. An epoch without calls tells nothing.
    pub(crate) fn pace(&self, steps: u32) -> Pace {
        if self.started == 0 {
            return Pace::default();
        }
        let micros = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
        Pace {
            took_micros: micros(self.took),
            work_micros: micros(self.total_work),
            steps: steps.try_into().unwrap_or(u8::MAX),
            is_backlogged: self.is_backlogged(),
            calls: self.started.try_into().unwrap_or(u32::MAX),
            run_micros: micros(self.costs.values().map(|it| it.time).sum()),
        }
    }

    fn is_backlogged(&self) -> bool {
        // One call that is shed makes its gateway report an overload.
        STARTED_FOR_EACH_LEFT * (self.queued + self.refused) > self.started
            || (self.is_overloaded && self.longest_wait > Some(Tuning::DEFAULT.queue_wait))
    }

    pub fn merge(&mut self, other: &Self) {
        self.work = self.work.max(other.work);
        self.total_work += other.total_work;
        self.is_overloaded |= other.is_overloaded;
        self.took = self.took.max(other.took);
        self.deferred = self.deferred.max(other.deferred);
        self.expected = self.expected.max(other.expected);
        self.started += other.started;
        self.background += other.background;
        self.queued += other.queued;
        self.backlogged_shards += other.backlogged_shards;
        self.other_calls += other.other_calls;
        self.refused += other.refused;
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        self.heavy_flows = self.heavy_flows.max(other.heavy_flows);
        for (whose, calls) in &other.chosen {
            *self.chosen.entry(*whose).or_default() += calls;
        }
        for (flow, Cost { time, runs, finished, bytes }) in &other.costs {
            let sum = self.costs.entry(*flow).or_default();
            sum.time += *time;
            sum.runs += runs;
            sum.finished += finished;
            sum.bytes += bytes;
        }
    }
}

#[test]
fn a_few_calls_that_wait_or_are_refused_among_many_are_no_backlog() {
    let is_backlogged = |queued, refused, is_overloaded, millis| {
        let longest_wait = Some(Duration::from_millis(millis));
        let usage = Usage { queued, refused, is_overloaded, longest_wait, ..Usage::default() };
        Usage { started: 4000, ..usage }.pace(3).is_backlogged
    };
    assert!(!is_backlogged(40, 40, true, 30));
    assert!(!is_backlogged(0, 0, false, 500));
    assert!(is_backlogged(400, 0, false, 30));
    assert!(is_backlogged(0, 400, false, 30));
    assert!(is_backlogged(0, 0, true, 500));
}

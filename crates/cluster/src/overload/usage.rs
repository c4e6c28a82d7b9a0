//! What an epoch did, and what that took. Workers add it up in the next epoch's first step.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{Cost, Function, FunctionId};
use serde::{Deserialize, Serialize};

use super::{Flow, Flows};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The busiest worker's time.
    pub work: Duration,
    /// The whole epoch's.
    pub(super) took: Duration,
    /// The calls that were deferred to it, and those that it deferred.
    pub(super) deferred: [u64; 2],
    /// The new calls that counted against the readers' quotas, and the timers that were started.
    pub(crate) metered: u64,
    /// Those that did not, and whose flows have lost no call lately.
    pub(super) other_calls: u64,
    /// The calls that readers shed, and that gateways throttled.
    pub(super) refused: u64,
    /// The most flows of which one reader has lately shed calls.
    pub(super) shed_flows: usize,
    /// The call rate and the wait that workers with measurements expect, for workers that have
    /// none.
    pub(super) expected: Option<(u64, Duration)>,
    pub(super) costs: BTreeMap<Flow, Cost>,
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

    pub fn merge(&mut self, other: &Self) {
        self.work = self.work.max(other.work);
        self.took = self.took.max(other.took);
        self.deferred = self.deferred.max(other.deferred);
        self.expected = self.expected.max(other.expected);
        self.metered += other.metered;
        self.other_calls += other.other_calls;
        self.refused += other.refused;
        self.shed_flows = self.shed_flows.max(other.shed_flows);
        for (flow, Cost { time, runs, finished, deferrals }) in &other.costs {
            let sum = self.costs.entry(*flow).or_default();
            sum.time += *time;
            sum.runs += runs;
            sum.finished += finished;
            sum.deferrals = sum.deferrals.saturating_add(*deferrals);
        }
    }
}

//! Whose calls are shed.
//!
//! A call belongs to the *flow* of its entity if that has a large part of all calls, and otherwise
//! to that of its function. So a flood is one flow whether its calls name the hot entity or reach it
//! inside the transaction. Flows are compared by the engines' time that they ask for. The smallest
//! are *light*, and lose no call unless they keep being deferred. The others share the epoch's quota.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{Action, Request};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::size::MIN_COST;
use super::{EpochSizer, KEPT, Usage};

/// The hash of a function's or an entity's name. It needs no secret: a client that makes two collide
/// could as well have called the other.
pub type Flow = u32;

/// About so many calls of a share are counted, to find the flows' sizes.
const SAMPLES: usize = 256;

/// The two flows that a call may belong to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flows {
    pub entity: Flow,
    pub function: Flow,
}

impl Flows {
    pub fn of(entity: &str, key: &str, function: &str) -> Self {
        let seed = xxh3_64(entity.as_bytes());
        let hash = |name: &str, seed| xxh3_64_with_seed(name.as_bytes(), seed) as Flow;
        Self { entity: hash(key, seed), function: hash(function, !seed) }
    }
}

/// What one shard has lately been asked for. Older shares fade.
#[derive(Default)]
pub(super) struct Demand {
    /// The calls at each entity that has many, and at all.
    entities: BTreeMap<Flow, f64>,
    calls: f64,
    /// The cost of each flow's calls in a share, on average.
    flows: BTreeMap<Flow, f64>,
    /// When each flow last lost a call.
    last_shed: BTreeMap<Flow, Duration>,
}

impl Demand {
    /// Chooses the requests to shed, by their index, so that `quota` calls of heavy flows are left.
    pub(super) fn shed<'a>(
        &mut self,
        requests: impl Iterator<Item = Request<'a>>,
        quota: usize,
        waited: Duration,
        size: &EpochSizer,
        now: Duration,
        usage: &mut Usage,
    ) -> Vec<(usize, Flow)> {
        let calls = Vec::from_iter(requests.enumerate().filter_map(|it| match it {
            (index, Request { action: Action::Run(call), .. }) => {
                Some((index, Flows::of(call.entity, call.key, call.function)))
            }
            _ => None,
        }));
        let hot = self.count(&calls, waited, size);
        let mut heavy = self.heavy(size.spent / size.shards * size.tuning.light_share);
        self.last_shed.retain(|_, at| now - *at < size.hold());
        // A throttled flood may look smaller than the other flows, which are safe while epochs are short.
        let is_calm = size.last_epoch < size.tuning.overload_wait;
        if size.has_overloaded_flow(now) && is_calm && !self.last_shed.is_empty() {
            heavy = self.last_shed.keys().copied().collect();
        }

        let mut shed = Vec::new();
        for (index, flows) in calls {
            let flow = flow_of(flows, &hot);
            if heavy.contains(&flow) || size.is_backed_up(flows.function) {
                shed.push((index, flow));
            } else if !self.last_shed.contains_key(&flow) {
                usage.other_calls += 1;
            }
        }
        // The newest calls run.
        usage.metered += shed.len().min(quota) as u64;
        shed.truncate(shed.len().saturating_sub(quota));
        shed.iter().for_each(|(_, flow)| _ = self.last_shed.insert(*flow, now));
        usage.refused += shed.len() as u64;
        usage.shed_flows = usage.shed_flows.max(self.last_shed.len());
        shed
    }

    /// Adds a sample of a share's calls to the flows. Returns the hot entities.
    fn count(
        &mut self,
        calls: &[(usize, Flows)],
        waited: Duration,
        size: &EpochSizer,
    ) -> Vec<Flow> {
        // Odd, so that it does not fall in step with clients that take turns.
        let stride = (calls.len() / SAMPLES) | 1;
        let (sample, weight) = (calls.iter().step_by(stride).map(|it| it.1), stride as f64);
        self.entities.values_mut().chain(self.flows.values_mut()).for_each(|sum| *sum *= KEPT);
        self.calls = self.calls * KEPT + calls.len() as f64;
        sample.clone().for_each(|flows| *self.entities.entry(flows.entity).or_default() += weight);
        self.entities.retain(|_, calls| *calls > self.calls / SAMPLES as f64);
        let hot = self.entities.iter().filter(|it| *it.1 > self.calls * size.tuning.hot_share);
        let hot = Vec::from_iter(hot.map(|(entity, _)| *entity));

        // The first share of an overload is that of several epochs, and stands for all before it.
        let first = size.last_epoch.div_duration_f64(waited).min(1.0);
        let weight = weight * if self.flows.is_empty() { first } else { 1.0 - KEPT };
        for flows in sample {
            *self.flows.entry(flow_of(flows, &hot)).or_default() +=
                size.cost(flows.function) * weight;
        }
        self.flows.retain(|_, cost| *cost > MIN_COST / SAMPLES as f64);
        hot
    }

    /// The largest flow, and all others but the smallest that fit in `room` together.
    fn heavy(&self, mut room: f64) -> Vec<Flow> {
        let mut flows = Vec::from_iter(&self.flows);
        flows.sort_by(|a, b| a.1.total_cmp(b.1));
        let largest = flows.pop();
        flows.retain(|(_, cost)| {
            room -= *cost;
            room < 0.0
        });
        flows.into_iter().chain(largest).map(|(flow, _)| *flow).collect()
    }
}

fn flow_of(flows: Flows, hot: &[Flow]) -> Flow {
    if hot.contains(&flows.entity) { flows.entity } else { flows.function }
}

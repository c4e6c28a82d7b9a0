//! Sheds calls that are queued for the log. Workers cannot see that queue.
//!
//! An overloaded flow fills the queue before the first reply reports the overload, and all other
//! calls wait behind it. So the calls of throttled flows may wait here only briefly. Also, if the
//! log itself is the bottleneck, no worker ever sheds a call. So if the queue grows while appends
//! succeed, its largest flow is throttled.

use std::collections::BTreeMap;
use std::time::Instant;

use epochwright_cluster::overload::{Flow, Flows, Tuning};
use epochwright_engine::{Answer, Reply};

use super::{InFlight, TICKETS_EACH};
use crate::tuning::TUNING;

const OVERLOAD: Tuning = Tuning::DEFAULT;
/// The calls that are counted to find the largest flow.
const SAMPLES: usize = 4096;

#[derive(Default)]
pub(super) struct QueueGrowth {
    pub(super) last_append: Option<Instant>,
    /// The queue's size at each sweep, since it was last empty or the log paused.
    bytes: Vec<usize>,
}

impl InFlight {
    pub(super) fn shed_queued(&mut self, now: Instant) {
        let queued = self.queue.sizes.keys().map(|number| (*number, &self.pending[number]));
        let waited = queued.clone().next().map(|(_, oldest)| now - oldest.entered);
        let QueueGrowth { last_append, bytes } = &mut self.growth;
        let is_working = last_append.is_some_and(|at| now - at < OVERLOAD.overload_wait);
        let Some(waited) = waited.filter(|_| is_working) else { return bytes.clear() };
        bytes.push(self.queue.bytes);
        let sweeps = (waited.div_duration_f64(TUNING.replies.sweep_interval) * 2.0 / 3.0) as usize;
        bytes.drain(..bytes.len().saturating_sub(sweeps + 1));
        // If a flow is already throttled, it is the likely cause of the wait, so allow more time.
        let timeout =
            if self.rates.is_empty() { 2 * OVERLOAD.overload_wait } else { OVERLOAD.hold };
        if waited > timeout && bytes.len() > sweeps && self.queue.bytes > bytes[sweeps / 2] * 5 / 4
        {
            let calls = queued.clone().flat_map(|(_, it)| it.submission.calls.flows());
            let flows = calls.take(SAMPLES).map(|(_, flows)| flows);
            if let Some(flow) = largest(flows) {
                self.rates.count(Flows::default(), &Answer::Overloaded(flow), now);
            }
        }
        if self.rates.is_empty() {
            return;
        }
        let late = queued.take_while(|(_, it)| now - it.entered > OVERLOAD.queue_wait);
        let replies = Vec::from_iter(late.flat_map(|(number, it)| {
            let rates = &self.rates;
            it.submission.calls.flows().filter_map(move |(index, flows)| {
                let answer = Answer::Overloaded(rates.throttled(flows)?);
                Some(Reply { ticket: number * TICKETS_EACH + index as u64, answer })
            })
        }));
        self.backpressure.throttle.refused(replies.len());
        self.pass_on(replies.into_iter(), now);
    }
}

/// The hottest entity if it is large enough to be a flow of its own, or else the most common
/// function.
fn largest(calls: impl Iterator<Item = Flows>) -> Option<Flow> {
    let (mut entities, mut functions) = <(BTreeMap<_, f64>, BTreeMap<_, f64>)>::default();
    for flows in calls {
        *entities.entry(flows.entity).or_default() += 1.0;
        *functions.entry(flows.function).or_default() += 1.0;
    }
    let hot = functions.values().sum::<f64>() * OVERLOAD.hot_share;
    entities.retain(|_, calls| *calls > hot);
    let flows = if entities.is_empty() { functions } else { entities };
    flows.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).map(|(flow, _)| flow)
}

//! Tells overload from a burst or a pause, and orders the calls that wait for the log.
//!
//! The gateway's backlog includes every queue on a call's way, and each call joins it when its
//! client sends it. A burst or a pause raises the backlog once, and clients with a fixed number of
//! calls in flight keep it level. Only overload makes it reach new highs again and again while
//! replies are coming. The gateway reports that [`Trend`] in each record, and the shards' readers
//! act on it: see [`overload`](epochwright_cluster::overload).
//!
//! Readers cannot see the queue for the log, so the gateway treats that queue in the same way. It
//! also holds back the longest queue while calls come much faster than replies. Appending those
//! calls would make them no quicker, and would slow the log for all others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochwright_cluster::overload::{Flow, Flows, Tuning, priority_of};
use epochwright_engine::{Answer, Reply, Trend};

use super::{InFlight, Pending, Stage, TICKETS_EACH};
use crate::tuning::TUNING;

/// A backlog's growth counts only once a call has waited this long, and each new high counts for at
/// most this long. A longer time without replies is a pause.
const OVERLOAD_WAIT: Duration = Duration::from_millis(100);
/// This much growth is overload. A burst that has arrived within this time is served whole.
/// A pause adds its own length, since a cluster is often slow just after one.
const OVERLOAD_GROWTH: Duration = Duration::from_millis(500);
/// The most calls that a gateway sheds in a second. Refusing a large backlog at once would delay
/// every other reply.
const SHED_RATE: f64 = 500_000.0;
/// An idle gateway appends this many calls at once, and each reply allows the second `surplus`
/// more. It covers the first round trip of a sudden peak load.
const IDLE_CREDIT: f64 = 16_384.0;
/// There, a large call counts as this many for each of its kilobytes.
const CALLS_PER_KILOBYTE: usize = 8;

const OVERLOAD: Tuning = Tuning::DEFAULT;

/// How much of the [credit](Queue::credit) a call of this size takes. A large value counts as the
/// small calls that would fit in it. The bound keeps one call from holding back all others.
pub(super) fn weight(bytes: usize) -> f64 {
    let calls = bytes / 1024 * CALLS_PER_KILOBYTE;
    (calls as f64).clamp(1.0, IDLE_CREDIT / 4.0)
}

pub(super) struct Detector {
    /// Whether workers have answered any call since the last sample.
    pub(super) has_replies: bool,
    sampled: Instant,
    /// The longest recent time between two samples.
    gap: Duration,
    /// The last new high of the backlog, as a fraction of its limit.
    high: f64,
    /// The length of the pauses since the backlog was last normal.
    paused: Duration,
    /// These three leave out pauses.
    growth: Duration,
    since_high: Duration,
    pub(super) since_shed: Duration,
}

impl Detector {
    pub(super) fn new(now: Instant) -> Self {
        let (has_replies, gap, high, paused, growth) = Default::default();
        let (since_high, since_shed) = (OVERLOAD.hold, OVERLOAD.hold);
        Self { has_replies, sampled: now, gap, high, paused, growth, since_high, since_shed }
    }

    pub(super) fn trend(&self, now: Instant) -> Trend {
        // New highs get rarer as the backlog grows.
        let is_working = now - self.sampled < OVERLOAD.queue_wait.max(2 * self.gap);
        if self.since_shed < 2 * OVERLOAD.rate_window {
            Trend::Overloaded
        } else if self.since_high < 2 * OVERLOAD_WAIT + self.growth / 4 && is_working {
            Trend::Growing
        } else {
            Trend::Steady
        }
    }

    /// Takes the backlog and the wait of its oldest call. Returns whether this shows an overload.
    fn sample(&mut self, backlog: f64, wait: Duration, now: Instant) -> bool {
        let high_margin = OVERLOAD.high_margin;
        if !std::mem::take(&mut self.has_replies) && backlog > 0.0 {
            return false;
        }
        let gap = now - std::mem::replace(&mut self.sampled, now);
        let is_pause = gap > OVERLOAD_WAIT.max(2 * self.gap);
        self.gap = gap.max(self.gap * 7 / 8);
        if is_pause {
            (self.high, self.since_high) = (self.high.max(backlog), OVERLOAD.hold);
            self.paused = (self.paused + gap).min(2 * OVERLOAD_GROWTH);
            return false;
        }
        self.since_high += gap.min(OVERLOAD_WAIT);
        self.since_shed += gap.min(OVERLOAD_WAIT);
        if backlog < self.high / 2.0 {
            (self.high, self.growth, self.since_high) = (backlog, Duration::ZERO, OVERLOAD.hold);
        } else if backlog > (self.high * high_margin).min(0.98) {
            self.high = backlog;
            self.growth += std::mem::take(&mut self.since_high).min(OVERLOAD_WAIT.max(gap));
        }
        // A backlog that is half full will soon have every call refused, so there is less time.
        let is_overloaded =
            self.growth * if backlog > 0.5 { 3 } else { 1 } > OVERLOAD_GROWTH + self.paused;
        if is_overloaded || wait < OVERLOAD_WAIT {
            (self.growth, self.paused) = Default::default();
        }
        if is_overloaded {
            self.since_shed = Duration::ZERO;
        }
        is_overloaded
    }
}

/// The submissions that wait for a record, by their main flow.
#[derive(Default)]
pub(super) struct Queue {
    flows: BTreeMap<Flow, FlowQueue>,
    bytes: usize,
    /// How many more calls may be appended before the longest queue is held back.
    pub(super) credit: f64,
    /// Late submissions of throttled flows. They have left the queues, and are refused in turn.
    late: VecDeque<u64>,
}

#[derive(Default)]
struct FlowQueue {
    /// The size of each submission, oldest first.
    sizes: BTreeMap<u64, usize>,
    bytes: usize,
    is_large: bool,
}

/// A queue counts as shorter the higher its priority is.
fn length((flow, queue): &(&Flow, &FlowQueue)) -> u64 {
    (queue.bytes as f64 / priority_of(**flow).weight()) as u64
}

impl Queue {
    pub(super) fn new() -> Self {
        Self { credit: IDLE_CREDIT, ..Self::default() }
    }

    /// The bytes that are not held back.
    pub(super) fn ready_bytes(&self) -> usize {
        self.bytes - self.held().map_or(0, |flow| self.flows[&flow].bytes)
    }

    pub(super) fn held(&self) -> Option<Flow> {
        // Large calls leave half of the credit, so that small ones never wait for their replies.
        let reserve = |flow: &Flow| if self.flows[flow].is_large { IDLE_CREDIT / 2.0 } else { 0.0 };
        self.longest().filter(|flow| self.credit <= reserve(flow))
    }

    fn longest(&self) -> Option<Flow> {
        self.flows.iter().max_by_key(length).map(|(flow, _)| *flow)
    }

    pub(super) fn push(&mut self, number: u64, pending: &mut Pending) {
        pending.stage = Stage::Queued;
        let size = pending.submission.calls.text_bytes();
        let queue = self.flows.entry(pending.flow).or_default();
        queue.is_large = weight(size / pending.submission.calls.len()) > 1.0;
        if queue.sizes.insert(number, size).is_none() {
            (queue.bytes, self.bytes) = (queue.bytes + size, self.bytes + size);
        }
    }

    /// Takes from the shortest queue. That is its oldest submission, unless the backlog is growing.
    pub(super) fn pop(&mut self, trend: Trend) -> Option<u64> {
        if self.flows.len() == 1 && self.held().is_some() {
            return None;
        }
        let (&flow, queue) = self.flows.iter().min_by_key(length)?;
        let mut numbers = queue.sizes.keys();
        let number = *if trend == Trend::Steady { numbers.next() } else { numbers.next_back() }?;
        self.remove(number, flow);
        Some(number)
    }

    pub(super) fn remove(&mut self, number: u64, flow: Flow) {
        let Some(queue) = self.flows.get_mut(&flow) else { return };
        let size = queue.sizes.remove(&number).unwrap_or(0);
        (queue.bytes, self.bytes) = (queue.bytes - size, self.bytes - size);
        if queue.sizes.is_empty() {
            self.flows.remove(&flow);
        }
    }
}

impl InFlight {
    /// Refuses the new calls that would only time out, because many are waiting and some are about
    /// to. While workers answer, that holds only for the late calls' flows, since others pass them.
    pub(super) fn refuse_hopeless_calls(&mut self, now: Instant) {
        let is_hopeless = self.longest_wait > OVERLOAD.hopeless_wait;
        let are_many = self.backpressure.backlog_calls.used() >= TUNING.backlog.calls_near_deadline;
        let last_reply = *self.backpressure.last_reply.lock();
        let is_paused = last_reply.is_none_or(|at| now - at >= TUNING.links.silence_timeout);
        self.backpressure.has_long_paused.store(is_hopeless && is_paused, Relaxed);
        if !is_hopeless || !are_many || is_paused {
            return;
        }
        for late in self.pending.values().filter(|it| now - it.entered > OVERLOAD.hopeless_wait) {
            if let Some((_, Flows { entity, function, .. })) = late.submission.calls.flows().next()
            {
                let flow = if late.flow == entity { entity } else { function };
                self.rates.close(flow, now);
            }
        }
    }

    /// Updates the trend, and sheds the throttled flows' calls that have waited too long for the log.
    pub(super) fn control_overload(&mut self, now: Instant) {
        let renewed = TUNING.replies.sweep_interval.div_duration_f64(2 * OVERLOAD.rate_window);
        self.queue.credit += (IDLE_CREDIT - self.queue.credit) * renewed;
        let late = |queue: &FlowQueue| {
            let pending = queue.sizes.keys().map(|number| (*number, &self.pending[number]));
            let late = pending.take_while(|(_, it)| now - it.entered > OVERLOAD.queue_wait);
            Vec::from_iter(late.map(|(number, it)| (number, it.flow)))
        };
        // If the log is the bottleneck, no reader has a call to shed, so none names a flow.
        if self.detector.sample(self.backpressure.backlog_fraction(), self.longest_wait, now)
            && let Some(flow) = self.queue.longest()
            && !late(&self.queue.flows[&flow]).is_empty()
        {
            self.rates.throttle(flow, false, now);
        }
        let throttled = self.queue.flows.iter().filter(|(flow, _)| self.rates.has(**flow));
        for (number, flow) in Vec::from_iter(throttled.flat_map(|(_, queue)| late(queue))) {
            self.queue.remove(number, flow);
            self.queue.late.push_back(number);
        }

        let max = (SHED_RATE * TUNING.replies.sweep_interval.as_secs_f64()) as usize;
        let mut replies = Vec::new();
        while replies.len() < max
            && let Some(number) = self.queue.late.pop_front()
        {
            let Some(pending) = self.pending.get_mut(&number) else { continue };
            replies.extend(pending.submission.calls.flows().filter_map(|(index, flows)| {
                let answer = Answer::Overloaded(self.rates.throttled(flows)?);
                Some(Reply { ticket: number * TICKETS_EACH + index as u64, answer })
            }));
            // These answers are for the copy that was due. An earlier one may still run.
            pending.copies += u32::from(pending.copies > 0);
            // Any calls of other flows go on.
            self.queue.remove(number, std::mem::take(&mut pending.flow));
            self.queue.push(number, pending);
        }
        self.pass_on(replies.into_iter(), now);
    }
}

//! Refuses calls at the gateway that workers would only shed.
//!
//! A worker that sheds a call names the call's flow: see
//! [`overload`](epochwright_cluster::overload). From then on this gateway passes slightly more
//! calls of that flow than have recently run, as in the client-side throttling of Google's SRE book
//! (Beyer et al., 2016). The surplus discovers any new capacity, and shows the workers that the
//! overload continues. Gateways need not coordinate, because each follows its own replies.
//!
//! A batch's calls of one flow pass or are refused together, as far as the rate allows. One line can then refuse
//! a whole batch, where a line for each call would take more of the network than the calls that run.
//!
//! Each token has flows of its own, so no token is throttled for the calls of another.
//!
//! The functions that have [grown with](crate::mix) a throttled one are throttled too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, Guard};
use epochwright_cluster::overload::{Flow, Flows, Tuning};
use epochwright_engine::Answer;

use crate::mix::Mix;

/// Beyond its surplus, a flow may pass this many calls a second, or kilobytes if its calls are larger.
/// Those cost a worker nothing to shed.
const MIN_RATE: f64 = 1000.0;

const TUNING: Tuning = Tuning::DEFAULT;

/// The rate limiters, which the connection threads consult for each call.
pub(crate) struct Throttle {
    origin: Instant,
    limiters: ArcSwap<BTreeMap<Flow, Arc<RateLimiter>>>,
    refusals: AtomicU32,
}

/// Spaces out one flow's calls. The times are in nanoseconds, and `next` counts from the
/// throttle's origin.
#[derive(Default)]
struct RateLimiter {
    interval: AtomicU64,
    next: AtomicU64,
    refusals: AtomicU32,
}

impl Throttle {
    pub(crate) fn new(origin: Instant) -> Self {
        Self { origin, limiters: ArcSwap::default(), refusals: AtomicU32::new(0) }
    }

    pub(crate) fn gate(&self) -> Gate<'_> {
        let (limiters, turns) = (self.limiters.load(), BTreeMap::new());
        Gate { throttle: self, limiters, turns, has_retries: false }
    }

    fn nanos(&self, time: Instant) -> u64 {
        (time - self.origin).as_nanos() as u64
    }

    pub(crate) fn refused(&self, calls: usize) {
        self.refusals.fetch_add(calls as u32, Relaxed);
    }

    pub(crate) fn take_refusals(&self) -> u32 {
        self.refusals.swap(0, Relaxed)
    }

    pub(crate) fn flows(&self) -> usize {
        self.limiters.load().len()
    }
}

/// One request's use of the throttle. A refusal writes nothing that threads share.
pub(crate) struct Gate<'a> {
    throttle: &'a Throttle,
    limiters: Guard<Arc<BTreeMap<Flow, Arc<RateLimiter>>>>,
    turns: BTreeMap<Flow, Turn>,
    /// The calls were sent before. A retry is no new demand, so its refusal is not counted.
    pub(crate) has_retries: bool,
}

/// What a gate has done with one flow's calls so far.
#[derive(Clone, Copy)]
enum Turn {
    Unasked,
    Passes,
    /// With the refusals that the limiter has not been told of.
    Refuses(u32),
}

impl Gate<'_> {
    #[inline]
    pub(crate) fn allows(&mut self, flows: Flows, now: Instant) -> bool {
        let limiter = self.limiters.get_key_value(&flows.entity);
        let Some((flow, limiter)) =
            limiter.or_else(|| self.limiters.get_key_value(&flows.function))
        else {
            return true;
        };
        let (now, turn) = (self.throttle.nanos(now), self.turns.entry(*flow));
        let (turn, refusal) = (turn.or_insert(Turn::Unasked), u32::from(!self.has_retries));
        *turn = match *turn {
            Turn::Unasked if limiter.take(now, Duration::ZERO) => Turn::Passes,
            // Later requests pay that back, and an epoch's work more hardly lengthens the queue.
            Turn::Passes if limiter.take(now, TUNING.min_work) => Turn::Passes,
            Turn::Refuses(calls) => Turn::Refuses(calls + refusal),
            Turn::Unasked | Turn::Passes => Turn::Refuses(refusal),
        };
        matches!(turn, Turn::Passes)
    }

    /// Catches up with the throttle, after other tasks have run.
    pub(crate) fn resume(&mut self) {
        self.report_refusals();
        self.limiters = self.throttle.limiters.load();
    }

    fn report_refusals(&mut self) {
        for (flow, turn) in &mut self.turns {
            if let Turn::Refuses(calls @ 1..) = turn {
                self.limiters[flow].refusals.fetch_add(std::mem::take(calls), Relaxed);
            }
        }
    }
}

impl Drop for Gate<'_> {
    fn drop(&mut self) {
        self.report_refusals();
    }
}

impl RateLimiter {
    /// Takes the next call's place, if that is at most `ahead` of `now`.
    fn take(&self, now: u64, ahead: Duration) -> bool {
        let earliest = now.saturating_sub(TUNING.rate_window.as_nanos() as u64);
        let latest = now + ahead.as_nanos() as u64;
        let advance =
            |next: u64| (next <= latest).then(|| next.max(earliest) + self.interval.load(Relaxed));
        self.next.fetch_update(Relaxed, Relaxed, advance).is_ok()
    }
}

/// The rate at which each throttled flow's calls run, measured from their replies.
pub(crate) struct Rates {
    flows: BTreeMap<Flow, Rate>,
    pub(crate) mix: Mix,
}

struct Rate {
    /// The calls a second that may pass, and when the next may.
    limit: f64,
    opens: Option<Instant>,
    /// The number of calls that ran, and the seconds in which they ran. Both decay over time.
    calls: f64,
    seconds: f64,
    /// The mean size of those calls.
    bytes: f64,
    updated: Instant,
    has_replies: bool,
    last_shed: Instant,
}

impl Rates {
    pub(crate) fn new(now: Instant) -> Self {
        Self { flows: BTreeMap::new(), mix: Mix::new(now) }
    }

    pub(crate) fn count(&mut self, flows: Flows, bytes: usize, answer: &Answer, now: Instant) {
        if let Answer::Overloaded(flow) = answer {
            self.throttle(*flow, true, now);
        } else if !matches!(
            answer,
            Answer::Shed | Answer::TopicBlocked | Answer::TimeStandsStill | Answer::IndexBuilding
        ) && let Some(rate) =
            self.throttled(flows).and_then(|flow| self.flows.get_mut(&flow))
        {
            (rate.has_replies, rate.calls) = (true, rate.calls + 1.0);
            rate.bytes += (bytes as f64 - rate.bytes) / rate.calls.max(1.0);
        }
    }

    /// Starts or prolongs a flow's throttling. It passes every call until there are replies to
    /// measure its rate by.
    pub(crate) fn throttle(&mut self, flow: Flow, has_replies: bool, now: Instant) {
        self.flows
            .entry(flow)
            .or_insert_with(|| Rate { has_replies, ..Rate::new(now) })
            .last_shed = now;
    }

    /// Throttles a flow, and passes none of its calls for a moment.
    pub(crate) fn close(&mut self, flow: Flow, now: Instant) {
        self.throttle(flow, false, now);
        self.flows.entry(flow).and_modify(|rate| rate.opens = Some(now + TUNING.queue_wait));
    }

    /// The throttled flow that a call belongs to, if any.
    pub(crate) fn throttled(&self, flows: Flows) -> Option<Flow> {
        [flows.entity, flows.function].into_iter().find(|flow| self.has(*flow))
    }

    pub(crate) fn has(&self, flow: Flow) -> bool {
        self.flows.contains_key(&flow)
    }

    pub(crate) fn adjust(&mut self, throttle: &Throttle, now: Instant) {
        self.flows.retain(|_, rate| now - rate.last_shed < TUNING.hold);
        // No replies mean that the cluster is paused, which says nothing about the rate.
        self.flows.values_mut().filter(|rate| rate.has_replies).for_each(|rate| rate.adjust(now));
        let followers = self.followers();
        let old = throttle.limiters.load();
        for (flow, limiter) in old.iter() {
            let calls = limiter.refusals.swap(0, Relaxed);
            self.mix.refused(*flow, calls);
            // Workers take many refusals for a flood, and then keep epochs small.
            throttle.refused(if followers.is_empty() { calls as usize } else { 0 });
        }
        self.mix.advance(self.flows.is_empty(), now);

        let mut limits = BTreeMap::from_iter(self.flows.iter().map(|(flow, it)| (*flow, it.limit)));
        for (flow, limit) in followers {
            limits.entry(flow).and_modify(|own| *own = own.min(limit)).or_insert(limit);
        }
        let limiters = BTreeMap::from_iter(limits.into_iter().map(|(flow, limit)| {
            // A new limiter starts without any saved-up allowance.
            let new = || RateLimiter { next: throttle.nanos(now).into(), ..RateLimiter::default() };
            let limiter = old.get(&flow).cloned().unwrap_or_else(|| Arc::new(new()));
            limiter.interval.store((1e9 / limit) as u64, Relaxed);
            if let Some(opens) = self.flows.get(&flow).and_then(|rate| rate.opens) {
                limiter.next.fetch_max(throttle.nanos(opens), Relaxed);
            }
            (flow, limiter)
        }));
        if !limiters.keys().eq(old.keys()) {
            throttle.limiters.store(Arc::new(limiters));
        }
    }

    /// Those of the function that may pass the smallest part of its calls.
    fn followers(&self) -> Vec<(Flow, f64)> {
        let part = |(flow, rate): (&Flow, &Rate)| {
            Some((rate.limit / self.mix.grown_rate(*flow)?, *flow, rate.calls / rate.seconds))
        };
        let parts = self.flows.iter().filter_map(part).filter(|it| it.0.is_finite());
        let leader = parts.min_by(|a, b| a.0.total_cmp(&b.0));
        leader.map_or_else(Vec::new, |(_, flow, served)| self.mix.followers(flow, served))
    }
}

impl Rate {
    fn new(now: Instant) -> Self {
        // The first replies cover a whole epoch.
        let seconds = TUNING.min_work.as_secs_f64();
        Self {
            limit: f64::INFINITY,
            opens: None,
            calls: 0.0,
            seconds,
            bytes: 0.0,
            updated: now,
            has_replies: false,
            last_shed: now,
        }
    }

    fn adjust(&mut self, now: Instant) {
        let Tuning { rate_window, surplus, .. } = TUNING;
        let passed = (now - std::mem::replace(&mut self.updated, now)).min(rate_window);
        self.seconds += passed.as_secs_f64();
        let surplus = if now - self.last_shed < rate_window { surplus.0 } else { surplus.1 };
        let min_rate = MIN_RATE / (self.bytes / 1024.0).max(1.0);
        self.limit = self.calls / self.seconds * surplus + min_rate;
        let kept = (rate_window.as_secs_f64() / self.seconds).min(1.0);
        (self.calls, self.seconds, self.has_replies) =
            (self.calls * kept, self.seconds * kept, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many calls pass of each batch, if one comes each millisecond for a second.
    fn passed(batch_calls: usize, calls_a_second: u64) -> Vec<usize> {
        let (start, flows) = (Instant::now(), Flows::of("seat", "a", "purchase"));
        let interval = (1_000_000_000 / calls_a_second).into();
        let limiter = Arc::new(RateLimiter { interval, ..RateLimiter::default() });
        let throttle = Throttle::new(start);
        throttle.limiters.store(Arc::new([(flows.function, limiter)].into()));
        let batch = |millisecond| {
            let (mut gate, now) = (throttle.gate(), start + Duration::from_millis(millisecond));
            let allows = |_: &usize| {
                gate.resume();
                gate.allows(flows, now)
            };
            (0..batch_calls).filter(allows).count()
        };
        (0..1000).map(batch).collect()
    }

    #[test]
    fn batches_pass_or_are_refused_whole_at_the_same_rate() {
        let passed = passed(1000, 250_000);
        assert!(passed.iter().all(|calls| [0, 1000].contains(calls)), "{passed:?}");
        assert_eq!(passed.iter().sum::<usize>(), 250_000);
    }

    #[test]
    fn a_batch_borrows_no_more_than_an_epochs_work() {
        let passed = passed(1000, 1000);
        assert_eq!(passed.iter().max(), Some(&17));
        assert!((1000..=1017).contains(&passed.iter().sum::<usize>()), "{passed:?}");
    }
}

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
//! Each token and each priority has flows of its own, so none is throttled for the calls of another.
//!
//! The calls that pass are those at the front of their flow's [line](crate::waiting_room). They are not
//! here but come back now and then, so the front has as many as it takes to use the rate. An allowance
//! that the front leaves unused goes to the calls close behind it.
//!
//! The functions that have [grown with](crate::mix) a throttled one are throttled too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, Guard};
use epochwright_cluster::overload::{Flow, Flows, LARGE_CALL_BYTES, Priority, Tuning};
use epochwright_engine::{Answer, FunctionId};

use crate::in_flight::large_part;
use crate::mix::Mix;
use crate::refusals::{Refusals, Refused};
use crate::waiting_room::{Place, SAMPLE, WaitingRoom};

/// Beyond its surplus, a flow may pass this many calls a second, or kilobytes if its calls are larger.
/// Those cost a worker nothing to shed.
const MIN_RATE: f64 = 1000.0;

/// The least and the most seconds of a flow's rate that the front of its line holds. It needs more the less
/// often calls come back, and where they also try other gateways.
const FRONT_SECONDS: (f64, f64) = (0.25, 16.0);
/// It is adjusted until its calls come back at this many times the rate, so that little of that goes unused.
const FRONT_ATTEMPTS: f64 = 1.25;
/// What the front leaves unused goes to calls within this many times its length.
const NEAR_FRONT: usize = 3;
/// How often fronts are reviewed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(40);

const TUNING: Tuning = Tuning::DEFAULT;

/// The rate limiters, which the connection threads consult for each call.
pub(crate) struct Throttle {
    origin: Instant,
    limiters: ArcSwap<BTreeMap<Flow, Arc<RateLimiter>>>,
    /// For the workers: the refusals of first attempts.
    demand: AtomicU32,
    room: WaitingRoom,
    pub(crate) refusals: Refusals,
}

/// Spaces out one flow's calls. The times are in nanoseconds, and count from the throttle's origin.
struct RateLimiter {
    interval: AtomicU64,
    next: AtomicU64,
    /// The last place in the front of the line, and the last that is near it.
    front: [AtomicU64; 2],
    /// The attempts of the calls there, since the last review.
    front_attempts: AtomicU32,
    demand: AtomicU32,
}

impl Throttle {
    pub(crate) fn new(origin: Instant) -> Self {
        let (limiters, demand) = Default::default();
        Self { origin, limiters, demand, room: WaitingRoom::new(), refusals: Refusals::new(origin) }
    }

    pub(crate) fn gate(&self) -> Gate<'_> {
        let (limiters, (turns, refused)) = (self.limiters.load(), Default::default());
        Gate { throttle: self, limiters, turns, refused, has_retries: false }
    }

    fn nanos(&self, time: Instant) -> u64 {
        (time - self.origin).as_nanos() as u64
    }

    /// Gives a call that passed and was shed its place again. If it had none, that is when it `arrived`.
    pub(crate) fn keep_place(&self, id: &str, flows: Flows, had: Option<Place>, arrived: Instant) {
        let (waiter, arrived) = (self.room.waiter(id, flows), self.nanos(arrived));
        self.room.keep(waiter, had.unwrap_or(arrived), had.and(Some(arrived)));
    }

    pub(crate) fn add_demand(&self, calls: usize) {
        self.demand.fetch_add(calls as u32, Relaxed);
    }

    pub(crate) fn take_demand(&self) -> u32 {
        self.demand.swap(0, Relaxed)
    }

    pub(crate) fn flows(&self) -> usize {
        self.limiters.load().len()
    }
}

/// One request's use of the throttle.
pub(crate) struct Gate<'a> {
    throttle: &'a Throttle,
    limiters: Guard<Arc<BTreeMap<Flow, Arc<RateLimiter>>>>,
    /// By flow, and by whether the calls are at the front of its line and near it. Each comes with
    /// the attempts that the limiter has not been told of.
    turns: BTreeMap<(Flow, bool, bool), (Turn, u32)>,
    /// The refusals that have not been counted yet, with their calls' longest wait.
    refused: BTreeMap<Refused, (usize, u64)>,
    /// The calls were sent before, perhaps to another gateway. A retry is no new demand.
    pub(crate) has_retries: bool,
}

/// What a gate has done with one flow's calls so far.
#[derive(Clone, Copy)]
enum Turn {
    Unasked,
    Passes,
    /// With the demand that the limiter has not been told of.
    Refuses(u32),
}

/// A call that has passed, with the place that it has given up.
pub(crate) struct Passed(pub(crate) Option<Place>);

impl Gate<'_> {
    /// `None` if the call is refused.
    #[inline]
    pub(crate) fn pass(
        &mut self,
        (id, function): (&str, FunctionId),
        flows: Flows,
        now: Instant,
    ) -> Option<Passed> {
        let Some((flow, limiter)) = limiter_of(&self.limiters, flows) else {
            return Some(Passed(None));
        };
        let (room, now) = (&self.throttle.room, self.throttle.nanos(now));
        let waiter = room.waiter(id, flows);
        let had = room.take(waiter);
        let place = had.unwrap_or(now);
        let [is_front, is_near] = limiter.front.each_ref().map(|last| place <= last.load(Relaxed));
        let unused = if is_front { 0 } else { TUNING.rate_window.as_nanos() as u64 * 3 / 4 };
        let latest = now.saturating_sub(unused);
        let (turn, attempts) =
            self.turns.entry((*flow, is_front, is_near)).or_insert((Turn::Unasked, 0));
        *attempts += 1;
        let demand = u32::from(!self.has_retries && had.is_none());
        *turn = match *turn {
            Turn::Unasked if is_near && limiter.take(now, latest) => Turn::Passes,
            // Later requests pay that back, and an epoch's work more hardly lengthens the queue.
            Turn::Passes if limiter.take(now, latest + TUNING.min_work.as_nanos() as u64) => {
                Turn::Passes
            }
            Turn::Refuses(calls) => Turn::Refuses(calls + demand),
            Turn::Unasked | Turn::Passes => Turn::Refuses(demand),
        };
        if matches!(turn, Turn::Passes) {
            return Some(Passed(had));
        }
        room.keep(waiter, place, had.and(Some(now)));
        let whose =
            Refused { function: Some(function), client: flows.client, priority: flows.priority() };
        let (attempts, waited) = self.refused.entry(whose).or_default();
        (*attempts, *waited) = (*attempts + 1, now.saturating_sub(place).max(*waited));
        None
    }

    /// Catches up with the throttle, after other tasks have run.
    pub(crate) fn resume(&mut self) {
        self.report_refusals();
        self.limiters = self.throttle.limiters.load();
    }

    fn report_refusals(&mut self) {
        for ((flow, is_front, _), (turn, attempts)) in &mut self.turns {
            if *is_front && *attempts > 0 {
                self.limiters[flow].front_attempts.fetch_add(std::mem::take(attempts), Relaxed);
            }
            if let Turn::Refuses(calls @ 1..) = turn {
                self.limiters[flow].demand.fetch_add(std::mem::take(calls), Relaxed);
            }
        }
        while let Some((whose, (attempts, waited))) = self.refused.pop_first() {
            self.throttle.refusals.count(whose, attempts, Duration::from_nanos(waited));
        }
    }
}

impl Drop for Gate<'_> {
    fn drop(&mut self) {
        self.report_refusals();
    }
}

/// A call whose entity and function are both throttled is limited by its entity.
#[inline]
fn limiter_of<T>(limiters: &BTreeMap<Flow, T>, flows: Flows) -> Option<(&Flow, &T)> {
    limiters.get_key_value(&flows.entity).or_else(|| limiters.get_key_value(&flows.function))
}

impl RateLimiter {
    /// It starts without any saved-up allowance.
    fn new(now: u64) -> Self {
        Self {
            interval: 0.into(),
            next: now.into(),
            front: [u64::MAX; 2].map(AtomicU64::new),
            front_attempts: 0.into(),
            demand: 0.into(),
        }
    }

    /// Takes the next call's time, unless that is after `latest`.
    fn take(&self, now: u64, latest: u64) -> bool {
        let earliest = now.saturating_sub(TUNING.rate_window.as_nanos() as u64);
        let advance =
            |next: u64| (next <= latest).then(|| next.max(earliest) + self.interval.load(Relaxed));
        self.next.fetch_update(Relaxed, Relaxed, advance).is_ok()
    }
}

/// How long the front of each flow's line is.
pub(crate) struct Fronts {
    /// In seconds of the flow's rate.
    seconds: BTreeMap<Flow, f64>,
    reviewed: Instant,
    /// About how many calls are in all lines, without background calls.
    pub(crate) in_line: usize,
}

impl Fronts {
    fn review(&mut self, throttle: &Throttle, now: Instant) {
        let (limiters, time) = (throttle.limiters.load(), throttle.nanos(now));
        if now - self.reviewed < REVIEW_INTERVAL && self.seconds.keys().eq(limiters.keys()) {
            return;
        }
        let passed = (now - self.reviewed).min(TUNING.rate_window).as_secs_f64();
        (self.reviewed, self.in_line) = (now, 0);
        self.seconds.retain(|flow, _| limiters.contains_key(flow));
        // For each flow: how many more of the sample fit in its front and near that, each with the last place there.
        let mut fronts = BTreeMap::from_iter(limiters.iter().map(|(flow, limiter)| {
            let rate = 1e9 / limiter.interval.load(Relaxed).max(1) as f64;
            let attempts = f64::from(limiter.front_attempts.swap(0, Relaxed));
            // A front that has the whole line can get no more attempts.
            let most = if limiter.front[0].load(Relaxed) == u64::MAX { 0.0 } else { 1.0 };
            let lacking = (FRONT_ATTEMPTS * passed - attempts / rate).clamp(-1.0, most);
            let seconds = self.seconds.entry(*flow).or_insert(1.0);
            *seconds = (*seconds * (2.0 * lacking).exp()).clamp(FRONT_SECONDS.0, FRONT_SECONDS.1);
            let sampled = (*seconds * rate) as usize / SAMPLE + 1;
            (*flow, [(sampled, u64::MAX), (sampled.saturating_mul(NEAR_FRONT), u64::MAX)])
        }));
        throttle.room.review(time, |flows, place| {
            self.in_line += SAMPLE * usize::from(flows.priority() != Priority::Background);
            let flow = limiter_of(&fronts, flows).map(|(flow, _)| *flow);
            let parts = flow.and_then(|flow| fronts.get_mut(&flow)).into_iter().flatten();
            for (left, last) in parts.filter(|(left, _)| *left > 0) {
                *left -= 1;
                *last = if *left == 0 { place } else { u64::MAX };
            }
        });
        for (limiter, parts) in limiters.values().zip(fronts.into_values()) {
            limiter
                .front
                .iter()
                .zip(parts)
                .for_each(|(front, (_, last))| front.store(last, Relaxed));
        }
    }
}

/// The rate at which each throttled flow's calls run, measured from their replies.
pub(crate) struct Rates {
    flows: BTreeMap<Flow, Rate>,
    pub(crate) mix: Mix,
    pub(crate) fronts: Fronts,
}

struct Rate {
    /// The calls a second that may pass, and when the next may.
    limit: f64,
    opens: Option<Instant>,
    /// The number of calls that ran, and the seconds in which they ran. Both decay over time.
    calls: f64,
    seconds: f64,
    /// The same for the calls that needed something else than the workers' time, which most calls do not: they waited
    /// for the store, were shed for want of something, or moved a large value.
    apart: f64,
    /// The mean size of the calls that ran.
    bytes: f64,
    updated: Instant,
    has_replies: bool,
    last_shed: Instant,
}

impl Rates {
    pub(crate) fn new(now: Instant) -> Self {
        let fronts = Fronts { seconds: BTreeMap::new(), reviewed: now, in_line: 0 };
        Self { flows: BTreeMap::new(), mix: Mix::new(now), fronts }
    }

    pub(crate) fn count(&mut self, flows: Flows, bytes: usize, answer: &Answer, now: Instant) {
        if let Answer::Overloaded(flow) = answer {
            self.throttle(*flow, true, now);
        } else if let Some(rate) = self.throttled(flows).and_then(|flow| self.flows.get_mut(&flow))
        {
            if matches!(
                answer,
                Answer::Ready
                    | Answer::Shed
                    | Answer::TopicBlocked
                    | Answer::TimeStandsStill
                    | Answer::IndexBuilding
            ) {
                return rate.apart += 1.0;
            }
            let is_large = bytes + large_part(*answer).map_or(0, <[u8]>::len) > LARGE_CALL_BYTES;
            rate.apart += f64::from(is_large);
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
        let old = throttle.limiters.load();
        // Otherwise all who are in line would pass at once, in any order.
        let has_long_line =
            |flow: &Flow| old.get(flow).is_some_and(|it| it.front[1].load(Relaxed) < u64::MAX);
        self.flows.retain(|flow, rate| now - rate.last_shed < TUNING.hold || has_long_line(flow));
        // No replies mean that the cluster is paused, which says nothing about the rate.
        self.flows.values_mut().filter(|rate| rate.has_replies).for_each(|rate| rate.adjust(now));
        let followers = self.followers();
        for (flow, limiter) in old.iter() {
            let calls = limiter.demand.swap(0, Relaxed);
            self.mix.refused(*flow, calls);
            // Workers take many refusals for a flood, and then keep epochs small.
            throttle.add_demand(if followers.is_empty() { calls as usize } else { 0 });
        }
        self.mix.advance(self.flows.is_empty(), now);

        let mut limits = BTreeMap::from_iter(self.flows.iter().map(|(flow, it)| (*flow, it.limit)));
        for (flow, limit) in followers {
            limits.entry(flow).and_modify(|own| *own = own.min(limit)).or_insert(limit);
        }
        let limiters = BTreeMap::from_iter(limits.into_iter().map(|(flow, limit)| {
            let new = || Arc::new(RateLimiter::new(throttle.nanos(now)));
            let limiter = old.get(&flow).cloned().unwrap_or_else(new);
            limiter.interval.store((1e9 / limit) as u64, Relaxed);
            if let Some(opens) = self.flows.get(&flow).and_then(|rate| rate.opens) {
                limiter.next.fetch_max(throttle.nanos(opens), Relaxed);
            }
            (flow, limiter)
        }));
        if !limiters.keys().eq(old.keys()) {
            throttle.limiters.store(Arc::new(limiters));
        }
        self.fronts.review(throttle, now);
    }

    /// Those of the function that may pass the smallest part of its calls. One that is bound by the store or the
    /// network has none: its rate says nothing about the workers', and refusing others would not raise it.
    fn followers(&self) -> Vec<(Flow, f64)> {
        let part = |(flow, rate): (&Flow, &Rate)| {
            Some((rate.limit / self.mix.grown_rate(*flow)?, *flow, rate.calls / rate.seconds))
        };
        let parts =
            self.flows.iter().filter(|(_, rate)| 2.0 * rate.apart < rate.calls).filter_map(part);
        let parts = parts.filter(|it| it.0.is_finite());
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
            apart: 0.0,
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
        self.apart *= kept;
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
        let limiter = Arc::new(RateLimiter { interval, ..RateLimiter::new(0) });
        let throttle = Throttle::new(start);
        throttle.limiters.store(Arc::new([(flows.function, limiter)].into()));
        let batch = |millisecond| {
            let (mut gate, now) = (throttle.gate(), start + Duration::from_millis(millisecond));
            let allows = |_: &usize| {
                gate.resume();
                gate.pass(("id", FunctionId(0)), flows, now).is_some()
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

    /// Whether purchases are throttled once they have grown with other calls of this size, which are throttled and get these answers.
    fn are_purchases_throttled(bytes: usize, answers: &[Answer]) -> bool {
        let (reads, purchases) =
            (Flows::of("wallet", "a", "profile"), Flows::of("seat", "a", "buy"));
        let start = Instant::now();
        let (throttle, mut rates) = (Throttle::new(start), Rates::new(start));
        for tick in 1..1200 {
            let (now, is_peak) = (start + Duration::from_millis(10 * tick), tick > 1000);
            for _ in 0..if is_peak { 5 } else { 1 } {
                rates.mix.accepted(reads.function);
                (0..100).for_each(|_| rates.mix.accepted(purchases.function));
            }
            if is_peak {
                rates.count(reads, 100, &Answer::Overloaded(reads.function), now);
                answers.iter().for_each(|answer| rates.count(reads, bytes, answer, now));
            }
            rates.adjust(&throttle, now);
        }
        throttle.limiters.load().contains_key(&purchases.function)
    }

    #[test]
    fn a_function_that_needs_the_store_or_moves_large_values_holds_back_no_other() {
        let position = epochwright_engine::Position { epoch: 1, rank: 0 };
        let [small, large] =
            [&b"0"[..], &[b'0'; 33_000]].map(|result| Answer::Committed { position, result });
        assert!(are_purchases_throttled(100, &[small]));
        assert!(!are_purchases_throttled(100, &[Answer::Shed]));
        assert!(!are_purchases_throttled(100, &[Answer::Ready, small]));
        assert!(!are_purchases_throttled(100, &[large]));
        assert!(!are_purchases_throttled(33_000, &[small]));
    }

    #[test]
    fn a_batch_borrows_no_more_than_an_epochs_work() {
        let passed = passed(1000, 1000);
        assert_eq!(passed.iter().max(), Some(&17));
        assert!((1000..=1017).contains(&passed.iter().sum::<usize>()), "{passed:?}");
    }
}

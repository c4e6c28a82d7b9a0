//! A worker's half of failure detection: it gathers evidence, and judges nothing.
//!
//! The owner calls [`Liveness::tick`], which says when to ping each of [`Liveness::watched`] and when
//! to send every coordinator a heartbeat. Both are rare until a step stalls. A silent worker stalls
//! the steps of all the others, so all of its probers then ask at once. The owner also probes the log
//! and the store, and reports what comes back. All times are from one monotonic clock.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::awake::AwakeClock;
use crate::tuning::{Probes, TUNING};
use crate::watchlist::to_watch;
use crate::{Condition, Heartbeat, Load, Member, ProbeReport, View, Vitals};

/// Something besides its peers that a worker cannot do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    Log,
    Store,
}

impl Service {
    pub const fn probes(self) -> Probes {
        match self {
            Self::Log => TUNING.log_probes,
            Self::Store => TUNING.store_probes,
        }
    }
}

/// Rises whenever a recovery gets further. Clones share it, so that it reaches the heartbeats from
/// any thread, also in the middle of a long piece of work.
#[derive(Clone, Debug, Default)]
pub struct ProgressCounter(Arc<AtomicU64>);

impl ProgressCounter {
    pub fn advance(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    pub fn read(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// A stretch in which a thread had work to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    pub cpu: Duration,
    pub wall: Duration,
}

/// What to do now.
#[derive(Clone, Debug)]
pub struct Tick {
    /// Ping each watched peer that has no ping on its way.
    pub ping: bool,
    pub heartbeat: bool,
    /// The peers, by incarnation, that have just stopped answering. The worker wants to know.
    pub fallen_silent: Vec<u64>,
    /// Until the next tick.
    pub sleep: Duration,
}

#[derive(Debug)]
struct Watch {
    member: Member,
    unanswered_since: Option<Duration>,
    refused: bool,
    is_silent: bool,
    round_trips: RoundTrips,
}

impl Watch {
    fn silence(&self, now: Duration) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }
}

#[derive(Debug)]
pub struct Liveness {
    me: Member,
    clock: AwakeClock,
    beat: u64,
    load: Load,
    progress: ProgressCounter,
    /// The worker's epoch and step, and since when.
    step: ((u64, u32), Duration),
    pinged: Duration,
    next_round: Duration,
    watches: BTreeMap<u64, Watch>,
    reached: BTreeMap<Service, Duration>,
    work: Ratio,
    sprints: Ratio,
    late_timers: Ratio,
    coordinators: RoundTrips,
}

impl Liveness {
    pub fn new(me: Member) -> Self {
        let (clock, beat, load, progress, step, pinged, next_round) = Default::default();
        let (watches, reached, work, sprints, late_timers, coordinators) = Default::default();
        Self {
            me,
            clock,
            beat,
            load,
            progress,
            step,
            pinged,
            next_round,
            watches,
            reached,
            work,
            sprints,
            late_timers,
            coordinators,
        }
    }

    /// A spare goes on watching a member that it cannot reach, since that may be why it is a spare.
    pub fn set_view(&mut self, now: Duration, view: &View) {
        let now = self.clock.read(now);
        let (peers, is_spare) = (to_watch(view, &self.me), view.index_of(&self.me).is_none());
        self.watches.retain(|_, watch| {
            let is_lost = is_spare && watch.silence(now) >= TUNING.broken_link / 2;
            (is_lost && view.members.contains(&watch.member)) || peers.contains(&&watch.member)
        });
        for member in peers.into_iter().cloned() {
            let (unanswered_since, refused, is_silent, round_trips) = Default::default();
            let watch = Watch { member, unanswered_since, refused, is_silent, round_trips };
            self.watches.entry(watch.member.incarnation).or_insert(watch);
        }
        self.next_round = now;
    }

    pub fn set_load(&mut self, load: Load) {
        self.load = load;
    }

    /// The counter that its heartbeats report.
    pub fn progress(&self) -> ProgressCounter {
        self.progress.clone()
    }

    pub fn watched(&self) -> impl Iterator<Item = &Member> {
        self.watches.values().map(|watch| &watch.member)
    }

    /// It may also be called early.
    pub fn tick(&mut self, now: Duration, condition: Condition) -> Tick {
        let now = self.clock.read(now);
        if self.step.0 != (condition.epoch, condition.step) {
            self.step = ((condition.epoch, condition.step), now);
        }
        let in_step = (condition.step > 0).then_some(now - self.step.1);
        let unanswered = self.watches.values().filter_map(|it| Some(now - it.unanswered_since?));
        // After a longer wait than this, no decision depends on haste.
        let wait = unanswered.chain(in_step).filter(|wait| *wait < TUNING.silent.max).max();

        let is_round = now >= self.next_round;
        if is_round {
            // At a fixed interval, pings could fall in step with the time slices of a throttled peer.
            let percent =
                60 + xxh3_64_with_seed(&self.beat.to_le_bytes(), self.me.incarnation) % 80;
            self.next_round = now + TUNING.interval * percent as u32 / 100;
        }
        let ping = is_round || (wait >= Some(TUNING.tick) && now >= self.pinged + 2 * TUNING.tick);
        if ping {
            self.pinged = now;
            self.watches.values_mut().for_each(|it| _ = it.unanswered_since.get_or_insert(now));
        }
        let fallen_silent = Vec::from_iter(self.watches.iter_mut().filter_map(|(peer, watch)| {
            let is_silent = watch.refused || watch.silence(now) >= TUNING.stall;
            (!std::mem::replace(&mut watch.is_silent, is_silent) && is_silent).then_some(*peer)
        }));
        let is_idle = !ping && wait.is_none() && now - self.step.1 >= TUNING.interval;
        self.clock.sleep = if is_idle { self.next_round - now } else { TUNING.tick };
        Tick {
            ping,
            heartbeat: is_round || wait >= Some(TUNING.stall),
            fallen_silent,
            sleep: self.clock.sleep,
        }
    }

    pub fn peer_answered(&mut self, incarnation: u64, round_trip: Duration) {
        if let Some(watch) = self.watches.get_mut(&incarnation) {
            (watch.unanswered_since, watch.refused) = (None, false);
            watch.round_trips.push(round_trip);
        }
    }

    /// Nothing listens at the peer's address, or another process does. Returns whether that is
    /// news, which is worth a heartbeat at once.
    pub fn peer_refused(&mut self, incarnation: u64) -> bool {
        let watch = self.watches.get_mut(&incarnation);
        watch.is_some_and(|watch| !std::mem::replace(&mut watch.refused, true))
    }

    pub fn coordinator_answered(&mut self, round_trip: Duration) {
        self.coordinators.push(round_trip);
    }

    pub fn service_answered(&mut self, now: Duration, service: Service) {
        self.reached.insert(service, self.clock.read(now));
    }

    /// The engine's work since the last call.
    pub fn worked(&mut self, now: Duration, effort: Effort) {
        self.work.push(self.clock.read(now), effort.wall.as_secs_f32(), effort.cpu.as_secs_f32());
    }

    pub fn sprinted(&mut self, now: Duration, effort: Effort) {
        self.sprints.push(
            self.clock.read(now),
            effort.wall.as_secs_f32(),
            effort.cpu.as_secs_f32(),
        );
    }

    /// A tick came this late. Light work fits into short turns on a CPU, so only this shows the waits.
    pub fn overslept(&mut self, now: Duration, by: Duration) {
        self.late_timers.push(self.clock.read(now), f32::from(by > TUNING.late_timer), 1.0);
    }

    pub fn heartbeat(&mut self, now: Duration, condition: Condition) -> Heartbeat {
        let now = self.clock.read(now);
        self.beat += 1;
        let reaches = |service: Service| {
            self.reached.get(&service).is_some_and(|at| now - *at <= 3 * service.probes().interval)
        };
        // An engine that is idle for nine tenths of the time holds nobody up.
        let slowdown = self.work.over(now, TUNING.window.as_secs_f32() / 10.0);
        let vitals = Vitals {
            reaches_log: reaches(Service::Log),
            reaches_store: reaches(Service::Store),
            progress: self.progress.read(),
            starved: slowdown > Some(TUNING.slowdown)
                || self.late_timers.over(now, 0.0) > Some(0.5),
            sprint_slowdown: self.sprints.over(now, 0.0),
            round_trip: self.coordinators.0.iter().min().copied(),
        };
        let peers = self.watches.values().map(|watch| ProbeReport {
            incarnation: watch.member.incarnation,
            silence: watch.silence(now),
            refused: watch.refused,
            round_trip: watch.round_trips.mean(),
        });
        let (member, load, peers) = (self.me.clone(), self.load.clone(), peers.collect());
        Heartbeat { member, beat: self.beat, condition, vitals, load, peers }
    }
}

/// The last four. So one pause is soon forgotten, and a peer that pauses again and again stays slow.
#[derive(Debug, Default)]
struct RoundTrips(VecDeque<Duration>);

impl RoundTrips {
    fn push(&mut self, round_trip: Duration) {
        self.0.truncate(3);
        self.0.push_front(round_trip);
    }

    fn mean(&self) -> Option<Duration> {
        self.0.iter().sum::<Duration>().checked_div(self.0.len() as u32)
    }
}

/// One sum divided by another, over the last window.
#[derive(Debug, Default)]
struct Ratio(VecDeque<(Duration, f32, f32)>);

impl Ratio {
    fn push(&mut self, now: Duration, above: f32, below: f32) {
        while self.0.pop_front_if(|(at, ..)| now - *at > TUNING.window).is_some() {}
        self.0.push_back((now, above, below));
    }

    /// `None` unless the first sum exceeds `min`.
    fn over(&self, now: Duration, min: f32) -> Option<f32> {
        let recent = self.0.iter().filter(|(at, ..)| now - *at <= TUNING.window);
        let (above, below) = recent.fold((0.0, 0.0), |sum, it| (sum.0 + it.1, sum.1 + it.2));
        (above > min).then(|| above / below)
    }
}

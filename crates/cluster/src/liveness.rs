//! A worker's half of failure detection: it gathers evidence, and judges nothing.
//!
//! The owner pings each of [`Liveness::watched`], probes the log and the store, and reports what
//! comes back. Every [`Heartbeat::INTERVAL`] it takes a heartbeat and sends it to every coordinator.
//! All times are from one monotonic clock.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::awake::AwakeClock;
use crate::coordinator::SUSPICION;
use crate::watchlist::to_watch;
use crate::{Condition, Heartbeat, Load, Member, Testimony, View, Vitals};

/// One pause is forgotten after this long, well before a coordinator would call it slowness.
const RECENT: Duration = Duration::from_millis(1500);
const RECENT_SPRINTS: Duration = Duration::from_secs(3);
/// An engine with less work than this in [`RECENT`] holds nobody up.
const LEAST_WORK: Duration = Duration::from_millis(150);
/// Timers on an idle machine are a millisecond or two late.
const LATE: Duration = Duration::from_millis(3);
/// Below this share of a processor, a worker may be starved.
pub(crate) const LOW_SHARE: f32 = 0.35;

/// Something besides its peers that a worker cannot do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    Log,
    Store,
}

impl Service {
    pub const fn probe_interval(self) -> Duration {
        match self {
            Self::Log => Duration::from_millis(250),
            Self::Store => Duration::from_millis(500),
        }
    }

    /// A later answer than this does not count.
    pub const fn probe_patience(self) -> Duration {
        match self {
            Self::Log => Duration::from_secs(2),
            Self::Store => Duration::from_secs(8),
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

impl Effort {
    fn share(self) -> Option<f32> {
        (!self.wall.is_zero()).then(|| self.cpu.div_duration_f32(self.wall))
    }
}

impl std::ops::Add for Effort {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { cpu: self.cpu + other.cpu, wall: self.wall + other.wall }
    }
}

#[derive(Debug)]
struct Watch {
    member: Member,
    heard: Duration,
    refused: bool,
    round_trips: Samples<Duration>,
}

#[derive(Debug)]
pub struct Liveness {
    me: Member,
    clock: AwakeClock,
    beat: u64,
    load: Load,
    progress: ProgressCounter,
    watches: BTreeMap<u64, Watch>,
    reached: BTreeMap<Service, Duration>,
    work: Samples<Effort>,
    sprints: Samples<Effort>,
    oversleeps: Samples<Duration>,
    coordinator_round_trips: Samples<Duration>,
}

impl Liveness {
    pub fn new(me: Member) -> Self {
        Self {
            me,
            clock: AwakeClock::default(),
            beat: 0,
            load: Load::default(),
            progress: ProgressCounter::default(),
            watches: BTreeMap::new(),
            reached: BTreeMap::new(),
            work: Samples::spanning(RECENT),
            sprints: Samples::spanning(RECENT_SPRINTS),
            oversleeps: Samples::spanning(RECENT),
            coordinator_round_trips: Samples::spanning(RECENT),
        }
    }

    /// A spare goes on watching a member that it cannot reach, since that may be why it is a spare.
    pub fn set_view(&mut self, now: Duration, view: &View) {
        let now = self.clock.read(now);
        let (peers, is_spare) = (to_watch(view, &self.me), view.index_of(&self.me).is_none());
        self.watches.retain(|_, Watch { member, heard, .. }| {
            let is_lost = is_spare && now - *heard >= SUSPICION && view.members.contains(member);
            is_lost || peers.contains(&&*member)
        });
        for peer in peers {
            self.watches.entry(peer.incarnation).or_insert_with(|| Watch {
                member: peer.clone(),
                heard: now,
                refused: false,
                round_trips: Samples::spanning(RECENT),
            });
        }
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

    pub fn peer_answered(&mut self, now: Duration, incarnation: u64, round_trip: Duration) {
        let now = self.clock.read(now);
        if let Some(watch) = self.watches.get_mut(&incarnation) {
            watch.heard = now;
            watch.refused = false;
            watch.round_trips.push(now, round_trip);
        }
    }

    /// Nothing listens at the peer's address, or another process does. Returns whether that is
    /// news, which is worth a heartbeat at once.
    pub fn peer_refused(&mut self, incarnation: u64) -> bool {
        let watch = self.watches.get_mut(&incarnation);
        watch.is_some_and(|watch| !std::mem::replace(&mut watch.refused, true))
    }

    pub fn coordinator_answered(&mut self, now: Duration, round_trip: Duration) {
        self.coordinator_round_trips.push(self.clock.read(now), round_trip);
    }

    pub fn service_answered(&mut self, now: Duration, service: Service) {
        self.reached.insert(service, self.clock.read(now));
    }

    /// The engine's work since the last call.
    pub fn worked(&mut self, now: Duration, effort: Effort) {
        self.work.push(self.clock.read(now), effort);
    }

    pub fn sprinted(&mut self, now: Duration, effort: Effort) {
        self.sprints.push(self.clock.read(now), effort);
    }

    /// A timer of random length fired this late.
    pub fn overslept(&mut self, now: Duration, by: Duration) {
        self.oversleeps.push(self.clock.read(now), by);
    }

    pub fn heartbeat(&mut self, now: Duration, condition: Condition) -> Heartbeat {
        let now = self.clock.read(now);
        self.beat += 1;
        let reaches = |service: Service| {
            self.reached.get(&service).is_some_and(|at| now - *at <= 3 * service.probe_interval())
        };
        let vitals = Vitals {
            reaches_log: reaches(Service::Log),
            reaches_store: reaches(Service::Store),
            progress: self.progress.read(),
            starved: self.is_starved(now),
            sprint_share: self.sprints.total(now).share(),
            round_trip: self.coordinator_round_trips.recent(now).min(),
        };
        let peers = self.watches.values().map(|watch| Testimony {
            incarnation: watch.member.incarnation,
            silence: now - watch.heard,
            refused: watch.refused,
            round_trip: (watch.round_trips.total(now))
                .checked_div(watch.round_trips.recent(now).count() as u32),
        });
        let (member, beat) = (self.me.clone(), self.beat);
        Heartbeat {
            member,
            beat,
            condition,
            vitals,
            load: self.load.clone(),
            peers: peers.collect(),
        }
    }

    /// Light work fits into short turns on a processor, so only the timers show the waits between.
    fn is_starved(&self, now: Duration) -> bool {
        let work = self.work.total(now);
        let late = self.oversleeps.recent(now).filter(|by| *by > LATE).count();
        (work.wall >= LEAST_WORK && work.share().is_some_and(|share| share < LOW_SHARE))
            || 2 * late > self.oversleeps.recent(now).count()
    }
}

/// The measurements of the last `span`.
#[derive(Debug)]
struct Samples<T> {
    span: Duration,
    taken: VecDeque<(Duration, T)>,
}

impl<T: Copy + Default + std::ops::Add<Output = T>> Samples<T> {
    fn spanning(span: Duration) -> Self {
        Self { span, taken: VecDeque::new() }
    }

    fn push(&mut self, now: Duration, sample: T) {
        while self.taken.pop_front_if(|(at, _)| now - *at > self.span).is_some() {}
        self.taken.push_back((now, sample));
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = T> {
        self.taken.iter().filter(move |(at, _)| now - *at <= self.span).map(|(_, sample)| *sample)
    }

    fn total(&self, now: Duration) -> T {
        self.recent(now).fold(T::default(), T::add)
    }
}

//! A worker's half of failure detection: it gathers evidence, and judges nothing.
//!
//! The owner pings each of [`Liveness::watched`], probes the log and the store, and reports what
//! comes back. Every [`Heartbeat::INTERVAL`] it takes a heartbeat and sends it to every coordinator.
//! All times are from one monotonic clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::awake::AwakeClock;
use crate::{Condition, Heartbeat, Member, Routes, Testimony, View, Vitals};

/// One pause is forgotten after this long, well before a coordinator would call it slowness.
const RECENT: Duration = Duration::from_millis(1500);
const RECENT_SPRINTS: Duration = Duration::from_secs(3);
/// An engine with less work than this in [`RECENT`] holds nobody up.
const LEAST_WORK: Duration = Duration::from_millis(150);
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
            Self::Store => Duration::from_secs(1),
        }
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
    watches: BTreeMap<u64, Watch>,
    reached: BTreeMap<Service, Duration>,
    work: Samples<Effort>,
    sprints: Samples<Effort>,
    coordinator_round_trips: Samples<Duration>,
}

impl Liveness {
    pub fn new(me: Member) -> Self {
        Self {
            me,
            clock: AwakeClock::default(),
            beat: 0,
            watches: BTreeMap::new(),
            reached: BTreeMap::new(),
            work: Samples::spanning(RECENT),
            sprints: Samples::spanning(RECENT_SPRINTS),
            coordinator_round_trips: Samples::spanning(RECENT),
        }
    }

    /// A member watches its neighbours. A spare watches every member, because it must show that it
    /// reaches them before it is admitted.
    pub fn set_view(&mut self, now: Duration, view: &View) {
        let now = self.clock.read(now);
        let peers: Vec<&Member> = match view.index_of(&self.me) {
            Some(me) => Routes::new(view.placement.workers, me)
                .neighbours()
                .into_iter()
                .map(|index| &view.members[usize::from(index)])
                .collect(),
            None => view.members.iter().collect(),
        };
        self.watches.retain(|_, watch| peers.contains(&&watch.member));
        for peer in peers {
            self.watches.entry(peer.incarnation).or_insert_with(|| Watch {
                member: peer.clone(),
                heard: now,
                refused: false,
                round_trips: Samples::spanning(RECENT),
            });
        }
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

    pub fn heartbeat(&mut self, now: Duration, condition: Condition) -> Heartbeat {
        let now = self.clock.read(now);
        self.beat += 1;
        let reaches = |service: Service| {
            self.reached.get(&service).is_some_and(|at| now - *at <= 3 * service.probe_interval())
        };
        let work = self.work.total(now);
        let vitals = Vitals {
            reaches_log: reaches(Service::Log),
            reaches_store: reaches(Service::Store),
            starved: work.wall >= LEAST_WORK && work.share().is_some_and(|share| share < LOW_SHARE),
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
        Heartbeat { member, beat, condition, vitals, peers: peers.collect() }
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

//! The cluster's time: the median of the machines' clocks, and never less than in the previous
//! epoch.
//!
//! In an epoch's first step every worker sends its clock to all the others. A machine's time is the
//! median of its workers' clocks, so a machine has one vote however many workers it runs. While
//! most machines are right, the median lies between two right clocks.
//!
//! A worker may begin an epoch long after the others, with calls that have come meanwhile. It says so,
//! and the epoch then has one more step, in which all send their clocks again. No worker takes that step
//! before all have begun. So an epoch's time is never much older than any of its calls.
//!
//! Of two middle values the earlier is used. A time that is behind catches up, but one that has
//! jumped ahead has expired request IDs permanently.
//!
//! The control log remembers how many machines the cluster usually has. Those that are not in the view
//! must not leave their votes to the rest. So every worker *carries* the cluster's time forward on its
//! monotonic clock, and an absent machine votes for that time, unless the present clocks are close to it.
//!
//! A worker that has just started knows only the time of the last cut, and not how long ago that was. It
//! is *sure* of the time once its own clock has agreed with the cuts, or a sure worker has told it. If
//! machines are absent and no worker is sure, a long outage looks the same as a clock that is ahead. Input
//! then waits a while for the other machines. After that other clocks decide between the two. The
//! worker's clock is right if both the store and a coordinator on another machine agree with it. Failing that,
//! a coordinator that has outlived the workers has carried the time. Otherwise the earliest of the
//! worker's, the store's and the coordinators' clocks counts, since any of them may share a machine.
//! If that was not the worker's, it goes on asking the others, and catches up once all of them agree with it.
//!
//! All of that keeps the time from running ahead, but a clock that is behind can satisfy it. One that stood
//! still agrees with the last cut, and the earlier of two sets the next cut's time and then agrees with that.
//! So until a worker has seen most machines agree, it compares the time with the other clocks before it takes
//! input. It moves on to what a coordinator has carried, or to the latest time that most machines have
//! reached, those of the coordinators included.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{Epoch, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::tuning::TUNING;
use crate::worker::Now;
use crate::{ControlLog, Member, ViewNumber};

/// What one worker takes the time to be, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    worker: WorkerIndex,
    kernel: u32,
    wall: u64,
    carried: u64,
    /// Otherwise the true time may be any amount later than `carried`.
    is_sure: bool,
}

/// What a coordinator takes the time to be, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorClock {
    kernel: u32,
    wall: u64,
    /// The cluster's time, if the coordinator is sure of it.
    carried: Option<u64>,
}

/// A coordinator's clock, as a worker has received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceivedClock {
    pub clock: CoordinatorClock,
    /// When it arrived, as in [`Now::elapsed`].
    pub at: Duration,
    /// Whether that coordinator's address has another host than the worker's.
    pub is_remote: bool,
}

impl ReceivedClock {
    fn agrees(&self, now: Now) -> bool {
        is_close(now.unix_micros, advance(self.clock.wall, self.at, now))
    }

    fn distance(&self, now: Now) -> Distance {
        match self.is_remote {
            false => Distance::SameHost,
            true if self.clock.kernel == now.kernel => Distance::SameKernel,
            true => Distance::OtherMachine,
        }
    }
}

/// How far a coordinator is from a worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Distance {
    SameHost,
    /// It has an address of its own, as a container does.
    SameKernel,
    OtherMachine,
}

/// One process's knowledge of the cluster's time. It outlives views.
#[derive(Debug, Default)]
pub(crate) struct Clock {
    /// A time that the cluster had reached by this reading of the monotonic clock.
    anchor: Option<(u64, Duration)>,
    is_sure: bool,
    /// The epoch and the time of the last cut.
    last_cut: (Epoch, u64),
    last_cut_read_at: Duration,
    /// By how much the last cut of all machines was behind the carried time.
    cut_lag: u64,
    /// Those cuts stay far behind, so its monotonic clock has run ahead.
    is_contradicted: bool,
    /// The last cut's view, and how many machines it has.
    view: (ViewNumber, u16),
    /// Since when it has been unsure while machines are absent.
    unsure_since: Option<Duration>,
    is_in_doubt: bool,
    /// It has taken the time from an earlier wall clock than its own, which may be the wrong one.
    is_held_back: bool,
    store: StoreClock,
    coordinators: Vec<ReceivedClock>,
    /// How many more have not answered.
    silent_coordinators: usize,
    has_compared_coordinators: bool,
    comparison: Comparison,
    /// Since when the clocks of a view that lacks machines have agreed with the cluster's time.
    agrees_since: Option<Duration>,
}

/// What the workers' clocks say about whether the time is behind.
#[derive(Debug, Default)]
enum Comparison {
    #[default]
    Unheard,
    /// They were too few to tell in the last epoch.
    Open(Peers),
    /// Most machines have agreed on the time since this process started.
    Settled,
}

#[derive(Debug)]
struct Peers {
    /// Each machine's clock had reached this time by `at`.
    walls: Vec<u64>,
    at: Duration,
    kernels: BTreeSet<u32>,
    absent: usize,
}

/// The time that the store gives to an object that is written for the purpose.
#[derive(Clone, Copy, Debug, Default)]
enum StoreClock {
    #[default]
    Unasked,
    Asked(Duration),
    /// It showed `time` at some moment between these readings of the monotonic clock.
    Known {
        time: u64,
        between: [Duration; 2],
    },
}

impl Clock {
    /// Takes note of the log's last cut.
    pub(crate) fn follow(&mut self, log: &ControlLog, now: Now) {
        let (Some(cut), Some(view)) = (log.last_cut(), log.view()) else { return };
        if cut.epoch > self.last_cut.0 {
            if self.view.0 != view.number {
                self.view = (view.number, view.machines());
            }
            self.take_cut((cut.epoch, cut.stamp.time), [self.view.1, log.machines()], now);
        }
    }

    fn take_cut(&mut self, cut @ (_, time): (Epoch, u64), [present, usual]: [u16; 2], now: Now) {
        self.last_cut_read_at = now.elapsed;
        // The time stands still if most clocks have gone back. It must not be carried on then.
        let stands_still = std::mem::replace(&mut self.last_cut, cut).1 == time && present >= usual;
        // A cut that is read late shows too early a time, so only drift can move the anchor back.
        let is_news = self.anchor.is_none_or(|(_, at)| {
            let drift = micros(now.elapsed - at) / TUNING.worker.clock_drift_divisor;
            time.saturating_add(drift) > self.carried(now)
        });
        // Otherwise a minority's clocks could drag the time along, a little in each epoch. They add at
        // most the tolerance, so the rest of a difference is time that this process has missed.
        let is_trusted = 2 * present > usual || !self.is_sure;
        let at_least = time.saturating_sub(micros(TUNING.worker.clock_tolerance));
        if stands_still || is_news && is_trusted {
            self.anchor = Some((time, now.elapsed));
        } else if at_least > self.carried(now) {
            self.anchor = Some((at_least, now.elapsed));
        }
        if present >= usual {
            // Cuts that are only read late, as after a pause, come closer one by one.
            let lag = self.carried(now).saturating_sub(time);
            let before = std::mem::replace(&mut self.cut_lag, lag);
            self.is_contradicted = lag.min(before) > micros(TUNING.worker.max_cut_lag)
                && (self.is_contradicted || lag >= before);
        }
        self.check(now);
    }

    fn carried(&self, now: Now) -> u64 {
        self.anchor
            .map_or(now.unix_micros, |(time, at)| time.saturating_add(micros(now.elapsed - at)))
    }

    /// The cuts and the wall clock are independent, so they are right if they agree.
    fn check(&mut self, now: Now) {
        if self.anchor.is_some() && !self.is_sure && is_close(now.unix_micros, self.carried(now)) {
            self.believe(now.unix_micros, now);
        }
    }

    fn believe(&mut self, time: u64, now: Now) {
        let carried = self.anchor.map_or(0, |_| self.carried(now));
        self.anchor = Some((time.max(carried), now.elapsed));
        (self.is_sure, self.is_in_doubt, self.is_held_back) = (true, false, false);
    }

    /// This worker's vote. If the view lacks machines, `absence` is for how long it has. That
    /// outlives the process, so a worker that keeps starting again does not wait each time.
    pub(crate) fn read(
        &mut self,
        worker: WorkerIndex,
        absence: Option<Duration>,
        now: Now,
    ) -> Reading {
        self.check(now);
        self.is_in_doubt = false;
        if let Some(absence) = absence.filter(|_| !self.is_sure && self.anchor.is_some()) {
            let timeout = TUNING.worker.absent_clocks_timeout;
            // If the view itself came late, the other machines have had their time already.
            let since = now.elapsed.min(self.last_cut_read_at + timeout);
            let waited = now.elapsed - *self.unsure_since.get_or_insert(since);
            let has_waited = waited.max(absence) >= timeout;
            self.is_in_doubt = true;
            if has_waited && let Some(time) = self.time_after_outage(now) {
                let from_clock = (time as i64 - now.unix_micros as i64) / 1_000_000;
                tracing::warn!(
                    seconds_from_this_clock = from_clock,
                    "other machines are absent, so the coordinators' and the store's clocks help to set the time"
                );
                self.believe(time, now);
                let was_carried = self.coordinators.iter().any(|it| it.clock.carried.is_some());
                self.is_held_back = time < now.unix_micros && !was_carried;
            }
        }
        self.is_held_back &= absence.is_some();
        if self.is_held_back
            && self.store_agrees(now)
            && self.coordinators.iter().all(|it| it.agrees(now))
        {
            tracing::warn!("the clock that was behind has been set, so the time catches up");
            self.believe(now.unix_micros, now);
        }
        if absence.is_some() && self.is_sure {
            self.is_in_doubt |= matches!(self.comparison, Comparison::Unheard);
            self.catch_up(now);
        }
        let (carried, is_sure) = (self.carried(now), self.is_sure);
        Reading { worker, kernel: now.kernel, wall: now.unix_micros, carried, is_sure }
    }

    /// Moves on to a time that other clocks prove, as in the last paragraph of this module's description.
    fn catch_up(&mut self, now: Now) {
        let Comparison::Open(peers) = &self.comparison else { return };
        let workers = peers.walls.iter().map(|wall| advance(*wall, peers.at, now));
        let mut others = BTreeMap::new();
        for it in self.coordinators.iter().filter(|it| !peers.kernels.contains(&it.clock.kernel)) {
            let wall = advance(it.clock.wall, it.at, now);
            others.entry(it.clock.kernel).and_modify(|it| *it = wall.min(*it)).or_insert(wall);
        }
        let unknown = std::iter::repeat_n(0, peers.absent + self.silent_coordinators);
        let reached = median(workers.clone().chain(others.into_values()).chain(unknown).collect());

        // A coordinator that has just started may have been misled too. So a later one's time counts if
        // a worker's clock has reached it.
        let coordinators = self.coordinators.iter().filter(|_| !self.has_compared_coordinators);
        let theirs = coordinators.filter_map(|it| Some(advance(it.clock.carried?, it.at, now)));
        let carried = median(theirs.clone().collect()).max(theirs.max().min(workers.max()));
        self.has_compared_coordinators |= !self.coordinators.is_empty();

        let behind_by = reached.max(carried).unwrap_or(0).saturating_sub(self.carried(now));
        if behind_by > micros(TUNING.worker.clock_tolerance) {
            let seconds = behind_by / 1_000_000;
            tracing::warn!(seconds, "other clocks show that the time is behind, so it catches up");
            self.anchor = Some((self.carried(now) + behind_by, now.elapsed));
        }
    }

    /// This module's description has the rules. A clock that is behind the last cut is wrong, and does
    /// not count.
    fn time_after_outage(&self, now: Now) -> Option<u64> {
        let (wall, carried) = (now.unix_micros, self.carried(now));
        let theirs = |clock: fn(&CoordinatorClock) -> Option<u64>| {
            let times = self
                .coordinators
                .iter()
                .filter_map(|it| Some(advance(clock(&it.clock)?, it.at, now)));
            median(times.filter(|time| *time >= carried || is_close(*time, carried)).collect())
        };
        let unless_close = |time| if is_close(wall, time) { wall } else { time };
        let carried_by_them = theirs(|it| it.carried).map(unless_close);
        let Some([earliest, latest]) = self.store_time(now) else { return carried_by_them };
        let agreeing = || self.coordinators.iter().filter(|it| it.agrees(now));
        // A coordinator that differs is no second machine unless it is farther away than those that agree.
        if let Some(farthest) = self.coordinators.iter().map(|it| it.distance(now)).max()
            && self.store_agrees(now)
            && agreeing().any(|it| it.distance(now) == farthest)
        {
            return carried_by_them.filter(|_| farthest < Distance::OtherMachine).or(Some(wall));
        }
        let clocks = [
            (wall >= carried).then_some(wall),
            (latest >= carried && !(carried..=latest).contains(&wall)).then_some(earliest),
            theirs(|it| Some(it.wall)).map(unless_close),
        ];
        carried_by_them.or(clocks.into_iter().flatten().min()).or(Some(wall))
    }

    /// What the store's clock shows now, at the least and at the most.
    fn store_time(&self, now: Now) -> Option<[u64; 2]> {
        let StoreClock::Known { time, between } = self.store else { return None };
        let [latest, earliest] = between.map(|at| advance(time, at, now));
        let margin = TUNING.worker.store_clock_step + TUNING.worker.clock_tolerance;
        Some([earliest, latest + micros(margin)])
    }

    fn store_agrees(&self, now: Now) -> bool {
        self.store_time(now).is_some_and(|[earliest, latest]| {
            let earliest = earliest.saturating_sub(micros(TUNING.worker.clock_tolerance));
            (self.carried(now).max(earliest)..=latest).contains(&now.unix_micros)
        })
    }

    /// What a coordinator tells the workers.
    pub(crate) fn show(&mut self, now: Now) -> CoordinatorClock {
        self.check(now);
        let carried = (self.is_sure && !self.is_contradicted).then(|| self.carried(now));
        CoordinatorClock { kernel: now.kernel, wall: now.unix_micros, carried }
    }

    pub(crate) fn coordinators_answered(&mut self, clocks: Vec<Option<ReceivedClock>>) {
        self.silent_coordinators = clocks.iter().filter(|it| it.is_none()).count();
        self.coordinators = clocks.into_iter().flatten().collect();
    }

    /// Whether to ask for the store's clock now.
    pub(crate) fn asks_store(&mut self, now: Now) -> bool {
        let asks = match self.store {
            StoreClock::Unasked => self.is_in_doubt && !self.is_sure || self.is_held_back,
            StoreClock::Asked(_) => false,
            StoreClock::Known { between: [_, at], .. } => {
                self.is_held_back && now.elapsed - at >= TUNING.worker.absent_clocks_timeout
            }
        };
        if asks {
            self.store = StoreClock::Asked(now.elapsed);
        }
        asks
    }

    /// Without a time, the store is asked again in the next epoch.
    pub(crate) fn store_answered(&mut self, time: Option<u64>, now: Now) {
        if let StoreClock::Asked(at) = self.store {
            let known = |time| StoreClock::Known { time, between: [at, now.elapsed] };
            self.store = time.map_or(StoreClock::Unasked, known);
        }
    }

    pub(crate) fn needs_coordinators(&self) -> bool {
        self.is_in_doubt || self.is_held_back || matches!(self.comparison, Comparison::Open(_))
    }

    /// Whether input should wait for other clocks, as of the last reading.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Returns an epoch's time, and learns from it. A replay has no readings. `is_fresh` means that
    /// they were taken a moment ago.
    pub(crate) fn agree(
        &mut self,
        (members, usual): (&[Member], u16),
        readings: &[Reading],
        is_fresh: bool,
        now: Now,
    ) -> Option<u64> {
        let walls = by_machine(members, readings.iter().map(|it| (it.worker, it.wall)));
        let present = median(walls.clone())?;
        let absent = usize::from(usual).saturating_sub(walls.len());
        let is_known = readings.iter().any(|it| it.is_sure);
        let mut time = present;
        if absent > 0 {
            let best = readings.iter().filter(|it| it.is_sure == is_known);
            let carried = median(by_machine(members, best.map(|it| (it.worker, it.carried))))?;
            let vote = if is_close(present, carried) { present } else { carried };
            time = median([&walls[..], &vec![vote; absent]].concat())?;
        }
        // A cut shows this time too, but only after the epoch, which may be long.
        let is_news = match absent {
            0 => !self.is_sure || time > self.carried(now),
            _ => !self.is_sure && is_known,
        };
        if is_news && is_fresh {
            self.believe(time, now);
        }
        let agreeing = walls.iter().filter(|wall| is_close(**wall, time)).count();
        self.agrees_since = (absent > 0 && 2 * agreeing > walls.len())
            .then(|| self.agrees_since.unwrap_or(now.elapsed));
        // It has waited only to hear the others, so the next epoch need not wait for an idle one's turn.
        if matches!(self.comparison, Comparison::Unheard) && self.is_sure {
            self.is_in_doubt = false;
        }
        if absent == 0 || 2 * agreeing > usize::from(usual) {
            self.comparison = Comparison::Settled;
        } else if !matches!(self.comparison, Comparison::Settled) {
            let kernels = readings.iter().map(|it| it.kernel).collect();
            self.comparison = Comparison::Open(Peers { walls, at: now.elapsed, kernels, absent });
        }
        Some(time)
    }

    /// Whether the cluster has become smaller for good, and its remaining clocks are right.
    pub(crate) fn may_forget_absent_machines(&self, now: Now) -> bool {
        self.agrees_since.is_some_and(|since| now.elapsed - since > TUNING.worker.machine_memory)
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

/// What a clock shows now that showed `time` at that reading of the monotonic clock.
fn advance(time: u64, at: Duration, now: Now) -> u64 {
    time.saturating_add(micros(now.elapsed.saturating_sub(at)))
}

fn is_close(one: u64, other: u64) -> bool {
    one.abs_diff(other) <= micros(TUNING.worker.clock_tolerance)
}

/// The median of each machine's workers.
fn by_machine(members: &[Member], times: impl Iterator<Item = (WorkerIndex, u64)>) -> Vec<u64> {
    let mut machines: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
    for (worker, time) in times {
        machines.entry(members[usize::from(worker)].machine()).or_default().push(time);
    }
    machines.into_values().filter_map(median).collect()
}

fn median(mut times: Vec<u64>) -> Option<u64> {
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time(workers: &[(&str, u64)]) -> Option<u64> {
        let member =
            |(host, _): &(&str, u64)| Member { address: format!("{host}:1"), ..Member::default() };
        let reading =
            |(worker, &(_, wall))| Reading { worker, kernel: 0, wall, carried: 0, is_sure: false };
        let readings = Vec::from_iter((0..).zip(workers).map(reading));
        let members = Vec::from_iter(workers.iter().map(member));
        Clock::default().agree((&members, 0), &readings, true, Now::default())
    }

    const SECOND: u64 = 1_000_000;
    const YEAR: i64 = 365 * 86_400;
    const START: u64 = 2_000_000_000;

    /// The workers of a cluster, one on each machine. A machine's number is its kernel's.
    struct Cluster {
        clocks: Vec<Clock>,
        second: u64,
        last_cut: (Epoch, u64),
        /// By how much the store's clock is wrong, or nothing if it does not answer.
        store: Option<i64>,
        /// Each with the error of its clock.
        coordinators: Vec<(Clock, i64)>,
        /// So many of them, from the first, are on the first machine.
        near: usize,
        /// The kernels of the next ones, if they do not have machines of their own.
        containers: Vec<u32>,
        /// So many more do not answer.
        silent: usize,
    }

    impl Cluster {
        fn new() -> Self {
            Self::of(3)
        }

        fn of(machines: usize) -> Self {
            let mut cluster = Self {
                clocks: (0..machines).map(|_| Clock::default()).collect(),
                second: 0,
                last_cut: (0, 0),
                store: Some(0),
                coordinators: vec![(Clock::default(), 0)],
                near: 1,
                containers: Vec::new(),
                silent: 0,
            };
            cluster.run(3, |_| vec![0; machines]);
            cluster
        }

        fn now(&self, error: i64) -> Now {
            let unix_micros = (START + self.second).saturating_add_signed(error) * SECOND;
            Now { elapsed: Duration::from_secs(self.second), unix_micros, kernel: 0 }
        }

        /// Runs an epoch each second, on the first machines, whose clocks are wrong by `errors`.
        /// Returns the error of the cluster's time, or nothing if input had to wait.
        fn run(&mut self, seconds: u64, errors: impl Fn(u64) -> Vec<i64>) -> Option<i64> {
            let (usual, mut is_in_doubt) = (self.clocks.len() as u16, false);
            for second in 0..seconds {
                self.second += 1;
                let now = |(kernel, error)| Now { kernel, ..self.now(error) };
                let nows = Vec::from_iter((0..).zip(errors(second)).map(now));
                let member = |n| Member { address: format!("{n}:1"), ..Member::default() };
                let members = (0..nows.len()).map(member).collect();
                let view = crate::next_view(None, members, 4, epochwright_engine::Secret::PUBLIC);
                let absence = (view.machines() < usual).then_some(Duration::ZERO);
                let workers = (0..).zip(&mut self.clocks).zip(&nows);
                let readings =
                    Vec::from_iter(workers.map(|((me, it), now)| it.read(me, absence, *now)));
                is_in_doubt = self.clocks[..nows.len()].iter().all(Clock::is_in_doubt);
                self.last_cut.0 += 1;
                let stored = self.store.map(|error| self.now(error).unix_micros);
                let mut coordinators = std::mem::take(&mut self.coordinators);
                let shown =
                    Vec::from_iter((0..).zip(&mut coordinators).map(|(n, (clock, error))| {
                        let is_remote = n >= self.near;
                        let own = 100 + n as u32;
                        let far = || *self.containers.get(n - self.near).unwrap_or(&own);
                        let kernel = if is_remote { far() } else { 0 };
                        let now = Now { kernel, ..self.now(*error) };
                        Some(ReceivedClock { clock: clock.show(now), at: now.elapsed, is_remote })
                    }));
                for (clock, now) in self.clocks.iter_mut().zip(nows) {
                    clock.coordinators_answered([&shown[..], &vec![None; self.silent]].concat());
                    if clock.asks_store(now) {
                        clock.store_answered(stored, now);
                    }
                    let time = clock.agree((&view.members, usual), &readings, true, now).unwrap();
                    self.last_cut.1 = self.last_cut.1.max(time);
                    clock.take_cut(self.last_cut, [view.machines(), usual], now);
                }
                for (clock, error) in &mut coordinators {
                    clock.take_cut(self.last_cut, [view.machines(), usual], self.now(*error));
                }
                self.coordinators = coordinators;
            }
            let error = (self.last_cut.1 / SECOND) as i64 - (START + self.second) as i64;
            (!is_in_doubt).then_some(error)
        }

        /// Loses every process, and starts the first machine's worker and coordinator after `seconds`.
        fn restart(&mut self, seconds: u64, error: i64) {
            self.coordinators = vec![(Clock::default(), error)];
            self.restart_workers(seconds, error);
        }

        fn restart_workers(&mut self, seconds: u64, error: i64) {
            self.clocks.fill_with(Clock::default);
            self.second += seconds;
            let now = self.now(error);
            self.clocks[0].take_cut(self.last_cut, [3, 3], now);
        }

        /// Loses every worker, and starts the first ones after `seconds`, with these errors. Returns the
        /// errors of the times at which any of them took input in the next half minute.
        fn resume(&mut self, seconds: u64, workers: &[i64]) -> Vec<i64> {
            self.restart_workers(seconds, workers[0]);
            for (n, error) in workers.iter().enumerate() {
                let now = self.now(*error);
                self.clocks[n].take_cut(self.last_cut, [3, 3], now);
            }
            let mut errors = Vec::from_iter((0..30).flat_map(|_| self.run(1, |_| workers.into())));
            errors.dedup();
            errors
        }

        /// Replaces the coordinators with ones that have just started, with these errors.
        fn with_coordinators(self, errors: &[i64]) -> Self {
            Self { coordinators: errors.iter().map(|it| (Clock::default(), *it)).collect(), ..self }
        }
    }

    #[test]
    fn a_wrong_clock_cannot_move_the_time_when_other_machines_are_absent() {
        for wrong in [YEAR, 5, -5, -YEAR] {
            let mut cluster = Cluster::new();
            assert_eq!(cluster.run(5, |_| vec![wrong, 0, 0]), Some(0));
            assert_eq!(cluster.run(100, |_| vec![wrong, 0]), Some(0));
            assert_eq!(cluster.run(10_000, |_| vec![wrong]), Some(0));
            assert!(!cluster.clocks[0].may_forget_absent_machines(cluster.now(wrong)));
        }
    }

    #[test]
    fn the_time_is_carried_on_from_the_start_of_a_long_epoch() {
        let member = |n| Member { address: format!("{n}:1"), ..Member::default() };
        let members = Vec::from_iter((0..3).map(member));
        let wall = |worker| if worker == 0 { 999 * SECOND } else { 50 * SECOND };
        let reading =
            |worker| Reading { worker, kernel: 0, wall: wall(worker), carried: 0, is_sure: false };
        let after = |seconds| Now {
            elapsed: Duration::from_secs(seconds),
            unix_micros: wall(0),
            kernel: 0,
        };
        let mut clock = Clock::default();
        clock.agree((&members, 3), &[0, 1, 2].map(reading), true, after(0));
        clock.take_cut((1, 50 * SECOND), [3, 3], after(5));
        let Reading { carried, is_sure, .. } = clock.read(0, Some(Duration::ZERO), after(6));
        assert_eq!((carried, is_sure), (56 * SECOND, true));
    }

    #[test]
    fn a_worker_that_was_suspended_catches_up_with_the_cuts_of_a_minority() {
        let mut cluster = Cluster::new();
        let woken = Now { elapsed: Duration::from_secs(cluster.second), ..cluster.now(3600) };
        cluster.clocks[0].take_cut((99, woken.unix_micros), [1, 3], woken);
        assert!(is_close(cluster.clocks[0].carried(woken), woken.unix_micros));
    }

    #[test]
    fn a_clock_that_runs_fast_cannot_drag_the_time_along() {
        assert_eq!(Cluster::new().run(100, |second| vec![second as i64]), Some(0));
    }

    #[test]
    fn absent_machines_are_forgotten_once_the_rest_have_long_been_right() {
        let mut cluster = Cluster::new();
        for (seconds, forgets) in [(60, false), (3600, true)] {
            assert_eq!(cluster.run(seconds, |_| vec![0]), Some(0));
            assert_eq!(cluster.clocks[0].may_forget_absent_machines(cluster.now(0)), forgets);
        }
    }

    #[test]
    fn a_machine_that_starts_alone_waits_for_the_others_and_then_has_the_right_time() {
        for outage in [60, 12 * 3600, 400 * 86_400] {
            for error in [0, 5, 600, YEAR, -2 * YEAR] {
                let mut cluster = Cluster::new();
                cluster.restart(outage, error);
                assert_eq!(cluster.run(5, |_| vec![error]), None);
                assert_eq!(cluster.run(60, |_| vec![error]), Some(0), "{outage} {error}");
                assert_eq!(cluster.run(7200, |_| vec![error]), Some(0), "{outage} {error}");
                assert_eq!(cluster.run(1, |_| vec![error, 0, 0]), Some(0));
            }
        }
    }

    #[test]
    fn a_worker_that_has_long_waited_for_a_view_does_not_wait_again_for_absent_machines() {
        let mut cluster = Cluster::new();
        cluster.restart(60, 0);
        cluster.second += 24;
        assert_eq!(cluster.run(2, |_| vec![0]), Some(0));
    }

    #[test]
    fn the_store_cannot_move_the_time_ahead_or_to_before_the_outage() {
        for wrong in [YEAR, 5, -YEAR] {
            let mut cluster = Cluster { store: Some(wrong), ..Cluster::new() };
            cluster.restart(12 * 3600, 0);
            assert_eq!(cluster.run(15, |_| vec![0]), Some(0));
        }
    }

    #[test]
    fn a_coordinator_that_outlives_the_workers_knows_the_time_whatever_the_clocks_say() {
        for wrong in [YEAR, 5, -5, -3600, -YEAR] {
            for store in [Some(wrong), None] {
                let mut cluster = Cluster { store, ..Cluster::new() };
                cluster.coordinators[0].1 = wrong;
                cluster.restart_workers(12 * 3600, wrong);
                assert_eq!(cluster.run(15, |_| vec![wrong]), Some(0), "{wrong}");
            }
        }
    }

    #[test]
    fn after_a_full_stop_any_right_clock_keeps_the_others_from_moving_the_time_ahead() {
        for wrong in [YEAR, 5] {
            for right in 1..8 {
                let [worker, store, coordinator] =
                    [1, 2, 4].map(|it| wrong * i64::from(right & it == 0));
                let mut cluster = Cluster { store: Some(store), ..Cluster::new() };
                cluster.restart(12 * 3600, worker);
                cluster.coordinators[0].1 = coordinator;
                assert_eq!(cluster.run(15, |_| vec![worker]), Some(0), "{wrong} {right:03b}");
            }
        }
    }

    #[test]
    fn of_two_coordinators_neither_moves_the_time_after_a_full_stop() {
        for (shared, near, far) in [(0, -5, 0), (0, -3600, 0), (YEAR, YEAR, 0), (0, 0, YEAR)] {
            let mut cluster = Cluster { store: Some(shared), ..Cluster::new() };
            cluster.restart(12 * 3600, shared);
            cluster.coordinators = vec![(Clock::default(), near), (Clock::default(), far)];
            assert_eq!(cluster.run(15, |_| vec![shared]), Some(0), "{shared} {near} {far}");
        }
    }

    #[test]
    fn of_two_coordinators_on_the_workers_host_neither_holds_the_time_back() {
        let mut cluster = Cluster { near: 2, ..Cluster::new() };
        cluster.restart(12 * 3600, 0);
        cluster.coordinators.push((Clock::default(), -3600));
        assert_eq!(cluster.run(15, |_| vec![0]), Some(0));
    }

    #[test]
    fn the_time_catches_up_once_the_clock_that_held_it_back_has_been_set() {
        for (store, far) in [(-3600, 0), (0, -3600)] {
            let mut cluster = Cluster { store: Some(store), ..Cluster::new() };
            cluster.restart(12 * 3600, 0);
            cluster.coordinators.push((Clock::default(), far));
            assert_eq!(cluster.run(100, |_| vec![0]), Some(-3600));
            (cluster.store, cluster.coordinators[1].1) = (Some(0), 0);
            assert_eq!(cluster.run(12, |_| vec![0]), Some(0));
            // From then on a jump of these clocks is not followed.
            cluster.store = Some(YEAR);
            cluster.coordinators.iter_mut().for_each(|it| it.1 = YEAR);
            assert_eq!(cluster.run(100, |_| vec![YEAR]), Some(0));
        }
    }

    #[test]
    fn a_right_clock_keeps_the_time_although_a_coordinator_joins_the_wrong_side() {
        let mut cluster = Cluster { store: Some(YEAR), ..Cluster::new() };
        cluster.restart(12 * 3600, YEAR);
        cluster.coordinators.push((Clock::default(), 0));
        assert_eq!(cluster.run(15, |_| vec![YEAR]), Some(0));
        cluster.coordinators.push((Clock::default(), YEAR));
        assert_eq!(cluster.run(100, |_| vec![YEAR]), Some(0));
    }

    #[test]
    fn a_coordinator_that_was_suspended_does_not_hold_the_time_back() {
        let mut cluster = Cluster::new();
        let mut suspended = std::mem::take(&mut cluster.coordinators[0].0);
        cluster.restart(3600, 0);
        // Its monotonic clock has stood still for the hour.
        suspended.anchor.as_mut().unwrap().1 += Duration::from_secs(3600);
        cluster.coordinators.push((suspended, 0));
        assert_eq!(cluster.run(15, |_| vec![0]), Some(0));
    }

    /// A known issue: see journal/bugs/W9.md. It looks as if only that coordinator were right.
    #[test]
    #[should_panic = "one clock held the time back"]
    fn the_only_remote_coordinator_cannot_hold_the_time_back_after_a_full_stop() {
        let mut cluster = Cluster::new();
        cluster.restart(12 * 3600, 0);
        cluster.coordinators.push((Clock::default(), -3600));
        assert_eq!(cluster.run(15, |_| vec![0]), Some(0), "one clock held the time back");
    }

    const STOP: u64 = 12 * 3600;
    const STOOD_STILL: i64 = -(STOP as i64);

    #[test]
    fn a_clock_that_stood_still_during_a_full_stop_cannot_hold_the_time_back() {
        for wrong in [STOOD_STILL, -3600, -5, 5, YEAR] {
            for (machines, workers, near, coordinators) in [
                (3, &[wrong, 0][..], 0, &[0, 0][..]),
                (3, &[0, wrong], 1, &[0, 0, 0]),
                (3, &[wrong], 0, &[0, 0, 0, 0]),
                (4, &[wrong, 0, 0], 1, &[wrong, 0]),
                (5, &[0, 0, wrong], 0, &[0, 0]),
            ] {
                let cluster = Cluster { near, ..Cluster::of(machines) };
                let errors = cluster.with_coordinators(coordinators).resume(STOP, workers);
                assert_eq!(errors, [0], "{workers:?} of {machines}");
            }
        }
    }

    #[test]
    fn no_workers_clock_holds_the_time_back_if_a_coordinator_has_carried_it() {
        for wrong in [STOOD_STILL, -3600, -5] {
            for workers in [&[wrong][..], &[wrong, 0], &[0, wrong]] {
                let mut cluster = Cluster { store: None, ..Cluster::new() };
                assert_eq!(cluster.resume(STOP, workers), [0], "{workers:?}");
            }
            // Another coordinator has restarted, on the wrong machine.
            let mut cluster = Cluster::new();
            cluster.coordinators.insert(0, (Clock::default(), wrong));
            assert_eq!(cluster.resume(STOP, &[wrong, 0]), [0], "{wrong}");
        }
    }

    #[test]
    fn the_time_catches_up_once_most_machines_are_back_with_right_clocks() {
        let mut cluster = Cluster { near: 0, ..Cluster::new() }.with_coordinators(&[0, 0]);
        assert_eq!(cluster.resume(STOP, &[-3600]), [-3600]);
        assert_eq!(cluster.run(2, |_| vec![-3600, 0]), Some(0));
    }

    #[test]
    fn half_of_the_machines_cannot_make_the_time_catch_up_with_their_clocks() {
        for stop in [0, STOP] {
            for (machines, workers, store, coordinators, containers) in [
                (3, &[YEAR, 0][..], YEAR, &[YEAR][..], &[][..]),
                (4, &[YEAR, YEAR, 0], YEAR, &[YEAR], &[1]),
                (3, &[YEAR, 0], YEAR, &[YEAR, 0, 0], &[]),
                (3, &[YEAR, 0], YEAR, &[YEAR, YEAR], &[0, 0]),
                (3, &[0, 0], YEAR, &[YEAR, YEAR, YEAR], &[9, 9, 9]),
                (3, &[0], YEAR, &[YEAR, YEAR, YEAR], &[9, 9, 9]),
                (5, &[YEAR, 0], YEAR, &[YEAR], &[]),
                (5, &[YEAR, YEAR, 0], YEAR, &[YEAR], &[1]),
            ] {
                let (store, containers) = (Some(store), containers.into());
                let cluster = Cluster { store, near: 0, containers, ..Cluster::of(machines) };
                let errors = cluster.with_coordinators(coordinators).resume(stop, workers);
                assert_eq!(errors, [0], "{stop} {workers:?} {store:?} {coordinators:?}");
            }
        }
    }

    #[test]
    fn a_coordinator_that_has_not_answered_keeps_its_vote() {
        let cluster = Cluster { store: Some(YEAR), near: 0, silent: 1, ..Cluster::new() };
        assert_eq!(cluster.with_coordinators(&[YEAR, YEAR]).resume(STOP, &[YEAR, 0]), [0]);
    }

    #[test]
    fn containers_on_one_machine_cannot_outvote_a_coordinator() {
        let new = || Cluster { store: Some(YEAR), near: 0, containers: vec![0], ..Cluster::new() };
        assert_eq!(new().with_coordinators(&[YEAR, 0]).resume(STOP, &[YEAR]), [0]);
        // This one has carried the time, before its machine's clock jumped.
        let mut cluster = new();
        cluster.coordinators[0].1 = YEAR;
        assert_eq!(cluster.resume(STOP, &[YEAR]), [0]);
    }

    /// A known issue: see journal/bugs/W9.md. It looks as if the other machine's clock were ahead.
    #[test]
    #[should_panic = "one clock held the time back"]
    fn the_earlier_of_two_machines_cannot_hold_the_time_back_after_a_full_stop() {
        let errors = Cluster::new().with_coordinators(&[0]).resume(STOP, &[0, -3600]);
        assert_eq!(errors, [0], "one clock held the time back");
    }

    /// Both clocks of the first machine jump ahead, so many seconds before all workers are lost.
    fn resume_after_a_jump(coordinators: usize, seconds: u64) -> Vec<i64> {
        let mut cluster = Cluster::new().with_coordinators(&vec![0; coordinators]);
        cluster.run(3, |_| vec![0, 0, 0]);
        let (clock, error) = &mut cluster.coordinators[0];
        clock.anchor.as_mut().unwrap().0 += YEAR as u64 * SECOND;
        *error = YEAR;
        cluster.run(seconds, |_| vec![YEAR, 0, 0]);
        cluster.resume(0, &[YEAR, 0])
    }

    #[test]
    fn a_coordinator_whose_monotonic_clock_has_jumped_cannot_move_the_time() {
        for coordinators in 1..=3 {
            assert_eq!(resume_after_a_jump(coordinators, 2), [0], "{coordinators}");
        }
    }

    /// A known issue: see journal/bugs/W9.md. It looks like a long outage, in which the other clock stood still.
    #[test]
    #[should_panic = "one machine moved the time"]
    fn a_monotonic_clock_that_jumps_during_an_outage_cannot_move_the_time() {
        assert_eq!(resume_after_a_jump(2, 0), [0], "one machine moved the time");
    }

    #[test]
    fn a_coordinator_that_reads_the_last_cuts_late_has_still_carried_the_time() {
        let mut cluster = Cluster::new();
        let (epoch, time) = cluster.last_cut;
        cluster.second += 100;
        let now = cluster.now(0);
        for n in 1..=3 {
            cluster.last_cut = (epoch + n, time + n * SECOND);
            cluster.coordinators[0].0.take_cut(cluster.last_cut, [3, 3], now);
        }
        assert_eq!(cluster.resume(STOP, &[-3600, 0]), [0]);
    }

    /// A known issue: see journal/bugs/W9.md. The only coordinator shares that clock too.
    #[test]
    #[should_panic = "one machine moved the time"]
    fn one_machine_cannot_move_the_time_although_the_store_shares_its_clock() {
        let mut cluster = Cluster { store: Some(YEAR), ..Cluster::new() };
        cluster.restart(12 * 3600, YEAR);
        let error = cluster.run(15, |_| vec![YEAR]);
        assert!(matches!(error, None | Some(0)), "one machine moved the time by {error:?} s");
    }

    #[test]
    fn no_call_runs_until_a_second_clock_has_shown_the_length_of_an_outage() {
        for (store, clocks) in [(Some(0), vec![0]), (None, vec![0, 0])] {
            let mut cluster = Cluster { store: None, ..Cluster::new() };
            cluster.restart(12 * 3600, 0);
            assert_eq!(cluster.run(100, |_| vec![0]), None);
            cluster.store = store;
            assert_eq!(cluster.run(2, |_| clocks.clone()), Some(0));
        }
    }

    #[test]
    fn a_time_that_stood_still_is_not_carried_ahead() {
        let mut cluster = Cluster::new();
        cluster.run(2, |_| vec![50; 3]);
        cluster.run(100, |_| vec![0; 3]);
        assert_eq!(cluster.run(5, |_| vec![0]), Some(0));
    }

    #[test]
    fn one_machine_cannot_move_the_time_however_many_workers_it_has() {
        for wrong in [0, 999] {
            let big = [("a", wrong); 5];
            let found = time(&[&big[..], &[("b", 50), ("c", 51)]].concat());
            assert!(matches!(found, Some(50..=51)));
        }
    }

    #[test]
    fn of_two_machines_neither_can_move_it_ahead() {
        assert_eq!(time(&[("a", 999), ("a", 999), ("b", 50)]), Some(50));
        assert_eq!(time(&[("a", 999), ("a", 50), ("a", 51)]), Some(51));
        assert_eq!(time(&[]), None);
    }
}

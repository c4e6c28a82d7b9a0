//! The worker's half of failure detection. It gathers evidence, and decides nothing.
//!
//! The owner calls [`Liveness::tick`], which says when to ping each of [`Liveness::watched`] and
//! when to send every coordinator a heartbeat. Both are rare until a step stalls. A silent worker
//! stalls the steps of all the others, so all of its probers then ping it at once. The owner also
//! probes the log and the store, and reports the results. All times are from one monotonic clock.
//!
//! A member that a handover has left out of the steps holds nobody up, and is usually left out because it
//! is late. So it causes no such haste: it is pinged, and pings, only in the usual rounds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::health::awake::AwakeClock;
use crate::health::store_tests::StoreTests;
use crate::health::watchlist::to_watch;
use crate::tuning::{Service, TUNING};
use crate::{
    Activity, Condition, EngineState, Heartbeat, Load, Member, ProbeReport, SelfCheck, View,
};

/// The mean time between a worker's pings, and between its heartbeats.
const INTERVAL: Duration = Duration::from_millis(100);
/// Timers on an idle machine are less late than this.
const LATE_TIMER: Duration = Duration::from_millis(3);
/// How many peers on its own machine a worker pings in a round, while nothing is late.
const LOCAL_PINGS: usize = 3;

/// Rises whenever a recovery gets further, or more of a large frame arrives. Clones share it, so that
/// it reaches the heartbeats from any thread, also in the middle of a long piece of work.
#[derive(Clone, Debug, Default)]
pub struct ProgressCounter {
    count: Arc<AtomicU64>,
    of_standbys: Arc<AtomicU64>,
}

impl ProgressCounter {
    pub fn advance(&self) {
        self.count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn read(&self) -> u64 {
        self.count.load(Ordering::Relaxed)
    }

    /// A second counter, for new standbys. In the first, they would hide a stall of a member's epochs.
    pub fn of_standbys(&self) -> Self {
        Self { count: Arc::clone(&self.of_standbys), ..self.clone() }
    }
}

/// What to do now.
#[derive(Clone, Debug)]
pub struct Tick {
    /// Ping each peer whose [turn](Liveness::is_turn_of) it is, and that has no ping on its way.
    pub ping: bool,
    pub heartbeat: bool,
    /// Spin briefly on another thread, and then call [`Liveness::cpu_probe_finished`].
    pub cpu_probe: bool,
    /// Write an object to the store and read it back, and then call [`Liveness::store_tested`].
    pub store_test: bool,
    /// Test the store for a late part of this size, and then call [`Liveness::large_test_finished`].
    pub large_test: Option<u64>,
    /// Write and read small objects under many names, and then call [`Liveness::survey_finished`].
    pub survey: bool,
    /// The peers, by incarnation, that have just stopped answering. Pass them to the worker.
    pub fallen_silent: Vec<u64>,
    /// Set when it changes whether neither the log nor a coordinator answers. Pass it to the worker.
    pub is_cut_off: Option<bool>,
    /// Until the next tick.
    pub sleep: Duration,
}

#[derive(Debug, Default)]
struct Watch {
    member: Member,
    unanswered_since: Option<Duration>,
    refused: bool,
    is_silent: bool,
    sits_out: bool,
    /// It takes no part in steps.
    stands_by: bool,
    /// It is from an earlier view, and ends with the next answer.
    is_left_over: bool,
    round_trips: RoundTrips,
}

impl Watch {
    fn silence(&self, now: Duration) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }
}

#[derive(Debug, Default)]
pub struct Liveness {
    me: Member,
    /// Of the home view.
    is_member: bool,
    stands_by: bool,
    clock: AwakeClock,
    beat: u64,
    view_fingerprint: u64,
    load: Load,
    progress: ProgressCounter,
    /// The worker's epoch and step, and since when.
    step: ((u64, u32), Duration),
    pinged: Duration,
    next_round: Duration,
    /// The last tick began a round. Its heartbeat waits for the next, so that it has the answers.
    was_round: bool,
    /// How many turns the peers on this machine have had.
    turns: usize,
    watches: BTreeMap<u64, Watch>,
    reached: BTreeMap<Service, Duration>,
    /// One bit for each of the last eight ticks.
    late_ticks: u8,
    /// When it last had to wait long for a CPU.
    starved: Option<Duration>,
    /// The shares of its time that its engine has waited for a CPU, and that its ticks were late.
    lost_time: [Share; 2],
    cpu_probe_began: Option<Duration>,
    cpu_probe_slowdown: Option<f32>,
    probed_while_starved: bool,
    is_cpu_probe_wanted: bool,
    coordinators: RoundTrips,
    /// The last tick after which a coordinator answered.
    heard_at: Duration,
    last_tick: Duration,
    is_cut_off: bool,
    /// When the engine's thread was last seen in each state.
    engine: BTreeMap<EngineState, Duration>,
    store_tests: StoreTests,
    is_cluster_at_rest: bool,
    rests: bool,
    /// When its last probe of the store began, and until when a coordinator wants every one.
    store_probed: Duration,
    probes_store_until: Duration,
    lacks_gateway: bool,
}

impl Liveness {
    pub fn new(me: Member) -> Self {
        Self { me, ..Self::default() }
    }

    /// It goes on watching a member that it cannot reach. A spare may be one for that reason. And a view
    /// may evict only part of a lost zone, whose other workers have never answered their new probers.
    pub fn set_view(&mut self, now: Duration, view: &View) {
        let now = self.clock.read(now);
        let (peers, is_spare) = (to_watch(view, &self.me), view.index_of(&self.me).is_none());
        self.watches.retain(|_, watch| {
            let is_lost = match is_spare {
                true => watch.silence(now) >= TUNING.detection.broken_link / 2,
                false => watch.unanswered_since.is_some(),
            };
            let is_peer = peers.contains(&&watch.member);
            watch.is_left_over = !(is_peer || is_spare);
            is_peer || (is_lost && view.members.contains(&watch.member))
        });
        for member in peers.into_iter().cloned() {
            self.watches.entry(member.incarnation).or_insert(Watch { member, ..Watch::default() });
        }
        (self.next_round, self.view_fingerprint) = (now, view.fingerprint());
        self.is_member = !is_spare;
    }

    /// Call it with each view, after [`set_view`](Self::set_view) if that view is a home view.
    pub fn set_owners(&mut self, view: &View) {
        let stands_by = |it: &Member| !view.members.contains(it);
        self.watches.values_mut().for_each(|watch| watch.stands_by = stands_by(&watch.member));
        self.stands_by = self.is_member && stands_by(&self.me);
    }

    pub fn set_load(&mut self, load: Load) {
        self.load = load;
    }

    pub fn set_has_gateway(&mut self, has_gateway: bool) {
        self.lacks_gateway = !has_gateway;
    }

    /// The counter that its heartbeats report.
    pub fn progress(&self) -> ProgressCounter {
        self.progress.clone()
    }

    pub fn watched(&self) -> impl Iterator<Item = &Member> {
        self.watches.values().map(|watch| &watch.member)
    }

    /// Returns what to do now. It may be called before it is due.
    pub fn tick(&mut self, now: Duration, condition: Condition) -> Tick {
        let now = self.clock.read(now);
        if self.step.0 != (condition.epoch, condition.step) {
            self.step = ((condition.epoch, condition.step), now);
        }
        let in_step = (condition.step > 0).then_some(now - self.step.1);
        let awaited = self.watches.values().filter(|it| !it.stands_by);
        let unanswered = awaited.filter_map(|it| Some(now - it.unanswered_since?));
        // After a longer wait than this, frequent pings no longer speed up any decision.
        let wait =
            unanswered.chain(in_step).filter(|wait| *wait < TUNING.detection.broken_link).max();

        let is_round = now >= self.next_round;
        if is_round {
            // At a fixed interval, pings could fall in step with the time slices of a throttled peer.
            let percent =
                60 + xxh3_64_with_seed(&self.beat.to_le_bytes(), self.me.incarnation) % 80;
            self.next_round = now + INTERVAL * percent as u32 / 100;
        }
        let is_waiting = wait >= Some(TUNING.detection.tick) && !self.stands_by;
        let ping = is_round || (is_waiting && now >= self.pinged + 2 * TUNING.detection.tick);
        if ping {
            let is_calm = condition.activity == Activity::Running && !is_waiting;
            self.begin_pings(now, is_round, is_calm);
        }
        let fallen_silent = Vec::from_iter(self.watches.iter_mut().filter_map(|(peer, watch)| {
            let is_silent = watch.refused || watch.silence(now) >= TUNING.detection.stall;
            (!std::mem::replace(&mut watch.is_silent, is_silent) && is_silent).then_some(*peer)
        }));
        let is_idle = !ping && wait.is_none() && now - self.step.1 >= INTERVAL;
        self.clock.sleep = if is_idle { self.next_round - now } else { TUNING.detection.tick };
        // The first heartbeat after a pause tells the coordinators how long it was.
        let has_woken = std::mem::take(&mut self.clock.pause) >= TUNING.detection.tick;
        let was_round = std::mem::replace(&mut self.was_round, is_round);
        let heartbeat = was_round || has_woken || wait >= Some(TUNING.detection.stall);
        // A spare has no work that would show that it is still starved.
        self.is_cpu_probe_wanted |= condition.activity == Activity::Spare;
        let cpu_probe = self.begin_cpu_probe(now);
        let store_test = self.store_tests.begin(now, condition);
        let large_test = self.store_tests.begin_large(condition);
        let survey = large_test.is_some() && self.store_tests.begin_survey(condition);
        let answered =
            self.reached.get(&Service::Log).map_or(self.heard_at, |at| self.heard_at.max(*at));
        let is_cut_off = now - answered >= TUNING.detection.blocking;
        let is_cut_off = (std::mem::replace(&mut self.is_cut_off, is_cut_off) != is_cut_off)
            .then_some(is_cut_off);
        (self.last_tick, self.is_cluster_at_rest) = (now, condition.is_at_rest);
        let sleep = self.clock.sleep;
        Tick {
            ping,
            heartbeat,
            cpu_probe,
            store_test,
            large_test,
            survey,
            fallen_silent,
            is_cut_off,
            sleep,
        }
    }

    /// While epochs run and nothing is late, the peers on this machine take turns. No network lies between
    /// them, and any fault of theirs stalls a step, which brings pings to all.
    fn begin_pings(&mut self, now: Duration, is_round: bool, is_calm: bool) {
        self.watches.values_mut().for_each(|it| it.sits_out = it.stands_by && !is_round);
        let (machine, most) = (self.me.machine(), LOCAL_PINGS);
        let mut local =
            Vec::from_iter(self.watches.values_mut().filter(|it| it.member.machine() == machine));
        let count = local.len();
        for (place, watch) in local.iter_mut().enumerate() {
            let is_well = watch.unanswered_since.is_none() && watch.round_trips.mean().is_some();
            watch.sits_out |= is_calm && is_well && (place + self.turns) % count >= most;
        }
        self.turns += most;
        // A stall that begins just after such a round need not wait to ping the others.
        if !is_round || local.iter().all(|it| !it.sits_out) {
            self.pinged = now;
        }
        let pinged = self.watches.values_mut().filter(|it| !it.sits_out);
        pinged.for_each(|it| _ = it.unanswered_since.get_or_insert(now));
    }

    /// Whether the last [`Tick::ping`] was for this peer too.
    pub fn is_turn_of(&self, incarnation: u64) -> bool {
        self.watches.get(&incarnation).is_some_and(|watch| !watch.sits_out)
    }

    /// A worker runs a CPU probe when it starts, when it appears starved and when a coordinator
    /// asks. It repeats a slow probe soon if it is asked to, since an eviction needs several. Otherwise it
    /// waits three times as long, unless it has begun to appear starved since a fast probe.
    fn begin_cpu_probe(&mut self, now: Duration) -> bool {
        let was_slow = self.cpu_probe_slowdown > Some(TUNING.detection.slowdown);
        let seems_starved = self.seems_starved(now);
        let is_behind = was_slow || self.lost_time() > TUNING.detection.lost_time;
        let is_compared = self.is_cpu_probe_wanted && is_behind;
        let is_urgent = is_compared || (seems_starved && !self.probed_while_starved);
        let interval = TUNING.detection.pulse * if is_urgent { 1 } else { 3 };
        let is_wanted = was_slow || self.starved > self.cpu_probe_began || self.is_cpu_probe_wanted;
        let is_due = self.cpu_probe_began.is_none_or(|began| is_wanted && now - began >= interval);
        if is_due {
            (self.cpu_probe_began, self.is_cpu_probe_wanted) = (Some(now), false);
            self.probed_while_starved = seems_starved;
        }
        is_due
    }

    /// The share of the last half second or so in which this worker was ready to run, and did not.
    pub fn lost_time(&self) -> f32 {
        self.lost_time[0].mean.max(self.lost_time[1].mean)
    }

    fn seems_starved(&self, now: Duration) -> bool {
        self.starved.is_some_and(|at| now - at <= TUNING.detection.fresh)
    }

    pub fn peer_answered(&mut self, incarnation: u64, round_trip: Duration) {
        if let Some(watch) = self.watches.get_mut(&incarnation) {
            (watch.unanswered_since, watch.refused) = (None, false);
            watch.round_trips.push(round_trip);
            if watch.is_left_over {
                self.watches.remove(&incarnation);
            }
        }
    }

    /// Records that nothing listens at the peer's address, or another process does. Returns whether
    /// that is new, in which case a heartbeat should be sent at once.
    pub fn peer_refused(&mut self, incarnation: u64) -> bool {
        let watch = self.watches.get_mut(&incarnation);
        watch.is_some_and(|watch| !std::mem::replace(&mut watch.refused, true))
    }

    pub fn coordinator_answered(&mut self, round_trip: Duration, wants_cpu_probe: bool) {
        self.coordinators.push(round_trip);
        self.heard_at = self.last_tick;
        self.is_cpu_probe_wanted |= wants_cpu_probe;
    }

    /// Call it whenever a probe of the service is due. Returns whether to make it.
    ///
    /// While the cluster rests and nothing is late, most probes of the store are left out, and count as answered.
    /// So a loss that begins during the rest is timed from the probe that meets it.
    pub fn begin_probe(&mut self, now: Duration, service: Service) -> bool {
        if service != Service::Store {
            return true;
        }
        let now = self.clock.read(now);
        self.rests = self.is_cluster_at_rest
            && !self.store_tests.is_needed
            && now >= self.probes_store_until
            && self.reached.get(&service) >= Some(&self.store_probed);
        // Workers differ, so that one of them soon meets an outage.
        let percent = 75 + (self.me.incarnation % 26) as u32;
        let is_due = !self.rests
            || now >= self.store_probed + TUNING.detection.resting_probe_gap * percent / 100;
        if is_due {
            self.store_probed = now;
        } else {
            self.reached.insert(service, now);
        }
        is_due
    }

    pub fn store_probes_wanted(&mut self) {
        self.probes_store_until = self.last_tick + TUNING.detection.calm;
    }

    pub fn service_answered(&mut self, now: Duration, service: Service) {
        self.reached.insert(service, self.clock.read(now));
    }

    /// Records the result of a test of the store, unless it took too long.
    pub fn store_tested(&mut self, now: Duration, has_passed: bool) {
        self.store_tests.finish(self.clock.read(now), has_passed);
    }

    pub fn large_test_wanted(&mut self, bytes: u64) {
        self.store_tests.wanted_bytes = Some(bytes);
    }

    pub fn large_test_finished(&mut self, has_passed: bool) {
        self.store_tests.finish_large(has_passed);
    }

    /// A survey passes if every name was prompt.
    pub fn survey_finished(&mut self, has_passed: bool) {
        self.store_tests.finish_survey(has_passed);
    }

    /// A save still waits for a request, although the same has just succeeded under another name.
    pub fn slow_name_found(&mut self, now: Duration) {
        self.store_tests.slow_name_found = Some(now);
    }

    /// Records a sign of life from the engine's thread. After the first, a thread that gives none
    /// counts as blocked.
    pub fn engine_seen(&mut self, now: Duration, state: EngineState) {
        self.engine.insert(state, self.clock.read(now));
    }

    fn engine_state(&self, now: Duration) -> EngineState {
        let mut lately = self.engine.iter().filter(|it| now - *it.1 < TUNING.detection.standstill);
        match lately.next() {
            Some((state, _)) => *state,
            None if self.engine.is_empty() => EngineState::Responsive,
            None => EngineState::Blocked,
        }
    }

    /// Records how long the engine's thread has run, and waited for a CPU, since the last call.
    pub fn worked(&mut self, now: Duration, ran: Duration, waited: Duration) {
        self.lost_time[0].add(now, waited);
        if waited >= TUNING.detection.tick && ran + waited > ran.mul_f32(TUNING.detection.slowdown)
        {
            self.starved = Some(self.clock.read(now));
        }
    }

    /// Records how late a tick was. That reveals a process that is often stopped, even if it has
    /// little to do.
    pub fn overslept(&mut self, now: Duration, by: Duration) {
        let is_late = by > LATE_TIMER;
        self.lost_time[1].add(now, if is_late { by } else { Duration::ZERO });
        self.late_ticks = self.late_ticks << 1 | u8::from(is_late);
        if self.late_ticks.count_ones() >= u8::BITS / 2 {
            self.starved = Some(self.clock.read(now));
        }
    }

    pub fn cpu_probe_finished(&mut self, slowdown: f32) {
        self.cpu_probe_slowdown = Some(slowdown);
    }

    pub fn heartbeat(&mut self, now: Duration, condition: Condition) -> Heartbeat {
        let now = self.clock.read(now);
        self.beat += 1;
        let has_answered = |service: Service, intervals: f32| {
            let (interval, _) = service.interval_and_timeout();
            self.reached.get(&service).is_some_and(|at| now - *at <= interval.mul_f32(intervals))
        };
        let self_check = SelfCheck {
            reaches_log: has_answered(Service::Log, 3.0),
            reaches_store: has_answered(Service::Store, 3.0),
            has_missed_log_probe: !has_answered(Service::Log, 1.5),
            has_missed_store_probe: !has_answered(Service::Store, 1.5),
            has_missed_store_test: self.store_tests.has_missed_one(now),
            rests: self.rests,
            lost_time: self.lost_time(),
            store_test: self.store_tests.result(now),
            large_test: self.store_tests.large_result(condition),
            survey: self.store_tests.survey_result(now, condition),
            lacks_gateway: self.lacks_gateway,
            engine: self.engine_state(now),
            progress: self.progress.read(),
            standby_progress: self.progress.of_standbys().read(),
            starved: self.seems_starved(now),
            cpu_probe_slowdown: self.cpu_probe_slowdown,
            round_trip: self.coordinators.0.iter().min().copied(),
        };
        let peers = self.watches.values().map(|watch| ProbeReport {
            incarnation: watch.member.incarnation,
            silence: watch.silence(now),
            refused: watch.refused,
            round_trip: watch.round_trips.mean(),
            last_round_trip: watch.round_trips.0.front().copied(),
        });
        let (member, load, peers) = (self.me.clone(), self.load.clone(), peers.collect());
        let Self { beat, view_fingerprint, .. } = *self;
        Heartbeat { member, beat, view_fingerprint, condition, self_check, load, peers, time: None }
    }
}

/// A moving average of the share of the time that something took.
#[derive(Debug, Default)]
struct Share {
    mean: f32,
    updated: Duration,
}

impl Share {
    /// It took `part` of the time since the last call.
    fn add(&mut self, now: Duration, part: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated, now));
        let before = TUNING.detection.fresh;
        self.mean =
            (before.mul_f32(self.mean) + part.min(elapsed)).div_duration_f32(before + elapsed);
    }
}

/// The last four round trips. One pause is soon forgotten, but a peer that pauses repeatedly stays
/// slow.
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

#[cfg(test)]
mod tests {
    use epochwright_engine::Secret;

    use super::*;
    use crate::next_view;

    /// Worker 0's pings to workers 1 and 2 and its heartbeats, in the first half second for which `silent` does not
    /// answer. Steps go on unless it is one of the `owners`.
    fn messages(owners: &[usize], silent: u64) -> [u32; 3] {
        let members = Vec::from_iter((0..3).map(|number: u64| Member {
            name: number.to_string(),
            incarnation: number,
            address: format!("machine-{number}:1"),
            ..Member::default()
        }));
        let home = next_view(None, members.clone(), 8, Secret::PUBLIC);
        let view = View {
            members: owners.iter().map(|it| members[*it].clone()).collect(),
            ..home.clone()
        };
        let mut liveness = Liveness::new(members[0].clone());
        liveness.set_view(Duration::ZERO, &home);
        liveness.set_owners(&view);
        let (mut counts, is_stalled) = ([0; 3], owners.contains(&(silent as usize)));
        for tick in 0..50 {
            let (epoch, step) = (if is_stalled { 0 } else { tick }, u32::from(owners.contains(&0)));
            let condition =
                Condition { activity: Activity::Running, epoch, step, ..Condition::default() };
            let now = TUNING.detection.tick * tick as u32;
            let Tick { ping, heartbeat, .. } = liveness.tick(now, condition);
            for peer in [1, 2].into_iter().filter(|_| ping) {
                let is_pinged = liveness.is_turn_of(peer);
                counts[peer as usize - 1] += u32::from(is_pinged);
                if is_pinged && peer != silent {
                    liveness.peer_answered(peer, Duration::ZERO);
                }
            }
            counts[2] += u32::from(heartbeat);
            let report =
                heartbeat.then(|| liveness.heartbeat(now, condition).peers[silent as usize - 1]);
            assert!(report.is_none_or(|it| it.silence == now));
        }
        counts
    }

    #[test]
    fn only_an_owner_hastens_heartbeats_and_only_between_owners_do_pings_come_faster() {
        let is_hasty = |owners, silent| messages(owners, silent).map(|count| count > 10);
        assert_eq!(is_hasty(&[0, 1, 2], 2), [true, true, true]);
        assert_eq!(is_hasty(&[0, 1], 2), [false, false, false]);
        assert_eq!(is_hasty(&[0, 2], 2), [false, true, true]);
        assert_eq!(is_hasty(&[1, 2], 2), [false, false, true]);
        assert!(messages(&[0], 2).iter().all(|count| *count >= 4), "the rounds go on");
    }
}

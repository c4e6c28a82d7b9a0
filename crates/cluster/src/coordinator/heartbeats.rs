//! The last heartbeat from each worker.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{PartitionId, WorkerIndex};

use crate::tuning::TUNING;
use crate::{
    Activity, ControlLog, EngineState, Heartbeat, Member, ProbeReport, SelfCheck, StoreTest, View,
    ViewNumber,
};

#[derive(Debug)]
pub(super) struct Entry {
    pub(super) heartbeat: Heartbeat,
    first_heard: Duration,
    heard: Duration,
    /// When it was last heard after a gap, or zero.
    returned: Duration,
    /// When its recovery last began, got further or ended.
    progressed: Duration,
    /// When its progress counter last rose.
    pub(super) advanced: Duration,
    /// The same for its loads of standbys as a member.
    pub(super) standbys_advanced: Duration,
    /// When it last took a step of a replay, which needs every member.
    pub(super) replayed: Duration,
    /// When it last got further in the control log.
    pub(super) read_at: Duration,
    /// When its present wait began.
    waits_since: Duration,
    /// The last view before that of its load in which it reported one, and the bytes that it held then.
    held_before: (ViewNumber, u64),
    /// When it last reached the store, and when it last did not.
    reached_store: Option<Duration>,
    missed_store: Option<Duration>,
    hung_up: bool,
}

impl Entry {
    fn held(&self) -> (ViewNumber, u64) {
        (self.heartbeat.load.view, self.heartbeat.load.held_bytes)
    }

    /// Whether its condition is up to date, and is about that view.
    pub(super) fn is_responsive_in(&self, view: ViewNumber) -> bool {
        self.heartbeat.self_check.engine == EngineState::Responsive
            && self.heartbeat.condition.view == view
    }

    pub(super) fn has_long_waited(&self, now: Duration) -> bool {
        now - self.waits_since >= TUNING.detection.standstill
    }

    pub(super) fn has_passed_store_test(&self) -> bool {
        self.heartbeat.self_check.store_test == StoreTest::Passed
    }

    pub(super) fn large_test(&self) -> StoreTest {
        self.heartbeat.self_check.large_test
    }

    /// The size of its part of the checkpoint in flight, or 0.
    pub(super) fn part_bytes(&self) -> u64 {
        self.heartbeat.condition.checkpoint.map_or(0, |part| part.bytes)
    }
}

#[derive(Debug, Default)]
pub(super) struct HeartbeatTable {
    now: Duration,
    /// By incarnation.
    entries: BTreeMap<u64, Entry>,
}

impl HeartbeatTable {
    pub(super) fn hear(&mut self, now: Duration, heartbeat: Heartbeat) {
        self.now = now;
        let old = self.entries.get(&heartbeat.member.incarnation);
        if old.is_none_or(|old| old.heartbeat.beat < heartbeat.beat) {
            let first_heard = old.map_or(now, |old| old.first_heard);
            let has_gap = |old: &Entry| now - old.heard > TUNING.detection.fresh;
            let returned =
                old.map_or(Duration::ZERO, |it| if has_gap(it) { now } else { it.returned });
            let same = old.filter(|old| old.heartbeat.recovery() == heartbeat.recovery());
            let progressed = same.map_or(now, |old| old.progressed);
            let (new, progress) = (heartbeat.condition, heartbeat.self_check.progress);
            let same = old.filter(|old| old.heartbeat.self_check.progress == progress);
            let advanced = same.map_or(now, |old| old.advanced);
            let progress = heartbeat.self_check.standby_progress;
            let same = old.filter(|old| old.heartbeat.self_check.standby_progress == progress);
            let standbys_advanced = same.map_or(now, |old| old.standbys_advanced);
            let same = old.filter(|old| old.heartbeat.condition.read == new.read);
            let read_at = same.map_or(now, |old| old.read_at);
            let in_view = old.filter(|old| old.heartbeat.condition.view == new.view);
            let same = in_view.filter(|old| old.heartbeat.condition.wait == new.wait);
            let waits_since = same.map_or(now, |old| old.waits_since);
            let has_replayed = new.activity == Activity::Replaying
                && in_view.and_then(|old| old.heartbeat.condition.sent).is_some_and(|sent| {
                    sent.0.epoch > 0 && Some(sent.0) < new.sent.map(|(step, _)| step)
                });
            let replayed =
                if has_replayed { now } else { old.map_or(Duration::ZERO, |it| it.replayed) };
            let held_before = old.map_or((0, 0), |old| {
                if old.held().0 == heartbeat.load.view { old.held_before } else { old.held() }
            });
            let (mut reached_store, mut missed_store) =
                old.map_or((None, None), |it| (it.reached_store, it.missed_store));
            match heartbeat.self_check {
                SelfCheck { has_missed_store_probe: false, .. } => reached_store = Some(now),
                _ => missed_store = reached_store.map(|_| now),
            }
            let entry = Entry {
                heartbeat,
                reached_store,
                missed_store,
                first_heard,
                heard: now,
                returned,
                progressed,
                advanced,
                standbys_advanced,
                replayed,
                read_at,
                waits_since,
                held_before,
                hung_up: false,
            };
            self.entries.insert(entry.heartbeat.member.incarnation, entry);
        }
    }

    /// Whether it tells of a dead peer, or is its sender's first to tell of some silent one.
    pub(super) fn is_urgent(&self, heartbeat: &Heartbeat) -> bool {
        let is_silent =
            |it: &ProbeReport| it.silence + TUNING.detection.tick >= TUNING.detection.stall;
        let last = self.entries.get(&heartbeat.member.incarnation).map(|it| &it.heartbeat.peers);
        let was_silent =
            |peer| last.into_iter().flatten().any(|it| it.incarnation == peer && is_silent(it));
        heartbeat
            .peers
            .iter()
            .any(|it| it.refused || (is_silent(it) && !was_silent(it.incarnation)))
    }

    pub(super) fn hang_up(&mut self, incarnation: u64, beat: u64) {
        if let Some(entry) = self.entries.get_mut(&incarnation) {
            entry.hung_up |= entry.heartbeat.beat == beat;
        }
    }

    pub(super) fn advance(&mut self, now: Duration) {
        self.now = now;
        self.entries.retain(|_, entry| now - entry.heard < TUNING.detection.memory);
    }

    pub(super) fn was_heard_before(&self, worker: &Member, time: Duration) -> bool {
        self.entries.get(&worker.incarnation).is_some_and(|entry| entry.first_heard < time)
    }

    /// The workers that can be heard now.
    pub(super) fn present(&self) -> impl Iterator<Item = &Heartbeat> {
        let is_present =
            |entry: &&Entry| !entry.hung_up && self.now - entry.heard <= TUNING.detection.fresh;
        self.entries.values().filter(is_present).map(|entry| &entry.heartbeat)
    }

    /// `view` is the log's [members](ControlLog::members).
    pub(super) fn health<'a>(
        &'a self,
        view: Option<&'a View>,
        log: &'a ControlLog,
    ) -> ClusterHealth<'a> {
        let number = view.map_or(0, |view| view.number);
        let members = view.map_or(&[][..], |view| &view.members);
        let (heard, mut spares): (Vec<_>, Vec<_>) =
            self.present().partition(|worker| members.contains(&worker.member));
        let fingerprint = std::cell::LazyCell::new(|| log.home().map_or(0, View::fingerprint));
        // A busy store fails one worker after another. Each newcomer that dropped out for that would change the plan.
        let is_recent =
            |at: Option<Duration>| at.is_some_and(|at| self.now - at < TUNING.detection.calm);
        let entry = |it: &Heartbeat| &self.entries[&it.member.incarnation];
        let is_excused = |spare: &Heartbeat| {
            is_recent(entry(spare).reached_store)
                && log.intent().is_some_and(|it| it.view.members.contains(&spare.member))
                && heard
                    .iter()
                    .any(|it| it.self_check.reaches_store && is_recent(entry(it).missed_store))
        };
        spares.retain(|spare| {
            spare.condition.view >= log.home().map_or(0, |home| home.number)
                && spare.view_fingerprint == *fingerprint
                && spare.self_check.reaches_log
                && (spare.self_check.reaches_store || is_excused(spare))
        });
        // Of two processes with one name and version, the newer is the one that the operator meant.
        spares.sort_by_key(|spare| (&spare.member.name, spare.member.version, spare.beat));
        spares.dedup_by_key(|spare| (&spare.member.name, spare.member.version));
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for (prober, report) in heard.iter().flat_map(|it| it.peers.iter().map(move |r| (it, r))) {
            reports.entry(report.incarnation).or_default().push((&prober.member, report));
        }
        let version = view.map_or(0, View::version);
        ClusterHealth {
            heartbeats: self,
            view,
            newest: log.view(),
            number,
            home_number: log.home().map_or(0, |home| home.number),
            version,
            members,
            heard,
            spares,
            reports,
        }
    }
}

/// The latest heartbeats, compared with the current view.
pub(super) struct ClusterHealth<'a> {
    heartbeats: &'a HeartbeatTable,
    pub(super) view: Option<&'a View>,
    /// The same, but after a handover it has only the owners.
    pub(super) newest: Option<&'a View>,
    pub(super) number: ViewNumber,
    pub(super) home_number: ViewNumber,
    pub(super) version: u64,
    pub(super) members: &'a [Member],
    /// The heartbeats of the members that can be heard. Only their probe reports are used.
    pub(super) heard: Vec<&'a Heartbeat>,
    /// The heartbeats of other workers that have read the home view, and reach the log and the store. The newcomers
    /// of a move may miss the store for some seconds, if members do too.
    pub(super) spares: Vec<&'a Heartbeat>,
    /// Probe reports and their probers, by the incarnation of the probed worker.
    reports: BTreeMap<u64, Vec<(&'a Member, &'a ProbeReport)>>,
}

impl<'a> ClusterHealth<'a> {
    pub(super) fn present(&self) -> impl Iterator<Item = &'a Heartbeat> + use<'a> {
        self.heartbeats.present()
    }

    pub(super) fn member(&self, incarnation: u64) -> Option<&'a Member> {
        self.members.iter().find(|member| member.incarnation == incarnation)
    }

    /// Whether every partition's owner is the member that stores it.
    pub(super) fn is_at_home(&self) -> bool {
        self.view.zip(self.newest).is_none_or(|(home, newest)| home.has_owners_of(newest))
    }

    /// Whether steps wait for this member.
    pub(super) fn is_in_steps(&self, member: &Member) -> bool {
        self.newest.is_some_and(|it| it.members.contains(member))
    }

    /// For how long a member that owns nothing has been back, if it has been away. Such a one may have been
    /// away for seconds, and its peers do not all learn of its return at once.
    pub(super) fn back_for(&self, member: &Member) -> Option<Duration> {
        let returned = self.heartbeats.entries.get(&member.incarnation)?.returned;
        (!returned.is_zero() && !self.is_in_steps(member)).then(|| self.heartbeats.now - returned)
    }

    /// The place among all members of the one that has this index in steps.
    pub(super) fn place_of(&self, index: WorkerIndex) -> Option<usize> {
        let member = self.newest?.members.get(usize::from(index))?;
        self.members.iter().position(|it| it == member)
    }

    /// The members on the same machine, with this one.
    pub(super) fn machine_of(&self, member: &Member) -> Vec<&'a Member> {
        self.members.iter().filter(|other| other.machine() == member.machine()).collect()
    }

    pub(super) fn heard_from(&self, member: &Member) -> Option<&Heartbeat> {
        self.heard.iter().copied().find(|heard| heard.member.incarnation == member.incarnation)
    }

    pub(super) fn is_heard(&self, member: &Member) -> bool {
        self.heard_from(member).is_some()
    }

    pub(super) fn reports_on(
        &self,
        member: &Member,
    ) -> impl Iterator<Item = (&'a Member, &'a ProbeReport)> + use<'a, '_> {
        self.reports.get(&member.incarnation).into_iter().flatten().copied()
    }

    pub(super) fn spares_of(&self, version: u64) -> impl Iterator<Item = &'a Member> + use<'a, '_> {
        self.spares.iter().map(|spare| &spare.member).filter(move |it| it.version == version)
    }

    /// Whether a spare has found nothing at the member's address, or another process.
    pub(super) fn is_refused(&self, member: &Member) -> bool {
        self.spares.iter().filter_map(|spare| spare.report_on(member)).any(|it| it.refused)
    }

    /// The member's entry, unless that is too old to judge it by. A few late heartbeats must not
    /// restart the timing of a stall.
    pub(super) fn lately(&self, member: &Member) -> Option<&Entry> {
        self.entry(member).filter(|_| self.unheard_for(member) < TUNING.detection.overdue)
    }

    /// However old that is.
    pub(super) fn last_heartbeat(&self, worker: &Member) -> Option<&Heartbeat> {
        self.entry(worker).map(|entry| &entry.heartbeat)
    }

    pub(super) fn has_hung_up(&self, member: &Member) -> bool {
        self.entry(member).is_some_and(|entry| entry.hung_up)
    }

    pub(super) fn unheard_for(&self, member: &Member) -> Duration {
        self.entry(member).map_or(Duration::MAX, |entry| self.heartbeats.now - entry.heard)
    }

    /// How long the member has been unheard. `None` if it was not running when it was last heard.
    pub(super) fn running_but_unheard_for(&self, member: &Member) -> Option<Duration> {
        let activity = self.entry(member)?.heartbeat.condition.activity;
        (activity == Activity::Running).then(|| self.unheard_for(member))
    }

    pub(super) fn was_heard_after(&self, incarnation: u64, time: Duration) -> bool {
        self.heartbeats.entries.get(&incarnation).is_some_and(|entry| entry.heard > time)
    }

    pub(super) fn progressed(&self, member: &Member) -> Duration {
        self.entry(member).map_or(Duration::ZERO, |entry| entry.progressed)
    }

    /// Whether any member or spare passes `test`.
    pub(super) fn any_worker(&self, test: impl Fn(&Heartbeat) -> bool) -> bool {
        self.heard.iter().chain(&self.spares).any(|worker| test(worker))
    }

    /// Whether some member's memory may hold the only copy of what the store has lost.
    pub(super) fn misses_checkpoint(&self) -> bool {
        let mut lately = self.members.iter().filter_map(|member| self.lately(member));
        lately.any(|it| it.heartbeat.condition.misses_checkpoint)
    }

    /// The size of the state. Reports from different views would count some partitions twice. A view's first
    /// reports come one by one, so those of the view before count until all are in.
    pub(super) fn held_bytes(&self) -> f64 {
        let entries = || self.members.iter().filter_map(|it| self.entry(it));
        let Some(newest) = entries().map(|it| it.held().0).max() else { return 0.0 };
        let reports = || entries().flat_map(|it| [it.held(), it.held_before]);
        let total = |view| reports().filter(|it| it.0 == view).map(|it| it.1 as f64).sum::<f64>();
        if entries().all(|it| it.held().0 == newest) {
            return total(newest);
        }
        let before = reports().map(|it| it.0).filter(|view| *view < newest).max();
        total(newest).max(before.map_or(0.0, total))
    }

    /// Whether this worker could run that partition without the store. Ask only if it should have it.
    pub(super) fn holds(&self, worker: &Member, id: PartitionId) -> bool {
        self.last_heartbeat(worker).is_some_and(|it| it.condition.holds.contains(id))
    }

    /// Whether this view's recovery waits for the store to give the partition to its owner.
    pub(super) fn is_being_loaded(&self, id: PartitionId) -> bool {
        let owner = self.view.and_then(|view| self.heard_from(view.owner_of(id)?));
        owner.map(|it| it.condition).is_some_and(|it| {
            it.view == self.number && it.activity == Activity::Loading && !it.holds.contains(id)
        })
    }

    pub(super) fn keeps_standbys(&self, member: &Member) -> bool {
        self.last_heartbeat(member).is_some_and(|it| it.condition.keeps_standbys)
    }

    pub(super) fn any_is(&self, activity: Activity) -> bool {
        let mut conditions = self.heard.iter().map(|member| member.condition);
        conditions.any(|condition| condition.view == self.number && condition.activity == activity)
    }

    fn entry(&self, member: &Member) -> Option<&Entry> {
        self.heartbeats.entries.get(&member.incarnation)
    }
}

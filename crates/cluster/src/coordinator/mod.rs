//! The coordinator, which decides who the workers are.
//!
//! A coordinator receives heartbeats, follows the control log, and acts only by proposing the next
//! view. Several run at once and never talk to each other: the log accepts the first proposal with
//! each number. No answer depends on a coordinator being right. A wrong view costs only the epochs
//! in flight. In order of urgency, a coordinator
//!
//! 1. bootstraps a view from the spares, if there is no view or none of its members can be heard;
//! 2. evicts the members that the `detector` finds faulty, if the rest have `room` for the state;
//! 3. renews the view for a member that needs a new one;
//! 4. hands the cluster over to another version of the application, if an operator has asked for
//!    that (`versions`). Every other change admits only spares of the members' version;
//! 5. admits spares that have been healthy for long enough (`probation`), and releases members that
//!    were told to stop, once cuts are being made again. This is not urgent, so it is prepared
//!    first (`moves`);
//! 6. moves partitions among the same members, in the same way, if that evens out the load
//!    (`balance`).
//!
//! Beside those, it hands the partitions of late members to others that have copies of them (`owners`).
//!
//! Two rules keep coordinators from fighting. First, a coordinator's own failure to hear a worker
//! is never enough: it also needs a prober's report, or a control log with no new cuts. Second, a
//! change is proposed only after it has been wanted continuously for a while. The more members it
//! would remove, the longer that wait is.
//!
//! Left out: placement by the size of partitions, or by the speed of machines.

mod balance;
mod change;
mod choice;
mod debts;
mod demand;
mod detector;
mod echoes;
mod heartbeats;
mod laggards;
mod moves;
mod owners;
mod probation;
mod proposal;
mod reputations;
mod room;
mod versions;

use std::ops::Range;
use std::time::Duration;

use epochwright_engine::Secret;

use self::balance::Balance;
pub use self::balance::Imbalance;
use self::change::{Change, Gathering};
use self::detector::Detector;
pub use self::detector::{Cause, Fault};
use self::heartbeats::HeartbeatTable;
use self::moves::Moves;
use self::owners::Owners;
use self::probation::Probation;
pub use self::proposal::{Proposal, Reason};
use crate::health::awake::AwakeClock;
use crate::tuning::TUNING;
use crate::{ControlLog, ControlRecord, Heartbeat, Upgrade, View, next_view};

/// How often a coordinator examines the heartbeats. It is well below the shortest timeout.
const POLL_INTERVAL: Duration = TUNING.detection.tick.saturating_mul(2);
/// Among many spares, one comes or goes at nearly every moment. That puts a resize off for at most this long.
const LONGEST_RESIZE_DELAY: Duration = TUNING.views.resize_delay.saturating_mul(4);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The number of partitions in the first view. Later views keep that number.
    pub partitions: u32,
    /// A random secret. It becomes the cluster's if this coordinator proposes the first view.
    pub secret: Secret,
    /// A view that starts from nothing waits briefly for this many workers.
    pub expected_workers: Option<usize>,
    /// A cluster that has been stopped may start with another version, without a request.
    pub starts_any_version: bool,
}

#[derive(Debug)]
pub struct Coordinator {
    settings: Settings,
    clock: AwakeClock,
    log: ControlLog,
    /// The log's [members](ControlLog::members).
    members: Option<View>,
    /// The part of the control log that must be read before acting.
    unread: Option<Range<u64>>,
    /// When the last view or cut was accepted.
    progressed: Duration,
    views_since_cut: u32,
    /// How many of those views kept no member of the previous view.
    takeovers_since_cut: u32,
    /// A record has arrived since this coordinator caught up, so the whole cluster is not starting.
    has_seen_live_record: bool,
    has_seen_live_cut: bool,
    /// The view that made the last cut.
    last_running: Option<View>,
    /// The requests for upgrades in the order in which they began, and when each was last read.
    upgrades: Vec<(Upgrade, Duration)>,
    heartbeats: HeartbeatTable,
    detector: Detector,
    owners: Owners,
    /// The faulty members that stay, since the others could not hold the state.
    irreplaceable: Vec<(String, Fault)>,
    /// What showed the faults that were found last.
    evidence: Vec<String>,
    probation: Probation,
    moves: Moves,
    balance: Balance,
    /// The change that is wanted, and when it falls due.
    pending: Option<(Change, Duration)>,
    /// Since when some resize or other has been wanted.
    resizing_since: Option<Duration>,
    /// While a bootstrap is wanted.
    gathering: Option<Gathering>,
    /// The earliest time for the next test of the log.
    next_log_test: Duration,
}

impl Coordinator {
    pub fn new(settings: Settings) -> Self {
        let mut clock = AwakeClock::default();
        clock.sleep = POLL_INTERVAL;
        Self {
            settings,
            clock,
            log: ControlLog::default(),
            members: None,
            unread: None,
            progressed: Duration::ZERO,
            views_since_cut: 0,
            takeovers_since_cut: 0,
            has_seen_live_record: false,
            has_seen_live_cut: false,
            last_running: None,
            upgrades: Vec::new(),
            heartbeats: HeartbeatTable::default(),
            detector: Detector::default(),
            owners: Owners::default(),
            irreplaceable: Vec::new(),
            evidence: Vec::new(),
            probation: Probation::default(),
            moves: Moves::default(),
            balance: Balance::default(),
            pending: None,
            resizing_since: None,
            gathering: None,
            next_log_test: Duration::ZERO,
        }
    }

    /// Starts on the control log, or starts over after a trim. Records follow from `bounds.start`.
    pub fn open(&mut self, bounds: Range<u64>) {
        (self.log, self.members) = Default::default();
        self.moves.has_gap = true;
        self.unread = Some(bounds);
    }

    pub fn record(&mut self, now: Duration, offset: u64, record: &ControlRecord) {
        let now = self.clock.read(now);
        let is_live = self.is_caught_up();
        if let Some(unread) = &mut self.unread {
            unread.start = offset + 1;
        }
        self.detector.waits.record(now, offset);
        let is_member = |it| self.log.home().is_some_and(|view| view.members.contains(it));
        let is_takeover =
            matches!(record, ControlRecord::View(view) if !view.members.iter().any(is_member));
        let is_accepted = self.log.accept(offset, record);
        if self.members.as_ref().map_or(0, |it| it.number) != self.log.view_number() {
            self.members = self.log.members();
        }
        if !is_accepted {
            return;
        }
        match record {
            ControlRecord::CrashReport(_)
            | ControlRecord::ScreenedBatch(_)
            | ControlRecord::TopicChange(_)
            | ControlRecord::UpgradeRefusal(_)
            | ControlRecord::Drain(_)
            | ControlRecord::TimeConfirmation(_)
            | ControlRecord::SlowCall(_)
            | ControlRecord::Hang(_)
            | ControlRecord::Cancellation(_)
            | ControlRecord::Lease(_) => {
                return;
            }
            ControlRecord::Upgrade(upgrade) if is_live => return self.read_request(now, *upgrade),
            ControlRecord::Upgrade(_) => return,
            ControlRecord::Intent(intent) => {
                return self.moves.read(now, intent, self.members.as_ref());
            }
            ControlRecord::View(view) => {
                self.moves = Moves::default();
                self.views_since_cut += 1;
                self.takeovers_since_cut += u32::from(is_takeover);
                self.pending = None;
                self.probation
                    .view_changed(now, view, is_live, |worker| self.detector.has_stalled(worker));
                self.balance.view_changed(view, |worker| self.probation.is_in_reserve(worker));
                self.detector.view_changed(now, view);
                self.owners.home_changed(now);
            }
            ControlRecord::Handover(handover) => {
                self.moves.handed_over(now);
                self.views_since_cut += 1;
                self.owners.handed_over(now, handover);
                if is_live {
                    self.owners.adopt_laggards(&self.log, |it| self.detector.suspects_slowness(it));
                }
            }
            ControlRecord::Cut(cut) => {
                if self.last_running.as_ref().is_none_or(|view| view.number != cut.view) {
                    self.last_running.clone_from(&self.members);
                }
                (self.views_since_cut, self.takeovers_since_cut) = (0, 0);
                self.has_seen_live_cut |= is_live;
                self.detector.cut(now, cut);
                if is_live {
                    self.owners.demand.cut(now, cut);
                }
                // A cut needs every member, so they are all alive, even if this coordinator cannot
                // hear them.
                self.pending.take_if(|(change, _)| change.reason == Reason::Bootstrap);
            }
        }
        self.progressed = now;
        self.has_seen_live_record |= is_live;
    }

    /// Returns whether the next [`poll`](Self::poll) should not wait.
    pub fn heartbeat(&mut self, now: Duration, heartbeat: Heartbeat) -> bool {
        let is_urgent = self.heartbeats.is_urgent(&heartbeat);
        self.heartbeats.hear(self.clock.read(now), heartbeat);
        is_urgent
    }

    /// The connection that brought heartbeat number `beat` has closed.
    pub fn disconnected(&mut self, incarnation: u64, beat: u64) {
        self.heartbeats.hang_up(incarnation, beat);
    }

    /// Whether workers should run a CPU probe, so that one worker's slow probe can be compared with
    /// theirs.
    pub fn wants_cpu_probes(&self) -> bool {
        self.detector.wants_cpu_probes || self.owners.laggards.wants_cpu_probes
    }

    /// Whether workers must not rest, so that one's missed probes of the store can be compared with theirs.
    pub fn wants_store_probes(&self) -> bool {
        self.detector.wants_store_probes
    }

    /// The size of the late part for which this worker should test the store, if any.
    pub fn wants_large_test(&self, incarnation: u64) -> Option<u64> {
        self.detector.large_test(incarnation)
    }

    /// The longest recent stall that ended by itself. No timeout is less than a few times this.
    pub fn noise(&self) -> Duration {
        self.detector.noise.level
    }

    /// The members that should be evicted, and stay since the others could not hold the state.
    pub fn irreplaceable(&self) -> &[(String, Fault)] {
        &self.irreplaceable
    }

    /// The home view.
    pub fn view(&self) -> Option<&View> {
        self.log.home()
    }

    pub fn poll(&mut self, now: Duration) -> Option<Proposal> {
        let now = self.clock.read(now);
        self.heartbeats.advance(now);
        self.detector.noise.note_stall(std::mem::take(&mut self.clock.pause));
        // A member has read a handover first. That must not begin the wait for an eviction again.
        if self.is_behind()
            && self.pending.as_ref().is_some_and(|it| it.0.reason.evicts_only_the_living())
        {
            return None;
        }
        let wanted =
            if self.is_caught_up() && !self.is_behind() { self.wanted_change(now) } else { None };
        let bootstrap = wanted.as_ref().filter(|change| change.reason == Reason::Bootstrap);
        self.gathering.take_if(|_| bootstrap.is_none() || self.pending.is_none());
        let since = bootstrap.map_or(now, |change| {
            self.gathering.get_or_insert_with(|| Gathering::new(now)).last_arrival(now, change)
        });
        let is_resize = wanted.as_ref().is_some_and(|change| change.reason == Reason::Resize);
        let resizing_since = self.resizing_since.filter(|_| self.pending.is_some());
        self.resizing_since = is_resize.then(|| resizing_since.unwrap_or(now));
        if wanted.as_ref() != self.pending.as_ref().map(|(change, _)| change) {
            self.pending = wanted.map(|change| {
                let latest = self.resizing_since.map(|it| it + LONGEST_RESIZE_DELAY);
                let due = (since + change.delay).min(latest.unwrap_or(Duration::MAX));
                (change, due)
            });
        }
        if let Some(handover) = self.handover(now) {
            return Some(handover);
        }
        let Some((change, due)) = self.pending.as_mut().filter(|(_, due)| *due <= now) else {
            return self.test_log(now);
        };
        let health = self.heartbeats.health(self.members.as_ref(), &self.log);
        let plan = || match (&change.reason, self.members.as_ref()) {
            (Reason::Bootstrap, view) | (_, view @ None) => next_view(
                view,
                change.members.clone(),
                self.settings.partitions,
                self.settings.secret,
            ),
            (Reason::FailedUpgrade, Some(view)) => {
                // The old workers still hold the partitions that they had.
                let before = self.last_running.as_ref().unwrap_or(view);
                let back = next_view(Some(before), change.members.clone(), 0, view.secret);
                View { number: view.number + 1, ..back }
            }
            (Reason::Imbalance(imbalance), Some(view)) => self.balance.rebalanced(view, *imbalance),
            (Reason::Eviction(_) | Reason::Recall, Some(view)) => {
                self.balance.swap(view, change.members.clone(), &health)
            }
            (_, Some(view)) => self.balance.plan(view, change.members.clone(), &health),
        };
        let record = if change.reason.is_planned() {
            let has_dropped_out = |it: &_| self.probation.has_dropped_out(it);
            self.moves.next_record(now, &health, &change.members, has_dropped_out, plan)?
        } else {
            *due = now + TUNING.views.proposal_timeout;
            let follows_outage = change.is_for_outage(&health, &self.probation);
            let mut view = View { follows_outage, ..plan() };
            if matches!(change.reason, Reason::Eviction(_)) {
                view.first_owners =
                    self.owners.first(&health, &self.log, &view).unwrap_or_default();
            }
            ControlRecord::View(view)
        };
        let is_eviction = matches!(change.reason, Reason::Eviction(_));
        let evidence = if is_eviction { self.evidence.clone() } else { Vec::new() };
        Some(Proposal { record, reason: change.reason.clone(), evidence })
    }

    fn handover(&mut self, now: Duration) -> Option<Proposal> {
        if !self.is_caught_up() {
            return None;
        }
        let wanted = self.pending.as_ref().map(|(change, _)| &change.reason);
        // An owner that is only silent may well come back, and then should not have been evicted.
        let is_open = wanted.is_none_or(|it| it.is_planned() || it.evicts_only_the_living());
        // Handovers that overtake each other's first cuts would stop all commits.
        let may_propose = is_open && self.views_since_cut < 2;
        let health = self.heartbeats.health(self.members.as_ref(), &self.log);
        let evicts_an_owner = |(change, _): &(Change, _)| {
            let mut owners = health.newest.into_iter().flat_map(|it| &it.members);
            change.reason.evicts_only_the_living() && owners.any(|it| !change.members.contains(it))
        };
        // Even a bad heir is better than losing the owner's copies.
        if self.pending.as_ref().is_some_and(evicts_an_owner) {
            self.owners.reputations.end_rests();
        }
        let is_upgrading = self.moves.is_upgrading(now, &health);
        self.owners.examine(now, &health, &self.log, is_upgrading, may_propose)
    }

    fn test_log(&mut self, now: Duration) -> Option<Proposal> {
        let is_due =
            std::mem::take(&mut self.detector.waits.doubts_log) && now >= self.next_log_test;
        let record = ControlRecord::View(self.members.as_ref().filter(|_| is_due)?.clone());
        self.next_log_test = now + TUNING.detection.standstill;
        Some(Proposal { record, reason: Reason::LogTest, evidence: Vec::new() })
    }

    /// How soon to [`poll`](Self::poll) again, unless an urgent heartbeat comes first.
    pub fn poll_interval(&self) -> Duration {
        let delay = self.pending.as_ref().map(|(change, _)| change.delay);
        let usual = POLL_INTERVAL / if self.detector.noise.is_anyone_silent() { 4 } else { 1 };
        delay.map_or(usual, |delay| delay.min(usual))
    }

    /// Only a member can show that, since others may follow another log.
    fn is_behind(&self) -> bool {
        let is_member = |it| self.members.as_ref().is_some_and(|view| view.members.contains(it));
        self.heartbeats
            .present()
            .any(|it| it.condition.view > self.log.view_number() && is_member(&it.member))
    }

    fn is_caught_up(&self) -> bool {
        self.unread.as_ref().is_some_and(Range::is_empty) && !self.log.seeks_checkpoint_cut()
    }
}

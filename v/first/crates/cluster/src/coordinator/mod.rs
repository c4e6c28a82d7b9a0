//! Deciding who the workers are.
//!
//! A coordinator listens to heartbeats, follows the control log, and acts only by proposing the next
//! view. Several run at once and never talk to each other: the log takes the first proposal with
//! each number. No answer depends on a coordinator being right. A wrong view costs a rollback and a
//! replay, so everything here is about time. In order of urgency, a coordinator
//!
//! 1. founds a view from the spares, if there is none or none of its members can be heard;
//! 2. evicts members that peers cannot reach (`failure`), or that hold the rest up (`ailment`);
//! 3. renews the view for a stranded member;
//! 4. admits the spares that have been well for long enough (`probation`), once cuts flow again.
//!
//! Two rules keep coordinators from fighting. Its own failure to hear a worker is never enough:
//! it takes a witness, or a control log with no cuts. And a change is proposed only once it has been
//! wanted without a break for a while, which is longer the more of the view it would throw away.
//!
//! Left out: placement by measured load, and moves that are prepared before the view changes.

mod ailment;
mod failure;
mod probation;
mod roll;
mod slowness;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use self::ailment::Ailments;
use self::probation::Probation;
use self::roll::{Roll, Standing};
use crate::awake::AwakeClock;
use crate::{Activity, ControlLog, ControlRecord, Heartbeat, Member, View, next_view};

/// Lets failures with one cause arrive together.
const EVICTION_DELAY: Duration = Duration::from_millis(30);
/// Lets a coordinator that hears the larger side of a split act first.
const MINORITY_DELAY: Duration = Duration::from_millis(600);
/// A stranded worker has often just lost a peer, and the eviction will bring a new view anyway.
const RENEWAL_DELAY: Duration = Duration::from_millis(150);
/// Lets workers that were started together join together.
const ADMISSION_DELAY: Duration = Duration::from_millis(400);
/// Since the last spare arrived, if nobody said how many to expect.
const FOUNDING_DELAY: Duration = Duration::from_secs(1);
/// For expected workers that do not come, and for a cut from members that may still be alive.
const FOUNDING_PATIENCE: Duration = Duration::from_secs(3);
/// With no cut for this long, a member that only its peers can hear is presumed to be the cause.
const STALL: Duration = Duration::from_secs(10);
/// For a proposal to appear in the log, before it is made again.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For the first view. Later ones keep its count.
    pub partitions: u32,
    /// A view that starts from nothing waits briefly for this many workers.
    pub expected_workers: Option<usize>,
}

/// Why a worker is evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Dead,
    Silent,
    CutFromPeers,
    CutFromLog,
    CutFromStore,
    StuckLoading,
    Slow,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reason {
    Founding,
    Eviction(Vec<(String, Fault)>),
    Renewal,
    Admission,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Founding => f.write_str("no member of an earlier view is left"),
            Self::Eviction(faults) => {
                f.write_str("evicting")?;
                faults.iter().try_for_each(|(name, fault)| write!(f, " {name} ({fault:?})"))
            }
            Self::Renewal => f.write_str("a member is stranded"),
            Self::Admission => f.write_str("admitting spares"),
        }
    }
}

/// A view to append to the control log. Whether the append succeeds need not be reported.
#[derive(Debug)]
pub struct Proposal {
    pub view: View,
    pub reason: Reason,
}

#[derive(Debug, PartialEq)]
struct Change {
    members: Vec<Member>,
    reason: Reason,
    delay: Duration,
}

#[derive(Debug)]
pub struct Coordinator {
    settings: Settings,
    clock: AwakeClock,
    log: ControlLog,
    /// The part of the control log that must be read before acting.
    unread: Option<Range<u64>>,
    /// When the last view or cut counted.
    progressed: Duration,
    views_since_cut: u32,
    roll: Roll,
    ailments: Ailments,
    probation: Probation,
    /// The change that is wanted, and when it falls due.
    pending: Option<(Change, Duration)>,
}

impl Coordinator {
    /// How often to [`poll`](Self::poll).
    pub const POLL_INTERVAL: Duration = Duration::from_millis(20);

    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            clock: AwakeClock::default(),
            log: ControlLog::default(),
            unread: None,
            progressed: Duration::ZERO,
            views_since_cut: 0,
            roll: Roll::default(),
            ailments: Ailments::default(),
            probation: Probation::default(),
            pending: None,
        }
    }

    /// Starts on the control log, or starts over after a trim. Records follow from `bounds.start`.
    pub fn open(&mut self, bounds: Range<u64>) {
        self.log = ControlLog::default();
        self.unread = Some(bounds);
    }

    pub fn record(&mut self, now: Duration, offset: u64, record: &ControlRecord) {
        let now = self.clock.read(now);
        let is_news = self.is_caught_up();
        if let Some(unread) = &mut self.unread {
            unread.start = offset + 1;
        }
        if !self.log.accept(offset, record) {
            return;
        }
        self.progressed = now;
        match record {
            ControlRecord::View(view) => {
                self.views_since_cut += 1;
                self.pending = None;
                self.probation.view_changed(now, view, is_news);
            }
            ControlRecord::Cut(_) => {
                self.views_since_cut = 0;
                // It takes every member to make a cut, so they are alive, heard or not.
                self.pending.take_if(|(change, _)| change.reason == Reason::Founding);
            }
        }
    }

    pub fn heartbeat(&mut self, now: Duration, heartbeat: Heartbeat) {
        self.roll.hear(self.clock.read(now), heartbeat);
    }

    /// The connection that brought heartbeat number `beat` has closed.
    pub fn disconnected(&mut self, incarnation: u64, beat: u64) {
        self.roll.hang_up(incarnation, beat);
    }

    /// Whether workers should sprint, because one of them may be short of processor time.
    pub fn wants_sprints(&self) -> bool {
        self.roll.present().any(slowness::may_be_starved)
    }

    pub fn view(&self) -> Option<&View> {
        self.log.view()
    }

    pub fn poll(&mut self, now: Duration) -> Option<Proposal> {
        let now = self.clock.read(now);
        self.roll.advance(now);
        let wanted = if self.is_caught_up() { self.wanted_change(now) } else { None };
        if wanted.as_ref() != self.pending.as_ref().map(|(change, _)| change) {
            self.pending = wanted.map(|change| {
                let due = now + change.delay;
                (change, due)
            });
        }
        let (change, due) = self.pending.as_mut().filter(|(_, due)| *due <= now)?;
        *due = now + PROPOSAL_TIMEOUT;
        let view = next_view(self.log.view(), change.members.clone(), self.settings.partitions);
        Some(Proposal { view, reason: change.reason.clone() })
    }

    fn is_caught_up(&self) -> bool {
        self.unread.as_ref().is_some_and(Range::is_empty)
    }

    fn wanted_change(&mut self, now: Duration) -> Option<Change> {
        let number = self.log.view_number();
        if self.roll.present().any(|worker| worker.condition.view > number) {
            return None;
        }
        let standing = self.roll.standing(self.log.view());
        let ailing = self.ailments.examine(now, &standing);
        let ready = self.probation.examine(now, &standing);
        if standing.heard.is_empty() {
            return self.founding(&standing);
        }
        let failed = failure::find(&standing);
        let faults = if failed.is_empty() { ailing } else { failed };
        self.eviction(&standing, faults)
            .or_else(|| self.eviction(&standing, self.unheard_in_a_stall(now, &standing)))
            .or_else(|| self.renewal(&standing))
            .or_else(|| self.admission(&standing, ready))
    }

    fn founding(&self, standing: &Standing<'_>) -> Option<Change> {
        let members: Vec<Member> = standing.spares.iter().map(|s| s.member.clone()).collect();
        let is_refused = |member| {
            let mut testimony = standing.spares.iter().filter_map(|s| s.testimony_on(member));
            testimony.any(|testimony| testimony.refused)
        };
        // Evicted spares may be the losing side of a split, behind a firewall that refuses.
        let is_fresh_start = standing.members.iter().all(is_refused)
            && !members.iter().any(|member| self.probation.was_evicted(member));
        let delay = match self.settings.expected_workers {
            _ if !is_fresh_start => self.backed_off(FOUNDING_PATIENCE),
            Some(expected) if members.len() >= expected => EVICTION_DELAY,
            Some(_) => FOUNDING_PATIENCE,
            None => FOUNDING_DELAY,
        };
        (!members.is_empty()).then_some(Change { members, reason: Reason::Founding, delay })
    }

    fn eviction(&self, standing: &Standing<'_>, faults: Vec<(&Member, Fault)>) -> Option<Change> {
        // Without the store nobody could take over, whereas the member may yet come back.
        if faults.is_empty() || !standing.any_worker(|worker| worker.vitals.reaches_store) {
            return None;
        }
        let is_evicted = |member: &Member| faults.iter().any(|(faulty, _)| *faulty == member);
        let mut members: Vec<Member> =
            standing.members.iter().filter(|member| !is_evicted(member)).cloned().collect();
        let alive = faults.iter().filter(|(_, fault)| *fault != Fault::Dead).count();
        let delay = if alive > members.len() { MINORITY_DELAY } else { EVICTION_DELAY };
        // Other spares would make survivors give up partitions, and lengthen the recovery.
        let is_successor = |spare: &Member| {
            faults.iter().any(|(faulty, _)| faulty.name == spare.name)
                && !self.probation.was_evicted(spare)
        };
        let nobody_left = members.is_empty();
        let spares = standing.spares.iter().map(|spare| &spare.member);
        members.extend(spares.filter(|spare| nobody_left || is_successor(spare)).cloned());
        let named = faults.iter().map(|(member, fault)| (member.name.clone(), *fault));
        let reason = Reason::Eviction(named.collect());
        (!members.is_empty()).then_some(Change { members, reason, delay })
    }

    /// A member that no coordinator hears cannot say that it is stranded, or cut from the log.
    fn unheard_in_a_stall<'a>(
        &self,
        now: Duration,
        standing: &Standing<'a>,
    ) -> Vec<(&'a Member, Fault)> {
        let is_stalled = now - self.progressed >= self.backed_off(STALL)
            && !standing.any_is(Activity::Loading)
            && standing.heard.iter().all(|member| member.vitals.reaches_log);
        let unheard = standing.members.iter().filter(|m| is_stalled && !standing.is_heard(m));
        unheard.map(|member| (member, Fault::Silent)).collect()
    }

    fn renewal(&self, standing: &Standing<'_>) -> Option<Change> {
        (standing.any_is(Activity::Stranded) && !failure::is_suspected(standing)).then(|| Change {
            members: standing.members.to_vec(),
            reason: Reason::Renewal,
            delay: self.backed_off(RENEWAL_DELAY),
        })
    }

    fn admission(&self, standing: &Standing<'_>, mut ready: Vec<&Member>) -> Option<Change> {
        ready.retain(|spare| standing.members.iter().all(|member| member.name != spare.name));
        let is_settled = self.views_since_cut == 0 && !failure::is_suspected(standing);
        (is_settled && !ready.is_empty()).then(|| Change {
            members: standing.members.iter().chain(ready).cloned().collect(),
            reason: Reason::Admission,
            delay: ADMISSION_DELAY,
        })
    }

    /// Views that lead to no cut come ever more slowly, so that one of them gets time to recover.
    fn backed_off(&self, delay: Duration) -> Duration {
        delay * (1 << self.views_since_cut.saturating_sub(1).min(3))
    }
}

//! Chooses which members own the partitions, among those that have copies of them.
//!
//! Every step waits for every owner. So the rule is: **hand over if the latest owner is clearly later than the
//! latest of the best choice would be.** That choice leaves machines out, from the latest on, for as long as
//! each partition keeps a holder and the others can carry the load. A machine that has stopped is simply very late.
//!
//! Machines that are not late are left out too, since any owner may be the next to turn slow. For that the others
//! must be able to carry twice the recent peak. The owners widen when [the load needs that](super::demand), and every
//! member owns its share again once nobody has been late for a while.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwright_engine::WorkerIndex;

use super::demand::Demand;
use super::detector::median;
use super::echoes::{Echoes, Lateness};
use super::heartbeats::ClusterHealth;
use super::{Proposal, Reason};
use crate::tuning::TUNING;
use crate::{Activity, ControlLog, ControlRecord, Handover, Member, View};

/// One round trip is clearly longer than another if it exceeds this many times that, and `MARGIN` seconds more.
const FACTOR: f32 = 2.0;
const MARGIN: f32 = 0.000_5;
/// More owners are worth a pause only if the largest share is this many times what it would be.
const WORTHWHILE: f32 = 1.2;

#[derive(Debug, Default)]
pub(super) struct Owners {
    echoes: Echoes,
    /// When some member was last clearly later than the usual one, or the view changed.
    troubled: Duration,
    pub(super) demand: Demand,
    /// Until then, its last proposal may be on its way, or the newest view has yet to earn its pause.
    quiet_until: Duration,
}

impl Owners {
    /// Every member is an owner in a home view, and the late ones should not stay so for long.
    pub(super) fn home_changed(&mut self, now: Duration) {
        (self.troubled, self.quiet_until) = (now, now);
        self.demand.owners_changed(now, false);
    }

    pub(super) fn handed_over(&mut self, now: Duration, handover: &Handover) {
        (self.troubled, self.quiet_until) = (now, now + TUNING.detection.pulse);
        self.demand.owners_changed(now, handover.reason == Reason::Load.to_string());
    }

    pub(super) fn examine(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        log: &ControlLog,
        is_upgrading: bool,
        may_propose: bool,
    ) -> Option<Proposal> {
        let (home, newest) = health.view.zip(health.newest)?;
        if home.teams.is_empty() && health.is_at_home() {
            return None;
        }
        let lateness = self.echoes.examine(now, health)?;
        let owners = health.members.iter().zip(&lateness).filter(|it| health.is_in_steps(it.0));
        let latest = owners.map(|(_, it)| it.worst()).fold(0.0, f32::max);
        self.demand.examine(now, largest_share(&newest.placement.owners), latest);
        let usual = median(lateness.iter().map(|it| Some(it.machine)))?;
        let is_anyone_late = lateness.iter().any(|it| is_clearly_later(it.worst(), usual));
        if is_anyone_late {
            self.troubled = now;
        }
        let hears_most = 2 * health.heard.len() > health.members.len();
        let has_run = log.checkpoint().is_some() && log.last_cut()?.view >= log.home()?.number;
        if !(may_propose && hears_most && has_run && now >= self.quiet_until) {
            return None;
        }
        let is_calm = now - self.troubled >= TUNING.detection.calm;
        let (owners, reason) = match why_home(health, log, is_upgrading, is_calm) {
            Some(why) => {
                // A member that has stopped would stop every step.
                let is_everyone_there = health.members.iter().all(|it| is_ready(health, it));
                let is_due = !health.is_at_home() && is_everyone_there;
                is_due.then(|| (home.placement.owners.clone(), Reason::Home(why)))?
            }
            None if home.teams.is_empty() || (health.is_at_home() && !is_anyone_late) => {
                return None;
            }
            None => {
                Choice::new(health, home, newest, &lateness).improvement(&self.demand, usual)?
            }
        };
        self.quiet_until = now + TUNING.views.proposal_timeout;
        let record = ControlRecord::Handover(Handover {
            number: newest.number + 1,
            owners,
            reason: reason.to_string(),
        });
        Some(Proposal { record, reason, evidence: Vec::new() })
    }
}

/// Why every member should own what it stores, however late it is.
fn why_home(
    health: &ClusterHealth<'_>,
    log: &ControlLog,
    is_upgrading: bool,
    is_calm: bool,
) -> Option<&'static str> {
    let conditions = || health.heard.iter().map(|it| (it.member.machine(), it.condition));
    let doubters = BTreeSet::from_iter(conditions().filter(|it| it.1.doubts_time).map(|it| it.0));
    let quarantine = log.quarantine();
    let reasons = [
        (is_upgrading, "another version is about to take over"),
        (
            conditions().any(|(_, it)| it.needs_its_share || it.misses_checkpoint),
            "a member needs its share for the store's sake",
        ),
        (
            2 * doubters.len() >= health.view?.machines().into() || log.time().standstill.is_some(),
            "all clocks must vote on the time",
        ),
        // Every view begins the search again.
        (
            quarantine.streak.screens()
                || quarantine.screens_some()
                || log.decisions().has_isolated_retries(),
            "some input may be harming workers",
        ),
        (is_calm, "nobody is late any more"),
    ];
    reasons.into_iter().find_map(|(applies, why)| applies.then_some(why))
}

fn is_ready(health: &ClusterHealth<'_>, member: &Member) -> bool {
    health.heard_from(member).is_some_and(|it| {
        it.condition.view == health.number
            && matches!(it.condition.activity, Activity::Running | Activity::Replaying)
    })
}

fn is_clearly_later(one: f32, other: f32) -> bool {
    one > FACTOR * other + MARGIN
}

impl Lateness {
    /// A single worker's figure rests on few pings, so it counts for less.
    fn worst(&self) -> f32 {
        self.machine.max(self.own / FACTOR)
    }
}

/// What a choice of owners is made from. Members are named by their places in the home view.
struct Choice<'a> {
    members: &'a [Member],
    lateness: &'a [Lateness],
    /// By partition.
    present: Vec<WorkerIndex>,
    holders: Vec<Vec<WorkerIndex>>,
}

impl<'a> Choice<'a> {
    fn new(
        health: &ClusterHealth<'_>,
        home: &'a View,
        newest: &View,
        lateness: &'a [Lateness],
    ) -> Self {
        let places = Vec::from_iter(newest.members.iter().filter_map(|it| home.index_of(it)));
        let present =
            Vec::from_iter(newest.placement.owners.iter().map(|it| places[usize::from(*it)]));
        // An heir needs the store for cold values, and each turn as an owner would put off its eviction.
        let has_store = |it| health.heard_from(it).is_some_and(|it| it.self_check.reaches_store);
        let ready =
            Vec::from_iter(home.members.iter().map(|it| is_ready(health, it) && has_store(it)));
        let holders = home.partitions().zip(&present).map(|(id, owner)| {
            let holds = |at: usize| ready[at] && health.holds(&home.members[at], id);
            let others = home.holders(id).filter(|it| it == owner || holds(usize::from(*it)));
            Some(Vec::from_iter(others)).filter(|it| !it.is_empty()).unwrap_or(vec![*owner])
        });
        Self { members: &home.members, lateness, holders: holders.collect(), present }
    }

    /// `usual` is the median lateness.
    fn improvement(&self, demand: &Demand, usual: f32) -> Option<(Vec<WorkerIndex>, Reason)> {
        let (best, share) = (self.best(demand, usual), largest_share(&self.present));
        if demand.is_too_much(share) && WORTHWHILE * largest_share(&best) < share {
            return Some((best, Reason::Load));
        }
        let of = |owner: &WorkerIndex| self.lateness[usize::from(*owner)].worst();
        let latest = best.iter().map(of).fold(usual / FACTOR, f32::max);
        let late =
            BTreeSet::from_iter(self.present.iter().filter(|it| is_clearly_later(of(it), latest)));
        let names = late
            .iter()
            .map(|it| format!("{} ({:.1} ms)", self.members[usize::from(**it)].name, of(it) * 1e3));
        (!late.is_empty()).then(|| (best, Reason::Lateness(names.collect())))
    }

    fn best(&self, demand: &Demand, usual: f32) -> Vec<WorkerIndex> {
        let all = Vec::from_iter(0..self.members.len());
        let machine = |at: &usize| self.members[*at].machine();
        let machines = all.chunk_by(|one, other| machine(one) == machine(other));
        let machines = machines.filter(|it| it.len() < all.len());
        let machines = machines.map(|it| (self.lateness[it[0]].machine, it));
        let workers = all.chunks(1).map(|it| (self.lateness[it[0]].worst(), it));
        let workers = workers.filter(|(lateness, _)| is_clearly_later(*lateness, usual));
        // A machine stays before a single worker of it does.
        let mut groups = Vec::from_iter(machines.chain(workers));
        groups.sort_by(|one, other| other.0.total_cmp(&one.0));

        let mut is_in = vec![true; all.len()];
        let mut best = self.deal(&is_in).expect("every partition has a holder");
        for (lateness, group) in groups {
            let mut without = is_in.clone();
            group.iter().for_each(|at| without[*at] = false);
            let times = if is_clearly_later(lateness, usual) { 1.0 } else { 2.0 };
            let fits = |it: &Vec<_>| demand.fits(times, largest_share(it));
            if let Some(owners) = self.deal(&without).filter(fits) {
                (is_in, best) = (without, owners);
            }
        }
        best
    }

    /// Gives each partition to the member that stores it, or else to its holder that has the fewest.
    fn deal(&self, is_in: &[bool]) -> Option<Vec<WorkerIndex>> {
        let mut counts = vec![0; is_in.len()];
        self.holders.iter().for_each(|it| counts[usize::from(it[0])] += 1);
        let owners = self.holders.iter().map(|holders| {
            if is_in[usize::from(holders[0])] {
                return Some(holders[0]);
            }
            let others = holders.iter().map(|it| usize::from(*it)).filter(|it| is_in[*it]);
            let owner = others.min_by_key(|it| counts[*it])?;
            counts[owner] += 1;
            Some(owner as WorkerIndex)
        });
        owners.collect()
    }
}

fn largest_share(owners: &[WorkerIndex]) -> f32 {
    let mut counts = vec![0_u32; owners.iter().max().map_or(0, |it| usize::from(*it) + 1)];
    owners.iter().for_each(|it| counts[usize::from(*it)] += 1);
    counts.into_iter().max().unwrap_or(0) as f32 / owners.len() as f32
}

//! Chooses which members own the partitions, among those that have copies of them.
//!
//! Every step waits for every owner. So the rule is: **hand over an owner's partitions if it is clearly later than
//! their owners in the best choice would be.** That choice leaves machines out, from the latest on, for as long as
//! each partition keeps a holder and the others can carry the load. A machine that has stopped is simply very late.
//! The handover waits until the lateness [has cost as much as it would](super::debts).
//!
//! Machines that are not late are left out too, since any owner may be the next to turn slow. For that the others
//! must be able to carry twice the load. The owners widen when [the load needs that](super::demand), and every
//! member owns its share again once nobody has been late for a while.
//!
//! Without teams, any two machines hold all copies of some partition. Only [laggards](super::laggards) are left out
//! there, and each returns once it has recovered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::WorkerIndex;

use super::choice::{Choice, FACTOR, MARGIN, holders, is_clearly_later, is_ready, largest_share};
use super::debts::Debts;
use super::demand::Demand;
use super::detector::median;
use super::echoes::{Echoes, Lateness};
use super::heartbeats::ClusterHealth;
use super::laggards::Laggards;
use super::reputations::Reputations;
use super::{Proposal, Reason};
use crate::tuning::TUNING;
use crate::{ControlLog, ControlRecord, Handover, Member, View};

#[derive(Debug, Default)]
pub(super) struct Owners {
    echoes: Echoes,
    debts: Debts,
    pub(super) reputations: Reputations,
    /// When some member was last clearly later than the usual one, or the view changed.
    troubled: Duration,
    pub(super) demand: Demand,
    pub(super) laggards: Laggards,
    /// Since when every member has had to own its share, however late it is.
    bound_since: Option<Duration>,
    /// Since when some member has missed a part that the first member has stored.
    apart_since: Option<Duration>,
    has_begun: bool,
    /// The last handover left members out. Under load, a new home view should not undo that for long.
    was_narrow: bool,
    /// Until then, its last proposal may be on its way.
    quiet_until: Duration,
    /// Until then, the newest view has yet to earn its pause.
    settles_at: Duration,
}

impl Owners {
    /// A home view may make every member an owner, and the late ones should not stay so for long.
    pub(super) fn home_changed(&mut self, now: Duration) {
        (self.troubled, self.quiet_until, self.settles_at) = (now, now, now);
        self.demand.owners_changed(now, false);
        self.reputations.follows_lateness = false;
    }

    pub(super) fn handed_over(&mut self, now: Duration, handover: &Handover) {
        (self.troubled, self.quiet_until) = (now, now);
        self.settles_at = now + TUNING.detection.pulse;
        self.demand.owners_changed(now, handover.reason == Reason::Load.to_string());
        let lateness = Reason::Lateness(Vec::new()).to_string();
        self.reputations.follows_lateness = handover.reason.starts_with(&lateness);
    }

    /// Takes note of the laggards that a handover names by leaving them out, and of those that it takes back. A team
    /// also leaves out others.
    pub(super) fn adopt_laggards(
        &mut self,
        log: &ControlLog,
        is_suspect: impl Fn(&Member) -> bool,
    ) {
        let Some((home, newest)) = log.home().zip(log.view()) else { return };
        let keepers = BTreeSet::from_iter(home.partitions().filter_map(|id| home.owner_of(id)));
        for member in keepers {
            let is_left_out = !newest.members.contains(member);
            let mut machine = home.members.iter().filter(|it| it.machine() == member.machine());
            let is_suspect = machine.any(&is_suspect);
            let is_news = match is_left_out {
                true => home.teams.is_empty() || is_suspect,
                false => self.bound_since.is_none(),
            };
            if is_news {
                self.laggards.adopt(member, is_left_out, is_suspect);
            }
        }
    }

    /// Whether a handover can do without this slow member, so that it need not be evicted. What forbids handovers
    /// mostly passes within seconds, and an eviction would not hasten that.
    pub(super) fn can_spare(
        &self,
        now: Duration,
        health: &ClusterHealth<'_>,
        slow: &Member,
    ) -> bool {
        let Some((home, newest)) = health.view.zip(health.newest) else { return false };
        let is_heir = |at| {
            let member = &home.members[usize::from(at)];
            member != slow && !self.laggards.is_severe(member)
        };
        let mut owned =
            newest.index_of(slow).into_iter().flat_map(|it| newest.placement.owned_by(it));
        let holders = holders(health, home);
        self.bound_since.is_none_or(|since| now - since < TUNING.detection.max_probation)
            && owned.all(|id| holders(id, None).into_iter().any(is_heir))
    }

    /// The owners with which the view of an eviction should begin, so that no member that stands by joins the steps without
    /// need. There are none unless all members have what they would own and store, and nothing forbids a handover.
    pub(super) fn first(
        &self,
        health: &ClusterHealth<'_>,
        log: &ControlLog,
        next: &View,
    ) -> Option<Vec<WorkerIndex>> {
        let newest = health.newest.filter(|_| !health.is_at_home())?;
        let member = |at: WorkerIndex| &next.members[usize::from(at)];
        let heir = |id| {
            let holders = next.holders(id).filter(|it| health.holds(member(*it), id));
            holders.min_by_key(|it| (self.echoes.of(member(*it)), *it))
        };
        let places = Vec::from_iter(newest.members.iter().map(|it| next.index_of(it)));
        let owners = (0..).zip(&newest.placement.owners);
        let owners = owners.map(|(id, it)| places[usize::from(*it)].or_else(|| heir(id)));
        let owners = owners.collect::<Option<Vec<_>>>()?;
        let mut after = log.clone();
        after.accept(log.next_offset(), &ControlRecord::View(next.clone()));
        let is_sound = BTreeSet::from_iter(&owners).len() < next.members.len()
            && next.members.iter().all(|it| is_ready(health, it))
            && (0..).zip(&next.placement.owners).all(|(id, it)| health.holds(member(*it), id))
            && why_home(health, &after, false).is_none();
        is_sound.then_some(owners)
    }

    /// Only as owners do members find out that they have different stores, and say so. Mostly the first is just slow.
    fn why_apart(&mut self, now: Duration, health: &ClusterHealth<'_>) -> Option<&'static str> {
        let first = health.members.first().and_then(|it| health.last_heartbeat(it));
        let is_stored = first.and_then(|it| it.condition.checkpoint).is_some_and(|it| it.is_saved);
        let is_missed = is_stored && health.heard.iter().any(|it| it.condition.misses_first_part);
        self.apart_since = is_missed.then(|| self.apart_since.unwrap_or(now));
        (now - self.apart_since? >= 2 * TUNING.detection.overdue)
            .then_some("some members may have another store")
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
        let mut lateness = self.echoes.examine(now, health)?;
        let owners = health.members.iter().zip(&lateness).filter(|it| health.is_in_steps(it.0));
        let latest = owners.map(|(_, it)| it.worst()).fold(0.0, f32::max);
        self.demand.examine(now, largest_share(&newest.placement.owners), latest);
        let usual = median(lateness.iter().map(|it| Some(it.machine)))?;
        let has_teams = !home.teams.is_empty();
        // A new coordinator may have learned of the last handover only from a checkpoint.
        if !std::mem::replace(&mut self.has_begun, true) {
            self.adopt_laggards(log, |_| false);
        }
        if !has_teams && home.machines() > 1 {
            self.laggards.note_pings(health.members, &lateness, usual);
        }
        let slowdowns = Vec::from_iter(health.members.iter().map(|it| self.laggards.slowdown(it)));
        for (lateness, slowdown) in lateness.iter_mut().zip(&slowdowns) {
            let measured = if has_teams { *lateness } else { Lateness::new(usual, usual) };
            let own = slowdown.map_or(0.0, |it| 2.0 * it * (FACTOR * usual + MARGIN));
            let own =
                if measured.has_stopped(usual) { own.max(2.0 * measured.silence) } else { own };
            *lateness = Lateness { own: measured.own.max(own), ..measured };
        }
        // Each worker has its own probers, so those of a machine that has stopped are noticed one by one.
        let stopped = health.members.iter().zip(&lateness).filter(|it| it.1.has_stopped(usual));
        let stopped =
            BTreeMap::from_iter(stopped.map(|(member, it)| (member.machine(), it.silence)));
        for (member, lateness) in health.members.iter().zip(&mut lateness) {
            let silence = stopped.get(member.machine()).copied().unwrap_or(0.0);
            lateness.machine = lateness.machine.max(silence);
        }
        let is_late = |it: &Lateness| is_clearly_later(it.worst(), usual);
        if lateness.iter().any(is_late) {
            self.troubled = now;
        }
        lateness.iter_mut().for_each(|it| it.machine = it.machine.max(it.sudden));
        let is_anyone_late = lateness.iter().any(is_late);
        let has_an_owner_stopped = health
            .members
            .iter()
            .any(|it| stopped.contains_key(it.machine()) && health.is_in_steps(it));
        // What is only remembered decides who owns, and not whether all do.
        if has_teams {
            // Calls that pile up cost more than any handover.
            if self.demand.is_too_much() {
                self.reputations.end_rests();
            }
            let is_loaded = self.demand.is_heavy();
            self.reputations.apply(now, health, &mut lateness, usual, is_loaded);
        }
        if log.is_handed_over() {
            self.was_narrow = !health.is_at_home();
        }
        let bond = why_home(health, log, is_upgrading).or(self.why_apart(now, health));
        self.bound_since = bond.and(self.bound_since.or(Some(now)));
        let hears_most = 2 * health.heard.len() > health.members.len();
        let has_run = log.checkpoint().is_some()
            && (log.is_handed_over() || log.last_cut()?.view >= log.home()?.number);
        let has_settled = now >= self.settles_at || has_an_owner_stopped;
        if !(may_propose && hears_most && has_run && has_settled && now >= self.quiet_until) {
            return None;
        }
        let is_calm = match has_teams {
            // Under load the pause delays many calls, and the trouble is likely to be back soon.
            true if self.demand.is_heavy() => now - self.troubled >= 10 * TUNING.detection.calm,
            true => now - self.troubled >= TUNING.detection.calm,
            false => !is_anyone_late,
        };
        self.was_narrow &= !is_calm;
        let may_narrow = has_teams
            && match health.is_at_home() {
                true => self.was_narrow && self.demand.is_heavy(),
                false => self.demand.is_relaxed(now),
            };
        let (owners, reason) = match bond.or(is_calm.then_some("nobody is late any more")) {
            Some(why) => {
                // A member that has stopped would stop every step.
                let is_everyone_there = health.members.iter().all(|it| is_ready(health, it));
                let is_due = !health.is_at_home() && is_everyone_there;
                is_due.then(|| (home.placement.owners.clone(), Reason::Home(why)))?
            }
            None if health.is_at_home() && !is_anyone_late && !may_narrow => {
                let all = health.members.iter().zip(&lateness).map(|(it, own)| (it, own, usual));
                self.debts.charge(now, all, usual, &self.demand);
                return None;
            }
            None => Choice::new(health, home, newest, &lateness, &slowdowns).improvement(
                now,
                &mut self.debts,
                &self.demand,
                usual,
                may_narrow,
            )?,
        };
        if reason == Reason::Recovery && self.laggards.has_one_just_recovered() {
            return None;
        }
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
    ];
    reasons.into_iter().find_map(|(applies, why)| applies.then_some(why))
}

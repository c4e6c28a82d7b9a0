//! Which change of members is wanted, and for how long it must be wanted before it is proposed.

use std::collections::BTreeSet;
use std::time::Duration;

use super::detector::{Evidence, Symptom};
use super::heartbeats::ClusterHealth;
use super::probation::{Probation, reaches_all};
use super::room::Room;
use super::{Coordinator, Fault, Imbalance, Reason};
use crate::tuning::TUNING;
use crate::{Activity, Member};

/// The wait before the view of a fresh start, so that workers that started together are all in
/// it.
const START_DELAY: Duration = Duration::from_millis(30);
/// The wait before renewing the view for a member that needs a new one. That member has often
/// just lost a peer, whose eviction brings a new view anyway.
const RENEWAL_DELAY: Duration = Duration::from_millis(150);
/// How long load must be uneven before partitions move, since even a prepared move causes a
/// pause.
const REBALANCE_DELAY: Duration = Duration::from_secs(10);
/// The wait for further spares after the last one arrived, if their number is unknown or one of
/// them outlived the members.
const BOOTSTRAP_DELAY: Duration = Duration::from_secs(1);
/// How long a bootstrap waits for expected workers, or for a cut from members that may still be
/// alive.
const BOOTSTRAP_TIMEOUT: Duration = BOOTSTRAP_DELAY.saturating_mul(3);

type Faults<'a> = Vec<(&'a Member, Symptom)>;

#[derive(Debug, PartialEq)]
pub(super) struct Change {
    pub(super) members: Vec<Member>,
    pub(super) reason: Reason,
    pub(super) delay: Duration,
}

impl Change {
    /// Whether it evicts workers without any sign that a process has ended or hung, which is all that
    /// input can do. A large process is silent for a while as it dies, so a new one is such a sign too.
    ///
    /// Nor has input ended a process if no member has begun to run in this view.
    pub(super) fn is_for_outage(&self, health: &ClusterHealth<'_>, probation: &Probation) -> bool {
        let Reason::Eviction(evicted) = &self.reason else { return false };
        let has_not_run = |member| {
            let condition = health.last_heartbeat(member).map(|it| it.condition);
            condition.is_some_and(|it| it.view < health.number || it.is_redoing())
        };
        let faults = || evicted.iter().map(|(_, fault)| *fault);
        (faults().all(|it| it == Fault::Dead) && health.members.iter().all(has_not_run))
            || (faults().all(|it| ![Fault::Dead, Fault::ENGINE].contains(&it))
                && health.spares_of(health.version).all(|it| probation.was_evicted(it)))
    }
}

/// The spares for a bootstrap. Each newcomer starts the wait again, so that workers that start
/// together are all in the view. One that comes and goes must not keep the others waiting.
#[derive(Debug)]
pub(super) struct Gathering {
    names: BTreeSet<String>,
    began: Duration,
    last_arrival: Duration,
}

impl Gathering {
    pub(super) fn new(now: Duration) -> Self {
        Self { names: BTreeSet::new(), began: now, last_arrival: now }
    }

    /// The time from which the delay of `bootstrap` counts.
    pub(super) fn last_arrival(&mut self, now: Duration, bootstrap: &Change) -> Duration {
        let known = self.names.len();
        self.names.extend(bootstrap.members.iter().map(|member| member.name.clone()));
        if self.names.len() > known && now - self.began < 4 * BOOTSTRAP_TIMEOUT {
            self.last_arrival = now;
        }
        self.last_arrival
    }
}

impl Coordinator {
    /// The most urgent change, if any.
    pub(super) fn wanted_change(&mut self, now: Duration) -> Option<Change> {
        let health = self.heartbeats.health(self.members.as_ref(), &self.log);
        let mut faults = self.detector.examine(now, &health);
        let slow = Vec::from_iter(faults.extract_if(.., |(_, it)| it.fault == Fault::Slow));
        self.owners.laggards.examine(now, &health, &slow);
        faults.extend(slow.into_iter().filter(|(member, symptom)| {
            symptom.evidence != Evidence::LostTime && !self.owners.can_spare(now, &health, member)
        }));
        self.probation.put_off(&self.moves.stuck_newcomers(now, &health));
        let ready = self.probation.examine(now, &health);
        if let Some(change) = self.failed_upgrade(&health, !faults.is_empty()) {
            return Some(change);
        }
        if health.heard.is_empty() {
            return self.bootstrap(&health, self.version_to_start(now, &health)?);
        }
        let (ready, others): (Vec<_>, Vec<_>) =
            ready.into_iter().partition(|spare| spare.version == health.version);
        health.view.into_iter().for_each(|view| self.balance.examine(now, view, &health));
        let kept = self.keep_for_room(&health, &mut faults);
        self.irreplaceable = named(&kept);
        self.evidence =
            faults.iter().map(|(it, symptom)| self.detector.explain(now, it, *symptom)).collect();
        self.eviction(&health, &faults)
            .or_else(|| self.renewal(&health))
            .or_else(|| self.recall(now, &health))
            .or_else(|| self.add_memory(&health, &ready))
            .or_else(|| self.upgrade(now, &health, &others))
            .or_else(|| self.resize(now, &health, ready))
            .or_else(|| self.rebalance(&health))
    }

    fn bootstrap(&self, health: &ClusterHealth<'_>, version: u64) -> Option<Change> {
        let members = Vec::from_iter(health.spares_of(version).cloned());
        let is_refused = |member| health.is_refused(member);
        // Evicted spares may be the losing side of a network partition, behind a firewall that
        // refuses connections.
        let is_fresh_start = health.members.iter().all(is_refused)
            && !members.iter().any(|member| self.probation.was_evicted(member));
        // If other processes have taken every member's address, no recovery can still be under way.
        let is_replaced = |old: &Member| members.iter().any(|new| new.address == old.address);
        let is_over = health.members.iter().all(|old| is_refused(old) && is_replaced(old));
        // A spare that outlived the members shows that this is not a full restart, so no more
        // workers are coming.
        let has_outlived =
            |spare: &Member| self.heartbeats.was_heard_before(spare, self.progressed);
        let delay = match self.settings.expected_workers {
            _ if !is_fresh_start && is_over => BOOTSTRAP_TIMEOUT,
            // The sides of a network partition may take over from each other in turns, so takeovers
            // back off. Evictions do not indicate that.
            _ if !is_fresh_start => backed_off(BOOTSTRAP_TIMEOUT, self.takeovers_since_cut),
            _ if is_over && self.has_seen_live_record => START_DELAY,
            Some(expected) if members.len() >= expected => START_DELAY,
            Some(_) if health.members.is_empty() || !members.iter().any(has_outlived) => {
                BOOTSTRAP_TIMEOUT
            }
            _ => BOOTSTRAP_DELAY,
        };
        (!members.is_empty()).then_some(Change { members, reason: Reason::Bootstrap, delay })
    }

    /// Removes from `faults` the members that must stay, and returns those that stay for lack of room.
    fn keep_for_room<'a>(&self, health: &ClusterHealth<'_>, faults: &mut Faults<'a>) -> Faults<'a> {
        // An evicted worker drops its partitions. One that still runs epochs may yet save them.
        faults.retain(|(_, symptom)| !(symptom.lets_epochs_run() && health.misses_checkpoint()));
        let room = |faults: &Faults<'_>| Room::of(&self.survivors(health, faults), health);
        let mut kept = Faults::new();
        if !faults.is_empty() && room(faults) < Room::Enough {
            kept.extend(faults.extract_if(.., |(_, symptom)| symptom.is_bearable()));
        }
        // Nothing commits either way, but a member that recovers still has its partitions.
        if !faults.is_empty() && room(faults) == Room::None {
            kept.extend(faults.extract_if(.., |(_, symptom)| symptom.fault != Fault::Dead));
        }
        kept
    }

    /// The members of the view that evicts the workers in `faults`.
    fn survivors(&self, health: &ClusterHealth<'_>, faults: &Faults<'_>) -> Vec<Member> {
        let is_evicted = |member: &Member| faults.iter().any(|(faulty, _)| *faulty == member);
        let mut members: Vec<Member> =
            health.members.iter().filter(|member| !is_evicted(member)).cloned().collect();
        let nobody_left = members.is_empty();
        let is_new = |spare: &&Member| members.iter().all(|member| member.name != spare.name);
        let spares = health.spares_of(health.version).filter(is_new).cloned();
        let (successors, others): (Vec<_>, Vec<_>) = spares.partition(|spare| {
            faults.iter().any(|(faulty, _)| faulty.name == spare.name)
                && !self.probation.was_evicted(spare)
        });
        // A restarted worker would have to load what the standbys hold already, so it joins later.
        let has_standbys = !nobody_left
            && members.iter().all(|member| health.keeps_standbys(member))
            && Room::of(&members, health) == Room::Enough;
        members.extend(successors.into_iter().filter(|_| !has_standbys));
        // Other spares make survivors give up partitions, and lengthen the recovery.
        let stops_commits = faults.iter().any(|(_, symptom)| !symptom.lets_epochs_run());
        if nobody_left || (stops_commits && Room::of(&members, health) == Room::None) {
            members.extend(others);
        }
        members
    }

    /// If nobody reaches the store, adds the evicted workers that hold what the survivors would have to load.
    /// Returns whether the new view then needs nothing from the store.
    fn recall_holders(
        &self,
        health: &ClusterHealth<'_>,
        has_store: bool,
        members: &mut Vec<Member>,
    ) -> bool {
        let Some(view) = health.view else { return false };
        let evicted = if has_store { Vec::new() } else { self.reserve(health, members) };
        let mut is_swap = members.iter().all(|member| health.members.contains(member));
        let lost = (0..).zip(health.members).filter(|(_, member)| !members.contains(member));
        for id in Vec::from_iter(lost.flat_map(|(owner, _)| view.placement.owned_by(owner))) {
            if self.balance.heir(id, members, health).is_none() {
                let holder = self.balance.heir(id, &evicted, health);
                is_swap &= holder.is_some();
                members.extend(holder.cloned());
            }
        }
        is_swap
    }

    fn eviction(&self, health: &ClusterHealth<'_>, faults: &Faults<'_>) -> Option<Change> {
        let has_store = health.any_worker(|worker| worker.self_check.reaches_store);
        let mut faults = faults.clone();
        faults.retain(|(_, it)| has_store || !(it.fault.is_about_store() || it.lets_epochs_run()));
        if faults.is_empty() {
            return None;
        }
        let (mut members, evicted) = (self.survivors(health, &faults), named(&faults));
        let is_swap = self.recall_holders(health, has_store, &mut members);
        // Without the store only standbys could take over. Otherwise it is best that the member comes back.
        if !has_store && !is_swap {
            return None;
        }
        // A worker that was taken back for its partitions stays, however slow, until others have them too.
        let is_needed = |(member, symptom): &(&Member, Symptom)| {
            symptom.fault == Fault::Slow
                && (self.probation.was_recalled(member)
                    || self.owners.laggards.has_stood_by(member))
        };
        if !is_swap
            && faults.iter().all(is_needed)
            && members.iter().all(|member| health.keeps_standbys(member))
        {
            return None;
        }
        let alive = evicted.iter().filter(|(_, fault)| *fault != Fault::Dead).count();
        debug_assert!(faults.iter().all(|(faulty, _)| !members.contains(faulty)));
        debug_assert!(alive == 0 || Room::of(&members, health) > Room::None);
        // A coordinator on the larger side of a network partition acts first.
        let delay = if alive > members.len() {
            TUNING.views.proposal_timeout
        } else if faults.iter().any(|(faulty, _)| health.is_in_steps(faulty)) {
            TUNING.views.eviction_delay
        } else if evicted.iter().any(|(_, it)| *it == Fault::Dead || it.is_about_store()) {
            // Only checkpoints wait for a member that owns nothing, and a new home view costs a pause.
            TUNING.detection.overdue
        } else {
            TUNING.detection.blocking
        };
        (!members.is_empty()).then_some(Change {
            members,
            reason: Reason::Eviction(evicted),
            delay,
        })
    }

    /// The former members that could join these for the partitions that they hold.
    fn reserve(&self, health: &ClusterHealth<'_>, members: &[Member]) -> Vec<Member> {
        let reserve = self.heartbeats.present().filter(|it| {
            self.probation.is_in_reserve(it.member.incarnation)
                && it.member.version == health.version
                && it.condition.view == health.number
                && it.self_check.reaches_log
                && !it.condition.leaving
                && members.iter().all(|member| member.name != it.member.name)
                && reaches_all(it, health, members)
        });
        reserve.map(|it| it.member.clone()).collect()
    }

    /// Takes evicted workers back early, if a recovery's loads stand still and they hold all that it lacks.
    fn recall(&self, now: Duration, health: &ClusterHealth<'_>) -> Option<Change> {
        let view = health.view.filter(|_| health.any_is(Activity::Loading))?;
        let reserve = self.reserve(health, health.members);
        let mut members = health.members.to_vec();
        for id in (0..view.placement.owners.len() as u32).filter(|id| health.is_being_loaded(*id)) {
            let owner = health.lately(view.owner_of(id)?)?;
            let is_stuck = now - owner.advanced >= TUNING.detection.standstill;
            let holder = self.balance.heir(id, &reserve, health).filter(|_| is_stuck)?;
            if !members.contains(holder) {
                members.push(holder.clone());
            }
        }
        (members.len() > health.members.len()).then_some(Change {
            members,
            reason: Reason::Recall,
            delay: TUNING.detection.standstill,
        })
    }

    fn renewal(&self, health: &ClusterHealth<'_>) -> Option<Change> {
        (health.any_is(Activity::NeedsView) && !self.detector.suspects_a_link()).then(|| Change {
            members: health.members.to_vec(),
            reason: Reason::Renewal,
            delay: backed_off(RENEWAL_DELAY, self.views_since_cut),
        })
    }

    /// Spares join at once, since a view that cannot start would never prepare a move.
    fn add_memory(&self, health: &ClusterHealth<'_>, ready: &[&Member]) -> Option<Change> {
        let is_new = |spare: &&Member| health.members.iter().all(|m| m.name != spare.name);
        let joining = ready.iter().copied().filter(is_new);
        let members = Vec::from_iter(health.members.iter().chain(joining).cloned());
        (health.any_is(Activity::OutOfMemory) && members.len() > health.members.len()).then_some(
            Change { members, reason: Reason::OutOfMemory, delay: TUNING.views.resize_delay },
        )
    }

    fn resize(
        &self,
        now: Duration,
        health: &ClusterHealth<'_>,
        mut ready: Vec<&Member>,
    ) -> Option<Change> {
        let is_leaving = |member| health.heard_from(member).is_some_and(|m| m.condition.leaving);
        let staying = || health.members.iter().filter(|member| !is_leaving(member));
        ready.retain(|spare| staying().all(|member| member.name != spare.name));
        ready.retain(|spare| !self.moves.has_left_out(now, spare));
        let members = Vec::from_iter(staying().chain(ready).cloned());
        (self.is_settled() && !members.is_empty() && members != health.members).then_some(Change {
            members,
            reason: Reason::Resize,
            delay: TUNING.views.resize_delay,
        })
    }

    fn rebalance(&self, health: &ClusterHealth<'_>) -> Option<Change> {
        // A move discards the checkpoint in flight, and load may be uneven again before the next is stored.
        let awaits_first_checkpoint = !self.log.has_saved_home()
            && health.heard.iter().any(|it| it.condition.checkpoint.is_some());
        // While some members stand by, the owners' loads do not follow the home view's shares.
        let imbalance = self
            .balance
            .imbalance
            .filter(|_| self.is_settled() && !awaits_first_checkpoint && health.is_at_home())?;
        // A return to equal counts gains less.
        let delay =
            if imbalance == Imbalance::Load { REBALANCE_DELAY } else { 2 * REBALANCE_DELAY };
        Some(Change {
            members: health.members.to_vec(),
            reason: Reason::Imbalance(imbalance),
            delay,
        })
    }

    pub(super) fn is_settled(&self) -> bool {
        self.views_since_cut == 0 && !self.detector.suspects_a_link()
    }
}

/// Each member's name, with its gravest fault.
fn named(faults: &Faults<'_>) -> Vec<(String, Fault)> {
    let mut named =
        Vec::from_iter(faults.iter().map(|(it, symptom)| (it.name.clone(), symptom.fault)));
    named.sort();
    named.dedup_by(|later, first| later.0 == first.0);
    named
}

/// The delay grows with each view that produces no cut, so that some view gets time to recover.
fn backed_off(delay: Duration, views: u32) -> Duration {
    delay * (1 << views.saturating_sub(1).min(3))
}

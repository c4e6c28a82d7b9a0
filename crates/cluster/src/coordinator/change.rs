//! Which change of members is wanted, and for how long it must be wanted before it is proposed.

use std::collections::BTreeSet;
use std::time::Duration;

use super::heartbeats::ClusterHealth;
use super::{Coordinator, Fault, Imbalance, Reason};
use crate::tuning::Backoff;
use crate::tuning::TUNING;
use crate::{Activity, Member};

#[derive(Debug, PartialEq)]
pub(super) struct Change {
    pub(super) members: Vec<Member>,
    pub(super) reason: Reason,
    pub(super) delay: Duration,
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
        if self.names.len() > known && now - self.began < TUNING.views.max_gathering {
            self.last_arrival = now;
        }
        self.last_arrival
    }
}

impl Coordinator {
    /// The most urgent change, if any.
    pub(super) fn wanted_change(&mut self, now: Duration) -> Option<Change> {
        let health = self.heartbeats.health(self.log.view());
        // This coordinator is behind. Only a member can show that, since others may follow another log.
        if health.heard.iter().any(|member| member.condition.view > health.number) {
            return None;
        }
        let faults = self.suspicions.examine(now, &health);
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
        self.log.view().into_iter().for_each(|view| self.balance.examine(now, view, &health));
        self.eviction(&health, faults)
            .or_else(|| self.renewal(&health))
            .or_else(|| self.add_memory(&health, &ready))
            .or_else(|| self.upgrade(now, &health, &others))
            .or_else(|| self.resize(&health, ready))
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
            _ if !is_fresh_start && is_over => TUNING.views.bootstrap_timeout,
            // The sides of a network partition may take over from each other in turns, so takeovers
            // back off. Evictions do not indicate that.
            _ if !is_fresh_start => {
                backed_off(TUNING.views.bootstrap_timeout, self.takeovers_since_cut)
            }
            _ if is_over && self.has_seen_live_record => TUNING.views.start_delay,
            Some(expected) if members.len() >= expected => TUNING.views.start_delay,
            Some(_) if health.members.is_empty() || !members.iter().any(has_outlived) => {
                TUNING.views.bootstrap_timeout
            }
            _ => TUNING.views.bootstrap_delay,
        };
        (!members.is_empty()).then_some(Change { members, reason: Reason::Bootstrap, delay })
    }

    fn eviction(
        &self,
        health: &ClusterHealth<'_>,
        mut faults: Vec<(&Member, Fault)>,
    ) -> Option<Change> {
        // An evicted worker drops its partitions. One that still runs epochs may yet save them.
        faults.retain(|(_, fault)| !(fault.lets_epochs_run() && health.misses_checkpoint()));
        // Without the store no worker could take over, while the member may still come back.
        if faults.is_empty() || !health.any_worker(|worker| worker.self_check.reaches_store) {
            return None;
        }
        let is_evicted = |member: &Member| faults.iter().any(|(faulty, _)| *faulty == member);
        let mut members: Vec<Member> =
            health.members.iter().filter(|member| !is_evicted(member)).cloned().collect();
        let alive = faults.iter().filter(|(_, fault)| *fault != Fault::Dead).count();
        let delay = if alive > members.len() {
            TUNING.views.minority_delay
        } else {
            TUNING.views.eviction_delay
        };
        // Other spares would make survivors give up partitions, and lengthen the recovery.
        let is_successor = |spare: &Member| {
            faults.iter().any(|(faulty, _)| faulty.name == spare.name)
                && !self.probation.was_evicted(spare)
        };
        let nobody_left = members.is_empty();
        let spares = health.spares_of(health.version);
        members.extend(spares.filter(|spare| nobody_left || is_successor(spare)).cloned());
        let named = faults.iter().map(|(member, fault)| (member.name.clone(), *fault));
        let reason = Reason::Eviction(named.collect());
        (!members.is_empty()).then_some(Change { members, reason, delay })
    }

    fn renewal(&self, health: &ClusterHealth<'_>) -> Option<Change> {
        (health.any_is(Activity::NeedsView) && !self.suspicions.suspects_a_link()).then(|| Change {
            members: health.members.to_vec(),
            reason: Reason::Renewal,
            delay: backed_off(TUNING.views.renewal_delay, self.views_since_cut),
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

    fn resize(&self, health: &ClusterHealth<'_>, mut ready: Vec<&Member>) -> Option<Change> {
        let is_leaving = |member| health.heard_from(member).is_some_and(|m| m.condition.leaving);
        let staying = || health.members.iter().filter(|member| !is_leaving(member));
        ready.retain(|spare| staying().all(|member| member.name != spare.name));
        let members = Vec::from_iter(staying().chain(ready).cloned());
        (self.is_settled() && !members.is_empty() && members != health.members).then_some(Change {
            members,
            reason: Reason::Resize,
            delay: TUNING.views.resize_delay,
        })
    }

    fn rebalance(&self, health: &ClusterHealth<'_>) -> Option<Change> {
        let imbalance = self.balance.imbalance.filter(|_| self.is_settled())?;
        let delay = if imbalance == Imbalance::Load {
            TUNING.views.rebalance_delay
        } else {
            TUNING.views.equal_counts_delay
        };
        Some(Change {
            members: health.members.to_vec(),
            reason: Reason::Imbalance(imbalance),
            delay,
        })
    }

    pub(super) fn is_settled(&self) -> bool {
        self.views_since_cut == 0 && !self.suspicions.suspects_a_link()
    }
}

/// The delay grows with each view that produces no cut, so that some view gets time to recover.
fn backed_off(delay: Duration, views: u32) -> Duration {
    Backoff { base: delay, factor: 2, max: 8 * delay }.after(views.saturating_sub(1) as usize)
}

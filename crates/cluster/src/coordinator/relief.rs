//! Chooses the slow members that should hand their work to the others.
//!
//! Every step waits for every member, so a machine that keeps its workers from running for part of the
//! time delays every call. Those workers still commit, so they are not evicted. They leave in a planned
//! move, and with their partitions go their shards and their places as hub or writer of cuts. They are
//! spares until `probation` finds that they have recovered. Meanwhile they keep their copies up to date,
//! and a failover takes them back if it would otherwise need the store.
//!
//! `lateness` finds who is worth a move, and that move needs room. The others must have the memory and the CPU
//! time, and at most a third of the workers are out at once, since there is always a next slowest. Mild cases
//! never take a severe one's room: it does not count them in its third, and they return if the others need them.
//! All return if a later failure leaves the members short of memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::detector::Baseline;
use super::heartbeats::ClusterHealth;
use super::lateness::{Lateness, Severity};
use super::room::Room;
use crate::Member;
use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(super) struct Relief {
    /// By incarnation, when each member or its machine was last found that slow. That is remembered for a
    /// while, since the move itself slows the others.
    slow: BTreeMap<(Severity, u64), Duration>,
    /// Since when there have been such members.
    wanted_since: Option<Duration>,
    /// The incarnations that have been relieved, and have not returned.
    out: BTreeMap<u64, Severity>,
    /// Set when a move did not fit after all. Each such attempt gets calls refused for a moment.
    paused_until: Duration,
    lateness: Lateness,
}

impl Relief {
    pub(super) fn examine(&mut self, now: Duration, health: &ClusterHealth<'_>, slow: &[&Member]) {
        self.slow.retain(|(_, worker), found| {
            health.member(*worker).is_some() && now - *found < TUNING.detection.blocking
        });
        let baseline = std::cell::LazyCell::new(|| Baseline::of(health));
        for (found, severity) in self.lateness.examine(now, health, slow) {
            let machine = health.machine_of(found);
            // The rest of a slow machine would be found a little later, and cost another move. Often only
            // its hub loses much time, since that runs most, and the next worker would take its place.
            // So a crowded machine that is too large to go relieves nobody.
            let goes_whole = baseline.is_crowded(&machine)
                || (3 * machine.len() <= health.members.len()
                    && baseline.are_probes_slow(&machine));
            let leaving = if goes_whole { machine } else { vec![found] };
            self.slow.extend(leaving.iter().map(|it| ((severity, it.incarnation), now)));
        }
        if !self.slow.is_empty() && health.heard.iter().any(|it| it.condition.lacks_memory) {
            self.paused_until = now + TUNING.detection.memory;
        }
        self.wanted_since = self.wanted_since.or(Some(now)).filter(|_| !self.slow.is_empty());
    }

    /// A handover has left the late members out.
    pub(super) fn forget(&mut self) {
        (self.slow, self.wanted_since, self.lateness) = Default::default();
    }

    pub(super) fn is_overdue(&self, now: Duration) -> bool {
        self.wanted_since.is_some_and(|since| now - since >= TUNING.detection.calm)
    }

    pub(super) fn view_changed(&mut self, is_resting: impl Fn(u64) -> bool) {
        self.out.extend(self.slow.keys().map(|(severity, worker)| (*worker, *severity)));
        self.out.retain(|worker, _| is_resting(*worker));
    }

    /// The mild cases that are out, and can be heard.
    fn mild(&self, health: &ClusterHealth<'_>) -> BTreeSet<u64> {
        let present = health.present().map(|it| it.member.incarnation);
        present.filter(|it| self.out.get(it) == Some(&Severity::Mild)).collect()
    }

    pub(super) fn wants_cpu_probes(&self) -> bool {
        self.lateness.wants_cpu_probes
    }

    pub(super) fn is_slow(&self, worker: u64) -> bool {
        self.slow.keys().any(|(_, it)| *it == worker)
    }

    /// The members that stay, if some should leave. `resting` workers have been relieved already.
    pub(super) fn staying(
        &self,
        now: Duration,
        health: &ClusterHealth<'_>,
        resting: usize,
    ) -> Option<Vec<Member>> {
        // Steps wait for the worst, so nothing is gained by moving the others first.
        let ((worst, _), _) = self.slow.last_key_value()?;
        self.without(*worst, now, health, resting).filter(|staying| self.suffice(staying, health))
    }

    /// The workers that must return, since the members have no room for the state, or for a severe case's work.
    pub(super) fn recalled(
        &self,
        now: Duration,
        health: &ClusterHealth<'_>,
        resting: usize,
    ) -> BTreeSet<u64> {
        if !self.out.is_empty() && Room::of(health.members, health) < Room::Enough {
            return self.out.keys().copied().collect();
        }
        match self.without(Severity::Severe, now, health, resting) {
            Some(staying) if !self.suffice(&staying, health) => self.mild(health),
            _ => BTreeSet::new(),
        }
    }

    /// Mild and severe cases together could be two zones of three. Losing the last would then leave no member.
    fn suffice(&self, staying: &[Member], health: &ClusterHealth<'_>) -> bool {
        let spans_zones = |all: &[Member]| all.iter().any(|it| it.zone != all[0].zone);
        have_room(staying, health)
            && (spans_zones(staying) == spans_zones(health.members) || self.mild(health).is_empty())
    }

    /// The other members, if there are such cases, and not too many.
    fn without(
        &self,
        severity: Severity,
        now: Duration,
        health: &ClusterHealth<'_>,
        resting: usize,
    ) -> Option<Vec<Member>> {
        let leaves = |member: &&Member| self.slow.contains_key(&(severity, member.incarnation));
        let (members, leaving) =
            (health.members.len(), health.members.iter().filter(leaves).count());
        if leaving == 0 || now < self.paused_until {
            return None;
        }
        let milder = if severity == Severity::Severe { self.mild(health).len() } else { 0 };
        (3 * (leaving + resting.saturating_sub(milder)) <= members + resting)
            .then(|| health.members.iter().filter(|it| !leaves(it)).cloned().collect())
    }
}

/// Whether these members can do the work of all.
fn have_room(staying: &[Member], health: &ClusterHealth<'_>) -> bool {
    let busy = staying.iter().map(|it| health.heard_from(it).map_or(1.0, |it| it.load.busy));
    let (before, after) = (health.members.len() as f64, staying.len() as f64);
    let busy_after = f64::from(busy.sum::<f32>()) / after * before / after;
    2.0 * after > before
        && busy_after <= TUNING.placement.busy
        && Room::of(staying, health) == Room::Enough
}

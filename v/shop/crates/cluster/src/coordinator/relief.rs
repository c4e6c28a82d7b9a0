//! Chooses the slow members that should hand their work to the others.
//!
//! Every step waits for every member, so a machine that keeps its workers from running for part of the
//! time delays every call. Those workers still commit, so they are not evicted. They leave in a planned
//! move, and with their partitions go their shards and their places as hub or writer of cuts. They are
//! spares until `probation` finds that they have recovered. Meanwhile they keep their copies up to date,
//! and a failover takes them back if it would otherwise need the store.
//!
//! Relief needs room. The others must have the memory and the CPU time, and at most a third of the
//! workers are out at once, since there is always a next slowest.
//!
//! On crowded hosts, slowness moves from worker to worker within seconds, and chasing it only adds pauses. So
//! the more reliefs have lately come right after another view, the longer a worker must be slow.

use std::collections::BTreeMap;
use std::time::Duration;

use super::detector::Baseline;
use super::heartbeats::ClusterHealth;
use super::lateness::Lateness;
use super::room::Room;
use crate::Member;
use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(super) struct Relief {
    /// By incarnation, when each member or its machine was last found slow. That is remembered for a
    /// while, since the move itself slows the others.
    slow: BTreeMap<u64, Duration>,
    /// Set when a move did not fit after all. Each such attempt gets calls refused for a moment.
    paused_until: Duration,
    lateness: Lateness,
    /// By incarnation, for how much longer each member has lately been slow than well.
    lasted: BTreeMap<u64, Duration>,
    examined: Duration,
    /// The newest view's number, and when it was first examined.
    view: (u64, Duration),
    /// When the recent reliefs were that closely followed another view.
    recent: Vec<Duration>,
}

impl Relief {
    pub(super) fn examine(&mut self, now: Duration, health: &ClusterHealth<'_>, slow: &[&Member]) {
        let lasting = self.lasting(now, health, slow);
        self.slow.retain(|worker, found| {
            health.member(*worker).is_some() && now - *found < TUNING.detection.blocking
        });
        let late = self.lateness.examine(now, health);
        for found in lasting {
            let machine = health.machine_of(found);
            let found_there = machine.iter().filter(|it| slow.contains(it)).count();
            // The rest of a slow machine would be found a little later, and cost another move. Often only
            // its hub loses much time, since that runs most, and the next worker would take its place.
            if 2 * found_there >= machine.len()
                || (3 * machine.len() <= health.members.len()
                    && Baseline::of(health).are_probes_slow(&machine))
            {
                self.slow.extend(machine.iter().map(|it| (it.incarnation, now)));
            }
            self.slow.insert(found.incarnation, now);
        }
        // Those must not take the room that a slower machine needs.
        if self.slow.is_empty() {
            self.slow.extend(late.iter().map(|it| (it.incarnation, now)));
        }
        if !self.slow.is_empty() && health.heard.iter().any(|it| it.condition.lacks_memory) {
            self.paused_until = now + TUNING.detection.memory;
        }
    }

    /// Those of the `slow` members that have been slow for long enough to be worth two more views.
    fn lasting<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        slow: &[&'a Member],
    ) -> Vec<&'a Member> {
        let tuning = &TUNING.detection;
        if self.view.0 != health.number {
            let (_, began) = std::mem::replace(&mut self.view, (health.number, now));
            let is_relief = self.slow.keys().any(|it| health.member(*it).is_none());
            self.recent.extend((is_relief && now - began < tuning.blocking).then_some(now));
        }
        self.recent.retain(|it| now - *it < tuning.memory);
        let repeats = self.recent.len().saturating_sub(1) as u32;
        let patience = tuning.calm.min(repeats * tuning.overdue);

        let elapsed = (now - std::mem::replace(&mut self.examined, now)).min(tuning.fresh);
        let before = std::mem::take(&mut self.lasted);
        for member in health.members {
            let lasted = before.get(&member.incarnation).copied().unwrap_or_default();
            let lasted = if slow.contains(&member) {
                tuning.calm.min(lasted + elapsed)
            } else {
                lasted.saturating_sub(elapsed)
            };
            self.lasted.insert(member.incarnation, lasted);
        }
        slow.iter().copied().filter(|it| self.lasted[&it.incarnation] >= patience).collect()
    }

    pub(super) fn wants_cpu_probes(&self) -> bool {
        self.lateness.wants_cpu_probes()
    }

    pub(super) fn is_slow(&self, worker: u64) -> bool {
        self.slow.contains_key(&worker)
    }

    /// The members that stay, if some should leave. `resting` workers have been relieved already.
    pub(super) fn staying(
        &self,
        now: Duration,
        health: &ClusterHealth<'_>,
        resting: usize,
    ) -> Option<Vec<Member>> {
        if self.slow.is_empty() || now < self.paused_until {
            return None;
        }
        let staying = health.members.iter().filter(|it| !self.is_slow(it.incarnation));
        let staying = Vec::from_iter(staying.cloned());
        let busy = staying.iter().map(|it| health.heard_from(it).map_or(1.0, |it| it.load.busy));
        let (before, after) = (health.members.len() as f64, staying.len() as f64);
        let busy_after = f64::from(busy.sum::<f32>()) / after * before / after;
        (3 * (self.slow.len() + resting) <= health.members.len() + resting
            && busy_after <= TUNING.placement.busy
            && Room::of(&staying, health) == Room::Enough)
            .then_some(staying)
    }
}

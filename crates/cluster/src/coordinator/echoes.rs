//! Measures how late each member is, by the pings that its peers send it anyway.
//!
//! A ping is the same work everywhere, and nobody waits for it. So it measures owners and standbys alike, and a hot
//! key does not make its owner look slow. A ping that has not been answered counts with its age.
//!
//! Both ends slow a round trip. So each machine that pings gives one figure, and the median of those counts.
//!
//! A crowded machine may answer pings at once, and still keep its engines waiting. Only an owner can show that, so
//! what it has shown is remembered while it owns nothing. A hot key's heir then looks no worse than its last owner.

use std::collections::BTreeMap;
use std::time::Duration;

use super::detector::median;
use super::heartbeats::ClusterHealth;
use crate::Member;
use crate::tuning::TUNING;

/// Moving averages of round trips, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lateness {
    pub(super) own: f32,
    /// That of all the members on its machine together, as other machines see them. A worker is a machine
    /// by itself if there is no other.
    pub(super) machine: f32,
}

#[derive(Debug, Default)]
pub(super) struct Echoes {
    /// By incarnation.
    lateness: BTreeMap<u64, Lateness>,
    updated: Duration,
    /// By incarnation, the delay that an owner's lost time stands for, and when that was measured.
    waits: BTreeMap<u64, (f32, Duration)>,
}

impl Echoes {
    /// Adds the time for which engines wait for a CPU. A figure counts for `memory` after its member has left the steps.
    pub(super) fn add_waits(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        memory: Duration,
        lateness: &mut [Lateness],
    ) {
        let tuning = &TUNING.detection;
        let owners =
            Vec::from_iter(health.heard.iter().filter(|it| health.is_in_steps(&it.member)));
        let usual = median(owners.iter().map(|it| Some(it.self_check.lost_time))).unwrap_or(0.0);
        for owner in owners {
            let excess = owner.self_check.lost_time - tuning.lost_time - 2.0 * usual;
            let wait = excess.max(0.0) * tuning.stall.as_secs_f32();
            self.waits.insert(owner.member.incarnation, (wait, now));
        }
        self.waits.retain(|_, (_, measured)| now - *measured < memory);
        let wait = |it: &Member| self.waits.get(&it.incarnation).map_or(0.0, |(wait, _)| *wait);
        let is_alone = health.view.is_none_or(|it| it.machines() == 1);
        let mut lateness = lateness.iter_mut();
        for machine in health.members.chunk_by(|one, other| one.machine() == other.machine()) {
            let together = median(machine.iter().map(|it| Some(wait(it)))).unwrap_or(0.0);
            for (member, lateness) in machine.iter().zip(&mut lateness) {
                lateness.own += wait(member);
                lateness.machine += if is_alone { wait(member) } else { together };
            }
        }
    }

    /// By member. There is none until every member has been measured.
    pub(super) fn examine(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
    ) -> Option<Vec<Lateness>> {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let weight = elapsed.div_duration_f32(elapsed + TUNING.detection.pulse);
        let round_trips = |member: &Member| {
            health.reports_on(member).filter_map(|(prober, report)| {
                Some((prober, report.round_trip?.max(report.silence).as_secs_f32()))
            })
        };
        let before = std::mem::take(&mut self.lateness);
        for machine in health.members.chunk_by(|one, other| one.machine() == other.machine()) {
            let mut by_prober = BTreeMap::<&str, (f32, f32)>::new();
            let all = machine.iter().flat_map(round_trips);
            for (prober, time) in all.filter(|(it, _)| it.machine() != machine[0].machine()) {
                let (sum, count) = by_prober.entry(prober.machine()).or_default();
                (*sum, *count) = (*sum + time, *count + 1.0);
            }
            let together = median(by_prober.values().map(|(sum, count)| Some(sum / count)));
            for member in machine {
                let own = median(round_trips(member).map(|(_, time)| Some(time)));
                let new = own.map(|own| Lateness { own, machine: together.unwrap_or(own) });
                let old = before.get(&member.incarnation).copied();
                let mixed = old.zip(new).map(|(old, new)| Lateness {
                    own: old.own + weight * (new.own - old.own),
                    machine: old.machine + weight * (new.machine - old.machine),
                });
                self.lateness.extend(mixed.or(new).or(old).map(|it| (member.incarnation, it)));
            }
        }
        health.members.iter().map(|it| self.lateness.get(&it.incarnation).copied()).collect()
    }
}

//! Measures how late each member is, by the pings that its peers send it anyway.
//!
//! A ping is the same work everywhere, and nobody waits for it. So it measures owners and standbys alike, and a hot
//! key does not make its owner look slow. A ping that has not been answered counts with its age.
//!
//! Both ends slow a round trip. So each machine that pings gives one figure, and the median of those counts. Machines that
//! are far later than the usual one are not asked while others answer, or they would make a prompt one look late.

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
    /// The [worst](Self::worst) of the newest samples.
    pub(super) last: f32,
}

impl Lateness {
    pub(super) fn new(own: f32, machine: f32) -> Self {
        let averages = Self { own, machine, last: 0.0 };
        Self { last: averages.worst(), ..averages }
    }

    /// A single worker's figure rests on few pings, so it counts for half.
    pub(super) fn worst(&self) -> f32 {
        self.machine.max(self.own / 2.0)
    }
}

#[derive(Debug, Default)]
pub(super) struct Echoes {
    /// By incarnation.
    lateness: BTreeMap<u64, Lateness>,
    updated: Duration,
}

impl Echoes {
    /// By member. There is none until every member has been measured.
    pub(super) fn examine(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
    ) -> Option<Vec<Lateness>> {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let weight = elapsed.div_duration_f32(elapsed + TUNING.detection.pulse);
        let before = std::mem::take(&mut self.lateness);
        let usual = median(before.values().map(|it| Some(it.machine))).unwrap_or(0.0);
        let is_prompt =
            |it: &Member| before.get(&it.incarnation).is_none_or(|it| it.machine <= 2.0 * usual);
        let round_trips = |member: &Member| {
            let all = health.reports_on(member).filter_map(|(prober, report)| {
                Some((prober, report.round_trip?.max(report.silence).as_secs_f32()))
            });
            let (prompt, late): (Vec<_>, Vec<_>) = all.partition(|(prober, _)| is_prompt(prober));
            if prompt.is_empty() { late } else { prompt }
        };
        for machine in health.members.chunk_by(|one, other| one.machine() == other.machine()) {
            let mut by_prober = BTreeMap::<&str, (f32, f32)>::new();
            let all = machine.iter().flat_map(round_trips);
            for (prober, time) in all.filter(|(it, _)| it.machine() != machine[0].machine()) {
                let (sum, count) = by_prober.entry(prober.machine()).or_default();
                (*sum, *count) = (*sum + time, *count + 1.0);
            }
            let together = median(by_prober.values().map(|(sum, count)| Some(sum / count)));
            for member in machine {
                let own = median(round_trips(member).into_iter().map(|(_, time)| Some(time)));
                let new = own.map(|own| Lateness::new(own, together.unwrap_or(own)));
                let old = before.get(&member.incarnation).copied();
                let mixed = old.zip(new).map(|(old, new)| Lateness {
                    own: old.own + weight * (new.own - old.own),
                    machine: old.machine + weight * (new.machine - old.machine),
                    last: new.last,
                });
                self.lateness.extend(mixed.or(new).or(old).map(|it| (member.incarnation, it)));
            }
        }
        health.members.iter().map(|it| self.lateness.get(&it.incarnation).copied()).collect()
    }
}

//! Measures how late each member is, by the pings that its peers send it anyway.
//!
//! A ping is the same work everywhere, and nobody waits for it. So it measures owners and standbys alike, and a hot
//! key does not make its owner look slow. A ping that has not been answered counts with its age.
//!
//! Both ends slow a round trip. So each machine that pings gives one figure, and the median of those counts. Machines that
//! are far later than the usual one are not asked while others answer, or they would make a prompt one look late.
//!
//! An average takes half a second to show a change. But a machine has many probers, which ping at different times. So the
//! newest round trip of each shows within a few epochs that it has turned late.

use std::collections::BTreeMap;
use std::time::Duration;

use super::choice::tolerated;
use super::detector::median;
use super::heartbeats::ClusterHealth;
use crate::tuning::TUNING;
use crate::{Member, ProbeReport};

/// Moving averages of round trips, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lateness {
    pub(super) own: f32,
    /// That of all the members on its machine together, as other machines see them. A worker is a machine
    /// by itself if there is no other.
    pub(super) machine: f32,
    /// The [worst](Self::worst) of what the probers report now.
    pub(super) last: f32,
    /// The mean of the newest round trips to its machine, if that is more than to the others. Otherwise 0.
    pub(super) sudden: f32,
    /// For how long most of its probers have had no answer.
    pub(super) silence: f32,
}

impl Lateness {
    pub(super) fn new(own: f32, machine: f32) -> Self {
        let averages = Self { own, machine, ..Self::default() };
        Self { last: averages.worst(), ..averages }
    }

    /// Whether its silence has lasted about as long as a handover would. No average need show that first.
    pub(super) fn has_stopped(&self, usual: f32) -> bool {
        self.silence >= pause(usual)
    }

    /// A single worker's figure rests on few pings, so it counts for half.
    pub(super) fn worst(&self) -> f32 {
        self.machine.max(self.own / 2.0)
    }
}

/// About the seconds that a handover takes, given the usual round trip.
pub(super) fn pause(usual: f32) -> f32 {
    TUNING.detection.stall.as_secs_f32() + 6.0 * usual
}

#[derive(Debug, Default)]
pub(super) struct Echoes {
    /// By incarnation.
    lateness: BTreeMap<u64, Lateness>,
    updated: Duration,
}

impl Echoes {
    /// The average round trip to the member's machine.
    pub(super) fn of(&self, member: &Member) -> Duration {
        let lateness = self.lateness.get(&member.incarnation);
        lateness.map_or(Duration::MAX, |it| Duration::from_secs_f32(it.machine))
    }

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
        let reports = |member: &Member| {
            let all = health.reports_on(member).filter(|it| it.1.round_trip.is_some());
            let (prompt, late): (Vec<_>, Vec<_>) = all.partition(|(prober, _)| is_prompt(prober));
            if prompt.is_empty() { late } else { prompt }
        };
        let seconds = |time: Option<Duration>, report: &ProbeReport| {
            time.unwrap_or_default().max(report.silence).as_secs_f32()
        };
        let mut newest = Vec::new();
        for machine in health.members.chunk_by(|one, other| one.machine() == other.machine()) {
            let mut by_prober = BTreeMap::<&str, [f32; 3]>::new();
            let all = machine.iter().flat_map(reports);
            for (prober, report) in all.filter(|(it, _)| it.machine() != machine[0].machine()) {
                let [means, lasts, count] = by_prober.entry(prober.machine()).or_default();
                *means += seconds(report.round_trip, report);
                *lasts += seconds(report.last_round_trip, report);
                *count += 1.0;
            }
            let together = median(by_prober.values().map(|[means, _, count]| Some(means / count)));
            let lasts = by_prober.values().map(|[_, lasts, count]| lasts / count);
            newest.extend(std::iter::repeat_n(mean_without_largest(lasts), machine.len()));
            for member in machine {
                let own = reports(member).into_iter().map(|(_, it)| seconds(it.round_trip, it));
                let silence = silence(health, member);
                let new = median(own.map(Some))
                    .map(|own| Lateness { silence, ..Lateness::new(own, together.unwrap_or(own)) });
                let old = before.get(&member.incarnation).copied();
                let mixed = old.zip(new).map(|(old, new)| Lateness {
                    own: old.own + weight * (new.own - old.own),
                    machine: old.machine + weight * (new.machine - old.machine),
                    ..new
                });
                self.lateness.extend(mixed.or(new).or(old).map(|it| (member.incarnation, it)));
            }
        }
        // A prober that has only just turned late makes all machines look later.
        let usual = usual.max(median(newest.iter().copied()).unwrap_or(0.0));
        let all = health.members.iter().zip(newest).map(|(member, newest)| {
            let sudden = newest.filter(|it| *it > tolerated(usual)).unwrap_or(0.0);
            Some(Lateness { sudden, ..*self.lateness.get(&member.incarnation)? })
        });
        all.collect()
    }
}

/// A machine that loses time answers most pings promptly, so a median would miss it. But one late answer is chance.
fn mean_without_largest(samples: impl ExactSizeIterator<Item = f32> + Clone) -> Option<f32> {
    let (count, largest) = (samples.len(), samples.clone().fold(0.0, f32::max));
    (count > 1).then(|| (samples.sum::<f32>() - largest) / (count - 1) as f32)
}

/// The seconds for which most of its probers on other machines have had no answer, or most of the owners among them.
///
/// Only owners ask at once. They do so when a step has waited for a tick, which in a team counts too.
fn silence(health: &ClusterHealth<'_>, member: &Member) -> f32 {
    let remote = || health.reports_on(member).filter(|it| it.0.machine() != member.machine());
    let of_all = median(remote().map(|it| Some(it.1.silence))).unwrap_or_default();
    let has_teams = health.view.is_some_and(|it| !it.teams.is_empty());
    let of_owners = remote().filter(|it| has_teams && health.is_in_steps(it.0));
    let mut of_owners = Vec::from_iter(of_owners.map(|it| it.1.silence));
    of_owners.sort_unstable();
    let of_owners = (of_owners.len() > 1).then(|| of_owners[(of_owners.len() - 1) / 2]);
    let of_owners = of_owners.filter(|it| !it.is_zero()).map(|it| it + TUNING.detection.tick);
    of_all.max(of_owners.unwrap_or_default()).as_secs_f32()
}

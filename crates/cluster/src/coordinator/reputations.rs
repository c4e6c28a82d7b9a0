//! Remembers how late each machine was under load.
//!
//! A busy host takes little from a machine that asks for little. So an idle machine's pings can be prompt although it
//! will lose a third of its time as soon as calls come, or as soon as it is an owner. And handovers are free while there are none.
//!
//! An heir that has to be replaced again at once shows that its handover did not help. It then *rests*: it takes over only
//! from an owner that is far later than a passing stall makes one. Two bad machines would otherwise take turns without end.

use std::collections::BTreeMap;
use std::time::Duration;

use super::choice::FACTOR;
use super::echoes::Lateness;
use super::heartbeats::ClusterHealth;
use crate::tuning::TUNING;

/// A machine counts as at most this many times later than the usual one, so that one pause is soon forgotten.
const WORST: f32 = 3.0 * FACTOR;
/// A machine that rests counts as this late, which is about what a handover and its backlog delay calls by.
const RESTING: Duration = Duration::from_millis(125);

#[derive(Clone, Copy, Debug)]
enum Turn {
    /// With the time at which it took over from a late owner, if it did.
    Owns(Option<Duration>),
    /// It rests until then.
    StandsBy(Duration),
}

#[derive(Debug, Default)]
pub(super) struct Reputations {
    /// By incarnation, a moving average of its machine's lateness as a multiple of the usual one.
    ratios: BTreeMap<u64, f32>,
    updated: Duration,
    /// By incarnation.
    turns: BTreeMap<u64, Turn>,
    /// Whether the newest view is a handover that has replaced late owners.
    pub(super) follows_lateness: bool,
}

impl Reputations {
    /// Learns from `lateness` under load, and raises it to what was learned for all but the owners that have that load.
    pub(super) fn apply(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        lateness: &mut [Lateness],
        usual: f32,
        is_loaded: bool,
    ) {
        self.note_turns(now, health, is_loaded);
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let ratios = health.members.iter().zip(lateness).map(|(member, lateness)| {
            let ratio = self.ratios.get(&member.incarnation).copied().unwrap_or(1.0);
            let sample = if is_loaded { (lateness.machine / usual).min(WORST) } else { 1.0 };
            let is_tried = is_loaded && health.is_in_steps(member);
            let memory = match is_loaded {
                true if is_tried => TUNING.detection.pulse,
                true if sample > ratio => TUNING.detection.standstill,
                true => TUNING.detection.calm,
                false => TUNING.detection.memory,
            };
            let weight = elapsed.div_duration_f32(elapsed + memory);
            if !is_tried && ratio > 1.0 {
                lateness.machine = lateness.machine.max(ratio * usual);
                lateness.last = lateness.last.max(ratio * usual);
            }
            if matches!(self.turns[&member.incarnation], Turn::StandsBy(until) if now < until) {
                lateness.machine = lateness.machine.max(RESTING.as_secs_f32());
            }
            (member.incarnation, ratio + weight * (sample - ratio))
        });
        self.ratios = ratios.collect();
    }

    pub(super) fn end_rests(&mut self) {
        self.turns.retain(|_, it| matches!(it, Turn::Owns(_)));
    }

    /// It goes by the log and not by pings, so that all coordinators let the same machines rest.
    fn note_turns(&mut self, now: Duration, health: &ClusterHealth<'_>, is_loaded: bool) {
        let tuning = &TUNING.detection;
        let turns = health.members.iter().map(|member| {
            let turn = match (self.turns.get(&member.incarnation), health.is_in_steps(member)) {
                (Some(same @ Turn::Owns(_)), true) | (Some(same @ Turn::StandsBy(_)), false) => {
                    *same
                }
                (Some(Turn::StandsBy(_)), true) => Turn::Owns(self.follows_lateness.then_some(now)),
                (None, true) => Turn::Owns(None),
                (Some(Turn::Owns(Some(since))), false)
                    if self.follows_lateness && is_loaded && now - *since < tuning.overdue =>
                {
                    Turn::StandsBy(now + tuning.calm)
                }
                (_, false) => Turn::StandsBy(now),
            };
            (member.incarnation, turn)
        });
        self.turns = turns.collect();
    }
}

//! Remembers how late each machine was under load.
//!
//! A busy host takes little from a machine that asks for little. So an idle machine's pings can be prompt although it
//! will lose a third of its time as soon as calls come, or as soon as it is an owner. And handovers are free while there are none.

use std::collections::BTreeMap;
use std::time::Duration;

use super::choice::FACTOR;
use super::echoes::Lateness;
use super::heartbeats::ClusterHealth;
use crate::tuning::TUNING;

/// A machine counts as at most this many times later than the usual one, so that one pause is soon forgotten.
const WORST: f32 = 3.0 * FACTOR;

#[derive(Debug, Default)]
pub(super) struct Reputations {
    /// By incarnation, a moving average of its machine's lateness as a multiple of the usual one.
    ratios: BTreeMap<u64, f32>,
    updated: Duration,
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
            (member.incarnation, ratio + weight * (sample - ratio))
        });
        self.ratios = ratios.collect();
    }
}

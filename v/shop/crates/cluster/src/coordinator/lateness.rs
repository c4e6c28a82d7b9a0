//! Finds the machines that steps keep waiting for, although no one of their workers is slow enough to stand out.
//!
//! Each hub reports how much sooner its steps would have ended without each other hub. That alone proves
//! nothing, since the owner of a hot key is late too, and its heir would be next. So most of the machine's
//! workers must also get less CPU time than is usual, which one worker's work cannot cause.
//!
//! Such a machine costs each step little, and a move costs more. So lateness is averaged over many seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use super::detector::{Baseline, median};
use super::heartbeats::ClusterHealth;
use crate::Member;
use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(super) struct Lateness {
    /// By a hub's incarnation, the moving average of the share of the time that the other hubs wait for it.
    shares: BTreeMap<u64, f32>,
    updated: Duration,
}

impl Lateness {
    /// Returns all members of the machines that should be relieved.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
    ) -> Vec<&'a Member> {
        let tuning = &TUNING.detection;
        let elapsed = (now - std::mem::replace(&mut self.updated, now)).min(tuning.fresh);
        let weight = elapsed.div_duration_f32(tuning.calm);
        let mut reports = BTreeMap::<u64, Vec<f32>>::new();
        let loads = health.heard.iter().map(|it| &it.load).filter(|it| it.view == health.number);
        for (hub, share) in loads.flat_map(|load| &load.waits) {
            reports.entry(*hub).or_default().push(*share);
        }
        let before = std::mem::take(&mut self.shares);
        for hub in health.members.iter().map(|it| it.incarnation) {
            // One slow link is not the machine's fault.
            let shares = reports.remove(&hub).filter(|it| it.len() > 1).unwrap_or_default();
            let share = median(shares.into_iter().map(Some)).unwrap_or(0.0);
            let mean = before.get(&hub).copied().unwrap_or(0.0);
            self.shares.insert(hub, mean + weight * (share - mean));
        }
        let late = health.members.iter().filter(|it| self.shares[&it.incarnation] > tuning.late);
        let machines = late.map(|hub| health.machine_of(hub));
        machines.filter(|machine| Baseline::of(health).lacks_cpu(machine)).flatten().collect()
    }

    /// Whether CPU probes should run, to confirm it. Once in each calm period costs the members little.
    pub(super) fn wants_cpu_probes(&self) -> bool {
        self.updated.as_secs().is_multiple_of(TUNING.detection.calm.as_secs())
            && self.shares.values().any(|share| *share > TUNING.detection.late)
    }
}

//! Measures the longest recent silence that ended by itself, as in the accrual detector of Hayashibara
//! and others (2004).
//!
//! A quiet cluster evicts a frozen worker after 70 ms, and one whose machines have recently stalled
//! for 100 ms waits for 300 ms.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Case, Evidence};
use crate::coordinator::heartbeats::ClusterHealth;
use crate::tuning::TUNING;

#[derive(Debug)]
pub(crate) struct Noise {
    /// As of `measured`.
    pub(crate) level: Duration,
    measured: Duration,
    /// The start of each silence that may still end by itself. Entries are kept after an eviction.
    silences: BTreeMap<u64, Duration>,
    /// How many silences have ended by themselves.
    stalls: u32,
}

/// A new coordinator assumes noise until it has seen that the machines are quiet.
impl Default for Noise {
    fn default() -> Self {
        let level = TUNING.detection.broken_link / 2;
        Self { level, measured: Duration::ZERO, silences: BTreeMap::new(), stalls: 0 }
    }
}

impl Noise {
    /// Records that a worker, or this coordinator, paused for `stall` and then continued.
    pub(crate) fn note_stall(&mut self, stall: Duration) {
        // No timeout would have waited for a longer one, so that was a real fault.
        if stall < TUNING.detection.broken_link {
            self.level = self.level.max(stall);
        }
    }

    pub(crate) fn is_anyone_silent(&self) -> bool {
        !self.silences.is_empty()
    }

    pub(super) fn measure(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        symptoms: &BTreeMap<Case, Duration>,
    ) {
        // Processes that are starting stall each other, so a new coordinator forgets noise sooner,
        // unless stalls continue.
        let memory = (now / 2 + TUNING.detection.overdue * self.stalls)
            .clamp(TUNING.detection.overdue, TUNING.detection.memory);
        let elapsed = now - std::mem::replace(&mut self.measured, now);
        self.level = self.level.mul_f64(memory.div_duration_f64(memory + elapsed));

        let silent = symptoms.iter().filter(|((_, it), _)| it.evidence == Evidence::Silence);
        let silent = BTreeMap::from_iter(silent.map(|((worker, _), since)| (*worker, *since)));
        for (worker, since) in std::mem::take(&mut self.silences) {
            let is_cleared = health.member(worker).is_some() && !silent.contains_key(&worker);
            if health.was_heard_after(worker, since) {
                self.note_stall(now - since);
                self.stalls += u32::from(now - since >= TUNING.detection.stall);
            } else if !is_cleared && now - since < TUNING.detection.broken_link {
                self.silences.insert(worker, since);
            }
        }
        self.silences.extend(silent);
    }
}

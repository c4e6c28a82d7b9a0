//! Remembers the members that are known to be slow, and so should own nothing.
//!
//! Pings alone are enough to choose within a team. Elsewhere the choice is small, and a crowded host would only pass
//! the partitions round. So a *laggard* is a member that the detector finds short of CPU time or far behind, or one
//! whose pings have been very late for two seconds on end.
//!
//! It stays one while its probes or pings are slow, and for at least a term. Some machines are slow only under load,
//! so the term grows with each relapse.

use std::collections::BTreeMap;
use std::time::Duration;

use super::detector::{Baseline, Evidence, Symptom};
use super::echoes::Lateness;
use super::heartbeats::ClusterHealth;
use crate::Member;
use crate::tuning::TUNING;

/// A member that would be evicted if nobody had its partitions counts as this many times slower. That is clearly
/// more than any milder case.
const SEVERE: f32 = 8.0;
/// Pings are very late if they take this many seconds more than twice the usual time. A busy core delays them less.
const MARGIN: f32 = 0.002;

#[derive(Debug)]
struct Case {
    /// How many times slower than the others it has been.
    slowdown: f32,
    term: Duration,
    until: Duration,
    has_stood_by: bool,
}

#[derive(Debug, Default)]
pub(super) struct Laggards {
    /// By incarnation. A case is kept for a while after its end, to tell a relapse.
    cases: BTreeMap<u64, Case>,
    late_since: BTreeMap<u64, Duration>,
    now: Duration,
    /// Whether one must be compared with new CPU probes of the others.
    pub(super) wants_cpu_probes: bool,
}

impl Laggards {
    /// Takes the members that the detector has found slow.
    pub(super) fn examine(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        slow: &[(&Member, Symptom)],
    ) {
        self.now = now;
        self.cases.retain(|_, it| now < it.until + 5 * TUNING.detection.calm);
        let baseline = std::cell::LazyCell::new(|| Baseline::of(health));
        for (member, symptom) in slow {
            if symptom.evidence != Evidence::LostTime {
                self.note(member, SEVERE);
                continue;
            }
            // Only probes show whether one that stands by has recovered.
            if !health.is_in_steps(member) {
                continue;
            }
            // Often only a machine's hub loses much time, since that runs most, and the next worker would take its place.
            let (machine, slowdown) = (health.machine_of(member), baseline.slowdown_of(member));
            if !baseline.is_crowded(&machine) {
                self.note(member, slowdown);
            } else if machine.len() < health.members.len() {
                machine.into_iter().for_each(|it| self.note(it, slowdown));
            }
        }
        // A team goes by pings, and its owners should not be disturbed by probes.
        let is_probed = health.view.is_some_and(|it| it.teams.is_empty());
        self.wants_cpu_probes = false;
        for member in health.members {
            let Some(case) = self.cases.get_mut(&member.incarnation).filter(|it| now < it.until)
            else {
                continue;
            };
            case.has_stood_by |= !health.is_in_steps(member);
            if is_probed && case.has_stood_by {
                self.wants_cpu_probes = now.as_secs().is_multiple_of(4);
                if !baseline.has_recovered(member) {
                    case.until = case.until.max(now + TUNING.detection.overdue);
                }
            }
        }
    }

    /// Takes each member's round trips, and the usual one.
    pub(super) fn note_pings(&mut self, members: &[Member], lateness: &[Lateness], usual: f32) {
        let before = std::mem::take(&mut self.late_since);
        for (member, _) in
            members.iter().zip(lateness).filter(|it| it.1.last > 2.0 * usual + MARGIN)
        {
            let since = before.get(&member.incarnation).copied().unwrap_or(self.now);
            self.late_since.insert(member.incarnation, since);
            if self.now - since >= TUNING.detection.overdue {
                self.note(member, TUNING.detection.held_back);
            }
        }
    }

    /// Follows a handover. Another coordinator may have seen the evidence first, and this one must not undo its choice.
    pub(super) fn adopt(&mut self, member: &Member, is_left_out: bool, is_suspect: bool) {
        if is_left_out && self.case(member).is_none() {
            // Without any evidence of its own, it counts no relapse.
            if !(is_suspect || self.late_since.contains_key(&member.incarnation)) {
                self.cases.remove(&member.incarnation);
            }
            self.note(member, TUNING.detection.held_back);
        } else if !is_left_out && self.has_stood_by(member) && !self.is_severe(member) {
            self.cases.entry(member.incarnation).and_modify(|it| it.until = self.now);
        }
    }

    fn note(&mut self, member: &Member, slowdown: f32) {
        let tuning = &TUNING.detection;
        let (now, first) = (self.now, 4 * tuning.standstill);
        let new = |term| Case { slowdown, term, until: now + term, has_stood_by: false };
        let case = self.cases.entry(member.incarnation).or_insert(new(first));
        if now >= case.until {
            let doubled = (2 * case.term).clamp(tuning.max_probation, tuning.memory);
            *case = new(if case.has_stood_by { doubled } else { case.term });
        }
        (case.slowdown, case.until) = (case.slowdown.max(slowdown), case.until.max(now + first));
    }

    fn case(&self, member: &Member) -> Option<&Case> {
        self.cases.get(&member.incarnation).filter(|it| self.now < it.until)
    }

    /// How many times slower than the others it is, if it is a laggard.
    pub(super) fn slowdown(&self, member: &Member) -> Option<f32> {
        self.case(member).map(|it| it.slowdown)
    }

    pub(super) fn is_severe(&self, member: &Member) -> bool {
        self.slowdown(member) >= Some(SEVERE)
    }

    pub(super) fn has_stood_by(&self, member: &Member) -> bool {
        self.case(member).is_some_and(|it| it.has_stood_by)
    }
}

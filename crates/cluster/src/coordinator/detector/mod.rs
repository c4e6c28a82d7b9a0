//! The failure detector: decides which members should go, and why.
//!
//! `probes`, `waits` and `saves` read the heartbeats, and list each member's [`Symptom`]s. They decide
//! nothing. One rule then applies to all of them:
//!
//! ```text
//! suspicion = the time for which it has had the symptom while the others have not ÷ the timeout
//! ```
//!
//! At 1 a member is faulty. Those at ½ for the same symptom go with it, since they probably share a
//! machine. `witnesses` measures that time, so a fault that all workers share evicts nobody. Nor
//! does a store in which only some objects hang: `same_object` checks for that.
//!
//! The timeout depends on the kind of [`Evidence`], and adapts in four ways.
//!
//! - It is at least a few times the machines' `noise`.
//! - It is at its longest if other workers have lately had such trouble too (`recoveries`). On an
//!   overloaded machine or store one worker after another fails a probe, and evictions do not help.
//! - It grows with each eviction that has not helped, while the store fails one worker after another (`flaky_store`).
//! - A stall stops all commits until its timeout, and the next recovery may meet another one. So the
//!   timeouts of stalls shrink with the time that earlier ones have taken since the last cut. They are
//!   at their shortest for a worker that has just returned from an eviction for the same stall. What
//!   may be long work still gets as long as its view had lasted, since an eviction repeats that work.

mod flaky_store;
mod noise;
mod probes;
mod recoveries;
mod same_object;
mod saves;
mod slowness;
mod symptom;
mod testers;
mod waits;
mod witnesses;

use std::collections::BTreeMap;
use std::time::Duration;

use self::flaky_store::FlakyStore;
use self::noise::Noise;
use self::recoveries::Recoveries;
use self::same_object::SameObject;
use self::saves::Saves;
pub(super) use self::slowness::{Baseline, median};
pub use self::symptom::{Cause, Fault};
pub(super) use self::symptom::{Evidence, Symptom};
use self::waits::Waits;
use self::witnesses::{Standard, Witnesses};
use super::heartbeats::ClusterHealth;
use crate::tuning::TUNING;
use crate::{Cut, Member, View};

/// No timeout is less than this many times the longest recent stall.
const NOISE_FACTOR: u32 = 3;
/// After long stalls, the timeout of the next is only this share of its usual length.
const MIN_STALL_SHARE: f32 = 0.08;

/// A worker's incarnation, and one of its symptoms.
type Case = (u64, Symptom);

#[derive(Debug, Default)]
pub(super) struct Detector {
    /// Since when each symptom has shown.
    since: BTreeMap<Case, Duration>,
    /// Those that have lasted for half of their shortest timeout.
    suspects: BTreeMap<Case, Duration>,
    witnesses: Witnesses,
    recoveries: Recoveries,
    pub(super) noise: Noise,
    pub(super) waits: Waits,
    saves: Saves,
    testers: testers::Testers,
    same_object: SameObject,
    flaky_store: FlakyStore,
    /// For how long the stalls that ended in an eviction have stopped commits, since the last cut.
    stalled_for: Duration,
    view_began: Duration,
    /// The stalls that each worker was evicted for, and when it was last seen outside the view.
    earlier_stalls: BTreeMap<Case, Duration>,
    /// Whether some member's CPU probe must be compared with new ones of the others.
    pub(super) wants_cpu_probes: bool,
    /// Whether some worker's missed probe of the store must be compared with those of the others.
    pub(super) wants_store_probes: bool,
}

impl Detector {
    /// Returns the faulty members. One may be there several times, with its gravest symptom first.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
    ) -> Vec<(&'a Member, Symptom)> {
        let baseline = Baseline::of(health);
        let mut found = probes::examine(now, health, &baseline);
        // A team that has handed over goes by pings alone, since probes would disturb its owners.
        let is_probed = health.is_at_home() || health.view.is_some_and(|it| it.teams.is_empty());
        self.wants_cpu_probes = is_probed && baseline.wants_cpu_probes();
        self.wants_store_probes =
            health.heard.iter().any(|it| it.self_check.has_missed_store_probe);
        found.retain(|it| it.symptom.evidence != Evidence::LostTime || is_probed);
        found.extend(self.waits.examine(now, health));
        self.testers.observe(now, health);
        found.extend(self.saves.examine(now, health, &self.since, &self.testers));
        let timed = found.into_iter().map(|it| {
            let case = (it.member.incarnation, it.symptom);
            let first_seen = || *self.since.get(&case).unwrap_or(&now);
            (case, it.began.unwrap_or_else(first_seen).max(it.progressed))
        });
        self.since = timed.collect();

        self.earlier_stalls.retain(|(worker, _), seen| {
            if health.member(*worker).is_none() && health.was_heard_after(*worker, *seen) {
                *seen = now;
            }
            now - *seen < TUNING.detection.calm
        });
        self.noise.measure(now, health, &self.since);
        self.suspects = self.since.clone();
        for (case, since) in &self.since {
            if 2 * now.saturating_sub(*since) < self.shortest_timeout(*case) {
                self.suspects.remove(case);
            }
        }
        self.witnesses.observe(now, health, &self.suspects);
        self.recoveries.observe(now, health, &self.suspects, self.waits.last_cut);
        self.flaky_store.observe(now, health);

        let is_store_cleared =
            self.same_object.examine(now, health, &self.since, &self.suspects, &self.testers);
        let cases =
            self.suspects.keys().filter(|case| is_store_cleared || !case.1.is_about_own_objects());
        let levels = cases.map(|case| (*case, self.suspicion(now, *case, health)));
        let levels = Vec::from_iter(levels.filter(|(_, level)| *level >= 0.5));
        let is_due =
            |symptom| levels.iter().any(|(case, level)| case.1 == symptom && *level >= 1.0);
        let faulty = levels.iter().map(|(case, _)| *case).filter(|(_, symptom)| is_due(*symptom));
        let member = |worker| health.member(worker).expect("only members have symptoms");
        faulty.map(|(worker, symptom)| (member(worker), symptom)).collect()
    }

    /// Takes note of the stalls whose workers this view evicts.
    pub(super) fn view_changed(&mut self, now: Duration, view: &View) {
        let is_evicted = |worker| view.members.iter().all(|it| it.incarnation != worker);
        if self.suspects.keys().any(|(worker, it)| it.fault.is_about_store() && is_evicted(*worker))
        {
            self.flaky_store.evictions += 1;
        }
        let ended =
            self.suspects.extract_if(.., |(worker, it), _| it.is_stall() && is_evicted(*worker));
        let mut longest = Duration::ZERO;
        for (case @ (_, symptom), since) in ended {
            longest = longest.max(now.saturating_sub(since) + TUNING.detection.standstill);
            if symptom.evidence != Evidence::LongWork {
                self.earlier_stalls.insert(case, now);
            }
        }
        self.stalled_for += longest;
        self.view_began = now;
        self.witnesses.view_changed(now);
        self.saves.view_changed(now, &self.since);
        self.same_object.view_changed(now, view);
    }

    pub(super) fn cut(&mut self, now: Duration, cut: &Cut) {
        (self.waits.last_cut, self.stalled_for) = (now, Duration::ZERO);
        if cut.checkpoint.is_some() {
            self.saves.checkpoint_announced();
            self.same_object.checkpoint_announced();
            self.flaky_store.evictions = 0;
        }
    }

    /// The size of the large test of the store that this worker should make, if any.
    pub(super) fn large_test(&self, worker: u64) -> Option<u64> {
        self.saves.large_tests.get(&worker).max(self.same_object.large_tests.get(&worker)).copied()
    }

    /// Whether a member may be about to be evicted as unreachable.
    pub(super) fn suspects_a_link(&self) -> bool {
        self.suspects.keys().any(|(_, symptom)| symptom.evidence <= Evidence::BrokenLink)
            || self.since.keys().any(|(_, symptom)| symptom.evidence == Evidence::DisputedLink)
    }

    pub(super) fn suspects_slowness(&self, member: &Member) -> bool {
        self.suspects.keys().any(|case| case.0 == member.incarnation && case.1.fault == Fault::Slow)
    }

    /// Whether this worker may be about to be evicted for a fault that a spare's probes would not show.
    pub(super) fn has_stalled(&self, worker: u64) -> bool {
        let mut symptoms = self.suspects.keys().filter(|case| case.0 == worker);
        symptoms.any(|(_, it)| it.evidence >= Evidence::Wait || it.fault == Fault::TooSmall)
    }

    /// Why a member that has just been found faulty was, in words for the log.
    pub(super) fn explain(&self, now: Duration, member: &Member, symptom: Symptom) -> String {
        let lasted = now.saturating_sub(self.since[&(member.incarnation, symptom)]);
        let is_guess = symptom.is_about_own_objects() && self.same_object.is_guessing();
        let doubt =
            if is_guess { "; no test shows whether it or the store is at fault" } else { "" };
        format!("{}: {} for {lasted:.1?}{doubt}", member.name, symptom.evidence)
    }

    fn suspicion(&self, now: Duration, case: Case, health: &ClusterHealth<'_>) -> f32 {
        let (worker, symptom) = case;
        let mut since = self.since[&case];
        debug_assert!(since <= now, "{case:?} begins in the future");
        // One request that hangs says nothing about its worker while those of others hang too. But chance
        // does not hang one retry after another.
        if symptom.may_be_one_request()
            && let Some(flaky) = self
                .witnesses
                .last_recoveries(worker, Fault::STORE_WRITES)
                .nth(self.witnesses.few())
        {
            since = (flaky + TUNING.detection.calm).clamp(since, since + 4 * TUNING.detection.calm);
        }
        let lasted = now.saturating_sub(since);
        let level =
            |timeout, standard| self.witnesses.suspicion(now, case, lasted, timeout, standard);
        let patient = level(*symptom.timeouts().end(), Standard::Better);
        let usual = match self.is_shared(now, case, health) {
            true => patient,
            false => patient.max(level(self.shortest_timeout(case), Standard::Spotless)),
        };
        match self.flaky_store.timeout(worker).filter(|_| symptom.fault.is_about_store()) {
            Some(timeout) => {
                usual.min(now.saturating_sub(self.since[&case]).div_duration_f32(timeout))
            }
            None => usual,
        }
    }

    /// Whether others have had such trouble too, so that a failed probe is poor evidence.
    fn is_shared(&self, now: Duration, case: Case, health: &ClusterHealth<'_>) -> bool {
        let ((worker, Symptom { fault, evidence }), mut from) = (case, self.since[&case]);
        // The symptom shows only once several probes have failed.
        let last_answer = from.saturating_sub(TUNING.detection.failed_probes);
        // A store that is back from an outage answers some workers late until it has caught up.
        if fault.is_about_store() && health.heard.iter().any(|it| it.condition.checkpoint.is_some())
        {
            from = from.min(now.saturating_sub(TUNING.detection.calm));
        }
        matches!(evidence, Evidence::Probe | Evidence::LostTime)
            && (self.recoveries.are_common(case)
                || self.witnesses.last_recoveries(worker, fault).next() > Some(from)
                // Every new view adds to the load of a store that answers only some workers.
                || (fault.is_about_store() && self.witnesses.have_many_failed(now, case, last_answer)))
    }

    fn shortest_timeout(&self, case @ (_, symptom): Case) -> Duration {
        let (mut timeout, longest) = symptom.timeouts().into_inner();
        if symptom.is_stall() {
            let used = self.stalled_for.div_duration_f32(3 * TUNING.detection.blocking);
            let left = if self.earlier_stalls.contains_key(&case) { 0.0 } else { 1.0 - used };
            timeout = timeout.mul_f32(left.max(MIN_STALL_SHARE));
        }
        if symptom.evidence == Evidence::LongWork {
            timeout = timeout.max(self.since[&case].saturating_sub(self.view_began));
        }
        timeout.max(NOISE_FACTOR * self.noise.level).min(longest)
    }
}

//! Compares a member with the others, over a span of time and never at one moment.
//!
//! A member is blamed only for a span in which it has failed throughout, while *witnesses* have not. A
//! witness is a worker none of whose own failures has lasted for over an eighth of that span. A flaky
//! service answers some worker at every moment, but fails them all for similar stretches, so it leaves
//! no witnesses. A worker that has really lost it fails for ever longer, so the others become witnesses
//! however flaky it is for them.
//!
//! If fewer than half of the workers are witnesses, the span must be longer in proportion, since among
//! many workers a few are always lucky. In the end one witness is enough, because the cluster must
//! go on while one worker can. But one that itself fails much of the time could hardly go on, and is the
//! likeliest to be only lucky. So as little as a quarter of its span counts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::Case;
use super::symptom::Fault;
use crate::coordinator::heartbeats::ClusterHealth;
use crate::tuning::TUNING;
use crate::{EngineState, Heartbeat};

/// The longest failure of a witness, as a share of the time for which the suspect has failed.
const WITNESS_SLACK: f32 = 0.125;

/// The faults that all workers can have at once, for a cause that no eviction removes. The others
/// rest on the reports of a member's peers.
const SHAREABLE: [Fault; 5] =
    [Fault::Slow, Fault::ENGINE, Fault::LOG, Fault::STORE_READS, Fault::STORE_WRITES];

/// What is asked of a witness.
#[derive(Clone, Copy)]
pub(super) enum Standard {
    /// Its failures were much shorter than the suspect's.
    Better,
    /// It has not failed at all meanwhile, and at most once lately. A short timeout needs that, since
    /// it covers only a few probes.
    Spotless,
}

/// What each member and spare has been seen to do, by incarnation and as in [`SHAREABLE`].
#[derive(Debug, Default)]
pub(super) struct Witnesses(BTreeMap<u64, [History; SHAREABLE.len()]>);

#[derive(Debug, Default)]
struct History {
    known_since: Duration,
    /// When it last left out its probes. It is no witness for the time before, but has not failed either.
    rested: Duration,
    failing_since: Option<Duration>,
    /// The share of the recent time in which it has failed, as of `recorded`. Only the start of an outage counts.
    flakiness: f32,
    recorded: Duration,
    /// The end of the last failure but one.
    relapsed_after: Option<Duration>,
    /// The failures that have ended, oldest first. One that is followed by a longer one decides
    /// nothing and is dropped, so they get ever shorter, and stay few.
    failures: Vec<Range<Duration>>,
}

impl Witnesses {
    pub(super) fn observe(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        suspects: &BTreeMap<Case, Duration>,
    ) {
        let suspects = BTreeSet::from_iter(suspects.keys().map(|(worker, it)| (*worker, it.fault)));
        let passes = |worker: &Heartbeat| {
            SHAREABLE.map(|fault| {
                !suspects.contains(&(worker.member.incarnation, fault))
                    && !has_slipped(worker, fault)
            })
        };
        let unheard = health.members.iter().map(|it| (it.incarnation, [false; SHAREABLE.len()]));
        let heard = health.heard.iter().chain(&health.spares);
        let results =
            BTreeMap::from_iter(unheard.chain(heard.map(|it| (it.member.incarnation, passes(it)))));
        self.0.retain(|worker, _| results.contains_key(worker));
        for (worker, results) in results {
            let new = || SHAREABLE.map(|_| History { known_since: now, ..History::default() });
            let histories = self.0.entry(worker).or_insert_with(new).iter_mut();
            histories.zip(results).for_each(|(history, passes)| history.record(now, passes));
        }
        // A worker that rests would not know if the store were down.
        for worker in health.heard.iter().filter(|it| it.self_check.rests) {
            let histories = self.0.get_mut(&worker.member.incarnation).into_iter().flatten();
            let of_store = histories.zip(SHAREABLE).filter(|(_, fault)| fault.is_about_store());
            of_store.for_each(|(history, _)| history.rested = now);
        }
    }

    /// A new view ends all waits, which is no recovery. A worker that was failing is judged afresh.
    pub(super) fn view_changed(&mut self, now: Duration) {
        for history in self.0.values_mut().flatten() {
            if history.failing_since.take().is_some() {
                history.known_since = now;
            }
        }
    }

    /// The share of `timeout` that counts against a worker whose symptom has `lasted` until now.
    pub(super) fn suspicion(
        &self,
        now: Duration,
        (worker, symptom): Case,
        lasted: Duration,
        timeout: Duration,
        standard: Standard,
    ) -> f32 {
        if !SHAREABLE.contains(&symptom.fault) {
            return if timeout.is_zero() { 1.0 } else { lasted.div_duration_f32(timeout) };
        }
        let others = self.others(worker, symptom.fault);
        let mut spans = Vec::from_iter(others.map(|it| it.witnessed(now, lasted, standard)));
        spans.sort_unstable();
        let enough_for_one = timeout.max(4 * TUNING.detection.blocking);
        let levels = (1..).zip(spans.iter().rev()).map(|(witnesses, span)| {
            let rest = self.0.len() as u32 - witnesses;
            debug_assert!(rest > 0, "no worker is its own witness");
            span.div_duration_f32((timeout * rest / witnesses).clamp(timeout, enough_for_one))
        });
        levels.fold(0.0, f32::max)
    }

    /// When each other worker last got over a failure that was more than a moment's, newest first.
    pub(super) fn last_recoveries(
        &self,
        worker: u64,
        fault: Fault,
    ) -> impl Iterator<Item = Duration> {
        let is_long = |it: &&Range<Duration>| it.end - it.start >= TUNING.detection.standstill;
        let last = |it: &History| Some(it.failures.iter().rfind(is_long)?.end);
        let mut ends = Vec::from_iter(self.others(worker, fault).filter_map(last));
        ends.sort_unstable();
        ends.into_iter().rev()
    }

    /// So many workers can have trouble that is not the service's own.
    pub(super) fn few(&self) -> usize {
        self.0.len() / 8
    }

    /// Whether more than a few of the others have failed too, however briefly.
    pub(super) fn have_many_failed(
        &self,
        now: Duration,
        (worker, symptom): Case,
        since: Duration,
    ) -> bool {
        let has_failed = |it: &&History| {
            let span = now - since.max(it.rested);
            it.witnessed(now, span, Standard::Spotless) < span
        };
        let failed = self.others(worker, symptom.fault).filter(has_failed).count();
        failed > self.few()
    }

    fn others(&self, worker: u64, fault: Fault) -> impl Iterator<Item = &History> {
        let place = SHAREABLE.iter().position(|it| *it == fault);
        self.0.iter().filter(move |it| *it.0 != worker).filter_map(move |it| Some(&it.1[place?]))
    }
}

/// Whether it shows the least sign of this fault.
fn has_slipped(Heartbeat { self_check: check, .. }: &Heartbeat, fault: Fault) -> bool {
    match fault {
        Fault::ENGINE => check.engine == EngineState::Blocked,
        Fault::LOG => check.has_missed_log_probe,
        Fault::STORE_READS => check.has_missed_store_probe,
        Fault::STORE_WRITES => check.has_missed_store_probe || check.has_missed_store_test,
        _ => false,
    }
}

impl History {
    fn record(&mut self, now: Duration, passes: bool) {
        let elapsed = now - std::mem::replace(&mut self.recorded, now);
        let has_failed =
            self.failing_since.is_some_and(|it| now - it < TUNING.detection.blocking / 2);
        let weight = elapsed.div_duration_f32(elapsed + TUNING.detection.calm);
        self.flakiness += weight * (f32::from(has_failed) - self.flakiness);
        if !passes {
            self.failing_since.get_or_insert(now);
        } else if let Some(since) = self.failing_since.take() {
            debug_assert!(self.failures.last().is_none_or(|last| last.end <= since));
            self.relapsed_after = self.failures.last().map(|last| last.end);
            self.failures.retain(|it| it.end - it.start > now - since);
            self.failures.push(since..now);
        }
    }

    /// The longest span up to now, of at most `limit`, for which this worker is a witness.
    fn witnessed(&self, now: Duration, limit: Duration, standard: Standard) -> Duration {
        let slack = match standard {
            Standard::Better => WITNESS_SLACK,
            _ if self.relapsed_after.is_some_and(|at| now - at < TUNING.detection.calm) => {
                return Duration::ZERO;
            }
            Standard::Spotless => 0.0,
        };
        let failures = self.failures.iter().cloned().chain(self.failing_since.map(|it| it..now));
        let start =
            failures.fold(self.known_since.max(self.rested).max(now - limit), |start, failure| {
                let within = failure.end.saturating_sub(failure.start.max(start));
                if within > (now - start).mul_f32(slack) { failure.end } else { start }
            });
        // One outage stays below a quarter.
        (now - start).div_f64(f64::from(20.0 * self.flakiness - 4.0).clamp(1.0, 4.0))
    }
}

//! Decides when a spare may join.
//!
//! The spare must reach the log, the store and every member that it watches, and be about as fast
//! as the members. After a failure it must reach them continuously for a time that backs off, and
//! keep up for that much longer than it is slow. A failure is an eviction, or dropping out of a
//! planned view, which restarts every load. Once a spare has passed, its speed is no longer
//! checked, since its own load may slow it.
//!
//! A worker that was relieved must be nearly as fast as the members, unless they need it. Its first wait
//! is short. After a relapse it is long, and can grow to minutes, since some machines are slow only under
//! load. A machine that left whole returns whole, since every view pauses commits.
//!
//! Every spare fails for a moment after a new view, and that does not restart its time. Otherwise
//! each worker that rejoined would make the others wait all over again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::detector::{Baseline, Evidence, Fault, Symptom};
use super::heartbeats::ClusterHealth;
use crate::health::watchlist::sample;
use crate::tuning::TUNING;
use crate::{Activity, Heartbeat, Member, StoreTest, View};

/// Why a member left the view.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Departure {
    Other,
    /// It was evicted before it could be relieved.
    HeldBack,
    Stalled,
    Relieved,
}

impl Departure {
    pub(super) fn of(is_relieved: bool, symptoms: impl Iterator<Item = Symptom>) -> Self {
        let reasons = symptoms.map(|Symptom { fault, evidence }| match evidence {
            Evidence::LostTime => Self::HeldBack,
            _ if evidence >= Evidence::Wait || fault == Fault::TooSmall => Self::Stalled,
            _ => Self::Other,
        });
        reasons.fold(if is_relieved { Self::Relieved } else { Self::Other }, Self::max)
    }
}

#[derive(Debug, Default)]
struct Record {
    /// For how long it must be healthy. It doubles with each failure.
    term: Duration,
    was_relieved: bool,
    was_evicted: bool,
    /// It last joined before it had passed.
    was_recalled: bool,
    /// It may do so next. That is not tried twice in a row, nor after a stall.
    may_be_recalled: bool,
    member_since: Option<Duration>,
    healthy_since: Option<Duration>,
    has_passed: bool,
    last_seen: Duration,
}

impl Record {
    fn has_served(&self, now: Duration, extra: Duration) -> bool {
        self.healthy_since.is_some_and(|since| now - since >= self.term + extra)
    }
}

#[derive(Debug, Default)]
pub(super) struct Probation {
    /// By incarnation.
    records: BTreeMap<u64, Record>,
    /// Until then a spare may not have read the newest view, or have reached its members.
    settles_at: Duration,
    /// How many relieved workers can be heard, even if they miss probes or have yet to read the view.
    pub(super) resting: usize,
    /// Whether one of those must be compared with new CPU probes of the members.
    pub(super) wants_cpu_probes: bool,
}

impl Probation {
    /// If `is_live` is false, the view was read while catching up, so its time is unknown.
    pub(super) fn view_changed(
        &mut self,
        now: Duration,
        view: &View,
        is_live: bool,
        departure: impl Fn(u64) -> Departure,
    ) {
        self.settles_at = now + TUNING.detection.standstill;
        for member in &view.members {
            let record = self.records.entry(member.incarnation).or_default();
            if record.was_relieved && record.member_since.is_none() {
                // A failover may take it back early, and only the time that it has served is doubled.
                record.term = record.term.min(now - record.healthy_since.unwrap_or(now));
            }
            if record.member_since.is_none() {
                record.was_recalled = record.was_evicted && !record.has_passed;
            }
            record.member_since.get_or_insert(now);
        }
        for (worker, record) in &mut self.records {
            record.has_passed = false;
            let has_left = view.members.iter().all(|member| member.incarnation != *worker);
            if let Some(since) = record.member_since.take_if(|_| has_left) {
                let (departure, tuning) = (departure(*worker), &TUNING.detection);
                // A spare's probes may not show such a fault, and each relapse costs seconds.
                let (calm, least) = match departure {
                    Departure::Relieved | Departure::Stalled => {
                        (5 * tuning.calm, 4 * tuning.standstill)
                    }
                    Departure::HeldBack | Departure::Other => (tuning.calm, tuning.standstill),
                };
                let was_relieved = matches!(departure, Departure::HeldBack | Departure::Relieved);
                let longest = if departure == Departure::Relieved {
                    tuning.memory
                } else {
                    tuning.max_probation
                };
                let has_relapsed = is_live && now - since < calm;
                let is_relieved_again = record.was_relieved && departure == Departure::Relieved;
                let floor = if is_relieved_again { tuning.max_probation } else { least };
                let term =
                    if has_relapsed { (2 * record.term).clamp(floor, longest) } else { least };
                *record = Record {
                    term,
                    was_relieved,
                    was_evicted: true,
                    may_be_recalled: !record.was_recalled && departure != Departure::Stalled,
                    last_seen: now,
                    ..Record::default()
                };
            }
        }
    }

    pub(super) fn handed_over(&mut self, now: Duration) {
        self.settles_at = now + TUNING.detection.standstill;
        self.records.values_mut().for_each(|record| record.has_passed = false);
    }

    /// Makes these spares begin again, with the longest wait.
    pub(super) fn put_off(&mut self, spares: &[u64]) {
        for spare in spares {
            let record = self.records.entry(*spare).or_default();
            record.term = record.term.max(TUNING.detection.max_probation);
            (record.healthy_since, record.has_passed) = (None, false);
        }
    }

    pub(super) fn was_evicted(&self, member: &Member) -> bool {
        self.records.get(&member.incarnation).is_some_and(|record| record.was_evicted)
    }

    pub(super) fn was_recalled(&self, member: &Member) -> bool {
        self.records.get(&member.incarnation).is_some_and(|record| record.was_recalled)
    }

    /// Whether the worker with this incarnation has left, and may be taken back for the partitions that it holds.
    pub(super) fn is_in_reserve(&self, worker: u64) -> bool {
        let record = self.records.get(&worker).filter(|it| it.member_since.is_none());
        record.is_some_and(|it| it.was_relieved || it.may_be_recalled)
    }

    /// Whether the worker with this incarnation has been relieved, and has not returned.
    pub(super) fn is_resting(&self, worker: u64) -> bool {
        self.records.get(&worker).is_some_and(|it| it.was_relieved && it.member_since.is_none())
    }

    /// Returns the spares that may join now. The `recalled` ones need not have recovered.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
        recalled: &BTreeSet<u64>,
    ) -> Vec<&'a Member> {
        let mut healthy = Vec::new();
        let mut resting_machines = BTreeMap::<&str, Vec<&Member>>::new();
        let baseline = std::cell::LazyCell::new(|| Baseline::of(health));
        let is_short_handed = health
            .heard
            .iter()
            .map(|it| it.condition)
            .any(|it| it.leaving || it.lacks_memory || it.activity == Activity::OutOfMemory);
        self.resting = health.present().filter(|it| self.is_resting(it.member.incarnation)).count();
        for spare in &health.spares {
            let record = self.records.entry(spare.member.incarnation).or_default();
            let elapsed = now - std::mem::replace(&mut record.last_seen, now);
            let is_short_handed = is_short_handed || recalled.contains(&spare.member.incarnation);
            let is_resting = record.was_relieved && !is_short_handed;
            let can_save =
                !matches!(spare.self_check.store_test, StoreTest::Open | StoreTest::Failed);
            if !can_save
                || spare.condition.lacks_memory
                || !reaches_all(spare, health, health.members)
            {
                continue;
            }
            healthy.push(spare.member.incarnation);
            let awaits_machine =
                is_resting && !record.has_passed && health.machine_of(&spare.member).is_empty();
            if record.has_passed
                || (baseline.keeps_up(spare) && (!is_resting || baseline.has_recovered(spare)))
            {
                let is_needed = record.was_relieved && is_short_handed;
                // One worker that stays slow does not keep its machine out for ever.
                let extra = TUNING.detection.max_probation * u32::from(awaits_machine);
                record.healthy_since.get_or_insert(now);
                record.has_passed |= record.has_served(now, extra) || is_needed;
            } else if let Some(since) = &mut record.healthy_since {
                // A crowded machine slows every worker now and then. So the term runs backwards
                // meanwhile, and does not begin again.
                *since = now.min(*since + 2 * elapsed);
            }
            if awaits_machine && !record.has_passed {
                resting_machines.entry(spare.member.machine()).or_default().push(&spare.member);
            }
        }
        for machine in resting_machines.into_values() {
            if machine
                .iter()
                .all(|it| self.records[&it.incarnation].has_served(now, Duration::ZERO))
            {
                for spare in &machine {
                    self.records.entry(spare.incarnation).or_default().has_passed = true;
                }
            }
        }
        self.records.retain(|worker, record| {
            if !healthy.contains(worker) {
                let has_dropped_out = std::mem::take(&mut record.has_passed);
                if has_dropped_out {
                    let doubled = (2 * record.term).min(TUNING.detection.max_probation);
                    record.term = record.term.max(doubled).max(TUNING.detection.standstill);
                }
                record.healthy_since.take_if(|_| has_dropped_out || now >= self.settles_at);
            }
            record.member_since.is_some() || now - record.last_seen < TUNING.detection.memory
        });
        // Once in each calm period is enough, and costs the members little.
        self.wants_cpu_probes =
            self.resting > 0 && now.as_secs().is_multiple_of(TUNING.detection.calm.as_secs());
        let spares = health.spares.iter().map(|it| &it.member);
        spares.filter(|it| self.records[&it.incarnation].has_passed).collect()
    }
}

pub(super) fn reaches_all(
    spare: &Heartbeat,
    health: &ClusterHealth<'_>,
    staying: &[Member],
) -> bool {
    sample(health.members, &spare.member).all(|member| spare.report_on(member).is_some())
        && staying.iter().filter_map(|member| spare.report_on(member)).all(|report| {
            report.round_trip.is_some()
                && !report.refused
                && report.silence < TUNING.detection.broken_link / 2
        })
}

//! Decides when a spare may join.
//!
//! The spare must reach the log, the store and every member that it watches, and be about as fast
//! as the members. After a failure it must reach them continuously for a time that backs off, and
//! keep up for that much longer than it is slow. A failure is an eviction, or dropping out of a
//! planned view, which is then planned again. Once a spare has passed, its speed is no longer
//! checked, since its own load may slow it.
//!
//! Every spare fails for a moment after a new view, and that does not restart its time. Otherwise
//! each worker that rejoined would make the others wait all over again.

use std::collections::BTreeMap;
use std::time::Duration;

use super::detector::Baseline;
use super::heartbeats::ClusterHealth;
use crate::health::watchlist::sample;
use crate::tuning::TUNING;
use crate::{Heartbeat, Member, StoreTest, View};

#[derive(Debug, Default)]
struct Record {
    /// For how long it must be healthy. It doubles with each failure.
    term: Duration,
    was_evicted: bool,
    /// It last joined before it had passed.
    was_recalled: bool,
    /// It may do so next. That is not tried twice in a row, nor after a stall.
    may_be_recalled: bool,
    member_since: Option<Duration>,
    healthy_since: Option<Duration>,
    has_passed: bool,
    /// It has failed after it had passed, and has not passed again.
    has_dropped_out: bool,
    last_seen: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Probation {
    /// By incarnation.
    records: BTreeMap<u64, Record>,
    /// Until then a spare may not have read the newest view, or have reached its members.
    settles_at: Duration,
}

impl Probation {
    /// If `is_live` is false, the view was read while catching up, so its time is unknown.
    pub(super) fn view_changed(
        &mut self,
        now: Duration,
        view: &View,
        is_live: bool,
        has_stalled: impl Fn(u64) -> bool,
    ) {
        self.settles_at = now + TUNING.detection.standstill;
        for member in &view.members {
            let record = self.records.entry(member.incarnation).or_default();
            if record.member_since.is_none() {
                record.was_recalled = record.was_evicted && !record.has_passed;
            }
            record.member_since.get_or_insert(now);
        }
        for (worker, record) in &mut self.records {
            record.has_passed = false;
            let has_left = view.members.iter().all(|member| member.incarnation != *worker);
            if let Some(since) = record.member_since.take_if(|_| has_left) {
                let (has_stalled, tuning) = (has_stalled(*worker), &TUNING.detection);
                // A spare's probes may not show such a fault, and each relapse costs seconds.
                let (calm, least) = match has_stalled {
                    true => (5 * tuning.calm, 4 * tuning.standstill),
                    false => (tuning.calm, tuning.standstill),
                };
                let term = match is_live && now - since < calm {
                    true => (2 * record.term).clamp(least, tuning.max_probation),
                    false => least,
                };
                *record = Record {
                    term,
                    was_evicted: true,
                    may_be_recalled: !(record.was_recalled || has_stalled),
                    last_seen: now,
                    ..Record::default()
                };
            }
        }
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

    pub(super) fn has_dropped_out(&self, spare: &Member) -> bool {
        self.records.get(&spare.incarnation).is_some_and(|record| record.has_dropped_out)
    }

    pub(super) fn was_recalled(&self, member: &Member) -> bool {
        self.records.get(&member.incarnation).is_some_and(|record| record.was_recalled)
    }

    /// Whether the worker with this incarnation has left, and may be taken back for the partitions that it holds.
    pub(super) fn is_in_reserve(&self, worker: u64) -> bool {
        let record = self.records.get(&worker).filter(|it| it.member_since.is_none());
        record.is_some_and(|it| it.may_be_recalled)
    }

    /// Returns the spares that may join now.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
    ) -> Vec<&'a Member> {
        let mut healthy = Vec::new();
        let baseline = std::cell::LazyCell::new(|| Baseline::of(health));
        for spare in &health.spares {
            let record = self.records.entry(spare.member.incarnation).or_default();
            let elapsed = now - std::mem::replace(&mut record.last_seen, now);
            let can_save =
                !matches!(spare.self_check.store_test, StoreTest::Open | StoreTest::Failed);
            if !can_save
                || spare.condition.lacks_memory
                || !reaches_all(spare, health, health.members)
            {
                continue;
            }
            healthy.push(spare.member.incarnation);
            if record.has_passed || baseline.keeps_up(spare) {
                let since = *record.healthy_since.get_or_insert(now);
                record.has_passed |= now - since >= record.term;
                record.has_dropped_out &= !record.has_passed;
            } else if let Some(since) = &mut record.healthy_since {
                // A crowded machine slows every worker now and then. So the term runs backwards
                // meanwhile, and does not begin again.
                *since = now.min(*since + 2 * elapsed);
            }
        }
        self.records.retain(|worker, record| {
            if !healthy.contains(worker) {
                let has_dropped_out = std::mem::take(&mut record.has_passed);
                if has_dropped_out {
                    record.has_dropped_out = true;
                    let doubled = (2 * record.term).min(TUNING.detection.max_probation);
                    record.term = record.term.max(doubled).max(TUNING.detection.standstill);
                }
                record.healthy_since.take_if(|_| has_dropped_out || now >= self.settles_at);
            }
            record.member_since.is_some() || now - record.last_seen < TUNING.detection.memory
        });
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

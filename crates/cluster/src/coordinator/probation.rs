//! Decides when a spare may join.
//!
//! The spare must reach the log, the store and every member that it watches, and be about as fast
//! as the members. After a failure it must reach them continuously for a time that backs off, and
//! keep up for that much longer than it is slow. A failure is an eviction, or dropping out of a
//! planned view, which restarts every preload. Once a spare has passed, its speed is no longer
//! checked, since its own preload may slow it.
//!
//! Every spare fails for a moment after a new view, and that does not restart its time. Otherwise
//! each worker that rejoined would make the others wait all over again.

use std::collections::BTreeMap;
use std::time::Duration;

use super::heartbeats::ClusterHealth;
use super::slowness::Baseline;
use crate::health::watchlist::sample;
use crate::tuning::TUNING;
use crate::{Heartbeat, Member, StoreTest, View};

#[derive(Debug, Default)]
struct Record {
    failures: usize,
    was_evicted: bool,
    member_since: Option<Duration>,
    healthy_since: Option<Duration>,
    has_passed: bool,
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
        self.settles_at = now + TUNING.detection.reconnect;
        for member in &view.members {
            self.records.entry(member.incarnation).or_default().member_since.get_or_insert(now);
        }
        for (worker, record) in &mut self.records {
            record.has_passed = false;
            let has_left = view.members.iter().all(|member| member.incarnation != *worker);
            if let Some(since) = record.member_since.take_if(|_| has_left) {
                let (calm, least) = if has_stalled(*worker) {
                    (TUNING.detection.stall_relapse, TUNING.detection.stall_failures)
                } else {
                    (TUNING.detection.calm, 1)
                };
                let has_relapsed = is_live && now - since < calm;
                let failures = least.max(if has_relapsed { record.failures + 1 } else { 1 });
                *record =
                    Record { failures, was_evicted: true, last_seen: now, ..Record::default() };
            }
        }
    }

    /// Makes these spares begin again, with the longest wait.
    pub(super) fn put_off(&mut self, spares: &[u64]) {
        for spare in spares {
            let record = self.records.entry(*spare).or_default();
            record.failures = record.failures.max(TUNING.views.stuck_preload_failures);
            (record.healthy_since, record.has_passed) = (None, false);
        }
    }

    pub(super) fn was_evicted(&self, member: &Member) -> bool {
        self.records.get(&member.incarnation).is_some_and(|record| record.was_evicted)
    }

    /// Returns the spares that may join now.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
    ) -> Vec<&'a Member> {
        let (mut healthy, mut ready) = (Vec::new(), Vec::new());
        let baseline = std::cell::LazyCell::new(|| Baseline::of(health));
        for spare in &health.spares {
            let record = self.records.entry(spare.member.incarnation).or_default();
            let elapsed = now - std::mem::replace(&mut record.last_seen, now);
            let can_save =
                !matches!(spare.self_check.store_test, StoreTest::Open | StoreTest::Failed);
            if !can_save || spare.condition.lacks_memory || !reaches_all(spare, health) {
                continue;
            }
            healthy.push(spare.member.incarnation);
            if record.has_passed || baseline.keeps_up(spare) {
                let term =
                    record.failures.checked_sub(1).map(|it| TUNING.detection.rejoin.after(it));
                record.has_passed = Some(now - *record.healthy_since.get_or_insert(now)) >= term;
                ready.extend(record.has_passed.then_some(&spare.member));
            } else if let Some(since) = &mut record.healthy_since {
                // A crowded machine slows every worker now and then. So the term runs backwards
                // meanwhile, and does not begin again.
                *since = now.min(*since + 2 * elapsed);
            }
        }
        self.records.retain(|worker, record| {
            if !healthy.contains(worker) {
                let has_dropped_out = std::mem::take(&mut record.has_passed);
                record.failures += usize::from(has_dropped_out);
                record.healthy_since.take_if(|_| has_dropped_out || now >= self.settles_at);
            }
            record.member_since.is_some() || now - record.last_seen < TUNING.detection.memory
        });
        ready
    }
}

fn reaches_all(spare: &Heartbeat, health: &ClusterHealth<'_>) -> bool {
    sample(health.members, &spare.member).all(|member| spare.report_on(member).is_some())
        && health.members.iter().filter_map(|member| spare.report_on(member)).all(|report| {
            report.round_trip.is_some()
                && !report.refused
                && report.silence < TUNING.detection.broken_link / 2
        })
}

//! Notices a store that fails one worker after another, so that evictions do not help.
//!
//! Such a store always leaves some worker that has done well for a while, and is a witness against the rest. What shows
//! it is that workers lose the store after others have regained it. Neither an outage nor a worker's own fault does that.
//!
//! A worker can still lose such a store for good. So it does go in the end, but each eviction that no checkpoint has
//! followed makes the next wait longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::coordinator::heartbeats::ClusterHealth;
use crate::tuning::TUNING;

/// The first timeout. Commits must resume within 30 s.
const TIMEOUT: Duration = TUNING.detection.blocking.saturating_mul(4);
const BACKOFF: u32 = 4;
/// For how long a loss or a return counts. A worker that stays without the store when that is well again waits this long.
const MEMORY: Duration = TUNING.detection.blocking.saturating_mul(3);

#[derive(Debug, Default)]
pub(super) struct FlakyStore {
    /// The members and spares that fail their probes or tests, by incarnation.
    failing: BTreeSet<u64>,
    last_return: Option<Duration>,
    /// When each worker last lost the store soon after some worker had regained it.
    losses: BTreeMap<u64, Duration>,
    /// The views that have evicted workers for the store, since the last checkpoint.
    pub(super) evictions: u32,
}

impl FlakyStore {
    pub(super) fn observe(&mut self, now: Duration, health: &ClusterHealth<'_>) {
        let before = std::mem::take(&mut self.failing);
        let follows_return = self.last_return.is_some_and(|at| now - at < MEMORY);
        for (worker, check) in health.present().map(|it| (it.member.incarnation, &it.self_check)) {
            let fails = !check.reaches_store || check.has_missed_store_test;
            self.failing.extend(fails.then_some(worker));
            match (before.contains(&worker), fails) {
                (true, false) => self.last_return = Some(now),
                (false, true) if follows_return => _ = self.losses.insert(worker, now),
                _ => {}
            }
        }
        self.losses.retain(|_, at| now - *at < MEMORY);
    }

    /// For how long this worker must have had its trouble with the store, if that is flaky for at least two others.
    pub(super) fn timeout(&self, worker: u64) -> Option<Duration> {
        self.losses.keys().filter(|it| **it != worker).nth(1)?;
        Some(TIMEOUT.saturating_mul(BACKOFF.saturating_pow(self.evictions)))
    }
}

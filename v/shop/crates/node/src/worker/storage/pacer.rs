//! Spreads a cluster's writes to the store over time.
//!
//! Workers run in lockstep, so without pacing they would all write at the same moment. If the store
//! shares disks or a network with the log, every append would wait behind that burst. So workers
//! take turns, by their index and without communicating, both for checkpoints and for compaction.

use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::WorkerIndex;
use epochwright_snapshot::Compaction;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::TUNING;

#[derive(Clone)]
pub(super) struct Pacer {
    me: WorkerIndex,
    workers: u16,
    max_compaction_bytes: f64,
    min_bytes: f64,
    /// The rate at which this job, if it is a minor compaction, finishes in time.
    minor_rate: f64,
    /// The time of the last checkpoint, and the recent checkpoint rate in bytes per second.
    recent: Arc<Mutex<(Instant, f64)>>,
    slowdown: Arc<Mutex<f64>>,
    view_began: Instant,
    /// The slots before this time are taken.
    free_from: Arc<Mutex<Instant>>,
}

impl Pacer {
    pub(super) fn new(me: WorkerIndex, workers: u16, max_compaction_bytes: f64) -> Self {
        Self {
            me,
            workers,
            max_compaction_bytes,
            min_bytes: TUNING.pacing.min_compaction_rate,
            minor_rate: 0.0,
            recent: Arc::new(Mutex::new((Instant::now(), 0.0))),
            slowdown: Arc::new(Mutex::new(1.0)),
            view_began: Instant::now(),
            free_from: Arc::new(Mutex::new(Instant::now())),
        }
    }

    /// How long to wait before encoding a checkpoint. After a store stall, the next checkpoint
    /// holds everything that ran meanwhile. The workers then also take turns to encode it, spread
    /// over part of the time that it covers. The delay exists to protect calls, so `leeway` keeps
    /// it from causing or prolonging their refusal.
    pub(super) fn before_encoding(&self, bytes: usize, leeway: Duration) -> Duration {
        let covered = self.recent.lock().0.elapsed();
        let turns = (covered.min(leeway) / TUNING.pacing.late_spread_divisor)
            .saturating_sub(TUNING.pacing.checkpoint_spread);
        let turn = Duration::from_secs_f64(bytes as f64 / TUNING.pacing.checkpoint_rate);
        turn.min(turns / u32::from(self.workers)) * u32::from(self.me)
    }

    /// How long a checkpoint of this size waits for this worker's turn.
    pub(super) fn before_checkpoint(&self, bytes: usize) -> Duration {
        let (last, rate) = &mut *self.recent.lock();
        let gap =
            std::mem::replace(last, Instant::now()).elapsed().max(TUNING.pacing.checkpoint_spread);
        *rate += (bytes as f64 / gap.as_secs_f64() - *rate) / 4.0;
        let turn = Duration::from_secs_f64(bytes as f64 / TUNING.pacing.checkpoint_rate);
        turn.min(TUNING.pacing.checkpoint_spread / u32::from(self.workers)) * u32::from(self.me)
    }

    pub(super) fn after_checkpoint(&self, took: Duration) {
        *self.slowdown.lock() = took
            .div_duration_f64(TUNING.pacing.prompt_checkpoint)
            .clamp(1.0, TUNING.pacing.max_slowdown);
    }

    /// A time within `bounds` that grows with the view's age. A view that has lasted will probably go
    /// on, so its background work need not hurry.
    pub(super) fn by_age(&self, [least, most]: [Duration; 2]) -> Duration {
        (self.view_began.elapsed() / TUNING.pacing.view_age_divisor).clamp(least, most)
    }

    pub(super) fn allows_merging(&self) -> bool {
        self.max_compaction_bytes > 0.0
    }

    /// Whether the operator has limited compaction, and so lets the store grow instead.
    pub(super) fn is_limited(&self) -> bool {
        self.max_compaction_bytes.is_finite()
    }

    pub(super) fn for_job(&self, job: &Compaction) -> Self {
        let min_bytes =
            if job.mostly_copies() { TUNING.pacing.min_copying_rate } else { self.min_bytes };
        Self { min_bytes, ..self.for_minor(job.minor_bytes()) }
    }

    /// An operator is waiting for a purge, so it runs at the rate of an idle cluster's compactions.
    pub(super) fn for_purge(&self) -> Self {
        Self { min_bytes: TUNING.pacing.idle_compaction_rate, ..self.clone() }
    }

    fn for_minor(&self, bytes: u64) -> Self {
        Self {
            minor_rate: bytes as f64 / self.by_age(TUNING.pacing.max_minor_time).as_secs_f64(),
            ..self.clone()
        }
    }

    /// When a compaction may begin. The time is random, because all workers' compactions become due
    /// at the same checkpoint.
    pub(super) fn before_merging(&self, bytes: u64) -> Instant {
        self.slot_after(self.rest(bytes).mul_f64(rand::random()))
    }

    /// When a compaction may continue after reading `bytes`, of which `dead` were overwritten large
    /// values. Those count only towards the operator's limit. Otherwise a compaction that is behind
    /// would take ever longer, while the store fills with what it has yet to drop.
    pub(super) fn after_merging(&self, bytes: u64, dead: u64) -> Instant {
        let limit = Duration::from_secs_f64(bytes as f64 / self.max_compaction_bytes);
        let rest = self.rest(bytes - dead).max(limit).mul_f64(rand::random_range(0.5..1.5));
        // A slot adds half a round of delay on average, so rates above one step per round do not
        // use slots.
        rest.checked_sub(TUNING.pacing.round / 2)
            .map_or(Instant::now() + rest, |rest| self.slot_after(rest))
    }

    fn rest(&self, bytes: u64) -> Duration {
        let (last, written) = *self.recent.lock();
        let least = if last.elapsed() > TUNING.pacing.idle_after {
            TUNING.pacing.idle_compaction_rate
        } else {
            self.min_bytes
        };
        let least = least * (TUNING.pacing.workers_at_full_rate / f64::from(self.workers)).min(1.0);
        let rate = (written * TUNING.pacing.compaction_factor).max(least).max(self.minor_rate)
            / *self.slowdown.lock();
        Duration::from_secs_f64(bytes as f64 / rate.min(self.max_compaction_bytes))
    }

    /// Takes this worker's first free slot. Rounds are counted from the last checkpoint, which is
    /// the only point in time that all workers share.
    fn slot_after(&self, rest: Duration) -> Instant {
        let place = f64::from(self.me) / f64::from(self.workers);
        let first = self.recent.lock().0
            + TUNING.pacing.first_slot
            + (TUNING.pacing.round - TUNING.pacing.first_slot).mul_f64(place);
        let mut free_from = self.free_from.lock();
        let soonest = (Instant::now() + rest).max(*free_from);
        let rounds = (soonest - first).div_duration_f64(TUNING.pacing.round).ceil();
        let slot = first + TUNING.pacing.round.mul_f64(rounds);
        *free_from = slot + TUNING.pacing.round / 2;
        slot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_checkpoint_takes_turns_only_within_its_leeway() {
        let last = Pacer::new(7, 8, f64::INFINITY);
        tokio::time::sleep(Duration::from_secs(15)).await;
        let wait = |leeway| last.before_encoding(1 << 30, Duration::from_secs(leeway)).as_secs();
        assert_eq!([20, 6, 0].map(wait), [4, 1, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_minor_compaction_that_is_behind_takes_no_longer_unless_the_operator_limits_it() {
        let rest = |limit| Pacer::new(0, 96, limit).for_minor(6_000_000).rest(6_000_000);
        assert_eq!(
            [f64::INFINITY, 1e6].map(rest),
            [TUNING.pacing.max_minor_time[0], Duration::from_secs(6)]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn overwritten_values_delay_a_compaction_only_if_the_operator_limits_it() {
        let rest = |limit| Pacer::new(0, 1, limit).after_merging(4 << 20, 4 << 20) - Instant::now();
        assert_eq!(rest(f64::INFINITY), Duration::ZERO);
        assert!(rest(1e6) > Duration::from_secs(2));
    }

    #[tokio::test(start_paused = true)]
    async fn merges_that_are_due_together_never_begin_together() {
        let pacers = (0..8).map(|me| Pacer::new(me, 8, f64::INFINITY));
        let jobs = pacers.flat_map(|pacer| [(); 2].map(|()| pacer.before_merging(4 << 20)));
        let mut starts = Vec::from_iter(jobs);
        starts.sort();
        assert!(starts[0] - Instant::now() >= TUNING.pacing.first_slot);
        assert!(starts.windows(2).all(|pair| pair[1] - pair[0] >= Duration::from_millis(45)));
    }
}

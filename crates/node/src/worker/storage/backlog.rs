//! Keeps calls from making garbage faster than compaction removes it.
//!
//! Compaction is paced to disturb calls little, and a slow store limits it further. Nothing else
//! bounds the garbage, and a store that is full may have no room for the merges that would free it.
//!
//! So while over half of what a worker stores is garbage, each checkpoint adds to a *backlog* of
//! bytes that compaction must read. Compaction does not rest while there is one. If it is still
//! large at the next checkpoint, the cluster takes no input until it is small again, or it has
//! waited too long. Checkpoints go on, since only they free what has been merged.

use std::pin::pin;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::tuning::TUNING;

#[derive(Default)]
pub(super) struct Backlog {
    bytes: u64,
    /// The worker's live state at the last checkpoint.
    live_bytes: u64,
    overdue_since: Option<Instant>,
    /// The jobs whose step hangs, or whose last one hung or failed. Calls do not wait for those, since
    /// that may go on for long.
    failing_jobs: usize,
}

impl Backlog {
    /// A checkpoint has written `bytes`. The store now has `stored` bytes for `live` ones.
    pub(super) fn add(&mut self, bytes: u64, stored: u64, live: u64) {
        if self.overdue_since.is_some_and(|it| it.elapsed() > TUNING.pacing.backlog_timeout) {
            self.clear();
        }
        if self.bytes > TUNING.pacing.backlog_slack {
            self.overdue_since.get_or_insert_with(Instant::now);
        }
        (self.bytes, self.live_bytes) = (self.bytes + bytes * TUNING.pacing.backlog_factor, live);
        self.remove(0, stored);
    }

    /// Compaction has read `bytes`.
    pub(super) fn remove(&mut self, bytes: u64, stored: u64) {
        let is_mostly_garbage = stored > 2 * self.live_bytes + TUNING.pacing.backlog_slack;
        self.bytes = if is_mostly_garbage { self.bytes.saturating_sub(bytes) } else { 0 };
        self.overdue_since.take_if(|_| self.bytes <= TUNING.pacing.backlog_slack);
    }

    /// Compaction has nothing to do, or cannot do it.
    pub(super) fn clear(&mut self) {
        (self.bytes, self.overdue_since) = (0, None);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(super) fn stops_input(&self) -> bool {
        self.overdue_since.is_some() && self.failing_jobs == 0
    }
}

/// Runs a step of a compaction, and keeps the count of failing jobs.
pub(super) async fn watch_step<T, E>(
    backlog: &watch::Sender<Backlog>,
    is_failing: &mut bool,
    step: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let mut note = |fails| {
        let failed = std::mem::replace(is_failing, fails);
        backlog.send_modify(|it| {
            it.failing_jobs = it.failing_jobs + usize::from(fails) - usize::from(failed)
        });
    };
    let mut step = pin!(step);
    let outcome = timeout(TUNING.pacing.hanging_step, &mut step).await;
    note(!matches!(outcome, Ok(Ok(_))));
    match outcome {
        Ok(prompt) => prompt,
        Err(_) => step.await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIVE: u64 = 150 << 20;

    /// The most that is stored, and the share of checkpoints with input. Between two checkpoints,
    /// calls overwrite `written` bytes and compaction reads `read` bytes.
    fn rewrite(written: u64, read: u64) -> (u64, f64) {
        let (mut backlog, mut stored, mut most, mut with_input) = (Backlog::default(), LIVE, 0, 0);
        for _ in 0..1000 {
            let bytes = if backlog.stops_input() { 0 } else { written };
            stored += bytes;
            backlog.add(bytes, stored, LIVE);
            (most, with_input) = (most.max(stored), with_input + bytes / written);
            stored -= read * (stored - LIVE) / stored;
            backlog.remove(read, stored);
        }
        (most, with_input as f64 / 1000.0)
    }

    #[test]
    fn the_store_stays_bounded_however_slow_compaction_is() {
        for read in [1 << 20, 8 << 20, 16 << 20] {
            let (most, with_input) = rewrite(16 << 20, read);
            assert!(most < 3 * LIVE && with_input > 0.0, "{read}: {most}, {with_input}");
        }
    }

    #[test]
    fn input_goes_on_if_compaction_keeps_up_or_there_is_little_garbage() {
        assert_eq!(rewrite(40 << 20, 80 << 20).1, 1.0);
        let mut bulk_load = Backlog::default();
        for live in (1..100).map(|checkpoints| checkpoints << 30) {
            bulk_load.add(1 << 30, live, live);
            assert!(bulk_load.is_empty() && !bulk_load.stops_input());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_that_takes_too_long_is_forgotten_and_only_new_writes_stop_input_again() {
        let mut backlog = Backlog::default();
        (0..2).for_each(|_| backlog.add(LIVE, 5 * LIVE, LIVE));
        tokio::time::sleep(TUNING.pacing.backlog_timeout * 2).await;
        (0..2).for_each(|_| backlog.add(0, 5 * LIVE, LIVE));
        assert!(!backlog.stops_input());
        (0..2).for_each(|_| backlog.add(LIVE, 5 * LIVE, LIVE));
        assert!(backlog.stops_input());
    }

    #[tokio::test(start_paused = true)]
    async fn input_does_not_wait_for_a_compaction_that_waits_for_a_slow_object() {
        let backlog = watch::Sender::new(Backlog::default());
        backlog.send_modify(|it| (0..2).for_each(|_| it.add(LIVE, 5 * LIVE, LIVE)));
        let mut is_failing = false;
        let hanging = watch_step::<(), ()>(&backlog, &mut is_failing, std::future::pending());
        assert!(timeout(TUNING.pacing.backlog_timeout / 2, hanging).await.is_err());
        assert!(!backlog.borrow().stops_input());
        watch_step::<(), ()>(&backlog, &mut is_failing, async { Ok(()) }).await.unwrap();
        assert!(backlog.borrow().stops_input());
    }

    #[test]
    fn input_does_not_wait_for_a_compaction_that_fails_or_has_nothing_to_do() {
        let mut backlog = Backlog::default();
        (0..2).for_each(|_| backlog.add(LIVE, 5 * LIVE, LIVE));
        assert!(backlog.stops_input());
        backlog.failing_jobs = 1;
        assert!(!backlog.stops_input());
        backlog.failing_jobs = 0;
        backlog.clear();
        assert!(!backlog.stops_input());
    }
}

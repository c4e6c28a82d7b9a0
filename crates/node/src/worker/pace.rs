//! Spreads a cluster's writes to the store over time.
//!
//! Workers move in lockstep, so left alone they would all write at the same moment. Where the store
//! shares disks or a network with the log, every append waits behind such a burst.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_engine::WorkerIndex;
use parking_lot::Mutex;

/// Workers take turns to store a checkpoint, as if the store took this many bytes a second.
const TURN_BYTES: f64 = 100e6;
/// All turns begin within this time, since what is not yet stored may have to be replayed.
const TURNS: Duration = Duration::from_millis(250);
/// A late checkpoint's turns take one part in this many, so each one after it is that much smaller.
const LATE_TURNS_PART: u32 = 3;

/// A compaction may read this many times as fast as checkpoints are written. One that falls behind
/// merges more runs at once, and so needs less.
const COMPACTION_FACTOR: f64 = 1.5;
const LEAST_COMPACTION_BYTES: f64 = 6e6;
/// After this long without a checkpoint there are no calls to disturb.
const IDLE: Duration = Duration::from_secs(2);
const IDLE_COMPACTION_BYTES: f64 = 64e6;
/// In a larger cluster those two rates are shared out, as the store is.
const WORKERS_AT_FULL_RATE: f64 = 8.0;

/// A store that takes longer over a checkpoint is busy. Compactions then slow down in proportion,
/// because all that runs in the meantime would have to be replayed after a failure.
const PROMPT_CHECKPOINT: Duration = Duration::from_millis(250);
const MOST_SLOWDOWN: f64 = 2.0;

#[derive(Clone)]
pub(super) struct Pace {
    me: WorkerIndex,
    workers: u16,
    most_compaction_bytes: f64,
    /// When the last checkpoint came, and the bytes a second that checkpoints have lately had.
    recent: Arc<Mutex<(Instant, f64)>>,
    slowdown: Arc<Mutex<f64>>,
}

impl Pace {
    pub(super) fn new(me: WorkerIndex, workers: u16, most_compaction_bytes: f64) -> Self {
        Self {
            me,
            workers,
            most_compaction_bytes,
            recent: Arc::new(Mutex::new((Instant::now(), 0.0))),
            slowdown: Arc::new(Mutex::new(1.0)),
        }
    }

    /// After a stall of the store, the next checkpoint holds all that ran meanwhile. Its turns then
    /// include the encoding, and are spread over a part of the time that it covers.
    pub(super) fn before_encoding(&self, bytes: usize) -> Duration {
        let covered = self.recent.lock().0.elapsed();
        let turns = (covered / LATE_TURNS_PART).saturating_sub(TURNS);
        let turn = Duration::from_secs_f64(bytes as f64 / TURN_BYTES);
        turn.min(turns / u32::from(self.workers)) * u32::from(self.me)
    }

    /// How long a checkpoint of this size waits for this worker's turn.
    pub(super) fn before_checkpoint(&self, bytes: usize) -> Duration {
        let (last, rate) = &mut *self.recent.lock();
        let gap = std::mem::replace(last, Instant::now()).elapsed().max(TURNS);
        *rate += (bytes as f64 / gap.as_secs_f64() - *rate) / 4.0;
        let turn = Duration::from_secs_f64(bytes as f64 / TURN_BYTES);
        turn.min(TURNS / u32::from(self.workers)) * u32::from(self.me)
    }

    pub(super) fn after_checkpoint(&self, took: Duration) {
        *self.slowdown.lock() = took.div_duration_f64(PROMPT_CHECKPOINT).clamp(1.0, MOST_SLOWDOWN);
    }

    pub(super) fn allows_merging(&self) -> bool {
        self.most_compaction_bytes > 0.0
    }

    /// How long a compaction rests for having read so much. Chance keeps the workers out of step.
    pub(super) fn after_merging(&self, bytes: u64) -> Duration {
        let (last, written) = *self.recent.lock();
        let least =
            if last.elapsed() > IDLE { IDLE_COMPACTION_BYTES } else { LEAST_COMPACTION_BYTES };
        let least = least * (WORKERS_AT_FULL_RATE / f64::from(self.workers)).min(1.0);
        let rate = (written * COMPACTION_FACTOR).max(least) / *self.slowdown.lock();
        let rate = rate.min(self.most_compaction_bytes);
        Duration::from_secs_f64(bytes as f64 / rate * rand::random_range(0.0..2.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last_turn(covered: Duration, bytes: usize) -> Duration {
        let pace = Pace::new(7, 8, f64::INFINITY);
        pace.recent.lock().0 -= covered;
        pace.before_encoding(bytes)
    }

    #[test]
    fn only_a_late_and_large_checkpoint_is_spread_out() {
        let (usual, stall) = (Duration::from_millis(500), Duration::from_secs(6));
        assert_eq!(last_turn(usual, 3 << 20), Duration::ZERO);
        assert!(last_turn(stall, 1 << 10) < Duration::from_millis(1));
        assert!((4 * TURNS..stall).contains(&last_turn(stall, 36 << 20)));
    }
}

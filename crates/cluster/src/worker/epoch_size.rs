//! How much input an epoch may take.
//!
//! An epoch's steps cost the same however little they carry, so where they are slow it must carry
//! more, or the network alone would cap the rate. The measure is the *quickest* step of an epoch,
//! which is mostly waiting. The whole epoch's time would not do: it grows with the input.
//!
//! So does the little work in that step. It is taken off, or a backlog would make epochs larger, and
//! so their steps slower, and so the epochs larger still.

use std::time::Duration;

/// Up to this time for a step, an epoch takes [`Settings::epoch_bytes`](super::Settings).
const QUICK_STEP: Duration = Duration::from_micros(750);
/// The work in an epoch's quickest step is at most about this part of the whole.
const WORK_DIVISOR: u32 = 24;
const MOST_STRETCH: f64 = 8.0;
/// Conflicts, and the work of a hot entity's owner, grow with the whole epoch however many share it.
const MOST_STRETCHED_BYTES: usize = 8 << 20;
/// Any call may add a few bytes to the cut, which must fit in one record.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct EpochSize {
    step_began: Duration,
    /// In the running epoch.
    quickest: Option<Duration>,
    whole: Duration,
    /// What the quickest step has lately waited.
    usual: Duration,
}

impl EpochSize {
    pub(super) fn step_begins(&mut self, now: Duration) {
        self.step_began = now;
    }

    pub(super) fn step_ends(&mut self, now: Duration) {
        let took = now - self.step_began;
        self.whole += took;
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
    }

    pub(super) fn epoch_ends(&mut self) {
        let work = std::mem::take(&mut self.whole) / WORK_DIVISOR;
        let waited = self.quickest.take().unwrap_or_default().saturating_sub(work);
        self.usual = (self.usual * 3 + waited) / 4;
    }

    pub(super) fn stretch(&self, bytes: usize) -> usize {
        let factor = self.usual.div_duration_f64(QUICK_STEP).min(MOST_STRETCH);
        ((bytes as f64 * factor) as usize).min(MOST_STRETCHED_BYTES).max(bytes).min(MOST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_epochs_of(step_micros: &[u64]) -> usize {
        let (mut epoch_size, mut now) = (EpochSize::default(), Duration::ZERO);
        for _ in 0..100 {
            for &micros in step_micros {
                epoch_size.step_begins(now);
                now += Duration::from_micros(micros);
                epoch_size.step_ends(now);
            }
            epoch_size.epoch_ends();
        }
        epoch_size.stretch(100)
    }

    #[test]
    fn slow_steps_stretch_an_epoch_and_long_work_does_not() {
        assert_eq!(after_epochs_of(&[50_000, 200, 50_000]), 100);
        assert_eq!(after_epochs_of(&[50_000, 3_000, 20_000]), 100);
        assert_eq!(after_epochs_of(&[8_000, 4_001, 12_000]), 400);
        assert_eq!(after_epochs_of(&[1_000_000]), 800);
    }

    #[test]
    fn an_epoch_that_is_large_anyway_is_not_stretched() {
        let slow = EpochSize { usual: Duration::from_secs(1), ..EpochSize::default() };
        assert_eq!([4 << 20, 9 << 20].map(|bytes| slow.stretch(bytes)), [8 << 20, 9 << 20]);
        assert_eq!(slow.stretch(100 << 20), MOST_BYTES);
    }
}

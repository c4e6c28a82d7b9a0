//! How much input an epoch may take.
//!
//! An epoch's steps cost the same however little they carry, so where they are slow it must carry
//! more, or the network alone would cap the rate. The measure is the *quickest* step of an epoch,
//! which is nearly all waiting. The whole epoch's time would not do: it grows with the input.
//!
//! Steps are slow in an overloaded cluster too. There a larger epoch works off a backlog sooner.

use std::time::Duration;

/// Up to this time for a step, an epoch takes [`Settings::epoch_bytes`](super::Settings).
const QUICK_STEP: Duration = Duration::from_micros(750);
const MOST_STRETCH: f64 = 8.0;
/// In the whole cluster. Any call may add a few bytes to the cut, which must fit in one record.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct EpochSize {
    step_began: Duration,
    /// In the running epoch.
    quickest: Option<Duration>,
    /// The mean of that in recent epochs.
    usual: Duration,
}

impl EpochSize {
    pub(super) fn step_begins(&mut self, now: Duration) {
        self.step_began = now;
    }

    pub(super) fn step_ends(&mut self, now: Duration) {
        let took = now - self.step_began;
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
    }

    pub(super) fn epoch_ends(&mut self) {
        self.usual = (self.usual * 3 + self.quickest.take().unwrap_or_default()) / 4;
    }

    /// The input of the whole cluster, given what that is where steps are quick.
    pub(super) fn stretch(&self, bytes: usize) -> usize {
        let stretch = self.usual.div_duration_f64(QUICK_STEP).clamp(1.0, MOST_STRETCH);
        MOST_BYTES.min((bytes as f64 * stretch) as usize)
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
        assert_eq!(after_epochs_of(&[50_000, 3_001, 4_000]), 400);
        assert_eq!(after_epochs_of(&[1_000_000]), 800);
    }

    #[test]
    fn no_number_of_workers_lifts_the_bound() {
        assert_eq!(EpochSize::default().stretch(1000 * (96 << 10)), MOST_BYTES);
    }
}

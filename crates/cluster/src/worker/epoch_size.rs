//! How much input an epoch may take.
//!
//! An epoch's steps cost the same however little they carry, so where they are slow it must carry
//! more, or the network alone would cap the rate. The measure is the *quickest* step of an epoch,
//! which is nearly all waiting. The whole epoch's time would not do: it grows with the input.
//!
//! On one machine nothing is stretched. A slow step there means a shortage of processor time, and
//! a larger epoch would only make the steps slower still.

use std::time::Duration;

use crate::Member;

/// Up to this time for a step, an epoch takes [`Settings::epoch_bytes`](super::Settings).
const QUICK_STEP: Duration = Duration::from_micros(750);
const MOST_STRETCH: f64 = 8.0;
/// In the whole cluster. Any call may add a few bytes to the cut, which must fit in one record.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct EpochSize {
    workers: usize,
    has_network: bool,
    step_began: Duration,
    /// In the running epoch.
    quickest: Option<Duration>,
    /// The mean of that in recent epochs.
    usual: Duration,
}

impl EpochSize {
    pub(super) fn new(members: &[Member]) -> Self {
        let has_network = members.iter().any(|member| member.host() != members[0].host());
        Self { workers: members.len(), has_network, ..Self::default() }
    }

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

    /// The input of the whole cluster, given that of one worker where steps are quick.
    pub(super) fn bytes(&self, each: usize) -> usize {
        let most = if self.has_network { MOST_STRETCH } else { 1.0 };
        let stretch = self.usual.div_duration_f64(QUICK_STEP).clamp(1.0, most);
        MOST_BYTES.min((each as f64 * stretch) as usize * self.workers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_epochs_of(addresses: [&str; 2], step_micros: &[u64]) -> EpochSize {
        let members = addresses.map(|address| Member {
            name: address.into(),
            incarnation: 0,
            address: address.into(),
        });
        let (mut epoch_size, mut now) = (EpochSize::new(&members), Duration::ZERO);
        for _ in 0..100 {
            for &micros in step_micros {
                epoch_size.step_begins(now);
                now += Duration::from_micros(micros);
                epoch_size.step_ends(now);
            }
            epoch_size.epoch_ends();
        }
        epoch_size
    }

    #[test]
    fn slow_steps_stretch_an_epoch_and_long_work_does_not() {
        let apart = |step_micros| after_epochs_of(["a:1", "b:1"], step_micros);
        assert_eq!(apart(&[50_000, 200, 50_000]).bytes(100), 200);
        assert_eq!(apart(&[50_000, 3_001, 4_000]).bytes(100), 800);
        assert_eq!(apart(&[1_000_000]).bytes(100), 1600);
        assert_eq!(apart(&[1_000_000]).bytes(MOST_BYTES / 4), MOST_BYTES);
    }

    #[test]
    fn nothing_is_stretched_on_one_machine() {
        assert_eq!(after_epochs_of(["a:1", "a:2"], &[1_000_000]).bytes(100), 200);
    }
}

//! For how long the owner of a loaded partition asks that IDs are checked before their calls run.
//!
//! That must cover the repeats that a failure causes, and costs a step in every epoch with new calls. An
//! epoch of a busy cluster counts by its length, or slow epochs would pay for minutes.

use crate::tuning::TUNING;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct IdChecks {
    /// In epochs of the shortest length that counts.
    left: u64,
    /// The time of the last epoch that was counted, in microseconds.
    counted_at: u64,
}

impl IdChecks {
    pub(crate) const AFTER_LOAD: Self = Self { left: TUNING.commit.checked_epochs, counted_at: 0 };

    pub(crate) fn are_wanted(self) -> bool {
        self.left > 0
    }

    pub(crate) fn extend_to(&mut self, other: Self) {
        self.left = self.left.max(other.left);
    }

    /// Counts an epoch with new calls.
    pub(crate) fn count(&mut self, time: u64) {
        let gap = time.saturating_sub(std::mem::replace(&mut self.counted_at, time));
        let [shortest, longest] = TUNING.commit.checked_epoch_micros;
        let epochs = if gap > longest { 1 } else { (gap / shortest).max(1) };
        self.left = self.left.saturating_sub(epochs);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn epochs_checked(gap_millis: u64) -> usize {
        let mut checks = IdChecks::AFTER_LOAD;
        let is_checked = |epoch: &u64| {
            let is_wanted = checks.are_wanted();
            checks.count(epoch * gap_millis * 1000);
            is_wanted
        };
        (1..).take_while(is_checked).count()
    }

    #[test]
    fn a_busy_cluster_checks_for_twenty_seconds_and_a_quiet_one_for_ten_thousand_calls() {
        assert_eq!([1, 2, 40, 200, 1000].map(epochs_checked), [10_000, 10_000, 500, 100, 10_000]);
    }
}

//! How the functions share the cluster's time while it keeps up.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Flow, Tuning};

/// The seconds of each function's runs. They decay, but only with time in which no call waited.
#[derive(Default)]
pub(super) struct UsualMix {
    seconds: BTreeMap<Flow, f64>,
    most: f64,
}

impl UsualMix {
    /// Adds an epoch that left no call waiting, and ended `passed` after the one before.
    pub(super) fn add(
        &mut self,
        work: impl Iterator<Item = (Flow, f64)>,
        passed: Duration,
        tuning: &Tuning,
    ) {
        let kept = (-passed.div_duration_f64(tuning.mix_memory)).exp();
        self.seconds.values_mut().for_each(|seconds| *seconds *= kept);
        work.for_each(|(function, seconds)| *self.seconds.entry(function).or_default() += seconds);
        self.most = self.seconds.values().copied().fold(0.0, f64::max);
    }

    /// A flow's claim in an overload, where the usually busiest function has 1.
    pub(super) fn claim(&self, flow: Flow, tuning: &Tuning) -> f64 {
        let usual = self.seconds.get(&flow).filter(|_| self.most > 0.0);
        usual.map_or(0.0, |seconds| seconds / self.most).max(tuning.least_claim)
    }
}

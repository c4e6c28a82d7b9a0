//! Which attempt at each recent epoch the control log has accepted.

use std::collections::BTreeMap;

use epochwright_engine::{Epoch, EpochReport};
use serde::{Deserialize, Serialize};

use crate::{Cut, ViewNumber};

/// How many epochs are remembered. It is several times as many as can be accepted at once.
const REMEMBERED: usize = 256;

/// One view's attempt at one epoch. Every member knows it when the epoch ends, and the cut repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochAttempt {
    pub epoch: Epoch,
    pub view: ViewNumber,
    /// It is random, so it tells this attempt from one with the same numbers in another log.
    pub seed: u64,
    pub digest: u64,
}

impl EpochAttempt {
    pub(crate) fn of_report(view: ViewNumber, epoch: Epoch, report: &EpochReport) -> Self {
        Self { epoch, view, seed: report.stamp.seed, digest: report.digest }
    }

    pub fn of_cut(cut: &Cut) -> Self {
        Self { epoch: cut.epoch, view: cut.view, seed: cut.stamp.seed, digest: cut.digest }
    }
}

/// The newest attempts that are known to have been accepted.
#[derive(Clone, Debug, Default)]
pub(crate) struct AcceptedAttempts(BTreeMap<Epoch, EpochAttempt>);

impl AcceptedAttempts {
    pub(crate) fn add(&mut self, attempt: EpochAttempt) {
        self.0.insert(attempt.epoch, attempt);
        if self.0.len() > REMEMBERED {
            self.0.pop_first();
        }
    }

    /// Whether this attempt or another was accepted for its epoch, if that is remembered.
    pub(crate) fn verdict(&self, attempt: &EpochAttempt) -> Option<bool> {
        self.0.get(&attempt.epoch).map(|accepted| accepted == attempt)
    }
}

//! What each function has done and cost, for metrics and for the console.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::FunctionId;
use crate::tuning::TUNING;

/// A transaction counts for the function that its client or its timer called. Only `checks`, and
/// their time, count for the function that was visited.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionStats {
    pub committed: u64,
    /// Reads that returned a result.
    pub reads: u64,
    /// By code. Applications choose the codes, so only the first few get an entry of their own.
    pub aborts: Vec<(String, u64)>,
    pub shed: u64,
    /// The finished transactions that took more than one epoch.
    pub deferred: u64,
    /// Those of them that finished in the serial lane.
    pub serial: u64,
    /// Runs of whole transactions, the discarded ones included.
    pub runs: u64,
    pub checks: u64,
    /// The time of those runs and checks.
    pub time: Duration,
}

impl FunctionStats {
    /// Stands for the codes that have no entry of their own.
    pub const OTHER_CODE: &str = "other";

    pub fn aborted(&self) -> u64 {
        self.aborts.iter().map(|(_, count)| count).sum()
    }

    pub fn add(&mut self, other: &Self) {
        self.committed += other.committed;
        self.reads += other.reads;
        other.aborts.iter().for_each(|(code, count)| self.add_aborts(code, *count));
        self.shed += other.shed;
        self.deferred += other.deferred;
        self.serial += other.serial;
        self.runs += other.runs;
        self.checks += other.checks;
        self.time += other.time;
    }

    pub(crate) fn add_aborts(&mut self, code: &str, count: u64) {
        if let Some((_, known)) = self.aborts.iter_mut().find(|(known, _)| known == code) {
            *known += count;
        } else if code == Self::OTHER_CODE
            || self.aborts.len() < TUNING.diagnostics.abort_codes && is_fit_for_a_label(code)
        {
            self.aborts.push((code.into(), count));
        } else {
            self.add_aborts(Self::OTHER_CODE, count);
        }
    }
}

/// Such a code needs no escaping in any format.
fn is_fit_for_a_label(code: &str) -> bool {
    (1..=TUNING.diagnostics.abort_code_bytes).contains(&code.len())
        && code.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

/// The functions that ran in one epoch. They are few, so a search is quick.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StatsByFunction(pub Vec<(FunctionId, FunctionStats)>);

impl StatsByFunction {
    #[inline]
    pub(crate) fn of(&mut self, function: FunctionId) -> &mut FunctionStats {
        let at = self.0.iter().position(|(known, _)| *known == function).unwrap_or_else(|| {
            self.0.push((function, FunctionStats::default()));
            self.0.len() - 1
        });
        &mut self.0[at].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_are_bounded_in_number_and_safe_in_a_label() {
        let mut stats = FunctionStats::default();
        for code in ["sold", "a\"} 1\n", "", &"x".repeat(100)] {
            stats.add_aborts(code, 1);
        }
        assert_eq!(stats.aborts, [("sold".into(), 1), ("other".into(), 3)]);
        (0..1000).for_each(|n| stats.add_aborts(&format!("order-{n}"), 1));
        stats.add_aborts("sold", 1);
        assert_eq!(stats.aborts.len(), TUNING.diagnostics.abort_codes);
        assert_eq!((stats.aborts[0].1, stats.aborted()), (2, 1005));
    }
}

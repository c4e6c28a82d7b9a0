//! Finds the highest rate that holds a p99 with no call refused.
//!
//! The rate doubles until a trial fails, or halves until one holds, and then the gap is bisected.
//! Each trial is a whole checked run on fresh keys, so the cluster's state grows as it goes.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;

use crate::options::Options;
use crate::progress::{Phase, Progress};
use crate::report::Report;
use crate::run::run;
use crate::workload::Workload;

/// The search ends when a failed rate is within this factor of one that held.
const PRECISION: f64 = 1.07;
const LOWEST_RATE: u64 = 10;

#[derive(Serialize)]
pub struct Search {
    /// In the order tried.
    pub trials: Vec<Trial>,
    pub workload: Workload,
    pub p99_limit_ms: f64,
    /// Whether every trial passed its check. The search stops at one that does not.
    pub passed: bool,
    /// 0 if no rate held.
    pub highest_rate: u64,
}

#[derive(Serialize)]
pub struct Trial {
    pub target_rate: u64,
    pub held: bool,
    #[serde(flatten)]
    pub report: Report,
}

/// Starts at `options.rate`. Each trial lasts `options.duration`, unless it is clearly failing.
pub fn find_rate(
    workload: Workload,
    options: &Options,
    p99_limit: Duration,
    mut watch: impl FnMut(&Progress),
    mut tried: impl FnMut(&Trial),
) -> anyhow::Result<Search> {
    ensure!(
        options.waves.is_empty() && options.run.is_none() && options.part.count == 1,
        "--find-rate cannot be combined with --waves, --run or --part"
    );
    let p99_limit_ms = p99_limit.as_secs_f64() * 1000.0;
    let mut search =
        Search { trials: Vec::new(), workload, p99_limit_ms, passed: true, highest_rate: 0 };
    let mut lowest_failed = None;
    let mut next = Some(options.rate);
    while let Some(rate) = next.filter(|_| search.passed) {
        let mut gave_up = false;
        let report = run(workload, &Options { rate, ..options.clone() }, |progress| {
            watch(progress);
            gave_up |= is_hopeless(progress, rate, options.duration, p99_limit);
            if gave_up { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        let in_time = report.committed.count > 0 && report.committed.p99_ms <= p99_limit_ms;
        let held = in_time && !gave_up && report.refused + report.lost == 0 && report.passed();
        search.passed = report.passed();
        if held {
            search.highest_rate = rate;
        } else {
            lowest_failed = Some(rate);
        }
        let trial = Trial { target_rate: rate, held, report };
        tried(&trial);
        search.trials.push(trial);
        next = next_rate(search.highest_rate, lowest_failed);
    }
    Ok(search)
}

/// Whether a call was refused, or far more than 1% of the trial's calls are overdue already.
fn is_hopeless(progress: &Progress, rate: u64, duration: Duration, p99_limit: Duration) -> bool {
    let stale_by = p99_limit + Duration::from_millis(200);
    let overdue_until = progress.elapsed.saturating_sub(stale_by).min(duration);
    let overdue = (overdue_until.as_secs_f64() * rate as f64) as u64;
    let overdue = overdue.saturating_sub(progress.committed + progress.aborted);
    progress.phase == Phase::Load && (progress.refused > 0 || overdue > progress.total / 20)
}

fn next_rate(held: u64, failed: Option<u64>) -> Option<u64> {
    match (held, failed) {
        (_, None) => Some(held * 2),
        (0, Some(failed)) => Some(failed / 2).filter(|&rate| rate >= LOWEST_RATE),
        (_, Some(failed)) => {
            let middle = (held as f64 * failed as f64).sqrt() as u64;
            Some(middle).filter(|_| middle > held && failed as f64 > held as f64 * PRECISION)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_from_either_side() {
        for capacity in [5, 13, 700, 10_000, 412_345] {
            let (mut held, mut failed, mut next) = (0, None, Some(10_000));
            while let Some(rate) = next {
                if rate <= capacity {
                    held = rate
                } else {
                    failed = Some(rate)
                }
                next = next_rate(held, failed);
            }
            assert!(held <= capacity);
            assert!(capacity < 2 * LOWEST_RATE || held as f64 * PRECISION >= capacity as f64);
        }
    }
}

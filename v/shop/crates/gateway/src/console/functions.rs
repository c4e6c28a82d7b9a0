//! Sums up each function over all workers, and says where the application's design is the cost.

use std::collections::BTreeMap;

use epochwright_cluster::WorkerStats;
use epochwright_engine::FunctionStats;
use serde::Serialize;

use crate::latency::FunctionLatency;
use crate::tuning::TUNING;

/// One function in about the last minute. A figure for each call is `None` without calls.
#[derive(Serialize)]
pub(super) struct FunctionSummary {
    name: String,
    calls: u64,
    calls_per_second: f64,
    aborts: BTreeMap<String, u64>,
    aborted_share: Option<f64>,
    shed: u64,
    /// How many workers it keeps busy.
    cpu_share: f64,
    cpu_seconds_per_call: Option<f64>,
    runs_per_call: Option<f64>,
    deferred_share: Option<f64>,
    serial_share: Option<f64>,
    p50_seconds: Option<f64>,
    p99_seconds: Option<f64>,
    hints: Vec<String>,
}

/// Takes the functions out of the workers' statistics. The costliest comes first.
pub(super) fn summarize<'a>(
    workers: impl Iterator<Item = &'a mut WorkerStats>,
    latency: &FunctionLatency,
) -> Vec<FunctionSummary> {
    let mut sums = BTreeMap::<String, (FunctionStats, f64, f64)>::new();
    for worker in workers {
        for (name, stats) in std::mem::take(&mut worker.functions) {
            let (sum, calls_per_second, cpu_share) = sums.entry(name).or_default();
            sum.add(&stats);
            *calls_per_second += calls(&stats) as f64 / worker.function_seconds;
            *cpu_share += stats.time.as_secs_f64() / worker.function_seconds;
        }
    }
    let summaries = sums.into_iter().map(|(name, (stats, calls_per_second, cpu_share))| {
        let per_call = |count: u64| ratio(count as f64, calls(&stats));
        FunctionSummary {
            calls: calls(&stats),
            calls_per_second,
            aborts: stats.aborts.iter().cloned().collect(),
            aborted_share: per_call(stats.aborted()),
            shed: stats.shed,
            cpu_share,
            cpu_seconds_per_call: ratio(stats.time.as_secs_f64(), uses(&stats)),
            runs_per_call: per_call(stats.runs),
            deferred_share: per_call(stats.deferred),
            serial_share: per_call(stats.serial),
            p50_seconds: latency.quantile(&name, 0.5),
            p99_seconds: latency.quantile(&name, 0.99),
            hints: hints(&stats),
            name,
        }
    });
    let mut summaries = Vec::from_iter(summaries);
    summaries.sort_by(|a, b| b.cpu_share.total_cmp(&a.cpu_share));
    summaries
}

fn calls(stats: &FunctionStats) -> u64 {
    stats.committed + stats.reads + stats.aborted()
}

/// Other functions' visits count too, or their time would be charged to the few direct calls.
fn uses(stats: &FunctionStats) -> u64 {
    calls(stats) + stats.checks
}

fn ratio(amount: f64, count: u64) -> Option<f64> {
    (count > 0).then(|| amount / count as f64)
}

fn hints(stats: &FunctionStats) -> Vec<String> {
    let (tuning, mut hints) = (&TUNING.functions, Vec::new());
    let mean = |amount: f64, count| {
        ratio(amount, count).filter(|_| count >= tuning.hint_calls).unwrap_or(0.0)
    };
    let [serial, deferred, runs] =
        [stats.serial, stats.deferred, stats.runs].map(|count| mean(count as f64, calls(stats)));
    let seconds = mean(stats.time.as_secs_f64(), stats.runs + stats.checks);
    if seconds > tuning.hint_run_time.as_secs_f64() {
        hints.push(format!(
            "Each run takes {:.1} ms, and every other call in the epoch waits for it. Do the heavy \
             work in the client, or keep a large collection in a sorted map.",
            seconds * 1e3
        ));
    }
    if serial > tuning.hint_share {
        hints.push(format!(
            "{:.0}% of its calls run one at a time, because each depends on what the one before it \
             wrote. Spread them over more entities, or do not use the result of a call to a busy one.",
            serial * 100.0
        ));
    } else if deferred > tuning.hint_share {
        hints.push(format!(
            "{:.0}% of its calls wait for a later epoch. Usually the function uses the result of a \
             call to another entity. Pass that value in, or let the other entity make the check.",
            deferred * 100.0
        ));
    }
    if runs > tuning.hint_runs {
        hints.push(format!(
            "Each call runs {runs:.1} times. Usually the function learns each key from the result \
             of an earlier call. Pass the keys as arguments, or keep them in one entity."
        ));
    }
    hints
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_costly_design_gets_a_hint() {
        let time = Duration::from_millis(1);
        let plain =
            FunctionStats { committed: 100, runs: 110, deferred: 5, time, ..Default::default() };
        let with = |change: fn(&mut FunctionStats)| {
            let mut stats = plain.clone();
            change(&mut stats);
            hints(&stats).concat()
        };
        assert_eq!(with(|_| {}), "");
        assert!(with(|it| it.time *= 550).starts_with("Each run takes 5.0 ms"));
        assert!(with(|it| it.deferred = 90).starts_with("90% of its calls wait"));
        assert!(with(|it| (it.deferred, it.serial) = (90, 80)).starts_with("80% of its calls run"));
        assert!(with(|it| it.runs = 900).starts_with("Each call runs 9.0 times"));
        assert_eq!(
            with(|it| (it.committed, it.runs, it.deferred) = (1, 9, 1)),
            "",
            "too few calls"
        );
    }
}

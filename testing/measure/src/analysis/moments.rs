//! Finds the moments in which the slowest calls were due.

use std::ops::Range;

use serde::Deserialize;

/// The calls that were due in one interval of the benchmark's timeline.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Interval {
    at_s: f64,
    p50_ms: f64,
    p99_ms: f64,
}

/// Intervals in a row whose own p99 is above the whole run's.
#[derive(Debug, PartialEq)]
pub(crate) struct Moment {
    /// In seconds since the load began.
    pub(crate) due: Range<f64>,
    /// Those of its worst intervals.
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
}

impl Moment {
    /// The worst ones, in the order of their times.
    pub(crate) fn worst(intervals: &[Interval], p99_ms: f64, most: usize) -> Vec<Self> {
        let [first, second, ..] = intervals else { return Vec::new() };
        let is_slow = |it: &Interval| it.p99_ms > p99_ms;
        let runs = intervals.split(|it| !is_slow(it)).filter_map(|run| {
            Some(Self {
                due: run.first()?.at_s..run.last()?.at_s + second.at_s - first.at_s,
                p50_ms: super::max(run.iter().map(|it| it.p50_ms)),
                p99_ms: super::max(run.iter().map(|it| it.p99_ms)),
            })
        });
        let mut moments = Vec::from_iter(runs);
        moments.sort_by(|a, b| b.p99_ms.total_cmp(&a.p99_ms));
        moments.truncate(most);
        moments.sort_by(|a, b| a.due.start.total_cmp(&b.due.start));
        moments
    }
}

#[test]
fn neighbours_above_the_runs_p99_are_one_moment_and_the_worst_are_kept() {
    let intervals = (0..)
        .zip([60.0, 10.0, 70.0, 90.0, 10.0, 55.0, 10.0, 80.0])
        .map(|(at, p99)| Interval { at_s: f64::from(at) / 2.0, p50_ms: p99 / 2.0, p99_ms: p99 });
    let moment = |due, p99_ms| Moment { due, p50_ms: p99_ms / 2.0, p99_ms };
    assert_eq!(
        Moment::worst(&Vec::from_iter(intervals), 50.0, 3),
        [moment(0.0..0.5, 60.0), moment(1.0..2.0, 90.0), moment(3.5..4.0, 80.0)]
    );
}

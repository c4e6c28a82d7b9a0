//! The result of a run. Serialized, it is the line of JSON; displayed, the summary for people.

use std::fmt;
use std::time::{Duration, SystemTime};

use serde::Serialize;

use crate::check::Verdict;
use crate::history::Micros;
use crate::load::unix_micros;
use crate::measure::longest_gap;
use crate::workload::Workload;

#[derive(Clone, Serialize)]
pub struct Report {
    /// First, so that the end of a long line still has the totals.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeline: Option<Vec<Interval>>,
    pub workload: Workload,
    pub run: String,
    pub seed: u64,
    pub started_at_unix_ms: u64,
    pub duration_s: f64,
    /// Calls offered a second, on average. Duplicates come on top.
    pub rate: u64,
    pub offered: u64,
    /// Calls that got `retry` at least once.
    pub refused: u64,
    /// Calls that met a timeout or a broken connection at least once.
    pub lost: u64,
    pub committed: Outcomes,
    pub aborted: Outcomes,
    pub worst_second_commit_share: f64,
    pub lag: Lag,
    /// `None` for one part of several, which cannot be checked alone.
    pub check: Option<Verdict>,
    #[serde(skip)]
    pub(crate) commits: Commits,
}

#[derive(Clone, Debug, Serialize)]
pub struct Outcomes {
    pub count: u64,
    /// Over the load's duration, or until the last of these replies if that is later.
    pub per_second: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub worst_second_p99_ms: f64,
    /// The longest wait for the next such reply, from the start of the load to the last of them.
    pub longest_gap_ms: u64,
}

/// How late calls were first sent. It is part of every latency, and is the generator's own fault
/// unless the cluster stalled.
#[derive(Clone, Debug, Serialize)]
pub struct Lag {
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// The calls that were due in one interval, and the latency of those that committed.
#[derive(Clone, Debug, Serialize)]
pub struct Interval {
    pub at_s: f64,
    pub offered: u64,
    pub committed: u64,
    pub aborted: u64,
    pub refused: u64,
    /// Commits whose replies arrived in the interval, whenever they were due.
    pub commits_received: u32,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// When commits were seen, by milliseconds from the start of the load.
#[derive(Clone)]
pub(crate) struct Commits {
    pub start: Micros,
    pub arrivals: Vec<u32>,
    /// `u32::MAX` where no call first sent in that millisecond committed.
    pub first_by_send: Vec<u32>,
}

impl Report {
    /// Whether the run was checked, and nothing was wrong.
    pub fn passed(&self) -> bool {
        self.check.as_ref().is_some_and(|verdict| verdict.passed)
    }

    /// From a fault to the first commit of a call first sent after it, if there was one.
    pub fn resumed_after(&self, fault: SystemTime) -> Option<Duration> {
        let fault = self.commits.millisecond(fault);
        let later = self.commits.first_by_send.iter().skip(fault + 1);
        let first = later.copied().min().filter(|&first| first != u32::MAX)?;
        Some(Duration::from_millis(u64::from(first) - fault as u64))
    }

    /// The longest wait for a commit that ended after this time.
    pub fn longest_gap_after(&self, time: SystemTime) -> Duration {
        Duration::from_millis(longest_gap(&self.commits.arrivals, self.commits.millisecond(time)))
    }
}

impl Commits {
    fn millisecond(&self, time: SystemTime) -> usize {
        (unix_micros(time).saturating_sub(self.start) / 1000) as usize
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { offered, rate, duration_s, seed, refused, lost, lag, .. } = self;
        writeln!(f, "{offered} calls, {rate} a second for {duration_s:.1} s, seed {seed}")?;
        writeln!(
            f,
            "                calls   a second       p50       p99     p99.9  worst second  longest gap"
        )?;
        for (name, outcomes) in [("committed", &self.committed), ("aborted", &self.aborted)] {
            let Outcomes { count, per_second, p50_ms, p99_ms, p999_ms, .. } = outcomes;
            let (worst, gap) = (outcomes.worst_second_p99_ms, outcomes.longest_gap_ms);
            write!(f, "{name:<9} {count:>11} {per_second:>10} {p50_ms:>6.1} ms {p99_ms:>6.1} ms")?;
            writeln!(f, " {p999_ms:>6.1} ms {worst:>10.1} ms {gap:>9} ms")?;
        }
        let share = self.worst_second_commit_share * 100.0;
        writeln!(f, "At least {share:.0}% of the calls committed in every second.")?;
        writeln!(f, "{refused} calls were refused, and {lost} lost a connection or timed out.")?;
        writeln!(f, "Calls were sent up to {:.1} ms late (p99 {:.1} ms).", lag.max_ms, lag.p99_ms)?;
        match &self.check {
            Some(verdict) => write!(f, "Check {verdict}"),
            None => write!(f, "Not checked yet: give the histories of all parts to `bench check`."),
        }
    }
}

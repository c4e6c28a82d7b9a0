//! The result of a run. It serializes to the line of JSON, and displays as the summary for people.

use std::fmt;
use std::time::{Duration, SystemTime};

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::breakdown::Breakdown;
use crate::check::{HoldFigures, Verdict};
use crate::history::Micros;
use crate::load::unix_micros;
use crate::measure::{joint_p99, longest_gap};
use crate::workload::Workload;

#[derive(Clone, Serialize)]
pub struct Report {
    /// This field comes first, so that the end of a long line still shows the totals.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeline: Option<Vec<Interval>>,
    /// `None` if the cluster did not report one, and for saved histories.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub breakdown: Option<Breakdown>,
    pub workload: Workload,
    pub run: String,
    pub seed: u64,
    pub started_at_unix_ms: u64,
    pub duration_s: f64,
    /// The mean number of calls offered per second, not counting duplicates.
    pub rate: u64,
    pub offered: u64,
    /// Calls that got `retry` at least once.
    pub refused: u64,
    /// Calls that met a timeout or a broken connection at least once.
    pub lost: u64,
    pub committed: Outcomes,
    pub aborted: Outcomes,
    /// The reads of `--read-rate`. They count in no other figure.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reads: Option<Outcomes>,
    /// The reads that were sent more than once.
    pub reads_retried: u64,
    /// The same for the calls of `--profile-share`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub profiles: Option<Outcomes>,
    pub profiles_retried: u64,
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
    /// The rate over the load's duration, or until the last of these replies if that is later.
    pub per_second: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub worst_second_p99_ms: f64,
    /// The p99 of the calls that were due in each minute.
    pub minute_p99_ms: Vec<f64>,
    /// The longest wait for the next such reply, from the start of the load to the last of them.
    pub longest_gap_ms: u64,
}

/// How late calls were first sent. The lag is part of every latency, and is the generator's own
/// fault unless the cluster stalled.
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
    /// When the first commit was seen among the calls first sent in each millisecond, or `u32::MAX`
    /// if none committed.
    pub first_by_send: Vec<u32>,
    /// The latencies, by the second in which the calls were due.
    pub latencies: Vec<Histogram<u32>>,
}

impl Report {
    /// Whether the run was checked, and nothing was wrong.
    pub fn passed(&self) -> bool {
        self.check.as_ref().is_some_and(|verdict| verdict.passed)
    }

    /// The mean latency of committed and aborted calls together.
    pub(crate) fn mean_ms(&self) -> f64 {
        let total = |outcomes: &Outcomes| outcomes.mean_ms * outcomes.count as f64;
        let count = self.committed.count + self.aborted.count;
        (total(&self.committed) + total(&self.aborted)) / count.max(1) as f64
    }

    /// The time from a fault to the first commit of a call first sent after it, if there was one.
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

    /// The longest wait for a commit that overlaps this span, counted in full.
    pub fn longest_gap_between(&self, from: SystemTime, to: SystemTime) -> Duration {
        let Commits { arrivals, .. } = &self.commits;
        let [from, to] = [from, to].map(|time| self.commits.millisecond(time));
        let next = (to..arrivals.len()).find(|&time| arrivals[time] > 0);
        let end = next.map_or(arrivals.len(), |next| next + 1);
        Duration::from_millis(longest_gap(&arrivals[..end], from))
    }

    /// The p99 latency of the commits that were due from the second of `from` until before the
    /// second of `to`.
    pub fn p99_ms_between(&self, from: SystemTime, to: SystemTime) -> f64 {
        let [from, to] = [from, to].map(|time| self.commits.millisecond(time) / 1000);
        joint_p99(self.commits.latencies.iter().take(to).skip(from))
    }

    /// Where a time lies on the timeline.
    pub fn seconds_into_load(&self, time: SystemTime) -> f64 {
        self.commits.millisecond(time) as f64 / 1e3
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
        if let Some(breakdown) = &self.breakdown {
            writeln!(f, "{breakdown}")?;
        }
        writeln!(f, "{offered} calls, {rate} a second for {duration_s:.1} s, seed {seed}")?;
        writeln!(
            f,
            "                calls   a second       p50       p99     p99.9  worst second  longest gap"
        )?;
        let calls = [("committed", &self.committed), ("aborted", &self.aborted)];
        let others = [("reads", &self.reads), ("profiles", &self.profiles)];
        let others = others.into_iter().filter_map(|(name, it)| Some((name, it.as_ref()?)));
        for (name, outcomes) in calls.into_iter().chain(others) {
            let Outcomes { count, per_second, p50_ms, p99_ms, p999_ms, .. } = outcomes;
            let (worst, gap) = (outcomes.worst_second_p99_ms, outcomes.longest_gap_ms);
            write!(f, "{name:<9} {count:>11} {per_second:>10} {p50_ms:>6.1} ms {p99_ms:>6.1} ms")?;
            writeln!(f, " {p999_ms:>6.1} ms {worst:>10.1} ms {gap:>9} ms")?;
        }
        if let minutes @ [_, _, ..] = &self.committed.minute_p99_ms[..] {
            writeln!(f, "The commits' p99 in each minute, in ms: {minutes:.0?}")?;
        }
        let share = self.worst_second_commit_share * 100.0;
        writeln!(f, "At least {share:.0}% of the calls committed in every second.")?;
        writeln!(f, "{refused} calls were refused, and {lost} lost a connection or timed out.")?;
        if self.reads_retried > 0 {
            writeln!(f, "{} reads were sent again.", self.reads_retried)?;
        }
        if self.profiles_retried > 0 {
            writeln!(f, "{} calls to profiles were sent again.", self.profiles_retried)?;
        }
        writeln!(f, "Calls were sent up to {:.1} ms late (p99 {:.1} ms).", lag.max_ms, lag.p99_ms)?;
        if let Some(holds) = self.check.as_ref().and_then(|verdict| verdict.holds.as_ref()) {
            let HoldFigures { confirmed, lapsed, failed_timers: failed, .. } = holds;
            writeln!(
                f,
                "{confirmed} holds were confirmed, {lapsed} lapsed and {failed} failed to."
            )?;
            let (p99, max) = (holds.lateness_p99_ms, holds.lateness_max_ms);
            writeln!(f, "Their timers were seen up to {max:.1} ms late (p99 {p99:.1} ms).")?;
        }
        match &self.check {
            Some(verdict) => write!(f, "Check {verdict}"),
            None => write!(f, "Not checked yet: give the histories of all parts to `bench check`."),
        }
    }
}

//! Turns a history into figures.
//!
//! A call's latency runs from the time at which it was due until its final reply was read, and
//! belongs to the second in which it was due.

use hdrhistogram::Histogram;

use crate::call::{Answer, Call};
use crate::history::{Heading, Micros, Purpose, Record, Reply, RequestKind};
use crate::report::{Commits, Interval, Lag, Outcomes, Report};
use crate::workload::Workload;

const SECOND: Micros = 1_000_000;

pub(crate) struct Measures {
    heading: Heading,
    /// The Unix time at which the load began, in its earliest part.
    start: Micros,
    committed: Class,
    aborted: Class,
    reads: Aside,
    profiles: Aside,
    lag: Histogram<u64>,
    seconds: Slices,
    timeline: Option<Slices>,
    /// For each millisecond, when the first commit was seen among the calls first sent in that
    /// millisecond.
    first_commit: Vec<u32>,
}

/// The committed calls, or the aborted ones.
struct Class {
    latency: Histogram<u64>,
    /// Replies that arrived in each millisecond.
    arrivals: Vec<u32>,
}

/// Requests that count in no other figure.
struct Aside {
    answered: Class,
    /// Only their latencies and refusals are kept.
    seconds: Vec<Slice>,
}

struct Slices {
    length: Micros,
    slices: Vec<Slice>,
}

/// The calls that were due in one interval.
struct Slice {
    committed: Histogram<u32>,
    aborted: Histogram<u32>,
    offered: u64,
    refused: u64,
    lost: u64,
}

impl Measures {
    pub(crate) fn new(headings: &[Heading], timeline: Option<Micros>) -> Self {
        let start = |heading: &Heading| heading.origin + heading.load_start;
        let heading =
            headings.iter().min_by_key(|heading| start(heading)).expect("a run has parts");
        let class = || Class { latency: histogram(3), arrivals: Vec::new() };
        let aside = || Aside { answered: class(), seconds: Vec::new() };
        let slices = |length| Slices { length, slices: Vec::new() };
        Self {
            heading: heading.clone(),
            start: start(heading),
            committed: class(),
            aborted: class(),
            reads: aside(),
            profiles: aside(),
            lag: histogram(2),
            seconds: slices(SECOND),
            timeline: timeline.map(slices),
            first_commit: Vec::new(),
        }
    }

    pub(crate) fn add(&mut self, record: &Record) {
        if record.purpose == Purpose::Read {
            return self.reads.add(record, self.start);
        } else if !matches!(record.purpose, Purpose::Load | Purpose::Deferred) {
            return;
        } else if self.heading.workload == Workload::Sale
            && let RequestKind::Call(Call::GetProfile { .. } | Call::SetProfile { .. }) = record.ask
        {
            return self.profiles.add(record, self.start);
        }
        let (sent, latency) = (record.sent - self.start, record.lag + record.wait);
        let committed = match &record.reply {
            Reply::Final { answer, .. } if record.purpose == Purpose::Load => {
                Some(!matches!(answer, Answer::Aborted(_)))
            }
            _ => None,
        };
        self.lag += record.lag;
        // A part that began a moment late also ends late. That must not create an extra interval.
        let due = (sent - record.lag).min(self.heading.load_duration.saturating_sub(1));
        for slices in std::iter::once(&mut self.seconds).chain(&mut self.timeline) {
            let slice = slot(&mut slices.slices, due / slices.length, Slice::new);
            slice.offered += 1;
            slice.refused += u64::from(record.attempts.refused > 0);
            slice.lost += u64::from(record.attempts.lost > 0);
            match committed {
                Some(true) => slice.committed += latency,
                Some(false) => slice.aborted += latency,
                None => {}
            }
        }

        let Some(committed) = committed else { return };
        let class = if committed { &mut self.committed } else { &mut self.aborted };
        let arrival = (sent + record.wait) / 1000;
        class.latency += latency;
        *slot(&mut class.arrivals, arrival, || 0) += 1;
        if committed {
            let first = slot(&mut self.first_commit, sent / 1000, || u32::MAX);
            *first = (*first).min(arrival as u32);
        }
    }

    pub(crate) fn report(self) -> Report {
        let seconds = &self.seconds.slices;
        let total = |count: fn(&Slice) -> u64| seconds.iter().map(count).sum::<u64>();
        let shares = seconds.iter().filter(|second| second.offered > 0);
        let shares = shares.map(|second| second.committed.len() as f64 / second.offered as f64);
        let offered = total(|second| second.offered);
        let duration_s = self.heading.load_duration as f64 / SECOND as f64;
        let aside = |Aside { answered, seconds }: &Aside| {
            let latencies = seconds.iter().map(|it| &it.committed);
            (!seconds.is_empty()).then(|| self.outcomes(answered, latencies))
        };
        Report {
            timeline: self.timeline.as_ref().map(|timeline| self.intervals(timeline)),
            breakdown: None,
            started_at_unix_ms: self.start / 1000,
            duration_s,
            rate: (offered as f64 / duration_s).round() as u64,
            offered,
            refused: total(|second| second.refused),
            lost: total(|second| second.lost),
            committed: self.outcomes(&self.committed, seconds.iter().map(|it| &it.committed)),
            aborted: self.outcomes(&self.aborted, seconds.iter().map(|it| &it.aborted)),
            reads: aside(&self.reads),
            reads_retried: self.reads.retried(),
            profiles: aside(&self.profiles),
            profiles_retried: self.profiles.retried(),
            worst_second_commit_share: (shares.reduce(f64::min).unwrap_or(0.0) * 1e3).floor() / 1e3,
            lag: Lag { p99_ms: millis(&self.lag, 0.99), max_ms: millis(&self.lag, 1.0) },
            check: None,
            commits: Commits {
                start: self.start,
                arrivals: self.committed.arrivals,
                first_by_send: self.first_commit,
                latencies: self.seconds.slices.into_iter().map(|s| s.committed).collect(),
            },
            workload: self.heading.workload,
            run: self.heading.run,
            seed: self.heading.seed,
        }
    }

    fn outcomes<'a>(
        &self,
        class: &Class,
        seconds: impl Iterator<Item = &'a Histogram<u32>>,
    ) -> Outcomes {
        let Class { latency, arrivals } = class;
        // A cluster that falls behind takes longer than the load, and its rate must show that.
        let span = self.heading.load_duration.max(arrivals.len() as Micros * 1000);
        let seconds = Vec::from_iter(seconds);
        let p99s = seconds.iter().map(|second| millis(second, 0.99));
        Outcomes {
            count: latency.len(),
            per_second: latency.len() * SECOND / span.max(1),
            mean_ms: (latency.mean() / 10.0).round() / 100.0,
            p50_ms: millis(latency, 0.5),
            p99_ms: millis(latency, 0.99),
            p999_ms: millis(latency, 0.999),
            max_ms: millis(latency, 1.0),
            worst_second_p99_ms: p99s.fold(0.0, f64::max),
            minute_p99_ms: seconds.chunks(60).map(|it| joint_p99(it.iter().copied())).collect(),
            longest_gap_ms: longest_gap(arrivals, 0),
        }
    }

    fn intervals(&self, timeline: &Slices) -> Vec<Interval> {
        let mut arrivals = self.committed.arrivals.chunks((timeline.length / 1000) as usize);
        let interval = |(nth, slice): (usize, &Slice)| Interval {
            at_s: (nth as Micros * timeline.length) as f64 / SECOND as f64,
            offered: slice.offered,
            committed: slice.committed.len(),
            aborted: slice.aborted.len(),
            refused: slice.refused,
            commits_received: arrivals.next().unwrap_or_default().iter().sum(),
            p50_ms: millis(&slice.committed, 0.5),
            p99_ms: millis(&slice.committed, 0.99),
            max_ms: millis(&slice.committed, 1.0),
        };
        timeline.slices.iter().enumerate().map(interval).collect()
    }
}

impl Aside {
    fn add(&mut self, record: &Record, start: Micros) {
        let (sent, latency) = (record.sent - start, record.lag + record.wait);
        let second = slot(&mut self.seconds, (sent - record.lag) / SECOND, Slice::new);
        second.refused += u64::from(record.attempts.refused > 0 || record.attempts.lost > 0);
        if matches!(record.reply, Reply::Final { .. }) {
            second.committed += latency;
            self.answered.latency += latency;
            *slot(&mut self.answered.arrivals, (sent + record.wait) / 1000, || 0) += 1;
        }
    }

    fn retried(&self) -> u64 {
        self.seconds.iter().map(|second| second.refused).sum()
    }
}

impl Slice {
    fn new() -> Self {
        Self { committed: histogram(2), aborted: histogram(2), offered: 0, refused: 0, lost: 0 }
    }
}

/// The longest gap between arrivals, in milliseconds, that ends after `from`. The gap counts in
/// full.
pub(crate) fn longest_gap(arrivals: &[u32], from: usize) -> u64 {
    let (mut longest, mut previous) = (0, 0);
    for (time, _) in arrivals.iter().enumerate().filter(|&(_, &count)| count > 0) {
        if time >= from {
            longest = longest.max(time - previous);
        }
        previous = time;
    }
    longest as u64
}

pub(crate) fn histogram<C: hdrhistogram::Counter>(digits: u8) -> Histogram<C> {
    Histogram::new(digits).expect("the precision is valid")
}

pub(crate) fn millis<C: hdrhistogram::Counter>(micros: &Histogram<C>, quantile: f64) -> f64 {
    (micros.value_at_quantile(quantile) as f64 / 10.0).round() / 100.0
}

pub(crate) fn joint_p99<'a>(seconds: impl Iterator<Item = &'a Histogram<u32>>) -> f64 {
    let mut all = histogram::<u32>(2);
    seconds.for_each(|second| all += second);
    millis(&all, 0.99)
}

fn slot<T>(slots: &mut Vec<T>, index: u64, empty: impl FnMut() -> T) -> &mut T {
    let index = index as usize;
    if index >= slots.len() {
        slots.resize_with(index + 1, empty);
    }
    &mut slots[index]
}

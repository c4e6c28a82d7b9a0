//! The figures of a run, as text, as JSON and as a chart.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::chart::Plot;
use crate::check::{Occurrences, Violations};
use crate::faults::Fault;
use crate::send::{Answer, Record};

/// The result of a run.
#[derive(Debug, Serialize)]
pub struct Report {
    seed: u64,
    /// Of all requests with a final reply.
    pub all: Latency,
    functions: BTreeMap<String, Function>,
    /// By the second in which the requests were due.
    timeline: Vec<Latency>,
    /// The longest time for which some request was waiting, and none was answered.
    longest_pause_ms: f64,
    /// How late this program sent its requests. That is part of every latency.
    lag: Latency,
    /// The faults, in order.
    pub faults: Vec<Fault>,
    /// The promises that were broken.
    pub violations: Violations,
}

#[derive(Debug, Serialize)]
struct Function {
    latency: Latency,
    /// By code.
    aborts: BTreeMap<String, u64>,
}

/// A summary of some requests' latencies.
#[derive(Debug, Serialize)]
pub struct Latency {
    /// The number of requests.
    pub count: u64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl Latency {
    fn of(times: impl Iterator<Item = Duration>) -> Self {
        let mut micros = Histogram::<u64>::new(3).expect("three digits are allowed");
        times.for_each(|time| micros += time.as_micros() as u64);
        let at = |quantile| micros.value_at_quantile(quantile) as f64 / 1e3;
        Self { count: micros.len(), p50_ms: at(0.5), p99_ms: at(0.99), max_ms: at(1.0) }
    }

    fn of_records(records: &[&Record]) -> Self {
        Self::of(records.iter().map(|record| record.answered.saturating_sub(record.due)))
    }
}

impl Report {
    pub(crate) fn new(
        seed: u64,
        names: &[String],
        history: &[Record],
        faults: Vec<Fault>,
        violations: Violations,
    ) -> Self {
        let is_final = |record: &&Record| matches!(record.answer, Answer::Final { .. });
        let mut answered = Vec::from_iter(history.iter().filter(is_final));

        answered.sort_unstable_by_key(|record| record.name);
        let by_name = answered.chunk_by(|a, b| a.name == b.name);
        let functions = by_name.map(|it| (names[it[0].name].clone(), Function::of(it))).collect();

        answered.sort_unstable_by_key(|record| record.due);
        let seconds = answered.last().map_or(0, |last| last.due.as_secs() + 1);
        let before = |second| answered.partition_point(|record| record.due.as_secs() < second);
        let timeline = (0..seconds).map(|it| &answered[before(it)..before(it + 1)]);
        let timeline = timeline.map(Latency::of_records).collect();

        Self {
            seed,
            all: Latency::of_records(&answered),
            functions,
            timeline,
            longest_pause_ms: longest_pause(answered).as_secs_f64() * 1e3,
            lag: Latency::of(history.iter().map(|it| it.sent.saturating_sub(it.due))),
            faults,
            violations,
        }
    }

    pub(crate) fn draw(&self, file: &Path) -> anyhow::Result<()> {
        let line = |name: &str, figure: fn(&Latency) -> f64| {
            let seconds = (0..).zip(&self.timeline).filter(|(_, latency)| latency.count > 0);
            let points = seconds.map(|(at, it)| (f64::from(at) + 0.5, figure(it).max(1.0)));
            (name.to_owned(), points.collect())
        };
        let mark = |fault: &Fault| (format!("{} {}", fault.action, fault.node), fault.at_s);
        let plot = Plot {
            captions: ("seconds", "latency, ms"),
            lines: vec![line("p99", |it| it.p99_ms), line("p50", |it| it.p50_ms)],
            marks: self.faults.iter().map(mark).collect(),
            is_logarithmic: true,
            ..Plot::default()
        };
        plot.draw(file)
    }
}

impl Function {
    fn of(records: &[&Record]) -> Self {
        let mut aborts = BTreeMap::new();
        for record in records {
            if let Answer::Final { abort: Some(code), .. } = &record.answer {
                *aborts.entry(code.to_string()).or_default() += 1;
            }
        }
        Self { latency: Latency::of_records(records), aborts }
    }
}

fn longest_pause(mut records: Vec<&Record>) -> Duration {
    records.sort_unstable_by_key(|record| record.answered);
    let (mut longest, mut waiting_since) = (Duration::ZERO, Duration::MAX);
    for (index, record) in records.iter().enumerate().rev() {
        waiting_since = waiting_since.min(record.sent);
        let previous = index.checked_sub(1).map_or(Duration::ZERO, |it| records[it].answered);
        longest = longest.max(record.answered - previous.max(waiting_since));
    }
    longest
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50_ms, p99_ms, max_ms } = self;
        write!(f, "{count:>10} {p50_ms:>9.1} {p99_ms:>9.1} {max_ms:>9.1}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.functions.keys().map(String::len).max().unwrap_or(0).max(8);
        writeln!(f, "{:width$}   answered    p50 ms    p99 ms    max ms  aborts", "function")?;
        for (name, Function { latency, aborts }) in &self.functions {
            let aborts = aborts.iter().map(|(code, count)| format!("  {count} {code}"));
            writeln!(f, "{name:width$} {latency}{}", String::from_iter(aborts))?;
        }
        writeln!(f, "{:width$} {}\n", "all", self.all)?;
        writeln!(f, "The longest pause was {:.0} ms.", self.longest_pause_ms)?;
        writeln!(f, "Calls were sent up to {:.1} ms late, at p99.", self.lag.p99_ms)?;
        writeln!(f, "There were {} faults. The seed was {}.", self.faults.len(), self.seed)?;
        for (kind, Occurrences { count, example }) in &self.violations.0 {
            writeln!(f, "FAILED: {kind:?}, {count} times. The first was {example}")?;
        }
        if self.violations.is_empty() {
            writeln!(f, "Every ID had one final reply, and the positions agree with real time.")?;
        }
        Ok(())
    }
}

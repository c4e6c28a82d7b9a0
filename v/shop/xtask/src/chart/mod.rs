//! Draws charts. Latency comes from files with one line of `bench`'s JSON for each run. Restore
//! times come from the snapshot crate's `restore` example, and sizes from
//! `cargo xtask large whole-sale`.

mod stages;
mod two_hours;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use epochwright_load::chart::Plot;
use serde_json::Value;

/// A longer timeline is divided into this many buckets, and the worst value of each is drawn.
const MAX_POINTS: usize = 1200;

#[derive(Args)]
pub(crate) struct Chart {
    /// What latency is drawn against
    against: Axis,
    /// One line is drawn for each file, and named after it. Paths start at the checkout's root
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[arg(long)]
    output: PathBuf,
    #[arg(long, default_value = "")]
    title: String,
    /// The figures to draw
    #[arg(long, default_value = "p99", value_delimiter = ',', value_parser = ["p50", "p99", "max"])]
    latency: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(crate) enum Axis {
    /// A point for each rate among the runs and the trials of a --find-rate
    Load,
    /// The --timeline of the file's last run
    Time,
    /// The time of a restore instead of latency, with a point for each sample
    Checkpoints,
    /// Gigabytes instead of latency, against time
    Size,
    /// Where the time went, with two bars for each rate: all calls, and the slowest 1%
    Stages,
    /// Sizes and latency over the run of xtask/two-hours.sh. Name its machines' log folders
    TwoHours,
}

impl Chart {
    pub(crate) fn new(against: Axis, title: &str, files: Vec<PathBuf>, output: PathBuf) -> Self {
        let latency = if against == Axis::Time { &["p99", "p50"][..] } else { &["p99"] };
        let latency = latency.iter().map(ToString::to_string).collect();
        Self { against, files, output, title: title.into(), latency }
    }

    pub(crate) fn draw(&self) -> anyhow::Result<()> {
        if self.against == Axis::Stages {
            return stages::draw(&self.files, &self.title, &self.output);
        } else if self.against == Axis::TwoHours {
            return two_hours::draw(&self.files, &self.output);
        }
        let mut lines = Vec::new();
        for file in &self.files {
            let runs =
                read_runs(file).with_context(|| format!("cannot read {}", file.display()))?;
            for latency in &self.latency {
                let points = self.against.points(&runs, &format!("{latency}_ms"));
                ensure!(!points.is_empty(), "{} has no commits, or no --timeline", file.display());
                let name = file.file_stem().unwrap_or_default().display();
                let label = match self.against {
                    Axis::Load | Axis::Time => format!("{name}, {latency}"),
                    _ => name.to_string(),
                };
                lines.push((label, points));
            }
        }
        let plot = Plot {
            title: &self.title,
            captions: self.against.captions(),
            lines,
            marks: Vec::new(),
            is_logarithmic: self.against != Axis::Size,
            has_dots: !matches!(self.against, Axis::Time | Axis::Size),
        };
        plot.draw(&self.output)
    }
}

impl Axis {
    fn captions(self) -> (&'static str, &'static str) {
        match self {
            Self::Load => ("calls offered a second", "latency of committed calls, ms"),
            Self::Time => ("seconds", "latency of committed calls, ms"),
            Self::Checkpoints => ("checkpoints", "time of a restore, ms"),
            Self::Size => ("seconds", "GB"),
            Self::Stages | Self::TwoHours => unreachable!("these have modules of their own"),
        }
    }

    fn points(self, runs: &[Value], latency: &str) -> Vec<(f64, f64)> {
        let point = |x: &Value, y: &Value| {
            Some((x.as_f64()?, y.as_f64().filter(|&millis| millis > 0.0)?.max(1.0)))
        };
        let mut points: Vec<_> = match self {
            Self::Load => runs
                .iter()
                .filter_map(|run| point(&run["rate"], &run["committed"][latency]))
                .collect(),
            Self::Checkpoints => runs
                .iter()
                .filter_map(|sample| point(&sample["checkpoints"], &sample["restore_ms"]))
                .collect(),
            Self::Time => {
                let timeline = runs.last().and_then(|run| run["timeline"].as_array());
                let intervals = timeline.into_iter().flatten();
                let all: Vec<_> =
                    intervals.filter_map(|it| point(&it["at_s"], &it[latency])).collect();
                let worst =
                    |some: &[(f64, f64)]| some.iter().copied().max_by(|a, b| a.1.total_cmp(&b.1));
                all.chunks(all.len().div_ceil(MAX_POINTS).max(1)).filter_map(worst).collect()
            }
            Self::Size => runs
                .iter()
                .filter_map(|it| Some((it["at_s"].as_f64()?, it["bytes"].as_f64()? / 1e9)))
                .collect(),
            Self::Stages | Self::TwoHours => unreachable!("these have modules of their own"),
        };
        // Of several runs at one rate, the worst is drawn.
        points.sort_by(|a, b| a.0.total_cmp(&b.0).then(b.1.total_cmp(&a.1)));
        points.dedup_by_key(|point| point.0);
        points
    }
}

fn read_runs(file: &Path) -> anyhow::Result<Vec<Value>> {
    let mut runs = Vec::new();
    for line in fs::read_to_string(file)?.lines() {
        let mut line: Value = serde_json::from_str(line)?;
        match line.get_mut("trials") {
            Some(Value::Array(trials)) => runs.append(trials),
            _ => runs.push(line),
        }
    }
    Ok(runs)
}

//! Draws the run of `xtask/two-hours.sh` from its machines' log folders, and prints a table with a
//! row for each round.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use epochwright_load::chart::COLOURS;
use plotters::coord::Shift;
use plotters::prelude::*;
use serde_json::Value;

use super::read_runs;

const ROUND_SECONDS: f64 = 600.0;
/// The script kills a worker in the middle of each round. Its pause is over within this time, and
/// the worker is started again only afterwards.
const KILL_SECONDS: std::ops::Range<f64> = 299.0..309.0;

/// Seconds since the load began, each with a value.
type Points = Vec<(f64, f64)>;
/// By metric, and then by process.
type Samples = BTreeMap<String, BTreeMap<String, Points>>;

pub(super) fn draw(folders: &[PathBuf], output: &Path) -> anyhow::Result<()> {
    let rounds = (0..).map_while(|nth| {
        let name = format!("round-{nth}.json");
        folders.iter().find_map(|folder| read_runs(&folder.join(&name)).ok()?.pop())
    });
    let rounds = Vec::from_iter(rounds);
    let first = rounds.first().context("no folder has a round-0.json")?;
    let start = number(&first["started_at_unix_ms"]) / 1e3;
    let samples = read_samples(folders, start);
    let of = |metric: &str| samples.get(metric).with_context(|| format!("no samples of {metric}"));

    let memory = combine(of("memory_bytes")?, 1e9, |a, b| a + b);
    let store = combine(of("store_bytes")?.get_key_value("store"), 1e9, f64::max);
    let log = combine(of("log_bytes")?, 1e9, f64::max);
    let growths = of("compacted_bytes_total")?.iter().map(|(name, it)| (name.clone(), growth(it)));
    let compacted = combine(&BTreeMap::from_iter(growths), 1e6, |a, b| a + b);
    let starts = (0..).map(|nth| f64::from(nth) * ROUND_SECONDS);
    let p99 = starts.clone().zip(&rounds).flat_map(|(start, round)| {
        intervals(round).map(move |it| (start + number(&it["at_s"]), number(&it["p99_ms"])))
    });
    let p99 = Vec::from_iter(p99);
    let kills = starts.clone().zip(&rounds).map(|(start, round)| {
        let after = intervals(round).filter(|it| KILL_SECONDS.contains(&number(&it["at_s"])));
        (start + ROUND_SECONDS / 2.0, after.map(|it| number(&it["max_ms"])).fold(0.0, f64::max))
    });
    let kills = Vec::from_iter(kills);

    println!(
        "| minutes | p50, ms | p99, ms | median p99 of 250 ms | slowest call after the kill, ms | \
         refused | workers' memory, GB | store, GB | log, GB | compaction, MB/s | check |"
    );
    println!("|---|{}---|", "--:|".repeat(9));
    for ((start, round), (_, kill)) in starts.zip(&rounds).zip(&kills) {
        let within = |points: &Points| {
            let inside =
                points.iter().filter(|(at, _)| (start..start + ROUND_SECONDS).contains(at));
            Vec::from_iter(inside.map(|(_, value)| *value))
        };
        println!(
            "| {:.0} to {:.0} | {:.0} | {:.0} | {:.0} | {kill:.0} | {} | {:.1} | {:.2} | {:.2} | {:.0} | {} |",
            start / 60.0,
            (start + ROUND_SECONDS) / 60.0,
            number(&round["committed"]["p50_ms"]),
            number(&round["committed"]["p99_ms"]),
            median(&within(&p99)),
            round["refused"],
            highest(&within(&memory)),
            highest(&within(&store)),
            highest(&within(&log)),
            mean(&within(&compacted)),
            if round["check"]["passed"] == true { "passed" } else { "FAILED" },
        );
    }

    let canvas = SVGBackend::new(output, (800, 1140)).into_drawing_area();
    canvas.fill(&WHITE)?;
    let panels: [(&str, &[(&str, Points)]); 6] = [
        ("Memory of all workers, GB", &[("", reduce(&memory, 15.0, highest))]),
        ("Size, GB", &[("store", store), ("log, on each broker", reduce(&log, 30.0, highest))]),
        ("Read by compaction, MB/s", &[("", reduce(&compacted, 15.0, mean))]),
        ("p99 of 250 ms: the median of each minute, in ms", &[("", reduce(&p99, 60.0, median))]),
        ("p99 of 250 ms: the worst of each minute, in ms", &[("", reduce(&p99, 60.0, highest))]),
        ("Slowest call after each kill, ms", &[("", kills)]),
    ];
    let minutes = rounds.len() as f64 * ROUND_SECONDS / 60.0;
    for (area, (title, lines)) in canvas.split_evenly((panels.len(), 1)).iter().zip(panels) {
        draw_panel(area, title, lines, minutes)?;
    }
    Ok(canvas.present()?)
}

fn draw_panel(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    title: &str,
    lines: &[(&str, Points)],
    minutes: f64,
) -> anyhow::Result<()> {
    let top = lines.iter().flat_map(|line| &line.1).map(|point| point.1).fold(0.0, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 17))
        .margin(8)
        .margin_right(30)
        .x_label_area_size(22)
        .y_label_area_size(55)
        .build_cartesian_2d(0.0..minutes, 0.0..top * 1.15)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .y_labels(5)
        .label_style(("sans-serif", 14))
        .x_label_formatter(&|x| format!("{x} min"))
        .y_label_formatter(&|y| ((y * 10.0).round() / 10.0).to_string())
        .draw()?;
    for ((name, points), color) in lines.iter().zip(COLOURS) {
        let (pen, dots) = (color.stroke_width(2), if points.len() < 30 { 3 } else { 0 });
        let points =
            points.iter().map(|(at, value)| (at / 60.0, *value)).filter(|it| it.0 <= minutes);
        chart
            .draw_series(LineSeries::new(points, pen).point_size(dots))?
            .label(*name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], pen));
    }
    if lines.len() > 1 {
        chart
            .configure_series_labels()
            .position(SeriesLabelPosition::MiddleRight)
            .label_font(("sans-serif", 14))
            .background_style(WHITE.mix(0.8))
            .draw()?;
    }
    Ok(())
}

/// Each line of a `samples.txt` has a time, a process, and any number of `metric=value`.
fn read_samples(folders: &[PathBuf], start: f64) -> Samples {
    let mut samples = Samples::new();
    for text in folders.iter().flat_map(|folder| fs::read_to_string(folder.join("samples.txt"))) {
        for mut words in text.lines().map(str::split_whitespace) {
            let at = words.next().and_then(|at| at.parse::<f64>().ok());
            let Some((at, process)) = at.zip(words.next()) else { continue };
            for (metric, value) in words.filter_map(|word| word.split_once('=')) {
                let points = samples.entry(metric.into()).or_default().entry(process.into());
                points.or_default().extend(value.parse().map(|value| (at - start, value)));
            }
        }
    }
    samples
}

/// Combines the processes' samples of each second, in multiples of `unit`.
fn combine<'a>(
    processes: impl IntoIterator<Item = (&'a String, &'a Points)>,
    unit: f64,
    with: fn(f64, f64) -> f64,
) -> Points {
    let mut by_second = BTreeMap::new();
    for (at, value) in processes.into_iter().flat_map(|(_, points)| points) {
        let so_far = by_second.entry(at.round() as i64).or_insert(0.0);
        *so_far = with(*so_far, value / unit);
    }
    by_second.into_iter().map(|(at, value)| (at as f64, value)).collect()
}

/// A counter starts again from zero when its worker is killed.
fn growth(counter: &Points) -> Points {
    counter.windows(2).map(|pair| (pair[1].0, (pair[1].1 - pair[0].1).max(0.0))).collect()
}

fn reduce(points: &Points, seconds: f64, with: fn(&[f64]) -> f64) -> Points {
    let buckets = points.chunk_by(|a, b| (a.0 / seconds).floor() == (b.0 / seconds).floor());
    buckets.map(|it| (it[0].0, with(&Vec::from_iter(it.iter().map(|point| point.1))))).collect()
}

fn intervals(round: &Value) -> impl Iterator<Item = &Value> {
    round["timeline"].as_array().into_iter().flatten()
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(f64::NAN)
}

fn highest(values: &[f64]) -> f64 {
    values.iter().copied().fold(f64::NAN, f64::max)
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn median(values: &[f64]) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len() / 2).copied().unwrap_or(f64::NAN)
}

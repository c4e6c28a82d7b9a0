//! Where calls' time went: two stacked bars for each run, from the `breakdown` in `bench`'s JSON.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use epochwright_load::chart::COLOURS;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};
use serde_json::Value;

use super::read_runs;

const BAR_PIXELS: u32 = 34;
/// Each colour's name, and the first words of the stages that have it.
const GROUPS: [(&str, &[&str], RGBColor); 5] = [
    ("gateway, reply", &["gateway", "reply"], COLOURS[5]),
    ("input log", &["append", "input"], COLOURS[1]),
    ("wait for an epoch", &["epoch", "deferred"], COLOURS[3]),
    ("steps", &["step", "apply"], COLOURS[0]),
    ("cut", &["cut"], COLOURS[2]),
];

struct Bar {
    label: String,
    /// Names and milliseconds.
    stages: Vec<(String, f64)>,
}

impl Bar {
    fn total(&self) -> f64 {
        self.stages.iter().map(|(_, millis)| millis).sum()
    }
}

/// Of several runs at one rate, the last is drawn.
fn bars(file: &Path) -> anyhow::Result<Vec<Bar>> {
    let runs = read_runs(file).with_context(|| format!("cannot read {}", file.display()))?;
    let by_rate =
        BTreeMap::from_iter(runs.iter().filter_map(|run| {
            Some((run["rate"].as_u64()?, run["breakdown"]["stages"].as_array()?))
        }));
    ensure!(!by_rate.is_empty(), "{} has no run with a breakdown", file.display());
    let name = file.file_stem().unwrap_or_default().display();
    let bars = by_rate.into_iter().flat_map(|(rate, stages)| {
        let labels = [format!("{name}, {rate}/s"), "its slowest 1%".into()];
        labels.into_iter().zip(["mean_ms", "slowest_calls_ms"]).map(|(label, figure)| {
            let stage = |it: &Value| Some((it["name"].as_str()?.into(), it[figure].as_f64()?));
            Bar { label, stages: stages.iter().filter_map(stage).collect() }
        })
    });
    Ok(bars.collect())
}

pub(super) fn draw(files: &[PathBuf], title: &str, output: &Path) -> anyhow::Result<()> {
    let mut all = Vec::new();
    for file in files {
        all.extend(bars(file)?);
    }
    let longest = all.iter().map(Bar::total).fold(0.0, f64::max);
    let canvas = SVGBackend::new(output, (1000, 130 + BAR_PIXELS * all.len() as u32));
    let canvas = canvas.into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .caption(title, ("sans-serif", 20))
        .margin(16)
        .margin_left(250)
        .x_label_area_size(45)
        .build_cartesian_2d(0.0..longest * 1.07, -(all.len() as f64)..1.0)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .disable_y_mesh()
        .label_style(("sans-serif", 15))
        .x_desc("mean time in each stage, ms")
        .x_label_formatter(&|millis| millis.to_string())
        .draw()?;

    let area = chart.plotting_area();
    let write = |text: &str, at, side, colour: &RGBColor| {
        let style = ("sans-serif", 15).into_font().color(colour).pos(Pos::new(side, VPos::Center));
        canvas.draw_text(text, &style, area.map_coordinate(&at))
    };
    let pixels = |millis: f64| millis / longest * 690.0;
    for (place, (name, _, colour)) in (0..).zip(GROUPS) {
        write(&format!("■ {name}"), (longest * 0.21 * f64::from(place), 0.6), HPos::Left, &colour)?;
    }
    for (row, bar) in (0..).zip(&all) {
        let (middle, mut left) = (-0.5 - f64::from(row), 0.0);
        write(&format!("{}\u{2003}", bar.label), (0.0, middle), HPos::Right, &BLACK)?;
        for (name, millis) in &bar.stages {
            let has_it = |words: &[&str]| words.iter().any(|word| name.starts_with(word));
            let colour = GROUPS.iter().find(|group| has_it(group.1)).map_or(BLACK, |group| group.2);
            let corners = [(left, middle + 0.4), (left + millis, middle - 0.4)];
            area.draw(&Rectangle::new(corners, colour.filled()))?;
            area.draw(&Rectangle::new(corners, WHITE))?;
            let label = name.trim_start_matches("step_").replace('_', " ");
            if pixels(*millis) > 4.0 + 7.0 * label.len() as f64 {
                write(&label, (left + millis / 2.0, middle), HPos::Center, &WHITE)?;
            }
            left += millis;
        }
        write(&format!("\u{2002}{left:.0}"), (left, middle), HPos::Left, &BLACK)?;
    }
    Ok(canvas.present()?)
}

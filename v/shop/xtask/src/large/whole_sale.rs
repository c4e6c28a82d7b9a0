//! One whole sale: a wave every minute, and a worker killed at two of the peaks.
//!
//! A wave is about one show of 1.4M seats. Between the waves the sale goes on at a lower rate,
//! which makes 105M calls in twenty minutes.

use std::sync::mpsc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::failover::{self, AWAY, Kill};
use super::run::{Finished, Run};
use super::{Large, heading, samples, sizes};
use crate::chart::{Axis, Chart};

const NAME: &str = "sale";
const WAVE_SECONDS: u64 = 60;
/// The peak's seconds within each wave. A calm start lets the cluster store the end of the set-up.
const PEAK_SECONDS: std::ops::Range<u64> = 20..30;
const CALM_PERCENT: u64 = 22;
/// When a worker is killed, in milliseconds from the start of a peak.
const KILL_MILLIS: std::ops::Range<u64> = 3000..6000;

pub(super) fn measure(large: &Large) -> anyhow::Result<Vec<String>> {
    let peak = large.rate.unwrap_or(250_000);
    let calm = peak * CALM_PERCENT / 100;
    let waves = large.seconds.unwrap_or(1200).div_ceil(WAVE_SECONDS);
    let (start, end) = (PEAK_SECONDS.start, PEAK_SECONDS.end);
    let bench = format!(
        "sale --waves {calm}:{start}s,{peak}:{}s,{calm}:{}s --duration {}s --threads 4 \
         --history-memory 10000M",
        end - start,
        WAVE_SECONDS - end,
        waves * WAVE_SECONDS,
    );
    let mut run = Run::start(large, &bench, &[])?;

    let (manifest, began) = (run.cluster.manifest().clone(), run.began);
    let (running, stop) = mpsc::channel();
    let results = large.results.clone();
    let recorder = std::thread::spawn(move || sizes::record(&manifest, began, &results, &stop));
    let kills = [waves / 3, waves * 5 / 6].map(|wave| kill_at_peak(large, &mut run, wave));
    sleep_until(began + Duration::from_secs(waves * WAVE_SECONDS));
    drop(running);
    let highest = recorder.join().expect("the recorder panicked")?;
    let done = run.finish(NAME)?;
    draw(large)?;

    let mut lines = each_wave(&done, waves);
    lines.push(String::new());
    lines.extend(failover::table(&kills.into_iter().collect::<Result<Vec<_>, _>>()?, &done));
    let [saved, compacted] =
        [samples::SNAPSHOT_BYTES, samples::COMPACTED_BYTES].map(|it| done.growth(it) / 1e9);
    lines
        .push(format!("\nCheckpoints wrote {saved:.1} GB, and compaction read {compacted:.1} GB."));
    lines
        .extend(highest.iter().map(|(name, most)| format!("{name}: {:.2} GB at most", most / 1e9)));
    Ok(lines)
}

fn kill_at_peak(large: &Large, run: &mut Run, wave: u64) -> anyhow::Result<Kill> {
    let peak = run.began + Duration::from_secs(wave * WAVE_SECONDS + PEAK_SECONDS.start);
    let due = peak + Duration::from_millis(rand::random_range(KILL_MILLIS));
    let victim = format!("worker-{}", rand::random_range(0..large.workers));
    sleep_until(due);
    let kill = failover::kill(run, &victim)?;
    sleep_until(due + AWAY);
    run.cluster.revive(&victim)?;
    Ok(kill)
}

fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}

fn draw(large: &Large) -> anyhow::Result<()> {
    let charts = [
        ("latency", Axis::Time, &[NAME][..]),
        ("memory", Axis::Size, &sizes::MEMORY),
        ("storage", Axis::Size, &sizes::STORAGE),
    ];
    charts.into_iter().try_for_each(|(what, axis, names)| {
        let files = names.iter().map(|name| sizes::file(&large.results, name)).collect();
        let output = large.results.join(format!("whole-sale-{what}.svg"));
        Chart::new(axis, &format!("One whole sale: {what}"), files, output).draw()
    })
}

/// A report has percentiles only for the whole run and for each interval, so a peak is described
/// by its intervals.
fn each_wave(done: &Finished, waves: u64) -> Vec<String> {
    let figure = |interval: &Value, name| interval[name].as_f64().unwrap_or(0.0);
    let mut table = heading(
        "peak | calls | refused | p99 of the median 50 ms, ms | of the worst, ms | \
         intervals with a p99 over 100 ms",
    );
    table.extend((0..waves).map(|wave| {
        let [from, to] =
            [PEAK_SECONDS.start, PEAK_SECONDS.end].map(|it| (wave * WAVE_SECONDS + it) as f64);
        let timeline = done.report["timeline"].as_array().into_iter().flatten();
        let peak = Vec::from_iter(timeline.filter(|it| (from..to).contains(&figure(it, "at_s"))));
        let [calls, refused] =
            ["offered", "refused"].map(|name| peak.iter().map(|it| figure(it, name)).sum::<f64>());
        let mut p99s = Vec::from_iter(peak.iter().map(|it| figure(it, "p99_ms")));
        p99s.sort_by(f64::total_cmp);
        let (median, worst) = (p99s[p99s.len() / 2], p99s[p99s.len() - 1]);
        let slow = p99s.iter().filter(|&&p99| p99 > failover::P99_TARGET_MS).count();
        let share = 100 * slow / p99s.len();
        format!("| {} | {calls} | {refused} | {median:.0} | {worst:.0} | {share}% |", wave + 1)
    }));
    table
}

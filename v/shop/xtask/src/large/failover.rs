//! Kills workers during a sale, one at a time, and says where the time went.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use serde_json::Value;

use super::run::{Finished, Run};
use super::{Large, PROFILE_BYTES, heading, samples};

/// Each round has a calm period, a kill at a random moment, the worker's absence, and its return.
const ROUND: Duration = Duration::from_secs(45);
const CALM: Duration = Duration::from_secs(5);
/// Longer than the cycle of checkpoints and minor compactions.
const RANDOM_MILLIS: u64 = 5000;
pub(super) const AWAY: Duration = Duration::from_secs(20);
pub(super) const P99_TARGET_MS: f64 = 100.0;

pub(super) struct Kill {
    at: SystemTime,
    /// The time until a gateway showed a view without the victim.
    detection: Duration,
}

pub(super) fn measure(large: &Large) -> anyhow::Result<Vec<String>> {
    let load = large.load(250_000, large.rounds * ROUND.as_secs());
    let mut run = Run::start(large, &format!("sale {} {load}", large.wallets(PROFILE_BYTES)), &[])?;
    let (began, mut kills) = (Instant::now(), Vec::new());
    for round in 0..large.rounds as u32 {
        let due =
            ROUND * round + CALM + Duration::from_millis(rand::random_range(0..RANDOM_MILLIS));
        sleep(due.saturating_sub(began.elapsed()));
        let victim = format!("worker-{}", rand::random_range(0..large.workers));
        kills.push(kill(&run, &victim)?);
        sleep((due + AWAY).saturating_sub(began.elapsed()));
        run.cluster.revive(&victim)?;
    }

    Ok(table(&kills, &run.finish("failover")?))
}

pub(super) fn table(kills: &[Kill], done: &Finished) -> Vec<String> {
    let mut table = heading(
        "p99 before | without commits | detection | rollback | load | replay | \
         p99 under 100 ms after | p99 from 10 s on",
    );
    table.extend(kills.iter().map(|kill| row(kill, done)));
    let refused = &done.report["refused"];
    table.push(format!(
        "\nAll in milliseconds. Rollback and load are the slowest worker's; replay is the quickest's,\n\
         since the others' includes waiting for that load. Each p99 is that of the worst\n\
         interval. {refused} calls were refused, and the set-up took {:.0?}.",
        done.set_up
    ));
    table
}

pub(super) fn kill(run: &Run, victim: &str) -> anyhow::Result<Kill> {
    let url = format!("{}/v1/status", run.cluster.manifest().gateways[0]);
    let is_member = || samples::get(&url).is_none_or(|it| it.contains(&format!("\"{victim}\"")));
    ensure!(is_member(), "{victim} had no partitions, so the cluster was not at full strength");
    let at = SystemTime::now();
    // Killing waits until the process is gone, which takes a while for a large one.
    std::thread::scope(|scope| {
        let killing = scope.spawn(|| run.cluster.kill(victim));
        while is_member() && at.elapsed()? < AWAY {
            sleep(Duration::from_millis(5));
        }
        let detection = at.elapsed()?;
        killing.join().expect("the kill panicked").map(|()| Kill { at, detection })
    })
}

fn row(&Kill { at, detection }: &Kill, done: &Finished) -> String {
    let phase = |phase: &str| {
        let counter = format!("recovery_seconds_total{{phase=\"{phase}\"}}");
        Vec::from_iter(done.samples.growths(&counter, at, at + AWAY).map(|seconds| seconds * 1e3))
    };
    let slowest = |name| phase(name).into_iter().fold(0.0, f64::max);
    let replay = phase("replay").into_iter().filter(|&ms| ms > 0.0).fold(f64::NAN, f64::min);

    // The intervals that begin in a span of seconds after the kill, each with its start.
    let killed = at.duration_since(done.span[0]).unwrap_or_default().as_secs_f64();
    let figure = |interval: &Value, name| interval[name].as_f64().unwrap_or(0.0);
    let during = |span: std::ops::Range<f64>| {
        let timeline = done.report["timeline"].as_array().into_iter().flatten();
        timeline.map(|it| (figure(it, "at_s") - killed, it)).filter(move |(t, _)| span.contains(t))
    };
    let worst = |span| during(span).map(|(_, it)| figure(it, "p99_ms")).fold(0.0, f64::max);
    let away = AWAY.as_secs_f64() - 1.0;
    let commits = during(-1.0..away).filter(|(_, it)| figure(it, "commits_received") > 0.0);
    let commits = Vec::from_iter(commits.map(|(time, _)| time).chain([away]));
    let gap = commits.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
    let mut slow = during(0.0..away).filter(|(_, it)| figure(it, "p99_ms") > P99_TARGET_MS);
    format!(
        "| {:.0} | {:.0} | {} | {:.0} | {:.0} | {replay:.0} | {:.0} | {:.0} |",
        worst(-3.0..-1.0),
        gap * 1e3,
        detection.as_millis(),
        slowest("rollback"),
        slowest("load"),
        slow.next_back().map_or(0.0, |(time, _)| time * 1e3),
        worst(10.0..away),
    )
}

//! Times changes in the number of workers during a checked sale.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use epochwright_infra::Cluster;
use serde_json::Value;

use crate::cargo;

const PROGRAM: &str = "target/release/larkspur";
/// The time of undisturbed load before, between and after the changes.
const CALM: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub(crate) struct Rescale {
    /// The first number of workers, and then those to change to
    #[arg(long, default_value = "8,12,6", value_delimiter = ',')]
    workers: Vec<u16>,
    /// The other options of `up`
    #[arg(long, default_value = "--replicated --partitions 32 --store-gib 24")]
    #[arg(allow_hyphen_values = true)]
    up: String,
    /// The options of `bench sale`. The default makes partitions of 300 MB
    #[arg(long, allow_hyphen_values = true)]
    #[arg(default_value = "--rate 250k --duration 45s --fans 320k --all-fans --profile-bytes 30k")]
    sale: String,
}

impl Rescale {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        cargo("build --release --locked")?;
        let (folder, first) = (tempfile::tempdir()?, self.workers[0].to_string());
        let options = Vec::from_iter(self.up.split_whitespace().chain(["--workers", &first]));
        let mut cluster = Cluster::start(PROGRAM, folder.path(), &options)?;

        let mut bench = Command::new(PROGRAM);
        bench.args(["bench", "sale", "--timeline", "100ms", "--dir"]).arg(folder.path());
        bench.args(self.sale.split_whitespace()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut bench = bench.spawn()?;
        let progress = BufReader::new(bench.stderr.take().expect("it is piped")).lines();
        let mut progress = progress.map_while(Result::ok).inspect(|line| eprintln!("{line}"));
        progress.find(|line| line.starts_with("Calling")).context("the sale did not begin")?;
        std::thread::spawn(|| progress.for_each(drop));

        let mut changes = Vec::new();
        for &workers in &self.workers[1..] {
            std::thread::sleep(CALM);
            let began = unix_seconds();
            ensure!(cluster.scale(workers)?.wait()?.success(), "`scale` failed");
            changes.push((workers, began, unix_seconds()));
        }
        let output = bench.wait_with_output()?;
        cluster.stop()?;
        ensure!(output.status.success(), "the sale failed");
        print(&serde_json::from_slice(&output.stdout)?, &changes)
    }
}

fn print(report: &Value, changes: &[(u16, f64, f64)]) -> anyhow::Result<()> {
    let number = |value: &Value| value.as_f64().unwrap_or(f64::NAN);
    let start = number(&report["started_at_unix_ms"]) / 1e3;
    let timeline = report["timeline"].as_array().context("the report has no timeline")?;
    let slowest = |from: f64, to: f64| {
        let within =
            timeline.iter().filter(|at| (from..to).contains(&(start + number(&at["at_s"]))));
        within.map(|interval| number(&interval["max_ms"])).fold(0.0, f64::max)
    };
    println!(
        "| to workers | took, s | slowest commit in the 2 s before, ms | during and 1 s after |"
    );
    println!("|--:|--:|--:|--:|");
    for &(workers, began, ended) in changes {
        let in_time = ended + 1.0 <= start + number(&report["duration_s"]);
        ensure!(in_time, "the sale ended before the changes did; give it a longer --duration");
        let (before, during) = (slowest(began - 2.0, began), slowest(began, ended + 1.0));
        println!("| {workers} | {:.1} | {before:.0} | {during:.0} |", ended - began);
    }
    let (gap, refused) = (&report["committed"]["longest_gap_ms"], &report["refused"]);
    println!("\nThe longest time without a commit was {gap} ms, and {refused} calls were refused.");
    Ok(())
}

fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

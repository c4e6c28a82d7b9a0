//! Side-by-side comparisons. The contenders take turns on one machine and one disk, each starting
//! from nothing, so that drift in the machine's speed affects all equally.

mod larkspur;
mod postgres;

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use larkspur::Larkspur;
use larkspur_bench::count;
use postgres::{Isolation, Postgres};

/// Each workload comes with roughly the highest rates of the baseline, commit 5f1856b, and of this
/// checkout.
const WORKLOADS: [&str; 7] = [
    "sale@700,300k",
    "all-buy@900,400k",
    "all-buy --promoters 1000@90k,450k",
    "floor@120,200k",
    "best-available@800,100k",
    "transfer@80k,400k",
    "transfer --zipf 0.99 --tight-funds@900,200k",
];
const POSTGRES_FANS: u32 = 1_000_000;

#[derive(Args)]
pub(crate) struct Comparison {
    #[command(subcommand)]
    baseline: Baseline,
    /// Turns for each contender
    #[arg(long, global = true, default_value = "3")]
    rounds: usize,
    /// The length of each timed run
    #[arg(long, global = true, default_value = "10")]
    seconds: u32,
    /// Run only each first rate and report its p99, which takes a third of the time of a search
    #[arg(long, global = true)]
    no_search: bool,
    /// The options of `up`
    #[arg(
        long,
        global = true,
        default_value = "--replicated --workers 8",
        allow_hyphen_values = true
    )]
    up: String,
    /// Where the JSON of every search is appended, for `cargo xtask chart`
    #[arg(long, global = true, default_value = "target/compare")]
    results: PathBuf,
}

#[derive(Subcommand)]
enum Baseline {
    /// A stored procedure in Debian's PostgreSQL, on `all-buy`
    Postgres {
        /// Numbers of connections to try; the best counts
        #[arg(long, default_value = "1,8,64", value_delimiter = ',')]
        clients: Vec<u32>,
        #[arg(long, default_value = "1,1000", value_delimiter = ',')]
        promoters: Vec<u32>,
        /// Epochwright's first rate
        #[arg(long, default_value = "400k", value_parser = count::<u64>)]
        rate: u64,
    },
    /// An earlier commit, on every workload
    Commit {
        /// A revision, or the folder of another checkout
        revision: String,
        /// WORKLOAD@THEIRS,OURS: a workload with its options, and the first rates. May be repeated
        #[arg(long, default_values = WORKLOADS, value_parser = WorkloadRates::parse)]
        workload: Vec<WorkloadRates>,
    },
}

#[derive(Clone)]
struct WorkloadRates {
    workload: String,
    /// The baseline's rate, and this checkout's.
    rates: [u64; 2],
}

impl WorkloadRates {
    fn parse(text: &str) -> anyhow::Result<Self> {
        const FORM: &str = "write it like sale@700,250k";
        let (workload, rates) = text.split_once('@').context(FORM)?;
        let (theirs, ours) = rates.split_once(',').context(FORM)?;
        Ok(Self { workload: workload.into(), rates: [count(theirs)?, count(ours)?] })
    }
}

/// The outcome of one turn.
#[derive(Clone, Copy)]
struct Score {
    rate: u64,
    p99_ms: f64,
    /// Calls that were refused or lost.
    retried: u64,
}

/// Scores by workload and contender.
#[derive(Default)]
struct Table(Vec<(String, String, Vec<Score>)>);

impl Comparison {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        fs::create_dir_all(&self.results)?;
        let ours = Larkspur::build_checkout()?;
        let mut table = Table::default();
        match &self.baseline {
            Baseline::Postgres { clients, promoters, rate } => {
                let postgres = Postgres::find()?;
                for &promoters in (0..self.rounds).flat_map(|_| promoters) {
                    let workload =
                        format!("all-buy --fans {POSTGRES_FANS} --promoters {promoters}");
                    for isolation in [Isolation::Serializable, Isolation::RowLocks] {
                        let score = postgres.best(isolation, promoters, clients, self.seconds)?;
                        table.add(&workload, isolation.name(), score);
                    }
                    table.add(&workload, &ours.name, ours.score(&workload, *rate, &ours, self)?);
                }
            }
            Baseline::Commit { revision, workload } => {
                let theirs = Larkspur::build_baseline(revision)?;
                for WorkloadRates { workload, rates } in (0..self.rounds).flat_map(|_| workload) {
                    for (contender, &rate) in [&theirs, &ours].into_iter().zip(rates) {
                        let score = contender.score(workload, rate, &ours, self)?;
                        table.add(workload, &contender.name, score);
                    }
                }
            }
        }
        table.print();
        Ok(())
    }
}

impl Table {
    fn add(&mut self, workload: &str, contender: &str, score: Score) {
        eprintln!("{workload}, {contender}: {} a second, p99 {:.1} ms", score.rate, score.p99_ms);
        match self.0.iter_mut().find(|row| row.0 == workload && row.1 == contender) {
            Some((.., scores)) => scores.push(score),
            None => self.0.push((workload.into(), contender.into(), vec![score])),
        }
    }

    fn print(self) {
        println!(
            "| workload | system | calls a second, worst round | its p99, ms | retried | best round | its p99 |"
        );
        println!("|---|---|--:|--:|--:|--:|--:|");
        for (workload, contender, mut scores) in self.0 {
            scores.sort_by(|a, b| {
                (a.rate, b.retried).cmp(&(b.rate, a.retried)).then(b.p99_ms.total_cmp(&a.p99_ms))
            });
            let (Score { rate, p99_ms, retried }, best) = (scores[0], scores[scores.len() - 1]);
            print!("| `{workload}` | {contender} | {rate} | {p99_ms:.1} | {retried} ");
            println!("| {} | {:.1} |", best.rate, best.p99_ms);
        }
    }
}

/// Runs a command to its end, and returns its stdout.
fn output(command: &mut Command) -> anyhow::Result<String> {
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(String::from_utf8(output.stdout)?)
}

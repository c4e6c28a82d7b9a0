//! Side-by-side comparisons. The contenders take turns on one machine and one disk, each starting
//! from nothing, so that drift in the machine's speed falls on all alike.

mod larkspur;
mod postgres;

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use larkspur::Larkspur;
use postgres::{Isolation, Postgres};

const WORKLOADS: [&str; 7] = [
    "sale",
    "all-buy",
    "all-buy --promoters 1000",
    "floor",
    "best-available",
    "transfer",
    "transfer --zipf 0.99 --tight-funds",
];
const POSTGRES_FANS: u32 = 1_000_000;

#[derive(Args)]
pub(crate) struct Comparison {
    #[command(subcommand)]
    rival: Rival,
    /// Turns for each contender
    #[arg(long, global = true, default_value = "3")]
    rounds: usize,
    /// The length of each timed run
    #[arg(long, global = true, default_value = "20")]
    seconds: u32,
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
enum Rival {
    /// A stored procedure in Debian's PostgreSQL, on `all-buy` with 1 and with 1,000 promoters
    Postgres {
        /// Numbers of connections to try; the best counts
        #[arg(long, default_value = "1,4,16,64", value_delimiter = ',')]
        clients: Vec<u32>,
    },
    /// An earlier commit, on every workload
    Commit {
        revision: String,
        /// Only this workload, with its options. May be repeated
        #[arg(long, default_values = WORKLOADS)]
        workload: Vec<String>,
    },
}

/// The outcome of one turn.
#[derive(Clone, Copy)]
struct Score {
    rate: u64,
    p99_ms: f64,
}

/// Scores by workload and contender.
#[derive(Default)]
struct Table(Vec<(String, String, Vec<Score>)>);

impl Comparison {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        fs::create_dir_all(&self.results)?;
        let ours = Larkspur::build_checkout()?;
        let mut table = Table::default();
        match &self.rival {
            Rival::Postgres { clients } => {
                let postgres = Postgres::find()?;
                for promoters in (0..self.rounds).flat_map(|_| [1, 1_000]) {
                    let workload =
                        format!("all-buy --fans {POSTGRES_FANS} --promoters {promoters}");
                    for isolation in [Isolation::Serializable, Isolation::RowLocks] {
                        let score = postgres.best(isolation, promoters, clients, self.seconds)?;
                        table.add(&workload, isolation.name(), score);
                    }
                    table.add(&workload, &ours.name, ours.highest_rate(&workload, &ours, self)?);
                }
            }
            Rival::Commit { revision, workload } => {
                let theirs = Larkspur::build_revision(revision)?;
                for workload in (0..self.rounds).flat_map(|_| workload) {
                    for contender in [&theirs, &ours] {
                        let score = contender.highest_rate(workload, &ours, self)?;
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
        println!("| workload | system | calls a second, worst round | its p99, ms | best round |");
        println!("|---|---|--:|--:|--:|");
        for (workload, contender, mut scores) in self.0 {
            scores.sort_by_key(|score| score.rate);
            let (Score { rate, p99_ms }, best) = (scores[0], scores[scores.len() - 1].rate);
            println!("| `{workload}` | {contender} | {rate} | {p99_ms:.1} | {best} |");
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

//! The `bench` subcommand.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::{Args, Subcommand};
use humantime::parse_duration;

use crate::run::fresh_seed;
use crate::{Display, Options, Report, Trial, Workload, check_files, find_rate, run};

#[derive(Args)]
pub struct BenchArgs {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// The flash sale: most fans want the same few seats, and the hot set moves as it sells
    Sale(RunArgs),
    /// Every call buys a fresh seat
    AllBuy(RunArgs),
    /// Every call buys the next numbered ticket for one floor
    Floor(RunArgs),
    /// Every call asks a section for its best free seat
    BestAvailable(RunArgs),
    /// Transfers between wallets
    Transfer(RunArgs),
    /// Very long transactions, each reading thousands of wallets
    Reports(RunArgs),
    /// Every function, with duplicates, reused IDs and lookups, on few entities
    Mixed(RunArgs),
    /// Check and measure a run from the saved histories of all its parts
    Check {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// The most that the parts' clocks differed
        #[arg(long, default_value = "50ms", value_parser = parse_duration)]
        clock_skew: Duration,
        /// Add figures for each interval of this length to the JSON
        #[arg(long, value_parser = parse_duration, value_name = "INTERVAL")]
        timeline: Option<Duration>,
    },
}

#[derive(Args)]
struct RunArgs {
    /// Search from --rate for the highest rate that holds --p99 with no call refused
    #[arg(long)]
    find_rate: bool,
    /// The limit on the p99 of committed calls
    #[arg(long, default_value = "100ms", value_parser = parse_duration, requires = "find_rate")]
    p99: Duration,
    #[command(flatten)]
    options: Options,
}

impl BenchArgs {
    /// Prints a summary to stderr and one line of JSON to stdout. A failed check is an error.
    pub fn run(self) -> anyhow::Result<()> {
        match self.command {
            Command::Sale(arguments) => arguments.run(Workload::Sale),
            Command::AllBuy(arguments) => arguments.run(Workload::AllBuy),
            Command::Floor(arguments) => arguments.run(Workload::Floor),
            Command::BestAvailable(arguments) => arguments.run(Workload::BestAvailable),
            Command::Transfer(arguments) => arguments.run(Workload::Transfer),
            Command::Reports(arguments) => arguments.run(Workload::Reports),
            Command::Mixed(arguments) => arguments.run(Workload::Mixed),
            Command::Check { histories, clock_skew, timeline } => {
                print_report(&check_files(&histories, clock_skew, timeline)?)
            }
        }
    }
}

impl RunArgs {
    fn run(mut self, workload: Workload) -> anyhow::Result<()> {
        eprintln!("Seed {}", self.options.seed.get_or_insert_with(fresh_seed));
        let mut display = Display::new();
        if self.find_rate {
            let watch = move |progress: &_| display.show(progress);
            let search = find_rate(workload, &self.options, self.p99, watch, print_trial)?;
            eprintln!("The highest rate that held: {} calls a second", search.highest_rate);
            println!("{}", serde_json::to_string(&search)?);
            ensure!(search.passed, "the check failed");
            return Ok(());
        }
        print_report(&run(workload, &self.options, move |progress| {
            display.show(progress);
            ControlFlow::Continue(())
        })?)
    }
}

fn print_report(report: &Report) -> anyhow::Result<()> {
    eprintln!("{report}");
    println!("{}", serde_json::to_string(report)?);
    ensure!(report.check.is_none() || report.passed(), "the check failed");
    Ok(())
}

fn print_trial(Trial { target_rate, held, report }: &Trial) {
    let verdict = if *held { "held" } else { "did not hold" };
    let (p99, refused) = (report.committed.p99_ms, report.refused);
    eprintln!("{target_rate} a second {verdict}: p99 {p99:.1} ms, {refused} refused");
    if !report.passed() {
        eprintln!("{report}");
    }
}

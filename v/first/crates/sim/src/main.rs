//! Runs a range of seeds, or traces one.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Whole clusters in one thread, from a seed")]
enum Command {
    /// Run many seeds, on every core
    Run {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 2000)]
        seeds: u64,
        /// Stop once this many have failed
        #[arg(long, default_value_t = 10)]
        most_failures: usize,
    },
    /// Run one seed, and print what happens
    Trace { seed: u64 },
}

fn main() -> ExitCode {
    let failures = match Command::parse() {
        Command::Run { first, seeds, most_failures } => {
            let survey = epochwright_sim::survey(first..first + seeds, most_failures);
            survey.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
            Vec::from_iter(survey.failures)
        }
        Command::Trace { seed } => {
            Vec::from_iter(epochwright_sim::run(seed, true).failure.map(|failure| (seed, failure)))
        }
    };
    failures.iter().for_each(|(seed, failure)| println!("seed {seed} failed: {failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

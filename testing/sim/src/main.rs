//! Runs a range of seeds, traces one, or counts what a large cluster sends.

use std::num::NonZeroUsize;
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
        max_failures: usize,
        #[command(flatten)]
        kind: Kind,
    },
    /// Run one seed, and print what happens
    Trace {
        seed: u64,
        #[command(flatten)]
        kind: Kind,
    },
    /// Run one large cluster without faults, and count what its workers send
    Census {
        workers: usize,
        /// How many workers share a host
        #[arg(long, default_value = "1")]
        each: NonZeroUsize,
    },
}

#[derive(clap::Args)]
struct Kind {
    /// Add a request that kills workers outside application code
    #[arg(long)]
    poison: bool,
    /// Add reads, IDs that expire, and clocks that jump
    #[arg(long, conflicts_with = "poison")]
    additions: bool,
    /// Add events, and topics that fail
    #[arg(long, conflicts_with_all = ["poison", "additions"])]
    events: bool,
    /// Delete entities, pin checkpoints and purge the store
    #[arg(long, conflicts_with_all = ["poison", "additions", "events"])]
    deletions: bool,
    /// Add timers, events and clocks that jump
    #[arg(long, conflicts_with_all = ["poison", "additions", "events", "deletions"])]
    timers: bool,
    /// Take backups, lose the whole cluster, and go on from one of them
    #[arg(long, conflicts_with_all = ["poison", "additions", "events", "deletions", "timers"])]
    restores: bool,
    /// Hand the cluster over to workers of other versions
    #[arg(long, conflicts_with_all = ["poison", "additions", "events", "deletions", "timers", "restores"])]
    handovers: bool,
}

impl Kind {
    fn run(&self) -> fn(u64, bool) -> epochwright_sim::Run {
        match self {
            Self { poison: true, .. } => epochwright_sim::poison,
            Self { additions: true, .. } => epochwright_sim::additions,
            Self { events: true, .. } => epochwright_sim::events,
            Self { deletions: true, .. } => epochwright_sim::deletions,
            Self { timers: true, .. } => epochwright_sim::timers,
            Self { restores: true, .. } => epochwright_sim::restores,
            Self { handovers: true, .. } => epochwright_sim::handovers,
            _ => epochwright_sim::run,
        }
    }
}

fn main() -> ExitCode {
    let failures = match Command::parse() {
        Command::Run { first, seeds, max_failures, kind } => {
            let survey = epochwright_sim::survey_of(kind.run(), first..first + seeds, max_failures);
            survey.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
            Vec::from_iter(survey.failures)
        }
        Command::Trace { seed, kind } => {
            Vec::from_iter(kind.run()(seed, true).failure.map(|failure| (seed, failure)))
        }
        Command::Census { workers, each } => {
            let census = epochwright_sim::census(workers, workers.div_ceil(each.get()));
            let failure = census.map(|census| println!("{census:.1?}")).err();
            Vec::from_iter(failure.map(|failure| (0, failure)))
        }
    };
    failures.iter().for_each(|(seed, failure)| println!("seed {seed} failed: {failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

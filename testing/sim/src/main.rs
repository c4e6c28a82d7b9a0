//! Runs a range of seeds, traces one, or counts what a large cluster sends.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::thread::available_parallelism;

use clap::Parser;
use epochwright_sim::{Survey, survey_with};

/// A long run prints its count after every so many seeds.
const PROGRESS_SEEDS: u64 = 10_000;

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
        #[arg(long)]
        max_failures: Option<usize>,
        /// Use only this many cores
        #[arg(long)]
        threads: Option<NonZeroUsize>,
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
#[group(multiple = false)]
struct Kind {
    /// Take the plain run and all of the following in turn, with every kind of application
    #[arg(long)]
    mixed: bool,
    /// Add a request that kills workers outside application code
    #[arg(long)]
    poison: bool,
    /// Add reads, IDs that expire, and clocks that jump
    #[arg(long)]
    additions: bool,
    /// Add events, and topics that fail
    #[arg(long)]
    events: bool,
    /// Delete entities, pin checkpoints and purge the store
    #[arg(long)]
    deletions: bool,
    /// Add timers, events and clocks that jump
    #[arg(long)]
    timers: bool,
    /// Take backups, lose the whole cluster, and go on from one of them
    #[arg(long)]
    restores: bool,
    /// Hand the cluster over to workers of other versions
    #[arg(long)]
    handovers: bool,
    /// As `--mixed`, but with the memory for standbys, and with faults that aim at them
    #[arg(long)]
    standbys: bool,
    /// As `--standbys`, and the owners change several times a second
    #[arg(long)]
    owners: bool,
    /// As `--owners`, and workers often need copies from their peers
    #[arg(long)]
    copies: bool,
    /// As `--mixed`, but with little room for the writes that a recovery redoes
    #[arg(long)]
    cramped: bool,
    /// Let one worker hold up the others for good, while its probes pass. `--mixed` leaves this out
    #[arg(long)]
    stalls: bool,
    /// Let the log or the store fail all workers alike, now and then. `--mixed` leaves this out too
    #[arg(long)]
    flaky: bool,
    /// Erase data that an upgrade has dropped, as a purge does. `--mixed` leaves this out too
    #[arg(long)]
    erasures: bool,
    /// Record outputs in small pieces, and lose all workers meanwhile. `--mixed` leaves this out too
    #[arg(long)]
    pieces: bool,
    /// Lose, delay and repeat the parts of cuts, and replace the log's leader. `--mixed` leaves this out too
    #[arg(long)]
    parts: bool,
    /// Let functions act differently in each view, and lose all workers now and then. `--mixed` leaves this out too
    #[arg(long)]
    fickle: bool,
    /// Always send large bursts of cheap calls at hot keys. `--mixed` leaves this out too
    #[arg(long)]
    bursts: bool,
    /// Send steady streams of calls, so that epochs need no opening. `--mixed` leaves this out too
    #[arg(long)]
    streams: bool,
    /// Run functions in helpers, where they seem slow at random. `--mixed` leaves this out too
    #[arg(long)]
    slow: bool,
    /// Keep rows on local disks, which fill and return wrong bytes. `--mixed` leaves this out too
    #[arg(long)]
    disks: bool,
    /// Add actions, with runners that die and freeze. `--mixed` leaves this out too
    #[arg(long)]
    actions: bool,
    /// Add jobs, of which some are cancelled or get stuck. `--mixed` leaves this out too
    #[arg(long)]
    jobs: bool,
    /// Add indexes, which are built again while their entities change. `--mixed` leaves this out too
    #[arg(long)]
    indexes: bool,
    /// Stop all machines, and start one first, often with a wrong clock. `--mixed` leaves this out too
    #[arg(long)]
    full_stops: bool,
    /// Add watches and shared reads. `--mixed` leaves this out too
    #[arg(long)]
    watches: bool,
}

impl Kind {
    fn run(&self) -> epochwright_sim::Kind {
        match self {
            Self { mixed: true, .. } => epochwright_sim::mixed,
            Self { poison: true, .. } => epochwright_sim::poison,
            Self { additions: true, .. } => epochwright_sim::additions,
            Self { events: true, .. } => epochwright_sim::events,
            Self { deletions: true, .. } => epochwright_sim::deletions,
            Self { timers: true, .. } => epochwright_sim::timers,
            Self { restores: true, .. } => epochwright_sim::restores,
            Self { handovers: true, .. } => epochwright_sim::handovers,
            Self { standbys: true, .. } => epochwright_sim::standbys,
            Self { owners: true, .. } => epochwright_sim::owners,
            Self { copies: true, .. } => epochwright_sim::copies,
            Self { cramped: true, .. } => epochwright_sim::cramped,
            Self { stalls: true, .. } => epochwright_sim::stalls,
            Self { flaky: true, .. } => epochwright_sim::flaky,
            Self { erasures: true, .. } => epochwright_sim::erasures,
            Self { pieces: true, .. } => epochwright_sim::pieces,
            Self { parts: true, .. } => epochwright_sim::parts,
            Self { fickle: true, .. } => epochwright_sim::fickle,
            Self { streams: true, .. } => epochwright_sim::streams,
            Self { slow: true, .. } => epochwright_sim::slow,
            Self { disks: true, .. } => epochwright_sim::disks,
            Self { bursts: true, .. } => epochwright_sim::bursts,
            Self { actions: true, .. } => epochwright_sim::actions,
            Self { jobs: true, .. } => epochwright_sim::jobs,
            Self { indexes: true, .. } => epochwright_sim::indexes,
            Self { full_stops: true, .. } => epochwright_sim::full_stops,
            Self { watches: true, .. } => epochwright_sim::watches,
            _ => epochwright_sim::run,
        }
    }
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Run { first, seeds, max_failures, threads, kind } => {
            let threads = threads.or(available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN);
            let (seeds, max_failures) = (first..first + seeds, max_failures.unwrap_or(usize::MAX));
            let survey = survey_with(kind.run(), seeds, max_failures, threads, report_progress);
            survey.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
            let status = verdict(survey.failures.clone());
            println!("{}", tally(&survey));
            status
        }
        Command::Trace { seed, kind } => {
            verdict(kind.run()(seed, true).failure.map(|failure| (seed, failure)))
        }
        Command::Census { workers, each } => {
            let census = epochwright_sim::census(workers, workers.div_ceil(each.get()));
            let failure = census.map(|census| println!("{census:.1?}")).err();
            verdict(failure.map(|failure| (0, failure)))
        }
    }
}

fn report_progress(survey: &Survey) {
    if survey.seeds().is_multiple_of(PROGRESS_SEEDS) {
        eprintln!("so far {}", tally(survey));
    }
}

fn tally(survey: &Survey) -> String {
    let failed = survey.failures.len() as u64;
    format!("{} seeds passed, and {failed} failed", survey.seeds() - failed)
}

/// Lists the failures.
fn verdict(failures: impl IntoIterator<Item = (u64, String)>) -> ExitCode {
    let mut status = ExitCode::SUCCESS;
    for (seed, failure) in failures {
        println!("seed {seed} failed: {failure}");
        status = ExitCode::FAILURE;
    }
    status
}

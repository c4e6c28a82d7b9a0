//! One run: set up, send the load, read the state back, check.

use std::fs::File;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rand::Rng;

use crate::call::Call;
use crate::conductor::Conductor;
use crate::history::{self, Heading, History};
use crate::load::{Clock, Sender, Tally};
use crate::options::Options;
use crate::progress::{Phase, Progress};
use crate::report::Report;
use crate::review::review;
use crate::schedule::Schedule;
use crate::watcher::Watcher;
use crate::wire::Wire;
use crate::workload::{Footprint, Script, Workload};

/// Runs a workload against a cluster, and blocks until it has been checked.
///
/// `watch` is called ten times a second. If it breaks, the load ends there, and what has been sent
/// is still awaited and checked. A failed check is not an error: see [`Report::passed`].
pub fn run(
    workload: Workload,
    options: &Options,
    mut watch: impl FnMut(&Progress) -> ControlFlow<()>,
) -> anyhow::Result<Report> {
    options.validate()?;
    let schedule = Schedule::new(options)?;
    let seed = options.seed.unwrap_or_else(fresh_seed);
    let run = options.run.clone().unwrap_or_else(fresh_name);
    let script = Script::new(workload, &options.scale, seed, schedule.calls());
    let history_file = options.history.as_ref().map(|path| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    });
    let history_file = history_file.transpose()?;
    let sender = Arc::new(Sender {
        options: options.clone(),
        gateways: options.gateway_urls()?,
        wire: Wire::new(&run),
        clock: Clock::start(),
        tally: Tally::default(),
    });
    allow_many_connections();

    let mut watcher = Watcher::new(&sender, &mut watch);
    let (load, blocks) = history::record(options.history_memory, |recorder| {
        let mut conductor = Conductor::new(&sender, &mut watcher, recorder, &schedule);
        let footprint = Footprint::of(&script);
        conductor.set_up(footprint.set_up())?;
        conductor.meet(Phase::SetUp, script.spare_wallet())?;
        conductor.set_up(footprint.presales())?;
        conductor.meet(Phase::SetUp, script.spare_wallet())?;
        let load = conductor.load(&script, &schedule)?;
        if conductor.all_is_well() && conductor.meet(Phase::ReadBack, script.spare_wallet()).is_ok()
        {
            let tickets = load.tickets.iter().map(|&ticket| Call::GetTicket { ticket });
            conductor.read_back(footprint.closing_reads(options.closing_reads), tickets)?;
        }
        Ok(load)
    })?;

    let (part, origin) = (options.part, sender.clock.origin);
    let (load_start, load_duration) = (load.start, load.duration);
    let heading = Heading { workload, run, seed, part, origin, load_start, load_duration };
    let history = History { heading, blocks };
    if let Some(file) = history_file {
        history.save(file).context("cannot save the history")?;
    }
    let (reviewed, total) = (AtomicU64::new(0), sender.tally.counts.lock().settled);
    watcher.begin(Phase::Check, sender.clock.now());
    watcher.during(
        total,
        || reviewed.load(Ordering::Relaxed),
        || review(&[history], Duration::ZERO, options.timeline, &reviewed),
    )
}

/// Small enough to survive any JSON reader.
pub(crate) fn fresh_seed() -> u64 {
    rand::random::<u32>().into()
}

fn fresh_name() -> String {
    rand::rng().sample_iter(rand::distr::Alphanumeric).take(6).map(char::from).collect()
}

fn allow_many_connections() {
    // If this fails, connections beyond the limit fail too, and are reported and tried again.
    let files = Resource::RLIMIT_NOFILE;
    let _ = getrlimit(files).and_then(|(_, most)| setrlimit(files, most, most));
}

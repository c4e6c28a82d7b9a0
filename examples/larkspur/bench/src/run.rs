//! One run: set up, send the load, read the state back, check.

use std::fs::File;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::unistd::close;
use rand::Rng;

use crate::breakdown::Breakdown;
use crate::call::Call;
use crate::events::Events;
use crate::history::{self, Heading, History};
use crate::load::{Clock, Sender, Tally};
use crate::options::Options;
use crate::progress::{Phase, Progress};
use crate::report::Report;
use crate::review::review;
use crate::runner::{Load, Runner};
use crate::schedule::Schedule;
use crate::target::Target;
use crate::watcher::Watcher;
use crate::wire::Wire;
use crate::workload::{Footprint, Script, Workload};

/// Limited by the machine's ports. Further calls wait, and the wait counts in their latency.
const MAX_CONNECTIONS: usize = 20_000;
/// The file descriptors that are kept for other uses than connections.
const OWN_FILES: usize = 512;

/// Runs a workload against a cluster, and blocks until the run has been checked.
///
/// `watch` is called ten times a second. If it returns `Break`, the load ends, but the calls
/// already sent are still awaited and checked. A failed check is not an error: see
/// [`Report::passed`].
pub fn run(
    workload: Workload,
    options: &Options,
    mut watch: impl FnMut(&Progress) -> ControlFlow<()>,
) -> anyhow::Result<Report> {
    options.validate()?;
    ensure!(options.part.count == 1 || !workload.has_holds(), "holds cannot be sent in parts");
    let schedule = Schedule::new(options)?;
    let seed = options.seed.unwrap_or_else(fresh_seed);
    let run = options.run.clone().unwrap_or_else(fresh_name);
    let script = Script::new(workload, &options.scale, seed, &schedule);
    let history_file = options.history.as_ref().map(|path| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    });
    let history_file = history_file.transpose()?;
    let sender = sender(options, &run)?;

    let mut watcher = Watcher::new(&sender, &mut watch);
    let (load, blocks) = history::record(options.history_memory, |recorder| {
        let (events, for_events) = (Events::default(), recorder.clone());
        let runner = Runner::new(&sender, &mut watcher, recorder, &schedule);
        thread::scope(|scope| {
            let follow = || events.follow(&sender, for_events);
            let reader = workload.has_holds().then(|| scope.spawn(follow));
            let load = send_all(runner, (&script, &schedule, options), &events);
            events.close();
            let read = reader.map_or(Ok(()), |it| it.join().expect("reading does not panic"));
            load.and_then(|load| read.map(|()| load))
        })
    })?;

    let (part, origin) = (options.part, sender.clock.origin);
    let (load_start, load_duration) = (load.start, load.duration);
    let inherits_wallets = options.scale.wallets_of.is_some();
    let heading =
        Heading { workload, run, seed, part, inherits_wallets, origin, load_start, load_duration };
    let history = History { heading, blocks };
    if let Some(file) = history_file {
        history.save(file).context("cannot save the history")?;
    }
    let (reviewed, total) = (AtomicU64::new(0), sender.tally.counts.lock().settled);
    watcher.begin(Phase::Check, sender.clock.now());
    let report = watcher.during(
        total,
        || reviewed.load(Ordering::Relaxed),
        || review(std::slice::from_ref(&history), Duration::ZERO, options.timeline, &reviewed),
    )?;
    if options.history.is_none() && !report.passed() {
        history.keep_as_evidence();
    }
    let [before, after] = &load.readings;
    Ok(Report { breakdown: Breakdown::between(before, after, report.mean_ms()), ..report })
}

pub(crate) fn sender(options: &Options, run: &str) -> anyhow::Result<Arc<Sender>> {
    Ok(Arc::new(Sender {
        options: options.clone(),
        target: Target::of(options)?,
        connections: allow_many_connections(),
        wire: Wire::new(run, options.scale.wallets_of.as_deref()),
        clock: Clock::start(),
        tally: Tally::default(),
    }))
}

/// Sends the set-up, the load and the closing reads.
fn send_all(
    mut runner: Runner,
    (script, schedule, options): (&Script, &Schedule, &Options),
    events: &Events,
) -> anyhow::Result<Load> {
    let footprint = Footprint::of(script);
    runner.set_up(footprint.set_up())?;
    runner.meet(Phase::SetUp, script.spare_wallet())?;
    runner.set_up(footprint.presales())?;
    runner.meet(Phase::SetUp, script.spare_wallet())?;
    let load = runner.load(script, schedule)?;
    if runner.all_is_well() && runner.meet(Phase::ReadBack, script.spare_wallet()).is_ok() {
        runner.await_timers(events);
        let tickets = load.tickets.iter().map(|&ticket| Call::GetTicket { ticket });
        runner.read_back(footprint.closing_reads(options.closing_reads), tickets)?;
    }
    Ok(load)
}

/// A random seed that is small enough for any JSON reader to keep exactly.
pub(crate) fn fresh_seed() -> u64 {
    rand::random::<u32>().into()
}

fn fresh_name() -> String {
    rand::rng().sample_iter(rand::distr::Alphanumeric).take(6).map(char::from).collect()
}

/// Raises the limit on open files, and returns how many connections it allows.
fn allow_many_connections() -> usize {
    let files = Resource::RLIMIT_NOFILE;
    let _ = getrlimit(files).and_then(|(_, most)| setrlimit(files, most, most));
    let files = getrlimit(files).map_or(usize::MAX, |(now, _)| now as usize);
    let connections = MAX_CONNECTIONS.min(files - OWN_FILES.min(files / 2));
    // Grow the file table now. It grows by doubling, and each doubling briefly blocks every
    // `connect`.
    let _ = fcntl(std::io::stderr(), FcntlArg::F_DUPFD(connections as i32)).and_then(close);
    connections
}

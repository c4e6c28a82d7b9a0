//! The `up` command.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::builder::RangedI64ValueParser;
use clap::value_parser;
use epochwright_link::{PublicArgs, SecurityArgs, TokenArgs};
use tracing::{info, warn};

use crate::autoscaler::{Autoscaler, WorkerRange};
use crate::drain_command::DrainCommand;
use crate::folder::{self, Folder};
use crate::interrupt::Interrupt;
use crate::launcher::{Build, DEFAULT_STORE_GIB};
use crate::manifest::{Manifest, Process, Role};
use crate::readiness::Check;
use crate::relaunch::SurvivingVersion;
use crate::requests::Requests;
use crate::restore::{self, FinishRestore};
use crate::supervisor::{ReplayRefused, Supervisor};
use crate::time_watch::TimeWatch;
use crate::topology::{Host, Topology};
use crate::tuning::TUNING;
use crate::worker_manager::WorkerManager;
use crate::{Program, builds, leave_kafka};

pub const DEFAULT_PARTITIONS: u32 = 1024;

/// Parses a number of partitions, for `up` and for the coordinator alike.
pub fn partitions_parser() -> RangedI64ValueParser<u32> {
    value_parser!(u32).range(1..=65_536)
}

#[derive(clap::Args)]
pub struct UpArgs {
    /// The cluster's folder; a later run in it continues with the same data
    #[arg(long, default_value = "data")]
    pub(crate) dir: PathBuf,
    /// How many workers to run; this may differ from run to run. A range such as 4..12 turns on
    /// autoscaling
    #[arg(long, default_value = "2", value_name = "N")]
    pub(crate) workers: WorkerRange,
    /// How many gateways to run
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=32))]
    pub(crate) gateways: u16,
    /// How many runners to run, if the application has actions
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(0..=64))]
    pub(crate) runners: u16,
    /// How many partitions to make; fixed by the first run [default: 1024]
    #[arg(long, value_parser = partitions_parser())]
    pub(crate) partitions: Option<u32>,
    /// The first gateway's port; the other nodes get the free ports after it
    #[arg(long, default_value_t = 7400, value_parser = value_parser!(u16).range(1..))]
    pub(crate) port: u16,
    /// For tests: run three replicas of the log, and have a launcher run three of Ceph; fixed by the first run
    #[arg(long)]
    pub(crate) replicated: bool,
    /// With --replicated, the program that installs and runs Ceph [default: this one, if it can]
    #[arg(long, value_name = "PROGRAM", env = "EPOCHWRIGHT_LAUNCHER")]
    pub(crate) launcher: Option<PathBuf>,
    /// With --replicated, where to install Ceph [default: .tools in the launcher's checkout]
    #[arg(long, value_name = "DIR", env = "EPOCHWRIGHT_TOOLS")]
    pub(crate) tools: Option<String>,
    /// With --replicated, how much each store replica holds; keep it twice the live data.
    /// With less than five times the data that is rewritten, calls may wait for room
    #[arg(long, default_value_t = DEFAULT_STORE_GIB)]
    pub(crate) store_gib: u32,
    /// Do not restart dead nodes; run a node's `command` from cluster.json to restart it
    #[arg(long)]
    pub(crate) no_restart: bool,
    /// How long a topic keeps an event [default: 1day]
    #[arg(long, value_name = "TIME")]
    pub(crate) event_retention: Option<humantime::Duration>,
    /// For benchmarks: make each step take this much longer on average, as a network would
    #[arg(long, value_name = "TIME")]
    pub(crate) step_delay: Option<humantime::Duration>,
    #[arg(from_global)]
    pub(crate) memory_reserve: u32,
    #[command(flatten)]
    pub(crate) security: SecurityArgs,
    #[command(flatten)]
    pub(crate) tokens: TokenArgs,
    #[command(flatten)]
    pub(crate) public: PublicArgs,
    /// Give a node its own address and network namespace, so that a test can cut its links
    #[arg(long = "host", value_name = "NODE=IP[@NAMESPACE]", hide = true)]
    pub(crate) hosts: Vec<Host>,
}

/// Tries for a short time to bring this live worker's cluster to a checkpoint after which nothing has
/// run. Returns whether it has.
pub type Drain = fn(worker: &Process) -> bool;

/// What `up` needs done in a cluster's log and store, whose formats this crate does not know.
#[derive(Clone, Copy)]
pub struct Operations {
    pub finish_restore: FinishRestore,
    pub drain: Drain,
    pub surviving_version: SurvivingVersion,
}

/// Runs a cluster of this program, whose version has the hash `version`, until SIGTERM or SIGINT. It
/// then calls `drain`, so that any version can start the cluster again.
///
/// If the cluster crashed under another version, the copy of that one runs first, until it is drained.
pub fn run(
    args: &UpArgs,
    build: Build,
    operations: Operations,
    version: u64,
) -> anyhow::Result<()> {
    let folder = Folder::lock(&args.dir)?;
    leave_kafka::refuse(args, build, &folder)?;
    let (own, interrupt) = (builds::keep_own(folder.path(), version)?.0, Interrupt::catch()?);
    let run = |program: &Program, purpose| {
        let launch = Launch { program: program.clone(), purpose };
        run_once(args, build, operations, &folder, &interrupt, launch)
    };
    let serve = Purpose::Serve { version };
    let Err(error) = run(&own, serve) else { return Ok(()) };
    let Some(needed) = error.downcast_ref().and_then(ReplayRefused::needed_version) else {
        return Err(error);
    };
    let Some(previous) = builds::find(folder.path(), needed)? else { return Err(error) };
    let command = previous.words().join(" ");
    info!("the cluster crashed under another version; recovering first with `{command}`");
    run(&previous, Purpose::Recover)
        .with_context(|| format!("the previous version, `{command}`, has failed"))?;
    if interrupt.comes_within(Duration::ZERO) { Ok(()) } else { run(&own, serve) }
}

struct Launch {
    program: Program,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Serve {
        version: u64,
    },
    /// Stop as soon as another version can start.
    Recover,
}

impl Purpose {
    /// A recovery's drain shows that the log has all that is needed, and the next run waits for the replicas.
    pub(crate) fn awaits(self, check: &Check) -> bool {
        !(check.needs_own_release && self == Self::Recover)
    }
}

fn run_once(
    args: &UpArgs,
    build: Build,
    Operations { finish_restore, drain, surviving_version }: Operations,
    folder: &Folder,
    interrupt: &Interrupt,
    Launch { program, purpose }: Launch,
) -> anyhow::Result<()> {
    let dir = folder.path();
    Manifest::withdraw(dir)?;
    let mut supervisor = Supervisor::new(folder::logs(dir))?;
    let restored = restore::waiting_partitions(dir, args.partitions)?;
    let known = folder.read_layout(args.partitions, args.replicated)?;
    leave_kafka::adopt_replicas(dir, known.as_ref())?;
    let partitions = restored.or(args.partitions);
    // The program that recovers is another one.
    let build = Build { has_actions: build.has_actions && purpose != Purpose::Recover, ..build };
    let mut topology = Topology::new(args, build, dir, program.clone(), known, partitions)?;
    topology.replica_checks.retain(|it| purpose.awaits(it));
    if purpose == Purpose::Recover {
        program.omit_unknown_options(topology.processes.iter_mut().map(|it| &mut it.command));
    }
    folder.write_layout(&topology.layout)?;

    let requests = Requests::open(dir)?;
    let (count, started) = (topology.processes.len(), Instant::now());
    info!("starting {count} processes; their logs are in {}", folder::logs(dir).display());
    if restored.is_some()
        && !restore::finish(dir, &mut topology, &mut supervisor, interrupt, finish_restore)?
    {
        return Ok(());
    }
    for mut process in topology.processes {
        // The program that recovers may lack these options.
        if process.role == Role::Gateway && purpose != Purpose::Recover {
            process.command.extend(args.public.words());
        }
        supervisor.start(process)?;
    }
    // There is no deadline for commits, because a recovery may have much to replay.
    if await_ready(&mut supervisor, topology.checks, Duration::MAX, interrupt)?
        && await_ready(
            &mut supervisor,
            topology.replica_checks,
            TUNING.startup.replica_timeout,
            interrupt,
        )?
    {
        if let Purpose::Serve { version } = purpose {
            builds::keep_only(dir, version);
            let manifest = Manifest {
                gateways: topology.gateways,
                ca: topology.ca,
                processes: supervisor.processes(),
            };
            manifest.publish(dir)?;
            // Ignore a closed stdout, which is no reason to stop a cluster.
            let _ = writeln!(
                std::io::stdout(),
                "Ready after {:.1?}. Send calls to {}. Ctrl-C stops the cluster.",
                started.elapsed(),
                manifest.gateways.join(" or ")
            );
            let (restart, gateways) = (!args.no_restart, manifest.gateways.clone());
            let status_client = topology.worker_factory.status_client().clone();
            let _time_watch = TimeWatch::start(status_client, gateways.clone(), dir)?;
            let autoscaler = Autoscaler::within(args.workers);
            let worker_manager = WorkerManager::new(
                topology.worker_factory,
                requests,
                autoscaler,
                gateways,
                restart,
                surviving_version,
            );
            keep_running(&mut supervisor, worker_manager, manifest, dir, restart, interrupt);
            supervisor.stop_runners();
        }
        let is_drained = match purpose {
            Purpose::Serve { .. } => live_worker(&supervisor).is_some_and(|worker| drain(&worker)),
            Purpose::Recover => drain_recovery(&program, &mut supervisor, interrupt)?,
        };
        if !is_drained {
            warn!(
                "stopping without a last checkpoint; the next start will recover as from a crash"
            );
        }
    }
    info!("stopping");
    Ok(Manifest::withdraw(dir)?)
}

/// A recovery is of no use until it has reached a checkpoint, however long that takes. Returns false if
/// interrupted first.
fn drain_recovery(
    program: &Program,
    supervisor: &mut Supervisor,
    interrupt: &Interrupt,
) -> anyhow::Result<bool> {
    let mut command = None::<DrainCommand>;
    loop {
        match command.as_mut().map_or(Ok(Some(false)), DrainCommand::outcome)? {
            Some(true) => return Ok(true),
            Some(false) => {
                let start = |worker| DrainCommand::start(program, &worker);
                command = live_worker(supervisor).map(start).transpose()?;
            }
            None => {}
        }
        if interrupt.comes_within(TUNING.supervisor.tick) {
            return Ok(false);
        }
        supervisor.poll(true);
        if let Some(report) = supervisor.failing() {
            bail!(report);
        }
    }
}

fn live_worker(supervisor: &Supervisor) -> Option<Process> {
    let live = supervisor.workers(false);
    supervisor.processes().into_iter().find(|node| live.contains(&node.name))
}

/// Waits until all `checks` pass or `timeout` has passed. Returns false if interrupted first.
pub(crate) fn await_ready(
    supervisor: &mut Supervisor,
    checks: Vec<Check>,
    timeout: Duration,
    interrupt: &Interrupt,
) -> anyhow::Result<bool> {
    let started = Instant::now();
    let (mut reported, mut checks) = (started, checks.iter().peekable());
    while let Some(pending) = checks.peek() {
        if pending.holds() {
            checks.next();
            continue;
        }
        if interrupt.comes_within(TUNING.supervisor.tick) {
            return Ok(false);
        }
        // Restart even with `--no-restart`: no pid has been published yet, so no death is
        // deliberate.
        supervisor.poll(true);
        if let Some(refused) = supervisor.replay_refused() {
            bail!(refused);
        }
        if let Some(report) = supervisor.failing() {
            bail!(report);
        }
        if started.elapsed() >= timeout {
            warn!("not waiting any longer for {}; see the logs", pending.subject);
            break;
        }
        if reported.elapsed() >= TUNING.startup.progress_interval {
            info!("waiting for {}", pending.subject);
            reported = Instant::now();
        }
    }
    Ok(true)
}

/// Does `work` on another thread, so that this one goes on restarting nodes and watching for signals.
/// Returns `None` if interrupted first.
pub(crate) fn await_work<T: Send + 'static>(
    supervisor: &mut Supervisor,
    subject: &str,
    work: impl FnOnce() -> T + Send + 'static,
    interrupt: &Interrupt,
) -> anyhow::Result<Option<T>> {
    let working = Arc::new(thread::spawn(work));
    let watched = Arc::clone(&working);
    let check = Check::new(subject, move || watched.is_finished());
    if !await_ready(supervisor, vec![check], Duration::MAX, interrupt)? {
        return Ok(None);
    }
    let outcome = Arc::into_inner(working).expect("the check has been dropped").join();
    Ok(Some(outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))))
}

fn keep_running(
    supervisor: &mut Supervisor,
    mut worker_manager: WorkerManager,
    mut manifest: Manifest,
    dir: &Path,
    restart: bool,
    interrupt: &Interrupt,
) {
    let (mut was_failing, mut unpublished) = (false, false);
    while !interrupt.comes_within(TUNING.supervisor.tick) {
        supervisor.poll(restart);
        let failing = supervisor.failing();
        if let Some(report) = failing.as_ref().filter(|_| !was_failing) {
            warn!("{report}");
        }
        was_failing = failing.is_some();

        let processes = supervisor.processes();
        if unpublished || processes != manifest.processes {
            manifest.processes = processes;
            // A full disk must not take the cluster down with it.
            let published = manifest.publish(dir);
            if let (Err(error), false) = (&published, unpublished) {
                warn!("{error:#}; will keep trying");
            }
            unpublished = published.is_err();
        }
        if !unpublished {
            worker_manager.poll(supervisor, interrupt);
        }
    }
}

//! The `up` command.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::value_parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tracing::{info, warn};

use crate::folder::{self, Folder};
use crate::interrupt::Interrupt;
use crate::manifest::Manifest;
use crate::plan::{Host, Plan};
use crate::readiness::Check;
use crate::supervisor::Supervisor;
use crate::tools::Tools;

const TICK: Duration = Duration::from_millis(50);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct UpArgs {
    /// The cluster's folder; a later run on it carries on with the same data
    #[arg(long)]
    pub(crate) dir: PathBuf,
    /// How many workers to run; this may differ from run to run
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=900))]
    pub(crate) workers: u16,
    /// How many gateways to run
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=32))]
    pub(crate) gateways: u16,
    /// How many partitions to make; fixed by the first run [default: 1024]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub(crate) partitions: Option<u32>,
    /// The first gateway's port; the other nodes get the free ports after it
    #[arg(long, default_value_t = 7400, value_parser = value_parser!(u16).range(1..))]
    pub(crate) port: u16,
    /// Use Kafka and Ceph, three replicas each, installing them if needed; fixed by the first run
    #[arg(long)]
    pub(crate) replicated: bool,
    /// With --replicated, the size of each store replica's sparse file; keep it twice the live data
    #[arg(long, default_value_t = crate::ceph::DEFAULT_GIB)]
    pub(crate) store_gib: u32,
    /// Leave a dead node dead; running its `command` from cluster.json brings it back
    #[arg(long)]
    pub(crate) no_restart: bool,
    #[command(flatten)]
    pub(crate) tools: Tools,
    /// Give a node its own address and network namespace, so that a test can cut its links
    #[arg(long = "host", value_name = "NODE=IP[@NAMESPACE]", hide = true)]
    pub(crate) hosts: Vec<Host>,
}

/// Runs a cluster until SIGTERM, SIGINT or SIGHUP.
pub fn run(args: &UpArgs) -> anyhow::Result<()> {
    let folder = Folder::lock(&args.dir)?;
    let dir = folder.path();
    Manifest::withdraw(dir)?;
    let mut supervisor = Supervisor::new(folder::logs(dir))?;
    let plan = Plan::new(args, dir, folder.recall(args.partitions, args.replicated)?)?;
    folder.remember(&plan.shape)?;

    let interrupt = Interrupt::catch()?;
    raise_open_file_limit()?;
    let (count, started) = (plan.processes.len(), Instant::now());
    info!("starting {count} processes; their logs are in {}", folder::logs(dir).display());
    for process in plan.processes {
        supervisor.start(process)?;
    }
    if await_ready(&mut supervisor, plan.checks, &interrupt)? {
        let manifest = Manifest { gateways: plan.gateways, processes: supervisor.processes() };
        manifest.publish(dir)?;
        // Nobody may be reading, and that is no reason to stop a cluster.
        let _ = writeln!(
            std::io::stdout(),
            "Ready after {:.1?}. Send calls to {}. Ctrl-C stops the cluster.",
            started.elapsed(),
            manifest.gateways.join(" or ")
        );
        keep_running(&mut supervisor, manifest, dir, !args.no_restart, &interrupt);
    }
    info!("stopping");
    Ok(Manifest::withdraw(dir)?)
}

/// False if told to stop first. There is no deadline, because a recovery may have much to replay.
fn await_ready(
    supervisor: &mut Supervisor,
    checks: Vec<Check>,
    interrupt: &Interrupt,
) -> anyhow::Result<bool> {
    let (mut reported, mut checks) = (Instant::now(), checks.iter().peekable());
    while let Some(pending) = checks.peek() {
        if pending.holds() {
            checks.next();
            continue;
        }
        if interrupt.comes_within(TICK) {
            return Ok(false);
        }
        // Even with `--no-restart`: nobody has been told a pid yet, so no death is deliberate.
        supervisor.tend(true);
        if let Some(report) = supervisor.failing() {
            bail!(report);
        }
        if reported.elapsed() >= PROGRESS_EVERY {
            info!("waiting for {}", pending.subject);
            reported = Instant::now();
        }
    }
    Ok(true)
}

fn keep_running(
    supervisor: &mut Supervisor,
    mut manifest: Manifest,
    dir: &Path,
    restart: bool,
    interrupt: &Interrupt,
) {
    let (mut was_failing, mut unpublished) = (false, false);
    while !interrupt.comes_within(TICK) {
        supervisor.tend(restart);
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
    }
}

/// Nodes inherit the limit, and a gateway needs a file for each client.
fn raise_open_file_limit() -> anyhow::Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most).context("cannot raise the limit on open files")
}

//! The `demo` command: a short, checked ticket sale on a throwaway cluster, which loses a worker.

use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::ensure;
use epochwright_infra::Cluster;
use epochwright_local::{Interrupt, Program};
use larkspur_bench::{Display, Options, Phase, Report, Workload};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Calls a second [default: by the number of cores]
    #[arg(long)]
    rate: Option<u64>,
    /// How long the sale lasts
    #[arg(long, default_value = "24s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Another version of Larkspur to run, such as python/examples/larkspur.py [default: this one]
    #[arg(long)]
    program: Option<String>,
}

/// Low enough to leave the sale's latency flat while the load generator shares the cores.
const CALLS_PER_CORE: u64 = 2_500;

const VICTIM: &str = "worker-1";

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let interrupt = Interrupt::catch()?;
    let cores = std::thread::available_parallelism()?.get() as u64;
    let workers = (cores / 2).clamp(3, 8).to_string();

    eprintln!("Starting {workers} workers, with gateways, coordinators and a log...");
    let (dir, started) = (tempfile::tempdir()?, Instant::now());
    let program = args.program.as_ref().map_or_else(Program::own, |path| Ok(path.into()))?;
    let mut cluster =
        Cluster::start(program, dir.path(), &["--workers", &workers, "--no-restart"])?;
    let processes = cluster.manifest().processes.len();
    eprintln!("{processes} processes were ready after {:.1?}.", started.elapsed());

    eprintln!("Watch the sale at {}/console", cluster.manifest().gateways[0]);

    let mut options = Options::new(cluster.manifest().gateways.clone());
    options.rate = args.rate.unwrap_or(CALLS_PER_CORE * cores.min(8));
    options.duration = args.duration;
    eprintln!(
        "Selling tickets at {} calls a second. Most fans want the same few seats,\n\
         and every sale pays the same promoter.\n",
        options.rate
    );
    let report = sell(options, &mut cluster, &interrupt)?;
    cluster.stop()?;

    println!("{report}");
    ensure!(report.passed(), "the check failed");
    eprintln!(
        "\nFor a cluster that stays, run `up --dir data`; to load it, `bench sale --dir data`."
    );
    Ok(())
}

/// Runs the sale on a thread of its own, so that Ctrl-C still gets the cluster cleaned up. A worker
/// is dead for the middle third.
fn sell(options: Options, cluster: &mut Cluster, interrupt: &Interrupt) -> anyhow::Result<Report> {
    let (third, opened) = (options.duration / 3, Arc::new(OnceLock::new()));
    let sale = std::thread::spawn({
        let (opened, mut display) = (opened.clone(), Display::new());
        move || {
            larkspur_bench::run(Workload::Sale, &options, move |progress| {
                if matches!(progress.phase, Phase::Load) {
                    opened.get_or_init(Instant::now);
                }
                display.show(progress);
                ControlFlow::Continue(())
            })
        }
    });
    let wait_until = |time: Duration| {
        while !sale.is_finished() && opened.get().is_none_or(|opened| opened.elapsed() < time) {
            ensure!(!interrupt.comes_within(Duration::from_millis(50)), "interrupted");
        }
        Ok(())
    };
    wait_until(third)?;
    cluster.kill(VICTIM)?;
    eprintln!("\nKilled {VICTIM}. The others take over its partitions.");
    wait_until(2 * third)?;
    cluster.revive(VICTIM)?;
    eprintln!("\nStarted {VICTIM} again. It gets its share back.");
    wait_until(Duration::MAX)?;
    sale.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

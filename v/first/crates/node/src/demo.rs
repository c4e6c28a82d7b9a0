//! The `demo` command: a short, checked ticket sale on a throwaway cluster.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use epochwright_bench::{Display, Options, Report, Workload};
use epochwright_engine::Application;
use epochwright_local::{Cluster, Interrupt};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Calls a second [default: by the number of cores]
    #[arg(long)]
    rate: Option<u64>,
    /// How long the sale lasts
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// Low enough to leave the sale's latency flat while the load generator shares the cores.
const CALLS_PER_CORE: u64 = 250;

pub(crate) fn run(args: &Args, application: &dyn Application) -> anyhow::Result<()> {
    let mut functions = application.functions().iter();
    ensure!(
        functions.any(|function| function.entity == "seat" && function.name == "purchase"),
        "the demo sells tickets through the example application, Larkspur, and this application \
         has no `seat.purchase`; start it with `up --dir DIR` instead"
    );
    let interrupt = Interrupt::catch()?;
    let cores = std::thread::available_parallelism()?.get() as u64;
    let workers = (cores / 2).clamp(2, 4).to_string();

    eprintln!("Starting {workers} workers, with gateways, coordinators and a log...");
    let (dir, started) = (tempfile::tempdir()?, Instant::now());
    let mut cluster =
        Cluster::start(std::env::current_exe()?, dir.path(), &["--workers", &workers])?;
    let processes = cluster.manifest().processes.len();
    eprintln!("{processes} processes were ready after {:.1?}.", started.elapsed());

    let mut options = Options::new(cluster.manifest().gateways.clone());
    options.rate = args.rate.unwrap_or(CALLS_PER_CORE * cores.min(8));
    options.duration = args.duration;
    eprintln!(
        "Selling tickets at {} calls a second. Most fans want the same few seats,\n\
         and every sale pays the same promoter.\n",
        options.rate
    );
    let report = sell(options, &interrupt)?;
    cluster.stop()?;

    println!("{report}");
    ensure!(report.passed(), "the check failed");
    eprintln!(
        "\nFor a cluster that stays, run `up --dir data`; to load it, `bench sale --dir data`."
    );
    Ok(())
}

/// Runs the sale on a thread of its own, so that Ctrl-C still gets the cluster cleaned up.
fn sell(options: Options, interrupt: &Interrupt) -> anyhow::Result<Report> {
    let sale = std::thread::spawn(move || {
        let mut display = Display::new();
        epochwright_bench::run(Workload::Sale, &options, move |progress| {
            display.show(progress);
            ControlFlow::Continue(())
        })
    });
    while !sale.is_finished() {
        if interrupt.comes_within(Duration::from_millis(50)) {
            bail!("interrupted");
        }
    }
    sale.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

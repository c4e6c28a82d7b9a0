//! The benchmark's command line. The cluster itself is the other program, `tpcc`.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use clap::{Parser, Subcommand};
use epochwright::client::Client;
use tpcc::bench::{Load, Population, check, populate, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Populates a TPC-C cluster, sends it load, and checks it. Give all three the same sizes
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The folder of a running `tpcc up`
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// A gateway's URL, instead of --dir. It may be repeated
    #[arg(long = "gateway", global = true, value_name = "URL")]
    gateways: Vec<String>,
    #[command(flatten)]
    population: Population,
}

#[derive(Subcommand)]
enum Command {
    /// Fill an empty cluster with the initial database
    Populate,
    /// Send open-loop load. A table goes to stderr, and one line of JSON to stdout
    Run(Load),
    /// Check the consistency conditions, while nothing else is running
    Check,
}

fn main() -> anyhow::Result<()> {
    let Arguments { command, dir, mut gateways, population } = Arguments::parse();
    if let Some(dir) = dir {
        gateways.extend(epochwright_local::Manifest::running(&dir)?.gateways);
    }
    ensure!(!gateways.is_empty(), "name the cluster with --dir or --gateway");
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    match command {
        Command::Populate => {
            runtime.block_on(async { populate(&Client::new(gateways)?, population).await })?
        }
        Command::Run(load) => {
            let report = run(&gateways, population, &load)?;
            eprintln!("{report}");
            println!("{}", serde_json::to_string(&report)?);
            if let Some(failure) = report.first_failure {
                bail!("{} calls failed, the first with: {failure}", report.total.failed);
            }
        }
        Command::Check => {
            let audit =
                runtime.block_on(async { check(&Client::new(gateways)?, population).await })?;
            audit.violations.iter().take(20).for_each(|violation| eprintln!("{violation}"));
            ensure!(audit.violations.is_empty(), "{} violations", audit.violations.len());
            println!(
                "consistent, with {} new orders and {} payments",
                audit.orders, audit.payments
            );
        }
    }
    Ok(())
}

//! A crowd that watches the sections of a stadium, or reads one large map, beside a sale.
//!
//!     cargo bench -p larkspur --bench crowd -- watch --pin
//!     cargo bench -p larkspur --bench crowd -- read
//!
//! This program is also the cluster's: Larkspur, with two more entity types. All watchers and readers use the
//! first gateway. Each line of the output is one phase, and the phases take turns.

mod readers;
mod usage;
mod watchers;

use std::ops::ControlFlow;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use epochwright::client::Client;
use epochwright::{Result, all, application, entity, functions, value};
use epochwright_infra::Cluster;
use humantime::parse_duration;
use larkspur::{Promoter, Report, Seat, Ticket, Wallet};
use larkspur_bench::{Options, Phase, Workload, count};
use tokio::sync::watch;

use self::usage::Usage;

/// A section of 704 seats, with four of them in each character.
#[entity]
pub struct Block {
    changes: u64,
}

#[value]
pub struct BlockMap {
    changes: u64,
    seats: String,
}

#[functions]
impl Block {
    pub fn change(&mut self) {
        self.changes += 1;
    }

    #[read_only]
    pub fn map(&self) -> BlockMap {
        BlockMap { changes: self.changes, seats: format!("{:016x}", self.changes).repeat(11) }
    }
}

#[entity]
pub struct Stadium;

#[functions]
impl Stadium {
    /// Reads that many entities.
    #[read_only]
    pub fn changes(&self, blocks: u32) -> Result<u64> {
        let each = (0..blocks).map(|at| Ok(self.entity::<Block>(&at.to_string()).map()?.changes));
        Ok(all(each)?.into_iter().sum())
    }
}

#[derive(clap::Subcommand)]
enum Benchmarks {
    /// Watch sections that keep changing
    Watch(watchers::Args),
    /// Read one map of all sections
    Read(readers::Args),
}

#[derive(clap::Args)]
struct Setup {
    #[arg(long, default_value_t = 6)]
    workers: u16,
    #[arg(long, default_value_t = 2000)]
    sections: u32,
    /// Purchases a second beside the crowd
    #[arg(long, default_value = "50k", value_parser = count::<u64>)]
    sale: u64,
    /// The gateway that takes them. With 0 they share the crowd's
    #[arg(long, default_value_t = 1)]
    sale_gateway: usize,
    /// Of each phase
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Give cores 0-7 to the crowd's gateway, 8-15 to the crowd and 16-31 to the other nodes and the sale
    #[arg(long)]
    pin: bool,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

struct Stage<'a> {
    setup: &'a Setup,
    cluster: Cluster,
    /// For the changes. It uses the second gateway.
    client: Client,
}

impl Setup {
    fn run(&self, play: impl AsyncFnOnce(&Stage) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let (dir, workers) = (tempfile::tempdir()?, self.workers.to_string());
        self.pin("16-31", std::process::id())?;
        let options = ["--workers", &workers, "--gateways", "2"];
        let cluster = Cluster::start(&*std::env::current_exe()?, dir.path(), &options)?;
        self.pin("0-7", cluster.pid("gateway-0")?)?;
        self.pin("8-15", std::process::id())?;
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        runtime.block_on(async {
            let client = Client::new(&cluster.manifest().gateways[1..])?;
            play(&Stage { setup: self, cluster, client }).await
        })
    }

    fn pin(&self, cores: &str, process: u32) -> anyhow::Result<()> {
        let mut taskset = Command::new("taskset");
        taskset.args(["-apc", cores, &process.to_string()]);
        ensure!(!self.pin || taskset.output()?.status.success(), "cannot use the cores {cores}");
        Ok(())
    }
}

impl Stage<'_> {
    fn crowds_gateway(&self) -> &str {
        &self.cluster.manifest().gateways[0]
    }

    /// Runs the sale for one phase, and `crowd` meanwhile. That returns its own part of the phase's line.
    async fn phase(&self, name: &str, crowd: impl Future<Output = String>) -> anyhow::Result<()> {
        let Setup { sale, sale_gateway, duration, pin, .. } = *self.setup;
        let mut options =
            Options::new(vec![self.cluster.manifest().gateways[sale_gateway].clone()]);
        (options.rate, options.duration, options.closing_reads) = (sale, duration, 1000);
        let (begin, mut has_begun) = watch::channel(false);
        let selling = std::thread::spawn(move || {
            if pin {
                // The threads that it starts inherit its cores.
                let thread = std::fs::read_link("/proc/thread-self")?;
                let id = thread.file_name().unwrap_or_default();
                Command::new("taskset").args(["-pc", "16-31"]).arg(id).output()?;
            }
            let follow = |phase| {
                begin.send_modify(|it| *it |= phase == Phase::Load);
                ControlFlow::Continue(())
            };
            (sale > 0)
                .then(|| larkspur_bench::run(Workload::Sale, &options, |it| follow(it.phase)))
                .transpose()
        });
        let _ = has_begun.wait_for(|it| *it).await;
        let before = Usage::of(&self.cluster)?;
        let crowd = crowd.await;
        let usage = Usage::of(&self.cluster)?.since(&before);
        let report = tokio::task::spawn_blocking(|| selling.join()).await?.expect("no panic")?;
        ensure!(report.as_ref().is_none_or(|it| it.passed()), "the sale failed its check");
        let sale = report.map(|it| {
            format!("sale p50 {:.1} p99 {:.1} ms", it.committed.p50_ms, it.committed.p99_ms)
        });
        println!("{name:>16} | {} | {usage} | {crowd}", sale.unwrap_or_default());
        Ok(())
    }
}

/// The value that this share of them stay below.
fn quantile(sorted: &[f32], share: f64) -> f32 {
    sorted.get((sorted.len() as f64 * share) as usize).copied().unwrap_or_default()
}

impl epochwright::Subcommands for Benchmarks {
    fn run(self) -> anyhow::Result<()> {
        match &self {
            Self::Watch(args) => args.setup.run(async |stage| args.play(stage).await),
            Self::Read(args) => args.setup.run(async |stage| args.play(stage).await),
        }
    }
}

fn main() -> std::process::ExitCode {
    let application = application!(Wallet, Promoter, Ticket, Seat, Report, Block, Stadium);
    epochwright::main!(application = application, subcommands = Benchmarks)
}

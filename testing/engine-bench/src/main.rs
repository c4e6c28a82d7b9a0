//! The engine alone: the examples' workloads on a cluster of engines in one thread.
//!
//!     cargo run --release -p engine-bench -- time sale,floor --workers 96
//!     cargo run --release -p engine-bench -- count sale,tpcc-standard-10
//!     cargo run --release -p engine-bench -- path all-buy --workers 250 --shards 250 --calls 50000

mod allocators;
mod cluster;
mod counting;
mod larkspur;
mod path;
mod shop;
mod timing;
mod tpcc;

use std::num::NonZero;

use anyhow::ensure;
use clap::{Parser, ValueEnum};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Mode {
    /// Print steps, runs, CPU time and the critical path.
    Time,
    /// Print the instructions of a call, which are the same on a busy machine. It needs Valgrind.
    Count,
    /// Print each step's mean and slowest worker, without the machine's disturbances.
    Path,
    /// What `count` runs under Valgrind.
    #[value(hide = true)]
    Counted,
}

#[derive(Parser)]
struct Options {
    mode: Mode,
    /// All of them, if none is named.
    #[arg(value_delimiter = ',')]
    workloads: Vec<String>,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=1024))]
    workers: u16,
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..=65536))]
    partitions: u32,
    /// Shards of the input log. Each has one reader.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: u16,
    /// Take every epoch's opening, as a cluster does whose calls do not enter on their roots' machines.
    #[arg(long)]
    always_open: bool,
    /// Calls in an epoch [default: 2,500, but fewer for the shop, allocators and TPC-C].
    #[arg(long)]
    calls: Option<NonZero<u64>>,
    /// [default: 200 to time, and otherwise 10]
    #[arg(long)]
    epochs: Option<NonZero<u64>>,
}

impl Options {
    fn epochs(&self) -> u64 {
        self.epochs.map_or(if self.mode == Mode::Time { 200 } else { 10 }, NonZero::get)
    }
}

fn all_workloads(options: &Options) -> Vec<cluster::Workload> {
    let mut workloads = larkspur::workloads(options);
    workloads.extend(allocators::workloads(options));
    workloads.extend(shop::workloads(options));
    workloads.extend(tpcc::workloads(options));
    workloads
}

fn main() -> anyhow::Result<()> {
    let options = &Options::parse();
    let mut workloads = all_workloads(options);
    let names = Vec::from_iter(workloads.iter().map(|workload| workload.name));
    for name in &options.workloads {
        ensure!(names.contains(&&**name), "`{name}` is none of {}", names.join(", "));
    }
    workloads
        .retain(|it| options.workloads.is_empty() || options.workloads.contains(&it.name.into()));
    match options.mode {
        Mode::Time => timing::print(workloads, options),
        Mode::Count => counting::print(&workloads, options)?,
        Mode::Path => {
            for chosen in workloads {
                let again = || all_workloads(options).into_iter().find(|it| it.name == chosen.name);
                path::print(|| again().expect("it is one of them"), options);
            }
        }
        Mode::Counted => counting::run(workloads.remove(0), options),
    }
    Ok(())
}

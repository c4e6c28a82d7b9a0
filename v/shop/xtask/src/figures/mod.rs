//! The speed targets, each measured on fresh clusters and printed in a few lines.

mod overload;
mod rig;
mod timers;

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, anyhow, ensure};
use clap::{Args, ValueEnum};
use larkspur_bench::count;
use rig::{Fault, Rig, Run};

use crate::cargo_in;
use crate::chart::{Axis, Chart};

const TRANSFER: &str = "transfer --zipf 0.99 --tight-funds";
const BYSTANDERS: &str = "transfer --rate 20k";
const MIXED_NEIGHBOUR: &str = "mixed --rate 5k";
const VICTIM: &str = "worker-1";
const P99_LIMIT_MS: f64 = 100.0;
/// The factor by which a search raises or lowers the rate.
const RATE_STEP: f64 = 1.2;
const MAX_RUNGS: usize = 12;
/// How much longer a neighbouring load runs than the measured load.
const CALM_SECONDS: u32 = 10;

#[derive(Args)]
pub(crate) struct Figures {
    /// Each is PART, or PART@RATE,RATE to measure those rates and search for none: sale@250k
    #[arg(required = true, value_parser = Order::parse, long_help = Order::help())]
    parts: Vec<Order>,
    /// How often to measure each part
    #[arg(long, default_value = "1")]
    rounds: usize,
    /// The length of each timed run
    #[arg(long, default_value = "60")]
    seconds: u32,
    /// The rate to search from, in place of each part's target
    #[arg(long, value_parser = count::<u64>)]
    from: Option<u64>,
    /// Run all the rates of a part on one cluster, which saves time but lets its state grow
    #[arg(long)]
    one_cluster: bool,
    /// Draw p99 against load, from all the runs of these parts in --results
    #[arg(long, value_name = "SVG")]
    chart: Option<PathBuf>,
    /// For overload: a workload of `bench` with its options. It may be repeated
    #[arg(long = "workload", default_values = overload::WORKLOADS, allow_hyphen_values = true)]
    workloads: Vec<String>,
    /// The options of `up`
    #[arg(long, default_value = "--replicated --workers 8", allow_hyphen_values = true)]
    up: String,
    /// Make each step take this much longer on average. 5ms is like separate machines
    #[arg(long, value_name = "TIME")]
    step_delay: Option<String>,
    /// Where the JSON of every run is appended, for `cargo xtask chart`
    #[arg(long, default_value = "target/figures")]
    results: PathBuf,
}

#[derive(Clone)]
struct Order {
    part: Part,
    name: String,
    rates: Vec<u64>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Part {
    /// The sale at 250,000 calls a second
    Sale,
    /// The same, with a worker that is killed half way through, and that `up` starts again
    SaleWithKill,
    /// The same, with a worker that is frozen for ten seconds
    SaleWithFreeze,
    /// The same for the first worker, which appends the cuts
    SaleWithFirstFrozen,
    /// The sale at 100,000, alone and then beside mixed at 5,000
    SaleBesideMixed,
    /// The sale at 100,000 with 500,000 reads of seats, and then a hundredth of both
    Reads,
    /// From idle to 250,000 at once: transfers on a new cluster, and the sale with 9M fans
    Opening,
    /// Every function on a few hundred entities, at 20,000
    Mixed,
    /// The highest rate with a p99 of 100 ms and no refusal, as are the next six
    AllBuy,
    ManyPromoters,
    Transfer,
    Floor,
    BestAvailable,
    SingleHttp1,
    SingleHttp2,
    /// Goodput and latency of each --workload, at twice and ten times its capacity, or at most @RATE
    Overload,
    /// Transfers alone, beside a floor overloaded at @RATE, and beside very long transactions
    Bystanders,
    /// The lateness of 100,000 timers a second, and of a million that fall due beside a sale
    Timers,
    /// 100 calls a second, and none
    Light,
}

impl Order {
    fn parse(text: &str) -> anyhow::Result<Self> {
        let (name, rates) = text.split_once('@').unwrap_or((text, ""));
        let part = Part::from_str(name, false).map_err(|_| anyhow!("--help lists the parts"))?;
        let rates = rates.split_terminator(',').map(count).collect::<Result<_, _>>()?;
        Ok(Self { part, name: name.into(), rates })
    }

    fn help() -> String {
        let parts = Part::value_variants().iter().filter_map(ValueEnum::to_possible_value);
        let lines = parts.map(|part| {
            format!("\n{:<19}{}", part.get_name(), part.get_help().cloned().unwrap_or_default())
        });
        format!("PART, or PART@RATE,RATE to measure just those rates\n{}", String::from_iter(lines))
    }
}

impl Figures {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        fs::create_dir_all(&self.results)?;
        cargo_in(
            &std::env::current_dir()?,
            "build --quiet --release --locked --target-dir target",
        )?;
        // Runs with a delay have files of their own, so that no chart mixes the two kinds.
        let (up, suffix) = match &self.step_delay {
            Some(delay) => (format!("{} --step-delay {delay}", self.up), format!("-{delay}")),
            None => (self.up.clone(), String::new()),
        };
        let results = |name: &str| self.results.join(format!("{name}{suffix}.jsonl"));
        for order in (0..self.rounds).flat_map(|_| &self.parts) {
            self.measure(order, &|name| Rig::start(&up, &results(name)))?;
        }
        let Some(output) = self.chart.clone() else { return Ok(()) };
        let files = self.parts.iter().map(|order| results(&order.name));
        Chart::new(Axis::Load, "", files.collect(), output).draw()
    }

    /// `start` makes a fresh cluster, whose runs are kept under the name that it is given.
    fn measure(
        &self,
        order: &Order,
        start: &dyn Fn(&str) -> anyhow::Result<Rig>,
    ) -> anyhow::Result<()> {
        let fresh = || start(&order.name);
        let given = order.rates.first().copied();
        let (workload, target) = match order.part {
            Part::Sale => ("sale", 250_000),
            Part::SaleWithKill => return self.sale_with(Fault::Kill(VICTIM), &fresh()?, order),
            Part::SaleWithFreeze => return self.sale_with(Fault::Freeze(VICTIM), &fresh()?, order),
            Part::SaleWithFirstFrozen => {
                return self.sale_with(Fault::Freeze("worker-0"), &fresh()?, order);
            }
            Part::SaleBesideMixed => {
                let rate = given.unwrap_or(100_000);
                return self.sale_beside_mixed(|| start("sale-alone"), fresh, rate);
            }
            Part::Reads => return self.reads(fresh, given.unwrap_or(500_000)),
            Part::Opening => return self.opening(fresh, given.unwrap_or(250_000)),
            Part::Mixed => ("mixed", 20_000),
            Part::AllBuy => ("all-buy", 400_000),
            Part::ManyPromoters => ("all-buy --promoters 1000", 400_000),
            Part::Transfer => (TRANSFER, 250_000),
            Part::Floor => ("floor", 100_000),
            Part::BestAvailable => ("best-available", 30_000),
            Part::SingleHttp1 => ("all-buy --transport http1", 100_000),
            Part::SingleHttp2 => ("all-buy --transport http2", 100_000),
            Part::Overload => {
                let most = given.unwrap_or(2_000_000);
                let measure = |it: &String| overload::measure(&fresh, it, most, self.seconds);
                return self.workloads.iter().try_for_each(measure);
            }
            Part::Bystanders => return self.bystanders(&fresh()?, given.unwrap_or(2_000_000)),
            Part::Timers => return timers::measure(&fresh()?, given.unwrap_or(100_000)),
            Part::Light => return self.light(&fresh()?),
        };
        let shared = self.one_cluster.then(fresh).transpose()?;
        let at = |rate: u64| {
            let bench = |rig: &Rig| rig.bench(&format!("{workload} --rate {rate}"), self.seconds);
            let run = shared.as_ref().map_or_else(|| bench(&fresh()?), bench)?;
            println!("{} {run}", order.name);
            anyhow::Ok(run)
        };
        match (order.part, given) {
            (_, Some(_)) => order.rates.iter().try_for_each(|&rate| at(rate).map(drop)),
            (Part::Sale | Part::Mixed, None) => at(target).map(drop),
            (_, None) => self.search(target, at),
        }
    }

    /// Raises the rate while runs pass, or lowers it until one does.
    fn search(&self, target: u64, at: impl Fn(u64) -> anyhow::Result<Run>) -> anyhow::Result<()> {
        let holds = |rate| at(rate).map(|run| run.p99_ms() <= P99_LIMIT_MS && run.retried() == 0);
        let mut rate = self.from.unwrap_or(target);
        let climbing = holds(rate)?;
        for _ in 0..MAX_RUNGS {
            let next =
                (rate as f64 * if climbing { RATE_STEP } else { 1.0 / RATE_STEP }).round() as u64;
            if holds(next)? != climbing {
                println!("highest rate: {}", rate.min(next));
                return Ok(());
            }
            rate = next;
        }
        println!("gave up at {rate}; start from another rate with --from");
        Ok(())
    }

    fn sale_with(&self, fault: Fault, rig: &Rig, order: &Order) -> anyhow::Result<()> {
        let rate = order.rates.first().unwrap_or(&250_000);
        let run = rig.bench_with(&format!("sale --rate {rate}"), self.seconds, Some(fault))?;
        let slow = run.each_second("p99_ms").enumerate().filter(|(_, p99)| *p99 > P99_LIMIT_MS);
        let slow = String::from_iter(slow.map(|(second, p99)| format!(" {second}: {p99:.0} ms;")));
        println!("{} {run}", order.name);
        println!("longest gap {:.0} ms; seconds with a slow p99:{slow}", run.longest_gap_ms());
        Ok(())
    }

    fn reads(&self, fresh: impl Fn() -> anyhow::Result<Rig>, reads: u64) -> anyhow::Result<()> {
        for (calls, reads) in [(100_000, reads), (1000, 5000)] {
            let load = format!("sale --rate {calls} --read-rate {reads}");
            let run = fresh()?.bench(&load, self.seconds)?;
            println!("calls at {run}\nreads at {reads}/s: {}", run.reads());
        }
        Ok(())
    }

    fn opening(&self, fresh: impl Fn() -> anyhow::Result<Rig>, rate: u64) -> anyhow::Result<()> {
        // The sale's time allows for funding the fans, and for half a minute of idling.
        for (workload, seconds_to_start) in [(TRANSFER, 1), ("sale --all-fans", 60)] {
            let rig = fresh()?;
            let start = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + seconds_to_start;
            let load = format!("{workload} --rate {rate} --start-at {start}");
            let run = rig.bench(&load, self.seconds)?;
            let p99s = run.each_second("p99_ms").map(|p99| format!(" {p99:.0}"));
            println!("{workload}: {run}\neach second's p99 in ms:{}", String::from_iter(p99s));
        }
        Ok(())
    }

    /// Each sale has a fresh cluster. All three loads are checked.
    fn sale_beside_mixed(
        &self,
        first: impl Fn() -> anyhow::Result<Rig>,
        second: impl Fn() -> anyhow::Result<Rig>,
        rate: u64,
    ) -> anyhow::Result<()> {
        let now = || SystemTime::UNIX_EPOCH.elapsed().map(|time| time.as_secs_f64());
        let (sale, rig, began) = (format!("sale --rate {rate}"), first()?, now()?);
        let alone = rig.bench(&sale, self.seconds)?;
        drop(rig);
        println!("sale-alone {alone}");

        // The two loads start together, at a time by which the sale should be set up.
        let rig = second()?;
        let start = (now()? + (alone.started_at() - began) * 1.5 + 3.0).ceil();
        let neighbour =
            rig.disturb(&format!("{MIXED_NEIGHBOUR} --start-at {start}"), self.seconds)?;
        let beside = rig.bench(&format!("{sale} --start-at {start}"), self.seconds)?;
        ensure!(
            beside.started_at() < start + 1.0,
            "the sale's set-up outlasted its neighbour's start"
        );
        neighbour.finish().context(MIXED_NEIGHBOUR)?;
        println!("sale-beside-mixed {beside}");
        println!("p99 x{:.2} beside {MIXED_NEIGHBOUR}", beside.p99_ms() / alone.p99_ms());
        Ok(())
    }

    fn bystanders(&self, rig: &Rig, rate: u64) -> anyhow::Result<()> {
        let alone = rig.bench(BYSTANDERS, self.seconds)?;
        println!("alone: {alone}");
        let overload = format!("floor --fans 10k --defer-refused --rate {rate}");
        for neighbour in ["reports --rate 5", &overload] {
            let _neighbour = rig.disturb(neighbour, self.seconds + CALM_SECONDS)?;
            let run = rig.bench(BYSTANDERS, self.seconds)?;
            println!("beside {neighbour}, p99 x{:.2}: {run}", run.p99_ms() / alone.p99_ms());
        }
        Ok(())
    }

    fn light(&self, rig: &Rig) -> anyhow::Result<()> {
        println!("{}", rig.bench("all-buy --rate 100", self.seconds)?);
        println!("idle: {}", rig.idle()?);
        Ok(())
    }
}

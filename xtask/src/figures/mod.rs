//! The speed targets, each measured on fresh clusters and printed in a few lines.

mod rig;

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::{Args, ValueEnum};
use rig::{Rig, Run};

use crate::cargo_in;

const TRANSFER: &str = "transfer --zipf 0.99 --tight-funds";
const BYSTANDERS: &str = "transfer --rate 20k";
const P99_LIMIT_MS: f64 = 100.0;
/// What a search raises or lowers the rate by.
const RUNG: f64 = 1.2;
const MOST_RUNGS: usize = 12;
/// How long the load is low after an overload.
const CALM_SECONDS: u32 = 10;

#[derive(Args)]
pub(crate) struct Figures {
    #[arg(required = true)]
    parts: Vec<Part>,
    /// How often to measure each part
    #[arg(long, default_value = "1")]
    rounds: usize,
    /// The length of each timed run
    #[arg(long, default_value = "60")]
    seconds: u32,
    /// The rate to use, or to search from, in place of each part's target
    #[arg(long)]
    rate: Option<u64>,
    /// Measure that one rate, and do not search for the highest
    #[arg(long)]
    no_search: bool,
    /// The options of `up`
    #[arg(long, default_value = "--replicated --workers 8", allow_hyphen_values = true)]
    up: String,
    /// Where the JSON of every run is appended, for `cargo xtask chart`
    #[arg(long, default_value = "target/figures")]
    results: PathBuf,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Part {
    /// The sale at 250,000 calls a second
    Sale,
    /// The highest rate with a p99 of 100 ms and no refusal, as are the next six
    AllBuy,
    ManyPromoters,
    Transfer,
    Floor,
    BestAvailable,
    SingleHttp1,
    SingleHttp2,
    /// Latency against load: the sale at a fifth to seven fifths of the rate
    Curve,
    /// all-buy at twice its highest rate, which --rate gives, and then at half
    Overload,
    /// Transfers alone, beside a flooded floor, and beside very long transactions
    Bystanders,
    /// 100 calls a second, and none
    Light,
}

impl Figures {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        fs::create_dir_all(&self.results)?;
        cargo_in(&std::env::current_dir()?, "build --release --locked --target-dir target")?;
        for &part in (0..self.rounds).flat_map(|_| &self.parts) {
            let name = part.to_possible_value().context("every part has a name")?;
            println!("## {}", name.get_name());
            let results = self.results.join(format!("{}.jsonl", name.get_name()));
            self.measure(part, &|| Rig::start(&self.up, &results))?;
        }
        Ok(())
    }

    fn measure(&self, part: Part, fresh: &dyn Fn() -> anyhow::Result<Rig>) -> anyhow::Result<()> {
        let at = |workload: &str, rate: u64| {
            let run = fresh()?.bench(&format!("{workload} --rate {rate}"), self.seconds)?;
            println!("{run}");
            anyhow::Ok(run)
        };
        let highest = |workload, target| self.search(target, |rate| at(workload, rate));
        match part {
            Part::Sale => at("sale", self.rate.unwrap_or(250_000)).map(drop),
            Part::AllBuy => highest("all-buy", 400_000),
            Part::ManyPromoters => highest("all-buy --promoters 1000", 400_000),
            Part::Transfer => highest(TRANSFER, 250_000),
            Part::Floor => highest("floor", 100_000),
            Part::BestAvailable => highest("best-available", 30_000),
            Part::SingleHttp1 => highest("all-buy --transport http1", 100_000),
            Part::SingleHttp2 => highest("all-buy --transport http2", 100_000),
            Part::Curve => (1..=7).try_for_each(|fifths| {
                at("sale", self.rate.unwrap_or(250_000) * fifths / 5).map(drop)
            }),
            Part::Overload => self.overload(&fresh()?),
            Part::Bystanders => self.bystanders(&fresh()?),
            Part::Light => self.light(&fresh()?),
        }
    }

    /// Climbs from the first rate while runs hold, or descends until one does.
    fn search(&self, target: u64, at: impl Fn(u64) -> anyhow::Result<Run>) -> anyhow::Result<()> {
        let holds = |rate| at(rate).map(|run| run.p99_ms() <= P99_LIMIT_MS && run.retried() == 0);
        let mut rate = self.rate.unwrap_or(target);
        let climbing = holds(rate)?;
        if self.no_search {
            return Ok(());
        }
        for _ in 0..MOST_RUNGS {
            let next = (rate as f64 * if climbing { RUNG } else { 1.0 / RUNG }).round() as u64;
            if holds(next)? != climbing {
                println!("highest rate: {}", rate.min(next));
                return Ok(());
            }
            rate = next;
        }
        println!("gave up at {rate}; start from another --rate");
        Ok(())
    }

    fn overload(&self, rig: &Rig) -> anyhow::Result<()> {
        let (best, seconds) = (self.rate.unwrap_or(400_000), self.seconds);
        let waves = format!("{}:{seconds}s,{}:{CALM_SECONDS}s", 2 * best, best / 2);
        let run =
            rig.bench(&format!("all-buy --defer-refused --waves {waves}"), seconds + CALM_SECONDS)?;
        let commits: f64 = run.each_second("commits_received").take(seconds as usize).sum();
        let rate = commits / f64::from(seconds);
        let troubled = run.each_second("refused").zip(run.each_second("p99_ms"));
        let troubled = troubled.map(|(refused, p99)| refused > 0.0 || p99 > P99_LIMIT_MS);
        let troubled: Vec<_> = troubled.skip(seconds as usize).collect();
        println!("{run}");
        println!(
            "committed {rate:.0} a second, {:.0}% of {best}; first normal second after the drop: {}",
            100.0 * rate / best as f64,
            troubled.iter().position(|troubled| !troubled).map_or("none".into(), |s| s.to_string())
        );
        Ok(())
    }

    fn bystanders(&self, rig: &Rig) -> anyhow::Result<()> {
        let alone = rig.bench(BYSTANDERS, self.seconds)?;
        println!("alone: {alone}");
        let flood =
            format!("floor --fans 10k --defer-refused --rate {}", self.rate.unwrap_or(2_000_000));
        for neighbour in ["reports --rate 5", &flood] {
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

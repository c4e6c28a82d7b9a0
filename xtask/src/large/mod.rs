//! Measures what large state costs: in rate, in a failover, and in latency from snapshots.
//!
//! Each part starts its own clusters from nothing, prints a table, and appends the JSON of every
//! run to a file. A run whose replies fail their check fails the part.

mod beyond_memory;
mod failover;
mod run;
mod samples;
mod sizes;
mod whole_sale;

use std::path::PathBuf;

use clap::{Args, ValueEnum};
use run::Run;
use samples::{LIVE_BYTES, MEMORY_BYTES, OLD_IDS, REPLY_BYTES};

use crate::cargo;

const PROFILE_BYTES: u64 = 30_000;

#[derive(Args)]
pub(crate) struct Large {
    part: Part,
    #[arg(long, default_value_t = 8)]
    workers: u16,
    /// [default: 32, and 1024 for `whole-sale`]
    #[arg(long)]
    partitions: Option<u64>,
    /// Megabytes of 30 KB profiles in each partition. Ceph needs about four times the total on disk
    #[arg(long, default_value_t = 300)]
    partition_mb: u64,
    /// For `beyond-memory`: each worker's memory limit [default: a tenth of its profiles, and at least 256]
    #[arg(long, value_name = "MIB")]
    memory_limit: Option<u64>,
    /// Calls a second [default: 250000, and 175000 for `latency`]
    #[arg(long)]
    rate: Option<u64>,
    /// The length of each load [default: 15 for `cost`, 30 for `beyond-memory`, 60 for `latency` and `memory`, 1200 for `whole-sale`]
    #[arg(long)]
    seconds: Option<u64>,
    /// How many workers `failover` kills, or how many turns each contender has in the other parts
    #[arg(long, default_value_t = 1)]
    rounds: u64,
    /// Use a lone log and a folder, instead of replicas and Ceph
    #[arg(long)]
    unreplicated: bool,
    /// A Larkspur binary to measure, instead of a build of this checkout
    #[arg(long)]
    program: Option<PathBuf>,
    /// Where the JSON of every run is appended, for `cargo xtask chart`
    #[arg(long, default_value = "target/large")]
    results: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    /// `sale` with profiles ten times the workers' memory: alone, beside `profiles`, and with a kill
    BeyondMemory,
    /// `all-buy` with and without profiles: CPU time and bytes stored for each purchase
    Cost,
    /// `sale`, while workers are killed at random moments and come back
    Failover,
    /// `sale` without profiles: as usual, without compaction, and without checkpoints
    Latency,
    /// A worker's resident memory against its live state, in a `sale` with and without profiles
    Memory,
    /// Twenty minutes of `sale` in waves, with two kills, and charts. It needs about 40 GB of disk
    WholeSale,
}

impl Large {
    pub(crate) fn run(mut self) -> anyhow::Result<()> {
        if self.program.is_none() {
            cargo("build --release --locked --package larkspur --target-dir target")?;
            self.program = Some("target/release/larkspur".into());
        }
        std::fs::create_dir_all(&self.results)?;
        let table = match self.part {
            Part::BeyondMemory => beyond_memory::measure(&self)?,
            Part::Cost => self.cost()?,
            Part::Failover => failover::measure(&self)?,
            Part::Latency => self.latency()?,
            Part::Memory => self.memory()?,
            Part::WholeSale => whole_sale::measure(&self)?,
        };
        println!("\n{}", table.join("\n"));
        Ok(())
    }

    fn partitions(&self) -> u64 {
        self.partitions.unwrap_or(if matches!(self.part, Part::WholeSale) { 1024 } else { 32 })
    }

    /// The options of `bench` that fill the partitions, given profiles of the usual size.
    fn wallets(&self, profile_bytes: u64) -> String {
        let fans = (self.partitions() * self.partition_mb * 1_000_000 / PROFILE_BYTES).max(1000);
        format!("--fans {fans} --all-fans --profile-bytes {profile_bytes}")
    }

    fn load(&self, usual_rate: u64, usual_seconds: u64) -> String {
        let rate = self.rate.unwrap_or(usual_rate);
        format!("--rate {rate} --duration {}s", self.seconds.unwrap_or(usual_seconds))
    }

    fn cost(&self) -> anyhow::Result<Vec<String>> {
        let mut table = heading(
            "profiles | set-up, s | purchases a second | p99, ms | refused | workers' CPU time \
             each, µs | snapshot bytes each | compacted bytes each | workers' memory, MB",
        );
        for bytes in (0..self.rounds).flat_map(|_| [0, PROFILE_BYTES]) {
            let bench = format!("all-buy {} {}", self.wallets(bytes), self.load(250_000, 15));
            let done = Run::start(self, &bench, &[])?.finish(&format!("profiles of {bytes}"))?;
            let each = |figure| done.growth(figure) / done.growth(samples::COMMITTED);
            table.push(format!(
                "| {bytes} | {:.0} | {} | {} | {} | {:.1} | {:.0} | {:.0} | {:.0} |",
                done.set_up.as_secs_f64(),
                done.report["committed"]["per_second"],
                done.report["committed"]["p99_ms"],
                done.report["refused"],
                each(samples::CPU_SECONDS) * 1e6,
                each(samples::SNAPSHOT_BYTES),
                each(samples::COMPACTED_BYTES),
                done.samples.sum(MEMORY_BYTES, done.span[1]) / 1e6,
            ));
        }
        Ok(table)
    }

    fn memory(&self) -> anyhow::Result<Vec<String>> {
        let mut table = heading(
            "state | when | live, MB | recent replies, MB | old IDs, millions | resident, MB | \
             beyond the replies and 1.5 times live, MB",
        );
        let profiles = self.wallets(PROFILE_BYTES);
        for (name, fans) in [("9M fans", "--all-fans"), ("profiles", &profiles)] {
            let bench = format!("sale {fans} {}", self.load(250_000, 60));
            let done = Run::start(self, &bench, &[])?.finish(&format!("memory with {name}"))?;
            for (when, time) in ["just written", "end of the load"].into_iter().zip(done.span) {
                let mean = |gauge| done.samples.sum(gauge, time) / f64::from(self.workers) / 1e6;
                let [live, replies, old_ids, resident] =
                    [LIVE_BYTES, REPLY_BYTES, OLD_IDS, MEMORY_BYTES].map(mean);
                let rest = resident - replies - 1.5 * live;
                table.push(format!(
                    "| {name} | {when} | {live:.0} | {replies:.0} | {old_ids:.1} | {resident:.0} | {rest:.0} |"
                ));
            }
        }
        Ok(table)
    }

    fn latency(&self) -> anyhow::Result<Vec<String>> {
        const CONTENDERS: [(&str, &[(&str, &str)]); 3] = [
            ("as usual", &[]),
            ("no compaction", &[("EPOCHWRIGHT_COMPACTION_RATE", "0")]),
            ("no checkpoints", &[("EPOCHWRIGHT_CHECKPOINT_GAP", "1h")]),
        ];
        let mut table = heading(
            "snapshots | p50, ms | p99, ms | worst second's p99, ms | refused | checkpoints | \
             snapshots, MB | compacted, MB | write amplification",
        );
        for (name, settings) in (0..self.rounds).flat_map(|_| CONTENDERS) {
            let bench = format!("sale {}", self.load(175_000, 60));
            let done = Run::start(self, &bench, settings)?.finish(name)?;
            let committed = &done.report["committed"];
            let [saved, compacted] =
                [samples::SNAPSHOT_BYTES, samples::COMPACTED_BYTES].map(|it| done.growth(it));
            table.push(format!(
                "| {name} | {} | {} | {} | {} | {:.0} | {:.0} | {:.0} | {:.1} |",
                committed["p50_ms"],
                committed["p99_ms"],
                committed["worst_second_p99_ms"],
                done.report["refused"],
                done.growth(samples::SNAPSHOTS) / f64::from(self.workers),
                saved / 1e6,
                compacted / 1e6,
                // A merge writes no more than it reads, so this is an upper bound.
                1.0 + compacted / saved.max(1.0),
            ));
        }
        Ok(table)
    }
}

fn heading(columns: &str) -> Vec<String> {
    vec![format!("| {columns} |"), "|---".repeat(columns.split('|').count()) + "|"]
}

//! Measures restore time, write amplification and space as checkpoints accumulate.
//!
//! ```text
//! cargo run --release -p epochwright-snapshot --example restore -- /tmp/empty-folder sale
//! ```
//!
//! Compactions run to their end between checkpoints, and clean-up runs every fourth checkpoint. At
//! each sample the partitions are also written afresh, and the two copies are loaded in turn.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Changes, Malformed, PartitionId, Placement};
use epochwright_snapshot::{
    Error, Listed, ObjectStore, Part, Settings, Sink, Snapshots, StoreAddress, TokioSpawner,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// An empty store. It is emptied again at the end.
    store: StoreAddress,
    workload: Workload,
    #[arg(long, default_value_t = 1)]
    partitions: u32,
    #[arg(long, default_value_t = 5000)]
    checkpoints: u64,
    #[arg(long, default_value_t = 5)]
    samples: u64,
    /// 30 KB profiles in each partition, for the `profiles` workload.
    #[arg(long, default_value_t = 1000)]
    profiles: u64,
    #[arg(long)]
    no_compaction: bool,
    #[arg(long, default_value_t = Settings::default().fan_in)]
    fan_in: u64,
    #[arg(long, default_value_t = Settings::default().sweep_checkpoints)]
    sweep_checkpoints: usize,
}

/// What one partition of 1,024 sees in half a second at 250,000 calls a second.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Workload {
    /// 122 replies, and 70 purchases: one of 9,000 wallets, a new seat and a new ticket.
    Sale,
    /// 122 replies and nothing else.
    Replies,
    /// 70 changes to the balances of wallets with profiles, and two profiles rewritten.
    Profiles,
    /// Ten new profiles.
    NewProfiles,
}

impl Args {
    fn changes(&self, first: bool, random: &mut SmallRng) -> Changes {
        let wallets = if self.workload == Workload::Sale { 9000 } else { self.profiles };
        let mut changes = Changes::default();
        let mut write = |prefix: &str, count: u64, among: u64, bytes: usize| {
            let fill = first && among != u64::MAX;
            for n in 0..if fill { among } else { count } {
                let number = if fill { n } else { random.random_range(0..among) };
                let mut value = vec![0; bytes];
                random.fill(&mut value[..]);
                changes.put(format!("{prefix}{number:016x}").as_bytes(), &value);
            }
        };
        match self.workload {
            Workload::Sale => {
                write("r", 122, u64::MAX, 43);
                write("ew", 70, wallets, 10);
                write("es", 70, u64::MAX, 30);
                write("et", 70, u64::MAX, 20);
            }
            Workload::Replies => write("r", 122, u64::MAX, 43),
            Workload::Profiles => {
                write("ew", 70, wallets, 10);
                write("fw", 2, wallets, 30_000);
            }
            Workload::NewProfiles => write("fw", 10, u64::MAX, 30_000),
        }
        changes
    }
}

/// Costs about what a real partition does: a hash table, and a copy of each key and value.
struct Table(HashMap<Box<[u8]>, Box<[u8]>>);

impl Sink for Table {
    fn empty(_: PartitionId) -> Self {
        Self(HashMap::new())
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        self.0.insert(key.into(), value.into());
        Ok(())
    }
}

struct Counted {
    store: Arc<dyn ObjectStore>,
    gets: AtomicU64,
    written: AtomicU64,
}

#[async_trait]
impl ObjectStore for Counted {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.written.fetch_add(bytes.len() as u64, Relaxed);
        self.store.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.gets.fetch_add(1, Relaxed);
        self.store.get(name, part).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.store.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.store.delete(name).await
    }
}

struct Run {
    store: Arc<Counted>,
    snapshots: Snapshots,
    view: View,
    partitions: Vec<PartitionId>,
}

impl Run {
    async fn time_load(&self, checkpoint: &Checkpoint) -> Result<(Duration, u64)> {
        self.store.gets.store(0, Relaxed);
        let start = Instant::now();
        let _tables: Vec<Table> = self.snapshots.load(checkpoint, &self.partitions).await?;
        Ok((start.elapsed(), self.store.gets.load(Relaxed)))
    }

    /// Writes `aged` again as one checkpoint of a later view. Returns that, and its live bytes.
    async fn rewrite(&self, aged: &Checkpoint) -> Result<(Checkpoint, usize)> {
        let tables: Vec<Table> = self.snapshots.load(aged, &self.partitions).await?;
        let (mut all, mut live) = (Vec::new(), 0);
        for (id, table) in (0..).zip(tables) {
            let mut changes = Changes::default();
            for (key, value) in table.0 {
                changes.put(&key, &value);
                live += key.len() + value.len();
            }
            all.push((id, changes));
        }
        let view = View { number: 2, ..self.view.clone() };
        self.snapshots.resume(&view, 0, None).await?.stage(aged.epoch, all).await.store().await?;
        Ok((Checkpoint { epoch: aged.epoch, view }, live))
    }

    async fn delete_all(&self, prefix: &str) -> Result<()> {
        for object in self.store.list().await?.iter().filter(|o| o.name.starts_with(prefix)) {
            self.store.delete(&object.name).await?;
        }
        Ok(())
    }

    async fn sample(&self, aged: &Checkpoint, changed: usize, most_stored: u64) -> Result<()> {
        let written = self.store.written.load(Relaxed);
        let (fresh, live) = self.rewrite(aged).await?;
        self.store.written.store(written, Relaxed);
        let (mut aged_loads, mut fresh_loads) = (Vec::new(), Vec::new());
        for _ in 0..9 {
            aged_loads.push(self.time_load(aged).await?);
            fresh_loads.push(self.time_load(&fresh).await?);
        }
        self.delete_all("v000002").await?;
        let [(aged_time, aged_gets), (fresh_time, fresh_gets)] =
            [aged_loads, fresh_loads].map(|mut loads| *loads.select_nth_unstable(4).1);
        println!(
            "{:>10} {:>8.1} {aged_time:>9.1?} {fresh_time:>9.1?} {:>6.2} {aged_gets:>6} {fresh_gets:>6} \
             {:>7.2} {:>7.2}",
            aged.epoch,
            live as f64 / 1e6,
            aged_time.div_duration_f64(fresh_time),
            written as f64 / changed as f64,
            most_stored as f64 / live as f64,
        );
        Ok(())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let store = epochwright_snapshot::open(&args.store)?;
    ensure!(store.list().await?.is_empty(), "{} is not empty", args.store);
    let store = Arc::new(Counted { store, gets: 0.into(), written: 0.into() });
    let Args { fan_in, sweep_checkpoints, .. } = args;
    let settings = Settings { fan_in, sweep_checkpoints, ..Settings::default() };
    let run = Run {
        snapshots: Snapshots::new(store.clone(), Arc::new(TokioSpawner), settings),
        store,
        view: View { number: 1, members: vec![], placement: Placement::even(args.partitions, 1) },
        partitions: (0..args.partitions).collect(),
    };
    let at = |epoch| Checkpoint { epoch, view: run.view.clone() };
    // A little off the round numbers, so as to land at different points between two sweeps.
    let samples: Vec<_> =
        (1..=args.samples).map(|n| n * args.checkpoints / args.samples + n).collect();

    let writer = run.snapshots.resume(&run.view, 0, None).await?;
    let mut random = SmallRng::seed_from_u64(1);
    let (mut changed, mut most_stored) = (0, 0);
    let (mut staging, mut compacting) = (Duration::ZERO, Duration::ZERO);
    println!(
        "checkpoint  live MB   restore     fresh  ratio   GETs  fresh  writes  most stored/live"
    );
    for epoch in 1..=args.checkpoints + args.samples {
        let all: Vec<_> =
            (0..args.partitions).map(|id| (id, args.changes(epoch == 1, &mut random))).collect();
        changed += all.iter().map(|(_, changes)| changes.bytes()).sum::<usize>();
        let start = Instant::now();
        let staged = writer.stage(epoch, all).await;
        staging += start.elapsed();
        staged.store().await?;

        let sampled = samples.contains(&epoch);
        if sampled || (epoch % 4 == 0 && !args.no_compaction) {
            let cleaned = run.snapshots.clean(&at(epoch - 1)).await?;
            most_stored = most_stored.max(cleaned.bytes + cleaned.kept_bytes);
        }
        if sampled {
            run.sample(&at(epoch), changed, std::mem::take(&mut most_stored)).await?;
        }
        let start = Instant::now();
        while !args.no_compaction
            && let Some(mut compaction) = writer.compaction()
        {
            while compaction.step().await?.is_some() {}
        }
        compacting += start.elapsed();
    }
    let each = |total: Duration| total / (args.checkpoints + args.samples) as u32;
    println!("a checkpoint: {:.1?} encoding, {:.1?} compacting", each(staging), each(compacting));
    run.delete_all("v").await
}

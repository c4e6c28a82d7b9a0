//! Measures restore time, write amplification and space as checkpoints accumulate.
//!
//! ```text
//! cargo run --release -p epochwright-snapshot --example restore -- /tmp/empty-folder sale
//! ```
//!
//! Compactions run to their end between checkpoints, and clean-up runs every fourth checkpoint. At
//! each sample the partitions are also written afresh, and the two copies are loaded in turn.
//! `bare` is a load that builds nothing, `writes` is the bytes stored for each byte changed, and
//! `space` is the most that the store has held since the last sample, over the live bytes now.
//! That table goes to stderr, and lines for `cargo xtask chart checkpoints` to stdout.
#![allow(clippy::disallowed_methods)]

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Changes, Malformed, Partition, PartitionId, Placement, Secret};
use epochwright_snapshot::{
    Error, Listed, ObjectStore, Part, Sink, Snapshots, StoreAddress, TokioSpawner, Tuning,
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
    /// Load only the share that one of this many workers would take over.
    #[arg(long, default_value_t = 1)]
    survivors: u32,
    #[arg(long, default_value_t = 5000)]
    checkpoints: u64,
    #[arg(long, default_value_t = 5)]
    samples: u64,
    /// 30 KB profiles in each partition, for the `profiles` workload.
    #[arg(long, default_value_t = 1000)]
    profiles: u64,
    #[arg(long)]
    no_compaction: bool,
    #[arg(long, default_value_t = Tuning::default().fan_in)]
    fan_in: u64,
    #[arg(long, default_value_t = Tuning::default().minor_checkpoints)]
    minor_checkpoints: usize,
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
                let field = if prefix.starts_with(['f', 'h']) { "\0\0\0\0" } else { "" };
                changes.put(format!("{prefix}{number:016x}{field}").as_bytes(), &value);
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
                write("hw", 2, wallets, 12);
            }
            Workload::NewProfiles => write("fw", 10, u64::MAX, 30_000),
        }
        changes
    }
}

/// Keeps nothing, to show what the store and the merge cost by themselves.
struct Discard;

impl Sink for Discard {
    fn empty(_: PartitionId, _: Secret) -> Self {
        Self
    }

    fn restore(&mut self, _: &[u8], _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }
}

/// Turns a partition back into one big change.
struct Rewrite(PartitionId, Changes);

impl Sink for Rewrite {
    const TAKES_REPLIES: bool = true;

    fn empty(id: PartitionId, _: Secret) -> Self {
        Self(id, Changes::default())
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        self.1.put(key, value);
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
    loaded: Vec<PartitionId>,
}

impl Run {
    /// The time and requests of the fastest of nine loads, which other programs disturb least.
    async fn time<S: Sink>(&self, checkpoints: [&Checkpoint; 2]) -> Result<[(Duration, u64); 2]> {
        let mut results = [Vec::new(), Vec::new()];
        for turn in 0..18 {
            self.store.gets.store(0, Relaxed);
            let start = Instant::now();
            let _sinks: Vec<S> = self.snapshots.load(checkpoints[turn % 2], &self.loaded).await?;
            results[turn % 2].push((start.elapsed(), self.store.gets.load(Relaxed)));
        }
        Ok(results.map(|loads| loads.into_iter().min().unwrap_or_default()))
    }

    /// Writes `aged` again as one checkpoint of a later view. Returns that, and its live bytes.
    async fn rewrite(&self, aged: &Checkpoint) -> Result<(Checkpoint, usize)> {
        let partitions: Vec<_> = self.view.placement.owned_by(0).collect();
        let all: Vec<Rewrite> = self.snapshots.load(aged, &partitions).await?;
        let live = all.iter().map(|partition| partition.1.bytes()).sum();
        let all = all.into_iter().map(|Rewrite(id, changes)| (id, changes)).collect();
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

    async fn sample(&self, aged: &Checkpoint, changed: usize, max_stored: u64) -> Result<()> {
        let written = self.store.written.load(Relaxed);
        let (fresh, live) = self.rewrite(aged).await?;
        self.store.written.store(written, Relaxed);
        let [(time, gets), (fresh_time, fresh_gets)] =
            self.time::<Partition>([aged, &fresh]).await?;
        let [(bare, _), (fresh_bare, _)] = self.time::<Discard>([aged, &fresh]).await?;
        self.delete_all("v000002").await?;
        println!(
            r#"{{"checkpoints":{},"restore_ms":{:.1}}}"#,
            aged.epoch,
            time.as_secs_f64() * 1e3
        );
        eprintln!(
            "{:>10} {:>8.1} {time:>9.1?} {fresh_time:>9.1?} {:>6.2} {bare:>9.1?} {fresh_bare:>9.1?} \
             {gets:>6} {fresh_gets:>6} {:>7.2} {:>6.2}",
            aged.epoch,
            live as f64 / 1e6,
            time.div_duration_f64(fresh_time),
            written as f64 / changed as f64,
            max_stored as f64 / live as f64,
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
    let Args { fan_in, minor_checkpoints, .. } = args;
    let tuning = Tuning { fan_in, minor_checkpoints, ..Tuning::default() };
    let run = Run {
        snapshots: Snapshots::new(store.clone(), Arc::new(TokioSpawner), tuning),
        store,
        view: View {
            standbys: Vec::new(),
            follows_outage: false,
            teams: Vec::new(),
            second_standbys: Vec::new(),
            first_owners: Vec::new(),
            number: 1,
            members: vec![],
            placement: Placement::even(args.partitions, 1),
            secret: Secret::PUBLIC,
        },
        loaded: (0..args.partitions.div_ceil(args.survivors)).collect(),
    };
    let at = |epoch| Checkpoint { epoch, view: run.view.clone() };
    // The samples avoid round numbers, so that they fall at different points between two minor
    // compactions.
    let samples: Vec<_> =
        (1..=args.samples).map(|n| n * args.checkpoints / args.samples + n).collect();

    let writer = run.snapshots.resume(&run.view, 0, None).await?;
    let mut random = SmallRng::seed_from_u64(1);
    let (mut changed, mut max_stored) = (0, 0);
    let (mut staging, mut compacting) = (Duration::ZERO, Duration::ZERO);
    eprintln!(
        "checkpoint  live MB   restore     fresh  ratio      bare     fresh   GETs  fresh  writes  space"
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
            max_stored = max_stored.max(cleaned.bytes + cleaned.kept_bytes);
        }
        if sampled {
            run.sample(&at(epoch), changed, std::mem::take(&mut max_stored)).await?;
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
    eprintln!("a checkpoint: {:.1?} encoding, {:.1?} compacting", each(staging), each(compacting));
    run.delete_all("v").await
}

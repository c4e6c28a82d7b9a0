//! One engine's resident memory against its live state, and its longest pauses.
//!
//!     cargo bench --bench memory -- [MILLIONS_OF_FANS] [MILLIONS_OF_SEATS] [PARTITIONS]
//!
//! Every fan gets money, and every seat is listed and sold. No reply is kept beyond a checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, Changes, GatewayId, Input, Lockstep, Partition,
    Placement, Request, Retention, Secret, Unmonitored,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About one worker's share, of eight, at 250,000 calls a second.
const CALLS_PER_EPOCH: u64 = 250;
const EPOCHS_PER_CHECKPOINT: u64 = 64;
const MIB: f64 = (1 << 20) as f64;

struct Worker {
    cluster: Lockstep,
    calls: u64,
    /// The changes of its first partition that it has handed to checkpoints.
    saved: Vec<Changes>,
    resident_at_first: f64,
}

impl Worker {
    /// Calls `function` on `count` entities, with the key and arguments that `call` gives.
    fn run(
        &mut self,
        (entity, function): (&str, &str),
        count: u64,
        call: impl Fn(u64) -> (String, String),
    ) {
        let (mut epochs, mut checkpoints) = (Vec::new(), vec![Duration::ZERO]);
        for first in (0..count).step_by(CALLS_PER_EPOCH as usize) {
            let mut batch = BatchWriter::new(GatewayId(0));
            for (key, arguments) in (first..first + CALLS_PER_EPOCH).map(&call) {
                let call = Call { entity, key: &key, function, arguments: arguments.as_bytes() };
                self.calls += 1;
                let id = &format!("request-{}", self.calls);
                batch.push(&Request { ticket: self.calls, id, action: Action::Run(call) });
            }
            let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
            epochs.push(timed(|| self.cluster.run(&Input { shards, ..Input::default() })).1);
            if self.cluster.epoch.is_multiple_of(EPOCHS_PER_CHECKPOINT) {
                checkpoints.push(self.checkpoint());
            }
        }
        epochs.sort_unstable();
        checkpoints.sort_unstable();
        let live = self.cluster.engines[0].partitions().map(Partition::live_bytes).sum::<usize>();
        let saved = self.saved.iter().map(Changes::bytes).sum::<usize>();
        let resident = resident_bytes() - self.resident_at_first - saved as f64;
        println!(
            "{function:9} {:8.0} {:12.0} {:5.2} {:10.2} {:9.1?} {:8.1?} {:10.1?}",
            live as f64 / MIB,
            resident / MIB,
            resident / live as f64,
            epochs.iter().sum::<Duration>().as_secs_f64() * 1e6 / count as f64,
            epochs[epochs.len() * 99 / 100],
            epochs[epochs.len() - 1],
            checkpoints[checkpoints.len() - 1],
        );
    }

    fn checkpoint(&mut self) -> Duration {
        let Lockstep { engines, epoch, .. } = &mut self.cluster;
        let (changes, taking) = timed(|| engines[0].checkpoint(*epoch));
        // A clone has no spare capacity.
        self.saved.push(changes[0].1.clone());
        taking + timed(|| engines[0].release(epoch.saturating_sub(EPOCHS_PER_CHECKPOINT))).1
    }

    fn time_rollback(&mut self) {
        let Lockstep { engines, epoch, .. } = &mut self.cluster;
        let to = (*epoch / EPOCHS_PER_CHECKPOINT - 1) * EPOCHS_PER_CHECKPOINT;
        let took = timed(|| engines[0].roll_back(to)).1;
        println!("rolled back {} calls in {took:.1?}", (*epoch - to) * CALLS_PER_EPOCH);
    }

    fn time_loading(&self) {
        let entries = BTreeMap::from_iter(self.saved.iter().flat_map(Changes::to_vec));
        let entities = entries.into_iter().filter(|(key, _)| key[0] == b'e');
        let rows = Vec::from_iter(entities.filter_map(|(key, row)| Some((key, row?))));
        let count = rows.len();
        let load = |id| {
            let mut partition = Partition::empty(id, Secret::PUBLIC);
            rows.iter().for_each(|(key, row)| partition.restore(key, row).unwrap());
            partition.restore_old_ids(&[], 1);
            partition
        };
        let copies = 4_000_000 / count + 1;
        let took = timed(|| Vec::from_iter((0..copies as u32).map(load))).1;
        let each = took / (copies * count) as u32;
        println!("loaded {copies} partitions of {count} entities, in {each:?} an entity");
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}

fn resident_bytes() -> f64 {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("Linux");
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0.0) * 4096.0
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().filter_map(|word| word.parse::<f64>().ok()));
    let number = |at: usize, usual| numbers.get(at).copied().unwrap_or(usual);
    let (fans, seats) = ((number(0, 4.0) * 1e6) as u64, (number(1, 4.0) * 1e6) as u64);

    let application: Arc<dyn Application> = Arc::new(larkspur::application());
    let placement = Placement::even(number(2, 128.0) as u32, 1);
    let mut cluster = Lockstep::new(&application, &placement, || Box::new(Unmonitored));
    cluster.engines[0].retain(Retention { reply_bytes: 0, ..Retention::default() });
    let mut worker =
        Worker { cluster, calls: 0, saved: Vec::new(), resident_at_first: resident_bytes() };

    println!("after     live MiB resident MiB ratio  µs a call       p99  longest checkpoint");
    worker
        .run(("wallet", "deposit"), fans, |n| (format!("fan-{n}"), r#"{"amount":1000000}"#.into()));
    worker.run(("seat", "list"), seats, |n| {
        (format!("seat-{n}"), r#"{"price":100,"promoter":"promoter-0"}"#.into())
    });
    worker.run(("seat", "purchase"), seats, |n| {
        (format!("seat-{n}"), format!(r#"{{"fan":"fan-{}"}}"#, n * 1_000_003 % fans))
    });
    worker.time_rollback();
    worker.time_loading();
}

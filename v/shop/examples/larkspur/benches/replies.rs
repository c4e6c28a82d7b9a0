//! The time and memory that remembering request IDs costs one worker of eight.
//!
//!     cargo bench --bench replies -- [REPLY_MIB] [MILLIONS_OF_OLD_IDS] [MILLIONS_OF_CALLS]
//!
//! The calls only read a wallet, so nearly all the work is deduplication and replies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, GatewayId, Input, Lockstep, Partition,
    Placement, Request, Retention, Secret, Unmonitored, id_hash,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OWNED: u32 = 128;
const PARTITIONS: usize = 1024;
const CALLS_PER_EPOCH: u64 = 250;
const EPOCHS_PER_CHECKPOINT: u64 = 64;

fn resident_bytes() -> f64 {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("Linux");
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0.0) * 4096.0
}

fn input(epoch: u64) -> Input {
    let mut batch = BatchWriter::new(GatewayId(0));
    for ticket in epoch * CALLS_PER_EPOCH..(epoch + 1) * CALLS_PER_EPOCH {
        let key = &(ticket % 1000).to_string();
        let action = Action::Run(Call { entity: "wallet", key, function: "get", arguments: b"{}" });
        batch.push(&Request { ticket, id: &format!("request-{ticket:012}"), action });
    }
    Input { shards: vec![vec![Batch::verify(batch.finish().into()).unwrap()]], ..Input::default() }
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().filter_map(|word| word.parse::<f64>().ok()));
    let number = |at: usize, usual| numbers.get(at).copied().unwrap_or(usual);
    let (old_ids, calls) = ((number(1, 12.5) * 1e6) as u32, (number(2, 4.0) * 1e6) as u64);

    let application: Arc<dyn Application> = Arc::new(larkspur::application());
    let mut cluster =
        Lockstep::new(&application, &Placement::even(OWNED, 1), || Box::new(Unmonitored));
    let (engine, empty) = (&mut cluster.engines[0], resident_bytes());
    engine.retain(Retention {
        reply_bytes: (number(0, 128.0) as usize) << 20,
        ..Retention::default()
    });
    let mut loading = Duration::ZERO;
    for id in 0..OWNED {
        let numbers = (id..old_ids).step_by(OWNED as usize);
        let hashes =
            Vec::from_iter(numbers.map(|number| id_hash(&Secret::PUBLIC, &number.to_le_bytes())));
        let (mut partition, began) = (Partition::empty(id, Secret::PUBLIC), Instant::now());
        partition.restore_old_ids(&[&hashes], PARTITIONS);
        loading += began.elapsed();
        engine.install(partition);
    }
    let each = (resident_bytes() - empty) / f64::from(old_ids.max(1));
    println!("loaded {old_ids} old IDs in {loading:.0?}, at {each:.2} resident bytes each");

    let (mut times, mut mistaken) = (Vec::new(), 0);
    for epoch in 0..calls / CALLS_PER_EPOCH {
        let (input, began) = (input(epoch), Instant::now());
        cluster.run(&input);
        times.push(began.elapsed());
        let engine = &mut cluster.engines[0];
        mistaken += engine.take_reply_lookups().len();
        if epoch % EPOCHS_PER_CHECKPOINT == 0 {
            engine.checkpoint(cluster.epoch);
            engine.release(cluster.epoch);
        }
    }
    // Use the second half, in which the memory budget has been reached.
    let mut times = times.split_off(times.len() / 2);
    times.sort_unstable();
    let (median, last) = (times[times.len() / 2] / CALLS_PER_EPOCH as u32, times.len() - 1);
    println!(
        "{median:?} a call in the median epoch; epochs: p99 {:.0?}, longest {:.0?}",
        times[last * 99 / 100],
        times[last]
    );
    let old_ids: usize = cluster.engines[0].partitions().map(Partition::old_ids).sum();
    let resident = (resident_bytes() - empty) / f64::from(1 << 20);
    println!(
        "{resident:.0} MiB resident, with {old_ids} old IDs; {mistaken} new IDs were mistaken"
    );
}

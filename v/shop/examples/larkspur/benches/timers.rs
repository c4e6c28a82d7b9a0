//! One engine's resident memory for each pending timer, and its time to set and to run one.
//!
//!     cargo bench --bench timers -- [MILLIONS_OF_TIMERS] [SHAPE]
//!
//! Each shape runs in a process of its own. The memory includes the keys of the entities, which have
//! nothing but their timers, and the timers' empty arguments. Request IDs expire, so that they take none.

use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright::{application, entity, functions};
use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, GatewayId, Input, Lockstep, Placement, Request,
    Retention, Stamp, Unmonitored,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The name, the timers of each entity, whether they have names, and the length of the entity's key.
const SHAPES: [(&str, u64, bool, usize); 6] = [
    ("one-named", 1, true, 10),
    ("one-unnamed", 1, false, 10),
    ("one-named-uuid", 1, true, 36),
    ("ten", 10, false, 10),
    ("thousand", 1000, false, 10),
    ("million", 1_000_000, false, 10),
];
const TIMERS_PER_EPOCH: u64 = 250;
const EPOCHS_PER_CHECKPOINT: u64 = 64;
const START: u64 = 1_800_000_000_000_000;
const HOUR: u64 = 3_600_000_000;

#[entity]
pub struct Alarm {}

#[functions]
impl Alarm {
    pub fn set(&self, count: u64, is_named: bool) {
        for _ in 0..count {
            let timer = self.after(Duration::from_micros(HOUR + self.random() % HOUR));
            if is_named { timer.named("lapse").lapse() } else { timer.lapse() }
        }
    }

    pub fn lapse(&self) {}
}

/// Returns how many timers are pending afterwards.
fn run_epoch(cluster: &mut Lockstep, time: u64, batch: BatchWriter) -> u64 {
    let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
    let stamp = Stamp { time, seed: time };
    let reports = cluster.run(&Input { stamp, shards, ..Input::default() });
    if cluster.epoch.is_multiple_of(EPOCHS_PER_CHECKPOINT) {
        cluster.engines[0].checkpoint(cluster.epoch);
        cluster.engines[0].release(cluster.epoch);
    }
    reports[0].stats.timers.pending
}

fn measure(timers: u64, (name, each, is_named, key_bytes): (&str, u64, bool, usize)) {
    let application: Arc<dyn Application> = Arc::new(application!(Alarm));
    let cluster =
        &mut Lockstep::new(&application, &Placement::even(128, 1), || Box::new(Unmonitored));
    cluster.engines[0].retain(Retention { reply_bytes: 0, ..Retention::default() });
    let (before, began, count) = (resident_bytes(), Instant::now(), each.min(TIMERS_PER_EPOCH));
    let arguments = format!(r#"{{"count":{count},"is_named":{is_named}}}"#);
    let mut pending = 0;
    while pending < timers {
        let (mut batch, time) = (BatchWriter::new(GatewayId(0)), START + cluster.epoch * 2000);
        for ticket in (pending..pending + TIMERS_PER_EPOCH).step_by(count as usize) {
            let key = &format!("{:0key_bytes$}", ticket / each);
            let call =
                Call { entity: "alarm", key, function: "set", arguments: arguments.as_bytes() };
            let id = &format!("until:{}:{ticket}", time / 1_000_000 + 1);
            batch.push(&Request { ticket, id, action: Action::Run(call) });
        }
        pending = run_epoch(cluster, time, batch);
    }
    let (bytes, setting, began) = (resident_bytes() - before, began.elapsed(), Instant::now());
    while run_epoch(cluster, START + 3 * HOUR, BatchWriter::new(GatewayId(0))) > 0 {}
    let [setting, running] = [setting, began.elapsed()].map(|all| all.as_secs_f64() * 1e6);
    let [bytes, setting, running] = [bytes, setting, running].map(|all| all / timers as f64);
    println!("{name:15} {bytes:13.1} {setting:9.2} {running:9.2}");
}

fn resident_bytes() -> f64 {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("Linux");
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0.0) * 4096.0
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1).filter(|word| word != "--bench"));
    let millions = words.first().map_or(10.0, |word| word.parse().expect("millions of timers"));
    if let Some(name) = words.get(1) {
        let shape = SHAPES.into_iter().find(|shape| shape.0 == name).expect("a known shape");
        return measure((millions * 1e6) as u64, shape);
    }
    println!("shape           bytes a timer µs to set µs to run");
    for (name, ..) in SHAPES {
        let mut one = Command::new(std::env::current_exe().unwrap());
        assert!(one.args([&millions.to_string(), name]).status().unwrap().success());
    }
}

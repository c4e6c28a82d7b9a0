//! Whole clusters in one thread, from a seed.
//!
//! A seed chooses an application, a cluster, its settings, a load and a few seconds of faults. The
//! engine, the worker's and the coordinator's state machines, failure detection and the snapshot
//! crate are the production code. Time, the network, the log, the store and the clients are made up
//! here, and every choice that they make is drawn from the seed, so a run repeats exactly.
//!
//! A run has three parts (`scenario`): load under faults (`nemesis`); calm, in which every call
//! must finish and every worker rejoin; and an audit, which sends every ID again and reads the
//! whole state. Every reply that leaves a worker, heard or not, goes before the `judge`. A panic, or
//! a worker that stops itself, fails the run too.
//!
//! Left out: the processes around the state machines (sockets, threads, HTTP, the gateway's own
//! bookkeeping), the insides of Kafka and S3, damaged data, and functions that never return.

mod clients;
mod coordinator;
mod judge;
mod log;
mod nemesis;
mod network;
mod scenario;
mod scheduler;
mod store;
mod worker;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use epochwright_engine::Engine;
use futures::executor::LocalPool;
use parking_lot::Mutex;

use crate::world::World;

/// How often each notable thing happened, so that a run that tests nothing can be seen to.
pub type Counts = BTreeMap<&'static str, u64>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// A hash of every record in the log and every reply, with their times.
    pub fingerprint: u64,
    pub counts: Counts,
    /// The first broken promise.
    pub failure: Option<String>,
}

/// Runs one seed. `trace` prints what happens.
pub fn run(seed: u64, trace: bool) -> Run {
    let mut pool = LocalPool::new();
    let world = Rc::new(World::new(seed, pool.spawner(), trace));
    world.scheduler.spawn(scenario::play(Rc::clone(&world)));
    let ended = catch_unwind(AssertUnwindSafe(|| {
        loop {
            pool.run_until_stalled();
            if world.is_over() || !world.scheduler.ring() {
                break;
            }
        }
    }));
    if let Err(panic) = ended {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        world.fail(format!("panic: {}", message.or(panic.downcast_ref().copied()).unwrap_or("?")));
    }
    world.scheduler.clear();
    world.outcome()
}

#[derive(Debug, Default)]
pub struct Survey {
    pub counts: Counts,
    /// By seed.
    pub failures: BTreeMap<u64, String>,
}

/// Runs seeds on every core, until they run out or `most_failures` have failed.
pub fn survey(seeds: Range<u64>, most_failures: usize) -> Survey {
    let (seeds, survey) = (Mutex::new(seeds), Mutex::new(Survey::default()));
    let enough = AtomicBool::new(false);
    let next = || seeds.lock().next().filter(|_| !enough.load(Ordering::Relaxed));
    let work = || {
        while let Some(seed) = next() {
            let Run { counts, failure, .. } = run(seed, false);
            let mut survey = survey.lock();
            for (what, count) in counts.into_iter().chain([("seeds", 1)]) {
                *survey.counts.entry(what).or_default() += count;
            }
            survey.failures.extend(failure.map(|failure| (seed, failure)));
            enough.store(survey.failures.len() >= most_failures, Ordering::Relaxed);
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            let builder = thread::Builder::new().stack_size(Engine::STACK_BYTES);
            builder.spawn_scoped(scope, work).expect("a thread can be started");
        }
    });
    survey.into_inner()
}

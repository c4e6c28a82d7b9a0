//! A deterministic simulator: whole clusters in one thread, from a seed.
//!
//! A seed chooses an application, a cluster, its settings, a load and a few seconds of faults. The
//! engine, the worker's and the coordinator's state machines, failure detection, the rule by
//! which `gateways` hold replies and the snapshot crate are the production code. Time, the network, the log, the store and the clients are
//! simulated, and every choice that they make is drawn from the seed, so a run repeats exactly.
//!
//! A run has three parts (`scenario`): load under faults (`nemesis`); a period without faults, in
//! which every call must finish and every worker must rejoin; and an audit, which sends every ID
//! again and reads the whole state. The `checker` sees every reply that a gateway could release,
//! even one that is lost. A panic, or a worker that halts, fails the run too.
//!
//! Left out: the processes around the state machines (sockets, threads, HTTP, the gateway's own
//! bookkeeping), the internals of the log and S3, and damaged data other than the writes for a redo.

mod actions;
mod additions;
mod bursts;
mod census;
mod checker;
mod clients;
#[cfg(test)]
mod cold_values;
mod coordinator;
mod copies;
mod deletions;
#[cfg(test)]
mod detection;
mod disks;
mod drops;
mod erasures;
mod events;
mod fickle;
mod flaky;
mod gateways;
mod indexes;
mod jobs;
mod log;
mod nemesis;
mod network;
mod owners;
mod parts;
mod pieces;
mod poison;
mod reads;
#[cfg(test)]
mod rest;
mod restores;
mod scenario;
mod scheduler;
mod slow;
#[cfg(test)]
mod slow_load;
mod stalls;
mod standbys;
mod store;
mod streams;
mod time;
mod timers;
mod upgrade;
mod watches;
mod worker;
mod world;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use epochwright_engine::Engine;
use futures::executor::LocalPool;
use parking_lot::Mutex;

pub use crate::actions::actions;
pub use crate::additions::additions;
pub use crate::bursts::bursts;
pub use crate::census::{Census, census};
pub use crate::copies::copies;
pub use crate::deletions::deletions;
pub use crate::disks::{SLOW_DISK_SEEDS, disks};
pub use crate::erasures::erasures;
pub use crate::events::events;
pub use crate::fickle::fickle;
pub use crate::flaky::flaky;
pub use crate::indexes::indexes;
pub use crate::jobs::jobs;
pub use crate::owners::owners;
pub use crate::parts::parts;
pub use crate::pieces::pieces;
pub use crate::poison::{poison, recorded_poison};
pub use crate::restores::restores;
pub use crate::slow::slow;
pub use crate::stalls::stalls;
pub use crate::standbys::standbys;
pub use crate::streams::streams;
pub use crate::time::full_stops;
pub use crate::timers::timers;
pub use crate::upgrade::handovers;
pub use crate::watches::watches;
use crate::world::World;
use epochwright_engine::testing::RandomApplication;

/// In seeds with this bit, the owners change several times a second, and some faults aim at that.
pub const HANDOVER_SEEDS: u64 = 1 << 28;
/// Runs of [`streams`] with this bit in their seeds mostly have more machines than shards.
pub const FEW_SHARDS_SEEDS: u64 = 1 << 27;
/// In seeds with this bit, a recovery has room for very few writes, and so saves them ahead.
pub const CRAMPED_SEEDS: u64 = 1 << 29;
/// In seeds with this bit, most types are placed by a prefix of their keys.
pub const PLACED_SEEDS: u64 = 1 << 30;
/// In seeds with this bit, most calls come from the public, and functions ask who began their transactions.
pub const CALLER_SEEDS: u64 = 1 << 26;
/// In seeds with this bit, workers have the memory for standbys, and some faults aim at those.
pub const ROOMY_SEEDS: u64 = 1 << 31;
/// From this seed on, most visits only add to integers or read them, and so travel in groups.
pub const COUNTING_SEEDS: u64 = 1 << 32;
/// From this seed on, hot entities are mostly added to, and go in escrow at once.
pub const ESCROW_SEEDS: u64 = 1 << 33;
/// From this seed on, applications use sorted maps. Those that have timers or are purged then have
/// every feature at once.
pub const MAP_SEEDS: u64 = 1 << 34;
/// From this seed on, applications without timers have so small a limit on a transaction's size that
/// many calls pass it.
pub const TINY_SEEDS: u64 = 1 << 40;
/// From this seed on, most calls use the answer of a hot entity, and get forecasts of it at once.
pub const FORECAST_SEEDS: u64 = 1 << 41;
/// In seeds with this bit, workers often need copies from their peers, and some faults aim at those.
/// The rest of the seed chooses the application.
pub const COPY_SEEDS: u64 = 1 << 42;

/// The part of a seed that is compared with [`MAP_SEEDS`] and the other first seeds of applications.
fn application_seed(seed: u64) -> u64 {
    seed & !COPY_SEEDS
}

/// How often each notable event happened, so that tests can notice runs that exercise nothing.
pub type Counts = BTreeMap<&'static str, u64>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// A hash of every record in the log and every reply, with their times.
    pub fingerprint: u64,
    pub counts: Counts,
    /// The first broken promise.
    pub failure: Option<String>,
}

/// A kind of run, such as [`run`] or [`timers()`].
pub type Kind = fn(u64, bool) -> Run;

fn placed(application: RandomApplication, seed: u64) -> RandomApplication {
    let application =
        if seed & CALLER_SEEDS == 0 { application } else { application.with_callers(seed) };
    if seed & PLACED_SEEDS == 0 { application } else { application.placed_by_prefix(seed) }
}

/// Runs one seed. `trace` prints what happens.
pub fn run(seed: u64, trace: bool) -> Run {
    simulate(seed, trace, |_| {}, scenario::play)
}

/// Runs one seed of a sequence that takes every kind of run and of application in turn.
pub fn mixed(seed: u64, trace: bool) -> Run {
    mixed_from(0, seed, trace)
}

/// The same, with little room for the writes that a recovery redoes.
pub fn cramped(seed: u64, trace: bool) -> Run {
    mixed_from(CRAMPED_SEEDS, seed, trace)
}

/// The same, with each kind's seeds counted from `offset`.
fn mixed_from(offset: u64, seed: u64, trace: bool) -> Run {
    const KINDS: [(&str, Kind, u64); 15] = [
        ("", run, 0),
        ("", run, COUNTING_SEEDS),
        ("", run, MAP_SEEDS),
        (" --additions", additions, 0),
        (" --additions", additions, COUNTING_SEEDS),
        (" --additions", additions, MAP_SEEDS),
        (" --events", events, 0),
        (" --events", events, MAP_SEEDS),
        (" --timers", timers, 0),
        (" --deletions", deletions, 0),
        (" --deletions", deletions, MAP_SEEDS),
        (" --restores", restores, 0),
        (" --handovers", handovers, 0),
        (" --poison", poison, 0),
        ("", run, ROOMY_SEEDS),
    ];
    let (flag, kind, first) = KINDS[(seed % KINDS.len() as u64) as usize];
    let seed = (first | offset) + seed / KINDS.len() as u64;
    let run = kind(seed, trace);
    Run { failure: run.failure.map(|failure| format!("{failure} (trace {seed}{flag})")), ..run }
}

fn simulate<F: Future<Output = ()> + 'static>(
    seed: u64,
    trace: bool,
    configure: impl FnOnce(&mut World),
    play: impl FnOnce(Rc<World>) -> F,
) -> Run {
    let mut pool = LocalPool::new();
    let mut world = World::new(seed, pool.spawner(), trace);
    configure(&mut world);
    let world = Rc::new(world);
    world.start_gateways();
    world.scheduler.spawn(play(Rc::clone(&world)));
    world.scheduler.spawn(time::pass_on(Rc::clone(&world)));
    world.scheduler.spawn(time::operate(Rc::clone(&world)));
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

impl Survey {
    /// How many seeds have run.
    pub fn seeds(&self) -> u64 {
        self.counts.get("seeds").copied().unwrap_or(0)
    }
}

/// Runs seeds on every core, until they run out or `max_failures` have failed. It prints each failure at once.
pub fn survey(seeds: Range<u64>, max_failures: usize) -> Survey {
    survey_of(run, seeds, max_failures)
}

/// The same for another kind of run.
pub fn survey_of(run: Kind, seeds: Range<u64>, max_failures: usize) -> Survey {
    let cores = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    survey_with(run, seeds, max_failures, cores, |_| {})
}

/// The same on so many threads. `report` sees the survey after each seed.
pub fn survey_with(
    run: Kind,
    seeds: Range<u64>,
    max_failures: usize,
    threads: NonZeroUsize,
    report: impl Fn(&Survey) + Sync,
) -> Survey {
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
            if let Some(failure) = failure {
                eprintln!("seed {seed} failed: {failure}");
                survey.failures.insert(seed, failure);
            }
            enough.store(survey.failures.len() >= max_failures, Ordering::Relaxed);
            report(&survey);
        }
    };
    thread::scope(|scope| {
        for _ in 0..threads.get() {
            let builder = thread::Builder::new().stack_size(Engine::STACK_BYTES);
            builder.spawn_scoped(scope, work).expect("a thread can be started");
        }
    });
    survey.into_inner()
}

//! Everything in one run, and the random number generator that decides it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::{CrashReport, ViewNumber};
use epochwright_engine::Secret;
use epochwright_engine::testing::{RandomApplication, SeededRng};
use futures::executor::LocalSpawner;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::additions::{Clocks, Outcome};
use crate::checker::Checker;
use crate::events::Topics;
use crate::gateways::Gateways;
use crate::log::Log;
use crate::network::Network;
use crate::poison::Poison;
use crate::scenario::RunConfig;
use crate::scheduler::Scheduler;
use crate::store::Objects;
use crate::timers::Timers;
use crate::upgrade::Releases;
use crate::{Counts, Run, coordinator, worker};

pub(crate) struct World {
    pub(crate) config: RunConfig,
    pub(crate) application: Arc<RandomApplication>,
    pub(crate) releases: Releases,
    pub(crate) scheduler: Scheduler,
    pub(crate) rng: RefCell<SeededRng>,
    pub(crate) network: RefCell<Network>,
    pub(crate) log: RefCell<Log>,
    pub(crate) topics: RefCell<Topics>,
    pub(crate) objects: Arc<Objects>,
    pub(crate) checker: RefCell<Checker>,
    pub(crate) gateways: RefCell<Gateways>,
    pub(crate) watching: crate::watches::WatchingGateways,
    /// How many workers the operator wants.
    pub(crate) size: Cell<usize>,
    /// The last process on each machine, which may be dead.
    pub(crate) workers: RefCell<BTreeMap<usize, Rc<worker::Process>>>,
    pub(crate) coordinators: RefCell<BTreeMap<usize, Rc<coordinator::Process>>>,
    /// One secret for each coordinator. The first accepted view decides which is the cluster's.
    pub(crate) secrets: [Secret; 3],
    pub(crate) bad_calls: worker::BadCalls,
    pub(crate) poison: Poison,
    pub(crate) clocks: RefCell<Clocks>,
    pub(crate) timers: RefCell<Timers>,
    /// Of the calls whose IDs expire, each with the view of the worker that ran it.
    pub(crate) outcomes: RefCell<Vec<(ViewNumber, Outcome)>>,
    /// By machine, the crash marker that its next worker will find.
    pub(crate) crash_markers: RefCell<BTreeMap<usize, CrashReport>>,
    /// The views whose redo was given damaged writes.
    pub(crate) damaged_views: RefCell<BTreeSet<ViewNumber>>,
    /// The tickets that were told to retry. Clients do so at once, as a gateway does.
    pub(crate) asked_again: RefCell<BTreeSet<u64>>,
    /// How many calls the audit has sent at once.
    pub(crate) audit_calls: Cell<usize>,
    /// Added to the time that each snapshot takes to store.
    pub(crate) checkpoint_delay: Cell<Duration>,
    /// Whether every audit says that no worker could recover, or none does. Otherwise some do.
    pub(crate) audits_fail: Cell<Option<bool>>,
    trace: bool,
    fingerprint: Cell<u64>,
    counts: RefCell<Counts>,
    verdict: RefCell<Option<Result<(), String>>>,
}

impl World {
    pub(crate) fn new(seed: u64, spawner: LocalSpawner, trace: bool) -> Self {
        let mut rng = SeededRng(SeededRng(seed).roll());
        let mut config = RunConfig::draw(&mut rng);
        let mut aside = SeededRng(seed.rotate_left(32) ^ 1);
        let secrets = [(); 3]
            .map(|()| Secret::new(u128::from(aside.roll()) << 64 | u128::from(aside.roll())));
        config.draw_recording(&mut aside);
        if seed & crate::ROOMY_SEEDS != 0 {
            config.make_room(&mut aside);
        }
        config.draw_attaching(&mut aside);
        if seed & crate::CRAMPED_SEEDS != 0 {
            config.cramp(&mut aside);
        }
        config.draw_redo_limit(&mut aside);
        if seed & crate::HANDOVER_SEEDS != 0 {
            config.hand_over_often(&mut aside);
        }
        config.aims_at_copies = seed & crate::COPY_SEEDS != 0;
        config.has_copies = config.aims_at_copies || seed.is_multiple_of(2);
        let kind = crate::application_seed(seed);
        let application = match config.hot_calls {
            _ if kind >= crate::FORECAST_SEEDS => {
                config.settings.retention.is_eager_to_forecast = true;
                (config.batch_calls, config.has_cheap_calls) = (12, true);
                RandomApplication::with_allocators(rng.roll())
            }
            _ if kind >= crate::TINY_SEEDS => match rng.below(3) {
                0 => RandomApplication::new(rng.roll()).with_tiny_limit(rng.roll()),
                _ => RandomApplication::with_maps(rng.roll()).with_tiny_limit(rng.roll()),
            },
            _ if kind >= crate::MAP_SEEDS => RandomApplication::with_maps(rng.roll()),
            _ if kind >= crate::ESCROW_SEEDS => {
                config.settings.retention.is_eager_to_grant = true;
                (config.batch_calls, config.has_cheap_calls) = (12, true);
                RandomApplication::with_sums(rng.roll())
            }
            _ if kind >= crate::COUNTING_SEEDS => RandomApplication::with_counters(rng.roll()),
            0 => RandomApplication::new(rng.roll()),
            _ => RandomApplication::with_hot_entities(rng.roll()),
        };
        let application = crate::placed(application, seed);
        Self {
            size: config.workers.into(),
            config,
            application: Arc::new(application),
            releases: Releases::default(),
            scheduler: Scheduler::new(spawner),
            rng: rng.into(),
            network: RefCell::default(),
            log: RefCell::default(),
            topics: RefCell::default(),
            objects: Arc::default(),
            checker: RefCell::default(),
            gateways: RefCell::default(),
            watching: RefCell::default(),
            workers: RefCell::default(),
            coordinators: RefCell::default(),
            secrets,
            bad_calls: worker::BadCalls::draw(SeededRng(!seed), &secrets),
            poison: Poison::default(),
            clocks: RefCell::default(),
            timers: RefCell::default(),
            outcomes: RefCell::default(),
            crash_markers: RefCell::default(),
            damaged_views: RefCell::default(),
            asked_again: RefCell::default(),
            audit_calls: Cell::default(),
            checkpoint_delay: Cell::default(),
            audits_fail: Cell::default(),
            trace,
            fingerprint: Cell::default(),
            counts: RefCell::default(),
            verdict: RefCell::default(),
        }
    }

    pub(crate) fn below(&self, bound: usize) -> usize {
        self.rng.borrow_mut().below(bound as u64) as usize
    }

    pub(crate) fn one_in(&self, chances: usize) -> bool {
        self.below(chances) == 0
    }

    pub(crate) fn millis(&self, range: Range<usize>) -> Duration {
        Duration::from_micros((range.start * 1000 + self.below(range.len() * 1000)) as u64)
    }

    /// Waits for a random number of milliseconds.
    pub(crate) async fn sleep_random(&self, range: Range<usize>) {
        self.scheduler.sleep(self.millis(range)).await;
    }

    pub(crate) fn trace(&self, what: Arguments<'_>) {
        if self.trace {
            println!("{:10.6} {what}", self.scheduler.now().as_secs_f64());
        }
    }

    pub(crate) fn count(&self, what: &'static str) {
        *self.counts.borrow_mut().entry(what).or_default() += 1;
    }

    /// Makes the run's fingerprint depend on these bytes, and on the time.
    pub(crate) fn add_to_fingerprint(&self, bytes: &[u8]) {
        let now = self.scheduler.now().as_nanos() as u64;
        self.fingerprint.update(|before| xxh3_64_with_seed(bytes, before ^ now));
    }

    pub(crate) fn fail(&self, failure: String) {
        self.conclude(Err(failure));
    }

    /// Ends the run. Only the first verdict is kept.
    pub(crate) fn conclude(&self, verdict: Result<(), String>) {
        self.verdict.borrow_mut().get_or_insert(verdict);
    }

    pub(crate) fn is_fault_period(&self) -> bool {
        self.scheduler.now() < self.config.fault_period
    }

    pub(crate) fn is_over(&self) -> bool {
        self.verdict.borrow().is_some()
    }

    pub(crate) fn outcome(&self) -> Run {
        let verdict = self.verdict.take().unwrap_or_else(|| Err("every task is stuck".into()));
        let (fingerprint, counts) = (self.fingerprint.get(), self.counts.take());
        Run { fingerprint, counts, failure: verdict.err() }
    }
}

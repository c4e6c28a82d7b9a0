//! Everything in one run, and the dice that decide it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::testing::{Dice, RandomApplication};
use futures::executor::LocalSpawner;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::judge::Judge;
use crate::log::Log;
use crate::network::Network;
use crate::scenario::Shape;
use crate::scheduler::Scheduler;
use crate::store::Objects;
use crate::{Counts, Run, coordinator, worker};

pub(crate) struct World {
    pub(crate) shape: Shape,
    pub(crate) application: Arc<RandomApplication>,
    pub(crate) scheduler: Scheduler,
    pub(crate) dice: RefCell<Dice>,
    pub(crate) network: RefCell<Network>,
    pub(crate) log: RefCell<Log>,
    pub(crate) objects: Arc<Objects>,
    pub(crate) judge: RefCell<Judge>,
    /// How many workers the operator wants.
    pub(crate) size: Cell<usize>,
    /// The last process on each machine, which may be dead.
    pub(crate) workers: RefCell<BTreeMap<usize, Rc<worker::Process>>>,
    pub(crate) coordinators: RefCell<BTreeMap<usize, Rc<coordinator::Process>>>,
    trace: bool,
    fingerprint: Cell<u64>,
    counts: RefCell<Counts>,
    verdict: RefCell<Option<Result<(), String>>>,
}

impl World {
    pub(crate) fn new(seed: u64, spawner: LocalSpawner, trace: bool) -> Self {
        let mut dice = Dice(Dice(seed).roll());
        let shape = Shape::draw(&mut dice);
        Self {
            size: shape.workers.into(),
            shape,
            application: Arc::new(RandomApplication::new(dice.roll())),
            scheduler: Scheduler::new(spawner),
            dice: dice.into(),
            network: RefCell::default(),
            log: RefCell::default(),
            objects: Arc::default(),
            judge: RefCell::default(),
            workers: RefCell::default(),
            coordinators: RefCell::default(),
            trace,
            fingerprint: Cell::default(),
            counts: RefCell::default(),
            verdict: RefCell::default(),
        }
    }

    pub(crate) fn below(&self, bound: usize) -> usize {
        self.dice.borrow_mut().below(bound as u64) as usize
    }

    pub(crate) fn one_in(&self, chances: usize) -> bool {
        self.below(chances) == 0
    }

    pub(crate) fn millis(&self, range: Range<usize>) -> Duration {
        Duration::from_micros((range.start * 1000 + self.below(range.len() * 1000)) as u64)
    }

    /// Waits for a random number of milliseconds.
    pub(crate) async fn linger(&self, range: Range<usize>) {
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
    pub(crate) fn witness(&self, bytes: &[u8]) {
        let now = self.scheduler.now().as_nanos() as u64;
        self.fingerprint.update(|before| xxh3_64_with_seed(bytes, before ^ now));
    }

    pub(crate) fn fail(&self, failure: String) {
        self.conclude(Err(failure));
    }

    /// Only the first verdict counts.
    pub(crate) fn conclude(&self, verdict: Result<(), String>) {
        self.verdict.borrow_mut().get_or_insert(verdict);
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

//! An erratic clock for the engine, whose decisions by it must reach a replay through the log, and
//! calls that would end their worker.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::Offence;
use epochwright_engine::testing::Dice;
use epochwright_engine::{Function, Monitor, RequestHash, Running, Secret, expiry};
use parking_lot::Mutex;

use crate::additions::Outcome;
use crate::scenario::Shape;
use crate::world::World;

/// How a bad call ends its worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Vice {
    Always(Offence),
    /// Only where the state may be guessed, so it must pass its trial.
    OnGuesses,
}

/// Each with its request's ID, by every hash that the ID may turn out to have.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vices(BTreeMap<RequestHash, (String, Vice)>);

impl Vices {
    /// Gives a few of the first IDs of the first two clients a vice, in one run of four. Half of
    /// those have enough for a storm.
    pub(crate) fn draw(mut dice: Dice, secrets: &[Secret]) -> Self {
        use Offence::{Crashed, Killed};
        let count = match dice.below(8) {
            0 => 1 + dice.below(3),
            1 => 3 + dice.below(4),
            _ => 0,
        };
        let kinds = [Vice::OnGuesses, Vice::Always(Crashed), Vice::Always(Killed)];
        let vices = (0..count).flat_map(|_| {
            let id = format!("{}-{}", dice.below(2), dice.below(12));
            let vice = kinds[dice.below(3) as usize];
            secrets.iter().map(move |secret| (RequestHash::of(secret, &id), (id.clone(), vice)))
        });
        Self(vices.collect())
    }

    pub(crate) fn is_fatal(&self, id: &str) -> bool {
        self.0.values().any(|(other, vice)| other == id && matches!(vice, Vice::Always(_)))
    }
}

/// What the engine ran in its last turn. It cannot be stopped halfway, so after an offence its
/// process is ended before anything from that turn has left.
#[derive(Default)]
pub(super) struct Conduct {
    pub(super) last: Option<Running>,
    pub(super) offence: Option<(Running, Offence)>,
    pub(super) requests: Vec<RequestHash>,
    pub(super) outcomes: Vec<Outcome>,
    /// Bounds the clock's ticks, and so what a call seems to cost.
    pub(super) tick_limit_micros: Option<u64>,
}

/// A hot key may be overloaded while faults last, with calls that seem to take minutes in all. After
/// that every call must finish in time, so a whole burst seems to take some seconds. That still
/// spends budgets. The audit is a burst too.
pub(super) fn tick_limit_micros(world: &World) -> Option<u64> {
    let Shape { hot_calls, has_cheap_calls, .. } = world.shape;
    match hot_calls.max(world.audit_calls.get()) as u64 {
        0 => None,
        _ if hot_calls > 0 && has_cheap_calls => Some(10),
        _ if world.is_stormy() => None,
        calls => Some(10_000_000 / calls),
    }
}

pub(super) struct Erratic {
    dice: RefCell<Dice>,
    longest_tick_micros: u64,
    elapsed: Cell<Duration>,
    vices: Vices,
    conduct: Arc<Mutex<Conduct>>,
}

impl Erratic {
    pub(super) fn new(mut dice: Dice, vices: Vices, conduct: Arc<Mutex<Conduct>>) -> Self {
        let longest_tick_micros = [2, 100, 10_000, 300_000][dice.below(4) as usize];
        Self { dice: dice.into(), longest_tick_micros, elapsed: Cell::default(), vices, conduct }
    }
}

impl Monitor for Erratic {
    fn elapsed(&self) -> Duration {
        let limit = self.conduct.lock().tick_limit_micros.unwrap_or(u64::MAX);
        let tick = self.dice.borrow_mut().below(self.longest_tick_micros.min(limit));
        let tick = Duration::from_micros(tick);
        self.elapsed.update(|elapsed| elapsed + tick);
        self.elapsed.get()
    }

    fn enter(&self, running: Running) {
        let offence = match self.vices.0.get(&running.request).map(|(_, vice)| vice) {
            Some(Vice::Always(offence)) => Some(*offence),
            Some(Vice::OnGuesses) if !running.suspect => Some(Offence::Hung),
            _ => None,
        };
        let mut conduct = self.conduct.lock();
        conduct.last = Some(running);
        conduct.requests.push(running.request);
        conduct.offence = conduct.offence.or(offence.map(|offence| (running, offence)));
    }

    fn finished(&self, id: &[u8], call: &[u8], answer: &[u8]) {
        if expiry::of(id).is_some() {
            let id = String::from_utf8_lossy(id).into();
            self.conduct.lock().outcomes.push((id, call.into(), answer.into()));
        }
    }

    fn repeat_one_in(&self) -> u32 {
        16
    }

    fn diverged(&self, function: &Function) {
        panic!("{function:?} is deterministic, and was reported not to be");
    }
}

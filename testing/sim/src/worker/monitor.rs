//! The engine's monitor: an erratic clock, and calls that would end their worker. Every decision
//! that depends on the clock must reach a replay through the log.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::CrashKind;
use epochwright_engine::testing::{RandomHelpers, SeededRng};
use epochwright_engine::{
    Function, Helpers, Monitor, RequestHash, Running, Secret, TimerRun, expiry,
};
use parking_lot::Mutex;

use crate::additions::Outcome;
use crate::scenario::RunConfig;
use crate::world::World;

/// How a bad call ends its worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BadCall {
    Crashes,
    /// Its worker is killed from outside during its first runs, which must only delay it.
    IsUnlucky,
    /// Only where the state may be guessed, so it must pass its isolated retry.
    OnGuesses,
}

/// Each with its request's ID, by every hash that the ID may turn out to have.
#[derive(Clone, Debug, Default)]
pub(crate) struct BadCalls(BTreeMap<RequestHash, (String, BadCall)>, Kills);

/// How many workers have been killed during each unlucky call.
type Kills = Arc<Mutex<BTreeMap<RequestHash, u8>>>;

/// As many as it takes to hold a call.
const KILLS: u8 = 4;

impl BadCalls {
    /// In one run of four, makes a few of the first IDs of the first two clients bad calls. Half of
    /// those runs have enough to open the circuit breaker.
    pub(crate) fn draw(mut rng: SeededRng, secrets: &[Secret]) -> Self {
        let count = match rng.below(8) {
            0 => 1 + rng.below(3),
            1 => 3 + rng.below(4),
            _ => 0,
        };
        let kinds = [BadCall::OnGuesses, BadCall::Crashes, BadCall::IsUnlucky];
        let bad_calls = (0..count).flat_map(|_| {
            let id = format!("{}-{}", rng.below(2), rng.below(12));
            let bad_call = kinds[rng.below(3) as usize];
            secrets.iter().map(move |secret| (RequestHash::of(secret, &id), (id.clone(), bad_call)))
        });
        Self(bad_calls.collect(), Kills::default())
    }

    pub(crate) fn is_fatal(&self, id: &str) -> bool {
        self.0.values().any(|(other, bad_call)| other == id && *bad_call == BadCall::Crashes)
    }
}

/// What the engine ran in its last step. It cannot be stopped halfway, so after a bad call its
/// process is ended before any output of that step has left.
#[derive(Default)]
pub(super) struct Observed {
    pub(super) last: Option<Running>,
    pub(super) crash_kind: Option<(Running, CrashKind)>,
    pub(super) requests: Vec<RequestHash>,
    pub(super) outcomes: Vec<Outcome>,
    pub(super) timers: Vec<TimerRun>,
    /// Bounds the clock's ticks, and so what a call seems to cost.
    pub(super) tick_limit_micros: Option<u64>,
}

/// A hot key may be overloaded while faults last, with calls that seem to take minutes in all. After
/// that every call must finish in time, so a whole burst seems to take some seconds. That still
/// spends budgets. The audit is a burst too.
pub(super) fn tick_limit_micros(world: &World) -> Option<u64> {
    let RunConfig { hot_calls, has_cheap_calls, .. } = world.config;
    match hot_calls.max(world.audit_calls.get()) as u64 {
        0 => None,
        _ if hot_calls > 0 && has_cheap_calls => Some(10),
        _ if world.is_fault_period() => None,
        calls => Some(10_000_000 / calls),
    }
}

pub(super) struct ErraticMonitor {
    rng: RefCell<SeededRng>,
    longest_tick_micros: u64,
    elapsed: Cell<Duration>,
    bad_calls: BadCalls,
    observed: Arc<Mutex<Observed>>,
    pub(super) helpers: Option<RandomHelpers>,
}

impl ErraticMonitor {
    pub(super) fn new(
        mut rng: SeededRng,
        bad_calls: BadCalls,
        observed: Arc<Mutex<Observed>>,
    ) -> Self {
        let longest_tick_micros = [2, 100, 10_000, 300_000][rng.below(4) as usize];
        Self {
            rng: rng.into(),
            longest_tick_micros,
            elapsed: Cell::default(),
            bad_calls,
            observed,
            helpers: None,
        }
    }
}

impl Monitor for ErraticMonitor {
    fn elapsed(&self) -> Duration {
        let limit = self.observed.lock().tick_limit_micros.unwrap_or(u64::MAX);
        let tick = self.rng.borrow_mut().below(self.longest_tick_micros.min(limit));
        let tick = Duration::from_micros(tick);
        self.elapsed.update(|elapsed| elapsed + tick);
        self.elapsed.get()
    }

    fn helpers(&self) -> Option<Box<dyn Helpers>> {
        Some(Box::new(self.helpers.clone()?))
    }

    fn stays(&self) {
        self.helpers.iter().for_each(RandomHelpers::stay);
    }

    fn is_interrupted(&self) -> bool {
        self.must_move()
    }

    fn must_move(&self) -> bool {
        self.helpers.as_ref().is_some_and(RandomHelpers::must_move)
    }

    fn enter(&self, running: Running) {
        self.helpers.iter().for_each(RandomHelpers::enter);
        let crash_kind = match self.bad_calls.0.get(&running.request).map(|(_, bad_call)| bad_call)
        {
            Some(BadCall::Crashes) => Some(CrashKind::Crashed),
            Some(BadCall::IsUnlucky) if self.observed.lock().crash_kind.is_none() => {
                let mut all = self.bad_calls.1.lock();
                let kills = all.entry(running.request).or_default();
                *kills = kills.saturating_add(1);
                (*kills <= KILLS).then_some(CrashKind::Killed)
            }
            Some(BadCall::OnGuesses) if !running.suspect => Some(CrashKind::Hung),
            _ => None,
        };
        let mut observed = self.observed.lock();
        observed.last = Some(running);
        observed.requests.push(running.request);
        observed.crash_kind =
            observed.crash_kind.or(crash_kind.map(|crash_kind| (running, crash_kind)));
    }

    fn finished(&self, id: &[u8], call: &[u8], answer: &[u8]) {
        if expiry::of(id).is_some() {
            let id = String::from_utf8_lossy(id).into();
            self.observed.lock().outcomes.push((id, call.into(), answer.into()));
        }
    }

    fn timer_ran(&self, describe: &dyn Fn() -> TimerRun) {
        self.observed.lock().timers.push(describe());
    }

    fn repeat_one_in(&self) -> u32 {
        16
    }

    fn diverged(&self, function: &Function) {
        panic!("{function:?} is deterministic, and was reported not to be");
    }
}

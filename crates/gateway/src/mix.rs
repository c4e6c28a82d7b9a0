//! Tells a rise of all calls from a flood, so that overload keeps the offered mix.
//!
//! Workers give functions equal time, so they shed only the dearest. That is right for a flood. But
//! when a whole workload grows, it would refuse the orders and keep the payments for them. The two
//! look alike at any one moment, so the gateway compares each function's calls with its own past.
//! Functions that have grown as much as a throttled one lose the same part of their calls, unless
//! their priority is higher.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use epochwright_cluster::overload::{Flow, Tuning, priority_of};

const TUNING: Tuning = Tuning::DEFAULT;
/// The usual rate is the median of so many rate windows. The few in which an overload had begun
/// unnoticed do not move it.
const WINDOWS: usize = 64;
/// Two functions have grown alike if neither has grown this many times as much as the other.
const ALIKE: f64 = 1.5;

pub(crate) struct Mix {
    functions: BTreeMap<Flow, Demand>,
    window_began: Instant,
}

/// One token's calls of one function, with those that were refused. Rates are calls a second.
#[derive(Default)]
struct Demand {
    flow: Flow,
    calls: u32,
    last: f64,
    recent: f64,
    /// The rates of the last windows in which it had calls and nothing was throttled, each with its
    /// difference from the window before it.
    past: VecDeque<(f64, f64)>,
    usual: f64,
    /// The standard deviation of a window's rate.
    noise: f64,
}

impl Mix {
    pub(crate) fn new(now: Instant) -> Self {
        Self { functions: BTreeMap::new(), window_began: now }
    }

    pub(crate) fn accepted(&mut self, flow: Flow) {
        self.functions.entry(flow).or_insert_with(|| Demand { flow, ..Demand::default() }).calls +=
            1;
    }

    pub(crate) fn refused(&mut self, flow: Flow, calls: u32) {
        self.functions.entry(flow).and_modify(|it| it.calls += calls);
    }

    pub(crate) fn advance(&mut self, is_calm: bool, now: Instant) {
        if now - self.window_began < TUNING.rate_window {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.window_began, now)).as_secs_f64();
        for it in self.functions.values_mut() {
            let rate = f64::from(std::mem::take(&mut it.calls)) / seconds;
            it.recent = it.recent.midpoint(rate);
            if is_calm && rate > 0.0 {
                it.remember(rate);
            }
            it.last = rate;
        }
    }

    /// The rate that is offered to a function, if that has grown.
    pub(crate) fn grown_rate(&self, flow: Flow) -> Option<f64> {
        self.grown().find(|it| it.flow == flow).map(|it| it.recent)
    }

    /// The functions that have grown like `leader`, each with the rate that keeps the mix if the
    /// leader's calls run at the rate `served`. That is never below its usual rate.
    pub(crate) fn followers(&self, leader: Flow, served: f64) -> Vec<(Flow, f64)> {
        let Some(leader) = self.grown().find(|it| it.flow == leader) else { return Vec::new() };
        let alike = leader.growth() / ALIKE..leader.growth() * ALIKE;
        let all = self.grown().filter(|it| it.flow != leader.flow && alike.contains(&it.growth()));
        let all = all.filter(|it| priority_of(it.flow) <= priority_of(leader.flow));
        all.map(|it| (it.flow, it.usual.max(it.recent * served / leader.recent))).collect()
    }

    fn grown(&self) -> impl Iterator<Item = &Demand> {
        self.functions.values().filter(|it| it.has_grown())
    }
}

impl Demand {
    fn remember(&mut self, rate: f64) {
        self.past.truncate(WINDOWS - 1);
        self.past.push_front((rate, if self.past.is_empty() { 0.0 } else { rate - self.last }));
        let mut rates = Vec::from_iter(self.past.iter().map(|(rate, _)| *rate));
        self.usual = *rates.select_nth_unstable_by(self.past.len() / 2, f64::total_cmp).1;
        // Calls in batches vary far more than calls that come singly at random. Differences between
        // neighbours measure that, and a lasting rise adds only one of them.
        let squares: f64 = self.past.iter().map(|(_, step)| step * step).sum();
        let at_random = self.usual / TUNING.rate_window.as_secs_f64();
        self.noise = (squares / (2 * rates.len()) as f64).max(at_random).sqrt();
    }

    fn has_grown(&self) -> bool {
        self.past.len() >= WINDOWS / 8
            && self.recent > self.usual * TUNING.high_margin + 4.0 * self.noise
    }

    fn growth(&self) -> f64 {
        self.recent / self.usual
    }
}

//! Keeps a crowd at one entity from delaying everybody else.
//!
//! An entity's calls run one after another, inside epochs that all calls share. So an entity may
//! have only a *window* of calls in the cluster. The rest wait here, at its turnstile, where they
//! delay nobody; and once that line is long, newcomers are refused.
//!
//! The window starts wide, and follows the delay that all calls see. It grows while that delay is
//! acceptable, and never falls below its first width, so a busy entity gets all that it can do and
//! is not refused for a slow log. But an entity that is *flooded*, with most of its calls refused,
//! has nothing to lose: its window shrinks until the delay is near what it was without any line.
//!
//! Entities are told apart by a short hash. One in 65,536 shares the line of a crowded one.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::limits;

/// The hash of an entity.
pub(crate) type Turnstile = u16;

/// What a window grows or shrinks by at each adjustment.
const STEP: f64 = 1.04;
/// The delay that a crowd may cause: so many times the calm delay, and a little more.
const TOLERANCE: (f64, Duration) = (1.25, Duration::from_millis(3));
/// A flood has more calls than this refused for each that is let through.
const FLOOD_REFUSALS: usize = 3;
/// Calls are let through an epoch at a time, and credit must last from one to the next.
const MOST_CREDIT: usize = 2 * limits::LINE_CALLS;
/// The adjustments over which the calm delay is averaged.
const CALM_MEMORY: u32 = 64;

struct Line {
    /// Submissions, each with the number of its calls.
    waiting: VecDeque<(u64, usize)>,
    calls: usize,
    window: f64,
    /// The refusals that it takes to make a flood. Each call that is let through earns some.
    credit: usize,
    flooded: Option<Instant>,
    last_used: Instant,
}

pub(crate) struct Turnstiles {
    /// The unanswered calls that each has let through.
    inside: Box<[u32]>,
    lines: BTreeMap<Turnstile, Line>,
    calm_delay: Duration,
}

impl Turnstiles {
    pub(crate) fn new() -> Self {
        let inside = vec![0; 1 << Turnstile::BITS].into();
        Self { inside, lines: BTreeMap::new(), calm_delay: Duration::from_millis(20) }
    }

    pub(crate) fn enter(&mut self, turnstile: Turnstile) {
        self.inside[usize::from(turnstile)] += 1;
    }

    pub(crate) fn leave(&mut self, turnstile: Turnstile) {
        self.inside[usize::from(turnstile)] -= 1;
    }

    /// Whether new calls must [`wait`](Self::wait) here.
    pub(crate) fn is_crowded(&self, turnstile: Turnstile) -> bool {
        self.inside[usize::from(turnstile)] as usize >= limits::FIRST_WINDOW_CALLS
            || self.lines.contains_key(&turnstile)
    }

    /// Puts a submission in line, unless that is full.
    pub(crate) fn wait(&mut self, at: Turnstile, number: u64, calls: usize, now: Instant) -> bool {
        let line = self.lines.entry(at).or_insert_with(|| Line {
            waiting: VecDeque::new(),
            calls: 0,
            window: limits::FIRST_WINDOW_CALLS as f64,
            credit: limits::FIRST_WINDOW_CALLS,
            flooded: None,
            last_used: now,
        });
        if line.calls >= limits::LINE_CALLS {
            line.credit = line.credit.saturating_sub(calls);
            if line.credit == 0 {
                line.flooded = Some(now);
            }
            return false;
        }
        line.waiting.push_back((number, calls));
        line.calls += calls;
        true
    }

    /// The next submission whose turn it is. Its calls must [`enter`](Self::enter), if it has any.
    pub(crate) fn next(&mut self) -> Option<u64> {
        self.lines.iter_mut().find_map(|(turnstile, line)| {
            let has_room = f64::from(self.inside[usize::from(*turnstile)]) < line.window;
            let (number, calls) = line.waiting.pop_front_if(|_| has_room)?;
            line.calls -= calls;
            line.credit = MOST_CREDIT.min(line.credit + FLOOD_REFUSALS * calls);
            Some(number)
        })
    }

    /// `delay` is the age of the oldest call that was let through and has not been executed.
    pub(crate) fn adjust(&mut self, delay: Duration, now: Instant) {
        if self.lines.is_empty() && !delay.is_zero() {
            // Capped, so that one outage does not pass for the usual.
            let delay = delay.min(self.calm_delay * 3);
            self.calm_delay = (self.calm_delay * (CALM_MEMORY - 1) + delay) / CALM_MEMORY;
        }
        let tolerated = self.calm_delay.mul_f64(TOLERANCE.0) + TOLERANCE.1;
        self.lines.retain(|_, line| {
            line.flooded.take_if(|at| now - *at >= limits::CONGESTION_ENDS);
            let (least, tolerated) = match line.flooded {
                Some(_) => (limits::LEAST_WINDOW_CALLS, tolerated),
                None => (limits::FIRST_WINDOW_CALLS, tolerated.max(limits::ACCEPTABLE_DELAY)),
            };
            if !line.waiting.is_empty() {
                line.last_used = now;
                line.window *= if delay > tolerated { 1.0 / STEP } else { STEP };
            }
            line.window = line.window.clamp(least as f64, limits::BACKLOG_CALLS as f64);
            now - line.last_used < limits::CONGESTION_ENDS
        });
    }
}

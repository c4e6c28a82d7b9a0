//! Which requests get in.
//!
//! The *backlog* is the calls that were let in and are not yet answered, including those whose
//! clients gave up while they still lie in the log. No fixed bound on it suits both a burst on a
//! fast cluster and a flood on a slow one, so there are two:
//!
//! - Normally it may be large, and bursts and pauses cost only time.
//! - Once a call has waited too long to be executed, the cluster is *congested*, and the backlog is
//!   held to what the cluster has lately done in half a second. That keeps it busy, keeps answers
//!   well inside their deadline, and drains quickly. Congestion ends when nobody has been refused
//!   for a while.
//!
//! A pause, such as a failover, is not overload: the cluster answers nothing for a while, and then
//! catches up. So calls may wait longer by the length of the pause, while the wait shrinks and the
//! backlog can be done in time.
//!
//! The bound limits the very rate from which it is worked out, and could hold itself down for good.
//! So it falls only while calls wait long, and a refusal does not count while they hardly wait.
//!
//! A request is let in whole if the backlog is below the bound, so the largest batch always fits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::limits;
use crate::outcome::Refusal;
use crate::turnstiles::Signs;

/// The time over which the cluster's rate is measured.
const WINDOW: Duration = Duration::from_secs(1);
/// Catching up may take this many times as long as the pause did.
const CATCH_UP: u32 = 8;

/// A count of something that is held for clients.
#[derive(Default)]
pub(crate) struct Budget(Arc<AtomicUsize>);

impl Budget {
    pub(crate) fn used(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub(crate) fn charge(&self, amount: usize) -> Charge {
        self.0.fetch_add(amount, Relaxed);
        Charge { budget: self.0.clone(), amount }
    }
}

/// A part of a [`Budget`], given back when it is dropped.
pub(crate) struct Charge {
    budget: Arc<AtomicUsize>,
    amount: usize,
}

impl Charge {
    pub(crate) fn set(&mut self, amount: usize) {
        // Every thread reads the count, and a write takes it out of their caches.
        if amount != self.amount {
            self.budget.fetch_add(amount.wrapping_sub(self.amount), Relaxed);
            self.amount = amount;
        }
    }

    pub(crate) fn split_off(&mut self, amount: usize) -> Self {
        self.amount -= amount;
        Self { budget: self.budget.clone(), amount }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

pub(crate) struct Admission {
    pub(crate) backlog_calls: Budget,
    pub(crate) backlog_bytes: Budget,
    /// Request bodies that have not been checked yet.
    pub(crate) arriving_bytes: Budget,
    /// Replies that clients have not taken yet.
    pub(crate) unread_bytes: Budget,
    pub(crate) signs: Arc<Signs>,
    bound: AtomicUsize,
    refused: AtomicBool,
    /// A worker has lately said that it has no room for its partitions.
    cramped: AtomicBool,
    last_reply: Mutex<Option<Instant>>,
}

impl Admission {
    pub(crate) fn new() -> Self {
        Self {
            backlog_calls: Budget::default(),
            backlog_bytes: Budget::default(),
            arriving_bytes: Budget::default(),
            unread_bytes: Budget::default(),
            signs: Arc::default(),
            bound: AtomicUsize::new(limits::BACKLOG_CALLS),
            refused: AtomicBool::new(false),
            cramped: AtomicBool::new(false),
            last_reply: Mutex::new(None),
        }
    }

    pub(crate) fn check(&self) -> Result<(), Refusal> {
        if self.cramped.load(Relaxed) {
            return Err(Refusal::SHORT_OF_MEMORY);
        }
        if self.backlog_calls.used() < self.bound()
            && self.backlog_bytes.used() < limits::BACKLOG_BYTES
            && self.unread_bytes.used() < limits::UNREAD_BYTES
        {
            return Ok(());
        }
        self.refused.store(true, Relaxed);
        let alive = self.answered_within(limits::CONGESTED_AGE);
        Err(if alive { Refusal::OVERLOADED } else { Refusal::UNAVAILABLE })
    }

    pub(crate) fn admit(&self, calls: usize) -> Result<Charge, Refusal> {
        self.check().map(|()| self.backlog_calls.charge(calls))
    }

    pub(crate) fn bound(&self) -> usize {
        self.bound.load(Relaxed)
    }

    /// Whether a worker has answered one of this gateway's calls so lately.
    pub(crate) fn answered_within(&self, time: Duration) -> bool {
        self.last_reply.lock().is_some_and(|at| at.elapsed() < time)
    }
}

/// Sets the bound on the backlog.
#[derive(Default)]
pub(crate) struct Governor {
    /// How many calls were answered before each recent adjustment, and since the last.
    history: VecDeque<(Instant, usize)>,
    answered: usize,
    pause: Pause,
    congested_until: Option<Instant>,
    cramped_until: Option<Instant>,
}

impl Governor {
    pub(crate) fn answered(&mut self, calls: usize, admission: &Admission, now: Instant) {
        if calls > 0 {
            self.answered += calls;
            *admission.last_reply.lock() = Some(now);
        }
    }

    pub(crate) fn worker_is_cramped(&mut self, now: Instant) {
        self.cramped_until = Some(now + limits::CRAMPED);
    }

    /// `waited` is the age of the oldest call that has not been executed.
    pub(crate) fn adjust(&mut self, waited: Duration, admission: &Admission, now: Instant) {
        let answered = std::mem::take(&mut self.answered);
        self.history.push_back((now, answered));
        while self.history.pop_front_if(|(at, _)| now - *at >= WINDOW).is_some() {}
        let lately: usize = self.history.iter().map(|(_, calls)| calls).sum();
        let rate = lately as f64 / WINDOW.as_secs_f64();
        self.pause.advance((answered > 0).then_some(rate), waited, now);

        admission.cramped.store(self.cramped_until.is_some_and(|until| now < until), Relaxed);
        let refused = admission.refused.swap(false, Relaxed) && waited > limits::SHORT_WAIT;
        self.congested_until.take_if(|until| *until <= now);
        // A few calls that wait, as for a cluster that is starting, say nothing of its capacity.
        let backlog = admission.backlog_calls.used();
        let is_stuck = waited > limits::CONGESTED_AGE + self.pause.excuse(backlog)
            && backlog >= limits::LEAST_BACKLOG_CALLS;
        if is_stuck || (refused && self.congested_until.is_some()) {
            self.congested_until = Some(now + limits::CONGESTION_ENDS);
        }
        let bound = if self.congested_until.is_some() {
            let calls = rate * limits::CONGESTED_BACKLOG.as_secs_f64();
            let least = if waited > limits::LONG_WAIT { 0 } else { admission.bound() };
            least.max(calls as usize)
        } else {
            usize::MAX
        };
        let bound = bound.clamp(limits::LEAST_BACKLOG_CALLS, limits::BACKLOG_CALLS);
        admission.bound.store(bound, Relaxed);
    }
}

/// The part of the present wait that is put down to a pause.
#[derive(Default)]
struct Pause {
    length: Duration,
    /// The most calls a second that the cluster has done, since just before the pause.
    rate: f64,
    silence: Duration,
    advanced: Option<Instant>,
}

impl Pause {
    /// There is a `rate` if any call was answered since the last time.
    fn advance(&mut self, rate: Option<f64>, waited: Duration, now: Instant) {
        let passed = now - self.advanced.replace(now).unwrap_or(now);
        self.silence += passed;
        if let Some(rate) = rate {
            self.rate = if self.length.is_zero() { rate } else { self.rate.max(rate) };
            self.silence = Duration::ZERO;
        }
        let length = if self.silence > limits::SHORT_WAIT {
            self.length + passed
        } else {
            self.length.saturating_sub(passed / CATCH_UP)
        };
        self.length = length.min(waited).min(limits::MAX_PAUSED_WAIT - limits::CONGESTED_AGE);
    }

    /// How much longer than usual calls may wait.
    fn excuse(&self, backlog: usize) -> Duration {
        let can_be_done = backlog as f64 <= self.rate * limits::MAX_PAUSED_WAIT.as_secs_f64();
        if can_be_done { self.length } else { Duration::ZERO }
    }
}

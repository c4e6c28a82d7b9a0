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
//! A request is let in whole if the backlog is below the bound, so the largest batch always fits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::limits;
use crate::outcome::Refusal;

/// The time over which the cluster's rate is measured.
const WINDOW: Duration = Duration::from_secs(1);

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
        self.budget.fetch_add(amount.wrapping_sub(self.amount), Relaxed);
        self.amount = amount;
    }

    pub(crate) fn split_off(&mut self, amount: usize) -> Self {
        self.amount -= amount;
        Self { budget: self.budget.clone(), amount }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.amount > 0 {
            self.set(0);
        }
    }
}

pub(crate) struct Admission {
    pub(crate) backlog_calls: Budget,
    pub(crate) backlog_bytes: Budget,
    /// Request bodies that have not been checked yet.
    pub(crate) arriving_bytes: Budget,
    /// Replies that clients have not taken yet.
    pub(crate) unread_bytes: Budget,
    bound: AtomicUsize,
    refused: AtomicBool,
    last_reply: Mutex<Option<Instant>>,
}

impl Admission {
    pub(crate) fn new() -> Self {
        Self {
            backlog_calls: Budget::default(),
            backlog_bytes: Budget::default(),
            arriving_bytes: Budget::default(),
            unread_bytes: Budget::default(),
            bound: AtomicUsize::new(limits::BACKLOG_CALLS),
            refused: AtomicBool::new(false),
            last_reply: Mutex::new(None),
        }
    }

    pub(crate) fn check(&self) -> Result<(), Refusal> {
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
    congested_until: Option<Instant>,
}

impl Governor {
    pub(crate) fn answered(&mut self, calls: usize, admission: &Admission, now: Instant) {
        if calls > 0 {
            self.answered += calls;
            *admission.last_reply.lock() = Some(now);
        }
    }

    /// `waited` is the age of the oldest call that has not been executed.
    pub(crate) fn adjust(&mut self, waited: Duration, admission: &Admission, now: Instant) {
        self.history.push_back((now, std::mem::take(&mut self.answered)));
        while self.history.pop_front_if(|(at, _)| now - *at >= WINDOW).is_some() {}

        let refused = admission.refused.swap(false, Relaxed);
        self.congested_until.take_if(|until| *until <= now);
        if waited > limits::CONGESTED_AGE || (refused && self.congested_until.is_some()) {
            self.congested_until = Some(now + limits::CONGESTION_ENDS);
        }
        let bound = if self.congested_until.is_some() {
            let lately: usize = self.history.iter().map(|(_, calls)| calls).sum();
            (lately as f64 * limits::CONGESTED_BACKLOG.div_duration_f64(WINDOW)) as usize
        } else {
            usize::MAX
        };
        let bound = bound.clamp(limits::LEAST_BACKLOG_CALLS, limits::BACKLOG_CALLS);
        admission.bound.store(bound, Relaxed);
    }
}

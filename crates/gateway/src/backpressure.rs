//! Which requests get in: the bounds on all that a gateway holds for its clients.
//!
//! The *backlog* is the calls that were let in and are not yet answered, including those whose
//! clients gave up while they still lie in the log. Its bound is large, so that bursts and pauses
//! cost only time. Overload is for the workers to find, and the [`Throttle`] follows what they say.
//!
//! A request is let in whole if the backlog is below the bound, so the largest batch always fits.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::limits;
use crate::outcome::Refusal;
use crate::throttle::Throttle;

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

pub(crate) struct Backpressure {
    pub(crate) backlog_calls: Budget,
    /// Those of them that are reads in batches. Single ones are bounded by their connections.
    pub(crate) backlog_reads: Budget,
    pub(crate) backlog_bytes: Budget,
    /// Request bodies that have not been checked yet.
    pub(crate) arriving_bytes: Budget,
    /// Replies that clients have not taken yet.
    pub(crate) unread_bytes: Budget,
    pub(crate) throttle: Throttle,
    /// A worker has lately said that it has no room for its partitions.
    pub(crate) out_of_memory: AtomicBool,
    /// A call has waited so long to be executed that those behind it will probably time out.
    pub(crate) near_deadline: AtomicBool,
    pub(crate) last_reply: Mutex<Option<Instant>>,
}

impl Backpressure {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            backlog_calls: Budget::default(),
            backlog_reads: Budget::default(),
            backlog_bytes: Budget::default(),
            arriving_bytes: Budget::default(),
            unread_bytes: Budget::default(),
            throttle: Throttle::new(now),
            out_of_memory: AtomicBool::new(false),
            near_deadline: AtomicBool::new(false),
            last_reply: Mutex::new(None),
        }
    }

    pub(crate) fn check(&self) -> Result<(), Refusal> {
        if self.out_of_memory.load(Relaxed) {
            return Err(Refusal::SHORT_OF_MEMORY);
        }
        let bound = match self.near_deadline.load(Relaxed) {
            true => limits::HOPELESS_BACKLOG_CALLS,
            false => limits::BACKLOG_CALLS,
        };
        if self.backlog_calls.used() < bound
            && self.backlog_bytes.used() < limits::BACKLOG_BYTES
            && self.unread_bytes.used() < limits::UNREAD_BYTES
        {
            return Ok(());
        }
        let alive = self.answered_within(limits::SILENT_WORKER);
        Err(if alive { Refusal::OVERLOADED } else { Refusal::UNAVAILABLE })
    }

    pub(crate) fn admit(&self, calls: usize) -> Result<Charge, Refusal> {
        self.check().map(|()| self.backlog_calls.charge(calls))
    }

    /// Whether a worker has answered one of this gateway's calls so lately.
    pub(crate) fn answered_within(&self, time: Duration) -> bool {
        self.last_reply.lock().is_some_and(|at| at.elapsed() < time)
    }
}

//! Bounds the calls and the memory that a gateway holds for its clients.
//!
//! The *backlog* is the calls that were accepted and are not yet answered. It includes calls that
//! are still in the log after their clients gave up. Its limit is large, so that bursts and pauses
//! only cost time. In an overload the [`Throttle`] refuses calls before they are accepted.
//!
//! If the backlog is below its limit of calls, a whole request is accepted, so the largest batch
//! always fits. All that tokens share goes by Choudhury and Hahne's dynamic threshold: the less is free,
//! the less one request or one token may take. So heavy clients are refused while others have room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::outcome::Refusal;
use crate::throttle::Throttle;
use crate::tuning::TUNING;

/// The hash of a request's token, if it has one.
pub(crate) type Token = Option<[u8; 32]>;

/// What all end users count against, and all anonymous requests.
pub(crate) const USERS: Token = Some([0; 32]);
pub(crate) const ANONYMOUS: Token = Some([1; 32]);

/// A count of calls or bytes that are held for clients.
#[derive(Clone, Default)]
pub(crate) struct Budget(Arc<Count>);

#[derive(Default)]
struct Count {
    used: AtomicUsize,
    /// If this is one token's share, the budget of all, which is charged with it.
    whole: Option<Budget>,
}

impl Budget {
    pub(crate) fn used(&self) -> usize {
        self.0.used.load(Relaxed)
    }

    fn whole(&self) -> &Self {
        self.0.whole.as_ref().unwrap_or(self)
    }

    /// Whether a client that wants `claim` in all may take more, under this `limit`.
    fn has_room(&self, claim: usize, limit: usize) -> bool {
        self.used() + claim / TUNING.backlog.share_of_free < limit
    }

    /// Whether this share may grow by `more`, under the `limit` of all.
    pub(crate) fn may_grow(&self, more: usize, limit: usize) -> bool {
        self.whole().has_room(self.used() + more, limit)
    }

    /// Whether this share may grow by `more`, if a token that is alone may take `most`. The others
    /// then still have a quarter as much.
    pub(crate) fn may_take(&self, more: usize, most: usize) -> bool {
        self.may_grow(more, most + most / TUNING.backlog.share_of_free)
    }

    /// Whether this share is as large as what all have left free.
    pub(crate) fn is_heavy(&self, limit: usize) -> bool {
        self.whole().used() + self.used() >= limit
    }

    pub(crate) fn charge(&self, amount: usize) -> Charge {
        let mut charge = Charge { budget: self.clone(), amount: 0 };
        charge.set(amount);
        charge
    }
}

/// A budget in which each token has a share.
#[derive(Default)]
pub(crate) struct Shares {
    all: Budget,
    by_token: Mutex<BTreeMap<Token, Budget>>,
}

impl Shares {
    pub(crate) fn used(&self) -> usize {
        self.all.used()
    }

    pub(crate) fn of(&self, token: Token) -> Budget {
        let mut shares = self.by_token.lock();
        if !shares.contains_key(&token) {
            shares.retain(|_, share| Arc::strong_count(&share.0) > 1);
        }
        shares.entry(token).or_insert_with(|| self.new_share()).clone()
    }

    fn new_share(&self) -> Budget {
        Budget(Arc::new(Count { used: 0.into(), whole: Some(self.all.clone()) }))
    }
}

/// A part of a [`Budget`], which is released when it is dropped.
pub(crate) struct Charge {
    budget: Budget,
    amount: usize,
}

impl Charge {
    pub(crate) fn budget(&self) -> &Budget {
        &self.budget
    }

    pub(crate) fn amount(&self) -> usize {
        self.amount
    }

    pub(crate) fn set(&mut self, amount: usize) {
        // Skip needless writes: every thread reads the count, and a write invalidates their caches.
        if amount != self.amount {
            for budget in [&self.budget].into_iter().chain(&self.budget.0.whole) {
                budget.0.used.fetch_add(amount.wrapping_sub(self.amount), Relaxed);
            }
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

/// Whether so much of a limit is in use that slow clients must make way, before others are refused.
pub(crate) fn is_nearly(used: usize, limit: usize) -> bool {
    used >= limit / 4 * 3
}

/// One token's shares of the budgets in [`Backpressure`].
pub(crate) struct Account {
    pub(crate) calls: Budget,
    pub(crate) reads: Budget,
    pub(crate) bytes: Budget,
    pub(crate) unread: Budget,
}

impl Account {
    pub(crate) fn takes_reads(&self) -> bool {
        self.reads.may_take(0, TUNING.backlog.reads)
    }
}

pub(crate) struct Backpressure {
    pub(crate) backlog_calls: Shares,
    /// The part of the backlog that is reads.
    pub(crate) backlog_reads: Shares,
    pub(crate) backlog_bytes: Shares,
    /// The memory of request bodies that have not been validated yet.
    pub(crate) arriving_bytes: Shares,
    /// The part of the backlog that is lines of batches which are still being validated.
    pub(crate) unparsed_lines: Budget,
    /// The memory of replies that clients have not read yet.
    pub(crate) unread_bytes: Shares,
    /// The share of that for replies which wait for their cuts.
    pub(crate) held_bytes: Budget,
    /// The memory of watches, without their values.
    pub(crate) watch_bytes: Shares,
    pub(crate) throttle: Throttle,
    /// Whether a worker recently reported that its partitions do not fit in its memory.
    pub(crate) out_of_memory: AtomicBool,
    /// Whether no worker answers, and calls have waited so long that later ones will probably time out.
    pub(crate) has_long_paused: AtomicBool,
    pub(crate) last_reply: Mutex<Option<Instant>>,
}

impl Backpressure {
    pub(crate) fn new(now: Instant) -> Self {
        let unread_bytes = Shares::default();
        Self {
            backlog_calls: Shares::default(),
            backlog_reads: Shares::default(),
            backlog_bytes: Shares::default(),
            arriving_bytes: Shares::default(),
            unparsed_lines: Budget::default(),
            held_bytes: unread_bytes.new_share(),
            unread_bytes,
            watch_bytes: Shares::default(),
            throttle: Throttle::new(now),
            out_of_memory: AtomicBool::new(false),
            has_long_paused: AtomicBool::new(false),
            last_reply: Mutex::new(None),
        }
    }

    pub(crate) fn account(&self, token: Token) -> Account {
        Account {
            calls: self.backlog_calls.of(token),
            reads: self.backlog_reads.of(token),
            bytes: self.backlog_bytes.of(token),
            unread: self.unread_bytes.of(token),
        }
    }

    pub(crate) fn check(&self, account: &Account) -> Result<(), Refusal> {
        if self.out_of_memory.load(Relaxed) {
            return Err(Refusal::SHORT_OF_MEMORY);
        }
        let bound = match self.has_long_paused.load(Relaxed) {
            true => TUNING.backlog.calls_near_deadline,
            false => TUNING.backlog.calls,
        };
        if account.calls.may_take(0, bound)
            && account.bytes.may_take(0, TUNING.backlog.bytes)
            && account.unread.may_grow(0, TUNING.backlog.unread_bytes)
        {
            return Ok(());
        }
        let alive = self.answered_within(TUNING.links.silence_timeout);
        Err(if alive { Refusal::OVERLOADED } else { Refusal::UNAVAILABLE })
    }

    /// The part of its limit that the backlog uses, without reads and lines that may prove invalid.
    pub(crate) fn backlog_fraction(&self) -> f64 {
        let others = self.backlog_reads.used() + self.unparsed_lines.used();
        let calls = self.backlog_calls.used().saturating_sub(others);
        let bytes = self.backlog_bytes.used() as f64 / TUNING.backlog.bytes as f64;
        bytes.max(calls as f64 / TUNING.backlog.calls as f64)
    }

    pub(crate) fn admit(&self, calls: usize, account: &Account) -> Result<Charge, Refusal> {
        self.check(account).map(|()| account.calls.charge(calls))
    }

    /// Whether a worker has answered one of this gateway's calls within `time`.
    pub(crate) fn answered_within(&self, time: Duration) -> bool {
        self.last_reply.lock().is_some_and(|at| at.elapsed() < time)
    }
}

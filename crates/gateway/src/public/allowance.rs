//! The limits on each user, and on each address without a token. They hold for one gateway.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hyper::StatusCode;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::ids::Scope;
use crate::outcome::Refusal;
use crate::tuning::TUNING;

/// So that threads seldom meet, and forgetting the idle holds none of them up for long.
const SHARDS: usize = 64;

const TOO_FAST: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "overloaded",
    "this user or address sends too much; send this again later, with the same ID",
);
const TOO_MANY_WATCHES: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "overloaded",
    "this user or address has too many watches; close some first",
);

/// A leaky bucket, kept as the time at which it will be empty.
pub(super) struct Rate {
    interval: Duration,
    burst: Duration,
    empty_at: Mutex<Instant>,
}

impl Rate {
    pub(super) fn new(interval: Duration, burst: Duration) -> Self {
        Self { interval, burst, empty_at: Instant::now().into() }
    }

    /// Anything fits into a bucket that is not full, and later ones then wait longer.
    pub(super) fn take(&self, units: u32) -> bool {
        let (now, mut empty_at) = (Instant::now(), self.empty_at.lock());
        let has_room = *empty_at < now + self.burst;
        if has_room {
            *empty_at = now.max(*empty_at) + self.interval * units;
        }
        has_room
    }
}

pub(crate) struct Allowance {
    rate: Rate,
    free_watches: AtomicUsize,
    /// For an address, its places in the queue of tokens that wait to be checked.
    pub(super) checks: Semaphore,
    /// Its connections that have shown a bad token take only one of those places.
    pub(super) suspects: Semaphore,
    refusals: Counter,
}

impl Allowance {
    /// Counts one call, read or lookup of this size.
    pub(crate) fn spend(&self, bytes: usize) -> Result<(), Refusal> {
        let units = 1 + (bytes / TUNING.public.bytes_per_call) as u32;
        if self.rate.take(units) { Ok(()) } else { Err(self.refuse(TOO_FAST)) }
    }

    pub(crate) fn admit_watches(self: &Arc<Self>, count: usize) -> Result<WatchPermit, Refusal> {
        let taken = self.free_watches.try_update(Relaxed, Relaxed, |it| it.checked_sub(count));
        taken.map(|_| WatchPermit(self.clone(), count)).map_err(|_| self.refuse(TOO_MANY_WATCHES))
    }

    fn refuse(&self, refusal: Refusal) -> Refusal {
        self.refusals.inc();
        refusal
    }
}

/// Some watches count against an allowance until this is dropped.
pub(crate) struct WatchPermit(Arc<Allowance>, usize);

impl Drop for WatchPermit {
    fn drop(&mut self) {
        self.0.free_watches.fetch_add(self.1, Relaxed);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Holder {
    User(Scope),
    Address(IpAddr),
}

pub(super) struct Allowances {
    user_rate: NonZeroU32,
    user_watches: u32,
    checks: usize,
    pub(super) refusals: Counter,
    hasher: RandomState,
    shards: [Mutex<HashMap<Holder, Arc<Allowance>>>; SHARDS],
}

impl Allowances {
    pub(super) fn new(user_rate: NonZeroU32, user_watches: u32, checks: usize) -> Self {
        let shards = std::array::from_fn(|_| Mutex::default());
        Self {
            user_rate,
            user_watches,
            checks,
            refusals: Counter::default(),
            hasher: RandomState::new(),
            shards,
        }
    }

    pub(super) fn of(&self, holder: Holder) -> Arc<Allowance> {
        let mut shard = self.shards[self.hasher.hash_one(holder) as usize % SHARDS].lock();
        if let Some(known) = shard.get(&holder) {
            return known.clone();
        }
        if shard.len() == shard.capacity() {
            // Only one that is just like a new one is forgotten.
            let now = Instant::now();
            shard.retain(|_, it| Arc::strong_count(it) > 1 || *it.rate.empty_at.lock() > now);
            let room = shard.len();
            shard.reserve(room);
        }
        let users = match holder {
            Holder::User(_) => 1,
            Holder::Address(_) => TUNING.public.users_per_address,
        };
        let interval = Duration::from_secs(1) / self.user_rate.get() / users;
        let allowance = Allowance {
            rate: Rate::new(interval, TUNING.public.burst),
            free_watches: (self.user_watches as usize * users as usize).into(),
            checks: Semaphore::new(self.checks),
            suspects: Semaphore::new(1),
            refusals: self.refusals.clone(),
        };
        shard.entry(holder).or_insert(allowance.into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn user(subject: usize) -> Holder {
        Holder::User(Scope::of("", &subject.to_string()))
    }

    #[tokio::test(start_paused = true)]
    async fn each_gets_a_burst_and_then_its_rate_and_pays_for_size() {
        let all = Allowances::new(NonZeroU32::new(5).unwrap(), 0, 1);
        let spent = |holder| (0..5000).filter(|_| all.of(holder).spend(100).is_ok()).count();
        let address = Holder::Address([192, 0, 2, 1].into());
        assert_eq!([user(0), user(0), user(1), address].map(spent), [50, 0, 50, 1000]);
        advance(Duration::from_secs(2)).await;
        assert_eq!([user(0), address].map(spent), [10, 200]);
        all.of(user(2)).spend(39 * TUNING.public.bytes_per_call).unwrap();
        assert_eq!(spent(user(2)), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_forgotten_but_not_a_debt_or_a_watch() {
        let all = Allowances::new(NonZeroU32::MIN, 3, 1);
        let permit = all.of(user(0)).admit_watches(2).unwrap();
        all.of(user(1)).spend(1 << 20).unwrap();
        (2..100_000).for_each(|subject| drop(all.of(user(subject))));
        assert!(all.shards.iter().map(|shard| shard.lock().len()).sum::<usize>() < 1000);
        assert!(all.of(user(0)).admit_watches(2).is_err() && all.of(user(1)).spend(0).is_err());
        drop(permit);
        assert!(all.of(user(0)).admit_watches(3).is_ok());
    }
}

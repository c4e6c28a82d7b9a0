//! Tells whether an upgrade's load has failed for a loss, or only because clean-up overtook it.
//!
//! Clean-up never deletes what the newest checkpoint needs, and no later checkpoint needs a deleted object. So
//! if an object was already missing while some checkpoint was the newest, clean-up is not why that checkpoint or
//! a later one lacks it. A failure is a loss if that holds for every object that the load has missed.
//!
//! A store can also deny an object that it has. So a denial counts only if a listing lacks the object too, or
//! once it has lasted, since a store may also go on listing what it has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_engine::Epoch;
use epochwright_snapshot::{Error, Listed, ObjectStore, Part};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::is_damage;
use crate::tuning::TUNING;

#[derive(Clone, Default)]
pub(super) struct Losses {
    /// For each missing object, the first checkpoint that was the newest after it was missed.
    since: Arc<Mutex<BTreeMap<String, Epoch>>>,
    /// When a listing first failed to confirm a denial. It outlives a load, since each checkpoint may end one.
    first_doubt: Arc<OnceLock<Instant>>,
}

impl Losses {
    /// Repeats a load that has failed, until it succeeds or the denials that it meets count.
    pub(super) async fn load_again<T, F>(
        &self,
        store: &dyn ObjectStore,
        load: impl Fn(Missed) -> F,
    ) -> (Result<T, Error>, Missed)
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            let missed = Missed::default();
            let loaded = load(missed.clone()).await;
            if !is_damage(&loaded)
                || missed.are_unlisted(store).await
                || self.first_doubt.get_or_init(Instant::now).elapsed() >= TUNING.store.patience
            {
                return (loaded, missed);
            }
            tracing::warn!("the store denies objects, and no listing shows that they are missing");
            sleep(TUNING.store.damage_pause).await;
        }
    }

    /// Whether a failed load of `checkpoint` shows a loss. The log must have named the `newest` after that failure.
    pub(super) fn judge(&self, missed: &Missed, checkpoint: Epoch, newest: Epoch) -> bool {
        let (mut since, missed) = (self.since.lock(), missed.0.lock());
        let epochs = missed.iter().map(|name| *since.entry(name.clone()).or_insert(newest));
        epochs.max().is_none_or(|last| last <= checkpoint)
    }
}

/// The objects that one load has missed.
#[derive(Clone, Default)]
pub(super) struct Missed(Arc<Mutex<BTreeSet<String>>>);

impl Missed {
    pub(super) fn watch<S: ObjectStore>(&self, store: S) -> Watched<S> {
        Watched { store, missed: self.clone() }
    }

    async fn are_unlisted(&self, store: &dyn ObjectStore) -> bool {
        let missed = self.0.lock().clone();
        let lacks_all = |listed: Vec<Listed>| !listed.iter().any(|it| missed.contains(&it.name));
        missed.is_empty() || store.list().await.is_ok_and(lacks_all)
    }
}

pub(super) struct Watched<S> {
    store: S,
    missed: Missed,
}

#[async_trait]
impl<S: ObjectStore> ObjectStore for Watched<S> {
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let answer = self.store.get(name, part).await;
        if let Err(Error::Missing { .. } | Error::Doubted { .. }) = answer {
            self.missed.0.lock().insert(name.to_owned());
        }
        answer
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.store.put(name, bytes).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.store.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.store.delete(name).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwright_snapshot::MemoryStore;

    use super::*;

    /// Loads an object whose reads are denied for so long. Returns whether it got it, and the time that it took.
    async fn load_denied(losses: &Losses, is_listed: bool, denial: Duration) -> (bool, Duration) {
        let (store, began) = (MemoryStore::default(), Instant::now());
        store.put(if is_listed { "a" } else { "b" }, "value".into()).await.unwrap();
        let load = async |missed: Missed| match began.elapsed() < denial {
            true => missed.watch(MemoryStore::default()).get("a", Part::Last(1)).await,
            false => store.get("a", Part::Last(1)).await,
        };
        (losses.load_again(&store, load).await.0.is_ok(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_outlasts_the_denial_of_an_object_that_the_store_lists() {
        for seconds in [0, 3, 50] {
            let denial = Duration::from_secs(seconds);
            assert!(load_denied(&Losses::default(), true, denial).await.0, "for {seconds} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_denial_counts_at_once_if_a_listing_agrees_and_otherwise_in_the_end() {
        let losses = Losses::default();
        assert_eq!(load_denied(&losses, false, Duration::MAX).await, (false, Duration::ZERO));
        let half = TUNING.store.patience / 2;
        let cancelled = tokio::time::timeout(half, load_denied(&losses, true, Duration::MAX)).await;
        assert!(cancelled.is_err());
        let (is_loaded, took) = load_denied(&losses, true, Duration::MAX).await;
        assert!(!is_loaded && took <= half + TUNING.store.damage_pause, "it began to wait anew");
    }

    async fn missing(names: &[&str]) -> Missed {
        let missed = Missed::default();
        let store = missed.watch(MemoryStore::default());
        for name in names {
            store.get(name, Part::Last(1)).await.unwrap_err();
        }
        missed
    }

    #[tokio::test]
    async fn a_load_that_clean_up_may_have_overtaken_shows_no_loss_however_often() {
        let losses = Losses::default();
        assert!(!losses.judge(&missing(&["a"]).await, 10, 30));
        // The worker had yet to read of checkpoint 30 when it began this one.
        assert!(!losses.judge(&missing(&["a"]).await, 20, 30));
        assert!(!losses.judge(&missing(&["b"]).await, 30, 40));
        // Without `c`, the load might have got past the loss of `b`.
        assert!(!losses.judge(&missing(&["b", "c"]).await, 40, 50));
    }

    #[tokio::test]
    async fn an_object_is_lost_if_the_newest_checkpoint_or_a_later_one_needs_it() {
        let losses = Losses::default();
        assert!(losses.judge(&missing(&["a"]).await, 10, 10));
        assert!(!losses.judge(&missing(&["b"]).await, 10, 20));
        assert!(losses.judge(&missing(&["a", "b"]).await, 20, 30));
        assert!(losses.judge(&missing(&[]).await, 10, 30), "clean-up damages no object");
    }
}

//! Shows that a load is making progress, however slow the store and however large the partition.
//!
//! Each successful read and each finished piece of work is a step, and both are bounded by the size
//! of a slice. So is each entry that an upgrade checks.
//! An attempt's steps count only once it has got further than every earlier attempt, so
//! a load that keeps failing at the same place shows no progress.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::ProgressCounter;

use crate::{Error, Listed, ObjectStore, Part, Snapshots, Spawner};

/// The progress of one load, over all attempts at it.
#[derive(Clone)]
pub struct LoadProgress {
    counter: ProgressCounter,
    max_steps: Arc<AtomicU64>,
}

impl LoadProgress {
    pub fn new(counter: &ProgressCounter) -> Self {
        Self { counter: counter.clone(), max_steps: Arc::default() }
    }

    /// Wraps `snapshots` for the next attempt, so that its steps are counted.
    pub fn attempt(&self, snapshots: &Snapshots) -> Snapshots {
        let (inner, load, steps) = (snapshots.clone(), self.clone(), Arc::default());
        let attempt = Arc::new(Attempt { inner, load, steps });
        let value_indexes = Default::default();
        Snapshots { store: attempt.clone(), spawner: attempt, value_indexes, ..snapshots.clone() }
    }

    fn step(&self, steps: &AtomicU64) {
        let taken = steps.fetch_add(1, Relaxed) + 1;
        if self.max_steps.fetch_max(taken, Relaxed) < taken {
            self.counter.advance();
        }
    }
}

struct Attempt {
    inner: Snapshots,
    load: LoadProgress,
    steps: Arc<AtomicU64>,
}

impl Spawner for Attempt {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        let (load, steps) = (self.load.clone(), Arc::clone(&self.steps));
        self.inner.spawner.spawn(Box::new(move || {
            work();
            load.step(&steps);
        }));
    }

    fn advanced(&self) {
        self.load.step(&self.steps);
    }
}

#[async_trait]
impl ObjectStore for Attempt {
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.inner.store.get(name, part).await.inspect(|_| self.load.step(&self.steps))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.inner.store.put(name, bytes).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.inner.store.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.inner.store.delete(name).await
    }
}

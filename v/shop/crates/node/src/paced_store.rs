//! A store whose reads are rate-limited, for new standbys and backups.
//!
//! No call waits for those, but at full speed they would take the disks, network and CPU that calls
//! need.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_snapshot::{Error, Listed, ObjectStore, Part};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub(crate) struct PacedStore {
    store: Arc<dyn ObjectStore>,
    /// In bytes a second.
    rate: f64,
    next_turn: Mutex<Instant>,
}

impl PacedStore {
    pub(crate) fn new(store: Arc<dyn ObjectStore>, rate: f64) -> Self {
        Self { store, rate, next_turn: Mutex::new(Instant::now()) }
    }

    fn take_turn(&self, bytes: u64) -> Instant {
        let mut next_turn = self.next_turn.lock();
        let turn = Instant::now().max(*next_turn);
        *next_turn = turn + Duration::from_secs_f64(bytes as f64 / self.rate);
        turn
    }
}

#[async_trait]
impl ObjectStore for PacedStore {
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let range = part.within(u64::MAX);
        sleep_until(self.take_turn(range.end - range.start)).await;
        self.store.get(name, part).await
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
    use epochwright_snapshot::MemoryStore;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reads_take_turns() {
        let (paced, began) =
            (PacedStore::new(Arc::new(MemoryStore::default()), 100.0), Instant::now());
        join_all((0..4).map(|_| paced.get("a", Part::Range(0..100)))).await;
        assert_eq!(began.elapsed().as_secs(), 3);
    }
}

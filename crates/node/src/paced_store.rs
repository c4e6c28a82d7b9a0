//! A store whose reads are rate-limited, for preloads and backups.
//!
//! No call waits for those, but at full speed they would take the disks, network and CPU that calls
//! need. A preload's rate grows over time, so that state of any size is loaded before the
//! coordinator's timeout.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_snapshot::{Error, Listed, ObjectStore, Part};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub(crate) struct PacedStore {
    store: Arc<dyn ObjectStore>,
    first_rate: f64,
    /// The rate grows by `first_rate` in this time.
    ramp: Duration,
    began: Instant,
    next_turn: Mutex<Instant>,
}

impl PacedStore {
    pub(crate) fn new(store: Arc<dyn ObjectStore>, first_rate: f64, ramp: Duration) -> Self {
        let began = Instant::now();
        Self { store, first_rate, ramp, began, next_turn: Mutex::new(began) }
    }

    fn take_turn(&self, bytes: u64) -> Instant {
        let mut next_turn = self.next_turn.lock();
        let turn = Instant::now().max(*next_turn);
        let rate = self.first_rate * (1.0 + (turn - self.began).div_duration_f64(self.ramp));
        *next_turn = turn + Duration::from_secs_f64(bytes as f64 / rate);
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
    use crate::tuning::TUNING;

    #[tokio::test(start_paused = true)]
    async fn reads_take_turns_that_get_shorter() {
        // Each read takes one second at the initial rate.
        for (reads, seconds) in [(4, 2), (500, 108)] {
            let paced =
                PacedStore::new(Arc::new(MemoryStore::default()), 100.0, TUNING.store.preload_ramp);
            join_all((0..reads).map(|_| paced.get("a", Part::Range(0..100)))).await;
            assert_eq!(paced.began.elapsed().as_secs(), seconds);
        }
    }
}

//! Spreads requests over several gateways to one store, and steers around dead or frozen ones.
//!
//! A frozen gateway looks just like a slow store, so a late request is not cancelled: the next
//! gateway gets it too, and the first answer counts. That is safe because every operation can be
//! repeated. A gateway that failed, or was overtaken, goes to the back of the line for a while.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::{Error, Listed, ObjectStore, Part};

/// A request is late after this, plus the time for its bytes at the rate below.
const PATIENCE: Duration = Duration::from_millis(250);
const SLOWEST_BYTES_PER_SECOND: f64 = 16e6;

/// With every gateway asked, a request fails after this many times its patience.
const FINAL_PATIENCE: u32 = 40;

const SHUNNED_FOR: Duration = Duration::from_secs(10);

/// More would only queue in the store, and look late there.
const PARALLEL_READS: usize = 48;

pub(super) struct Failover {
    gateways: Vec<Gateway>,
    turn: AtomicUsize,
    reads: Semaphore,
}

struct Gateway {
    store: Arc<dyn ObjectStore>,
    shunned_until: Mutex<Instant>,
}

impl Gateway {
    fn shun(&self) {
        *self.shunned_until.lock() = Instant::now() + SHUNNED_FOR;
    }
}

impl Failover {
    pub(super) fn new(stores: Vec<Arc<dyn ObjectStore>>) -> Self {
        let gateway = |store| Gateway { store, shunned_until: Mutex::new(Instant::now()) };
        Self {
            gateways: stores.into_iter().map(gateway).collect(),
            turn: AtomicUsize::new(0),
            reads: Semaphore::new(PARALLEL_READS),
        }
    }

    /// Sound gateways take turns at the front. The one shunned last is at the back.
    fn line(&self) -> Vec<&Gateway> {
        let now = Instant::now();
        let mut line: Vec<_> = self.gateways.iter().collect();
        line.rotate_left(self.turn.fetch_add(1, Ordering::Relaxed) % self.gateways.len());
        line.sort_by_cached_key(|gateway| now.max(*gateway.shunned_until.lock()));
        line
    }

    async fn ask<'a, T>(
        &'a self,
        bytes: u64,
        request: impl Fn(&'a dyn ObjectStore) -> BoxFuture<'a, Result<T, Error>>,
    ) -> Result<T, Error> {
        let patience = PATIENCE + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
        let line = self.line();
        let mut attempts = FuturesUnordered::new();
        let mut asked = 0;
        loop {
            if let Some(gateway) = line.get(asked) {
                attempts.push(request(&*gateway.store).map(move |answer| (asked, answer)));
                asked += 1;
            }
            let all_asked = asked == line.len();
            let wait = if all_asked { patience * FINAL_PATIENCE } else { patience };
            match timeout(wait, attempts.next()).await {
                Ok(Some((place, Err(error)))) if error.is_transient() => {
                    tracing::debug!(%error, "a gateway of the store failed");
                    line[place].shun();
                    if all_asked && attempts.is_empty() {
                        return Err(error);
                    }
                }
                Ok(Some((place, answer))) => {
                    line[..place].iter().for_each(|overtaken| overtaken.shun());
                    return answer;
                }
                _ if all_asked => {
                    return Err(Error::unavailable(format!("no answer in {wait:.0?}")));
                }
                _ => {}
            }
        }
    }
}

#[async_trait]
impl ObjectStore for Failover {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.ask(bytes.len() as u64, |store| store.put(name, bytes.clone())).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let _permit = self.reads.acquire().await.expect("the semaphore is never closed");
        let range = part.within(u64::MAX);
        self.ask(range.end - range.start, |store| store.get(name, part.clone())).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        // Its size is unknown, and it may take many pages.
        self.ask(16 << 20, |store| store.list()).await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.ask(0, |store| store.delete(name)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    /// A gateway to a shared store, which answers after a delay, or refuses if it has none.
    struct Fake(Arc<MemoryStore>, Option<Duration>);

    const SOUND: Option<Duration> = Some(Duration::ZERO);
    const FROZEN: Option<Duration> = Some(Duration::from_secs(1 << 20));
    const DEAD: Option<Duration> = None;

    impl Fake {
        async fn reach(&self) -> Result<&MemoryStore, Error> {
            tokio::time::sleep(self.1.ok_or(Error::unavailable("refused"))?).await;
            Ok(&self.0)
        }
    }

    #[async_trait]
    impl ObjectStore for Fake {
        async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
            self.reach().await?.put(name, bytes).await
        }

        async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
            self.reach().await?.get(name, part).await
        }

        async fn list(&self) -> Result<Vec<Listed>, Error> {
            self.reach().await?.list().await
        }

        async fn delete(&self, name: &str) -> Result<(), Error> {
            self.reach().await?.delete(name).await
        }
    }

    fn failover(delays: &[Option<Duration>]) -> Failover {
        let store = Arc::<MemoryStore>::default();
        Failover::new(
            delays.iter().map(|delay| Arc::new(Fake(store.clone(), *delay)) as _).collect(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_gateway_delays_one_request_and_a_dead_one_none() {
        let store = failover(&[FROZEN, DEAD, SOUND]);
        let start = Instant::now();
        for _ in 0..10 {
            store.put("a", Bytes::new()).await.unwrap();
        }
        assert_eq!(start.elapsed(), PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_is_still_taken() {
        let slow = PATIENCE * 10;
        let store = failover(&[Some(slow), DEAD, FROZEN]);
        let start = Instant::now();
        let missing = Error::Missing { object: "a".to_owned() };
        assert_eq!(store.get("a", Part::Last(1)).await, Err(missing));
        assert_eq!(start.elapsed(), slow);
    }

    #[tokio::test(start_paused = true)]
    async fn with_no_gateway_left_the_store_is_unavailable() {
        for delays in [&[DEAD][..], &[FROZEN], &[DEAD, FROZEN], &[FROZEN, DEAD, DEAD]] {
            assert!(failover(delays).get("a", Part::Last(1)).await.unwrap_err().is_transient());
        }
    }
}

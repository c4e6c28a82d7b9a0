//! The requests with which a worker tests the store, for its heartbeats.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicUsize};

use epochwright_cluster::TUNING;
use epochwright_snapshot::{ObjectStore, Part};
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Storage;

/// They are so few that a worker tries all before it could be evicted. So slow names fail all workers, or none.
const PROBED: [&str; 4] = ["probe", "probe-1", "probe-2", "probe-3"];
const TEST_OBJECT: &str = "write-test";
const SMALL: usize = TUNING.detection.test_bytes;
/// How many names a survey tries at a time.
const SURVEY_WIDTH: usize = 8;

impl Storage {
    /// Returns a probe that checks whether the store answers at all. `store` must be a separate
    /// client, because reads that are stuck on one replica can fill the main client's queue.
    ///
    /// A name may lie in a slow part of the store. So unless the last probe has been answered, it tries the next.
    pub(in crate::worker) fn probe(
        &self,
        store: Arc<dyn ObjectStore>,
    ) -> impl Fn() -> BoxFuture<'static, bool> + Send + use<> {
        let (runtime, next) = (self.inbox.runtime().clone(), Arc::new(AtomicUsize::new(0)));
        move || {
            let (store, next) = (Arc::clone(&store), Arc::clone(&next));
            let asking = runtime.spawn(async move {
                let turn = next.fetch_add(1, Relaxed);
                let is_answered = store.answers(PROBED[turn % PROBED.len()]).await;
                if is_answered {
                    _ = next.compare_exchange(turn + 1, turn, Relaxed, Relaxed);
                }
                is_answered
            });
            asking.map(|answered| answered.unwrap_or(false)).boxed()
        }
    }

    /// Returns a test that writes an object of some size and reads its end back. The names are few, so
    /// nothing has to be cleaned up.
    ///
    /// A store takes the writes of one object in turn, and in a stall all workers test at once. With one
    /// name, the tests of a large cluster would queue up until the store answered nothing else. They would at a slow name
    /// too, so a worker leaves a name whose test has not passed.
    ///
    /// `store` must be the client that saves checkpoints, so that only its name tells a test from an upload.
    /// `reader` must be another, as for the [probe](Self::probe).
    pub(in crate::worker) fn write_test(
        &self,
        store: Arc<dyn ObjectStore>,
        reader: Arc<dyn ObjectStore>,
    ) -> impl Fn(u64) -> BoxFuture<'static, bool> + Clone + Send + use<> {
        let (inbox, next) = (self.inbox.clone(), Arc::new(AtomicU8::new(rand::random())));
        move |bytes| {
            let (store, reader, next) =
                (Arc::clone(&store), Arc::clone(&reader), Arc::clone(&next));
            let testing = async move {
                if bytes as usize > SMALL {
                    return write_and_read(&*store, &*reader, TEST_OBJECT, bytes as usize).await;
                }
                let own = next.fetch_add(1, Relaxed);
                let has_passed = write_and_read(&*store, &*reader, &small_name(own), SMALL).await;
                if has_passed {
                    _ = next.compare_exchange(own.wrapping_add(1), own, Relaxed, Relaxed);
                }
                has_passed
            };
            let testing = AbortOnDropHandle::new(inbox.runtime().spawn(testing));
            testing.map(|passed| passed.unwrap_or(false)).boxed()
        }
    }

    /// Returns a [`survey`] for a late part of some size. `store` must be a client of its own.
    pub(in crate::worker) fn survey(
        &self,
        store: Arc<dyn ObjectStore>,
    ) -> impl Fn(u64) -> BoxFuture<'static, bool> + Send + use<> {
        let runtime = self.inbox.runtime().clone();
        move |part_bytes| {
            let testing = runtime.spawn(survey(Arc::clone(&store), part_bytes));
            AbortOnDropHandle::new(testing).map(|passed| passed.unwrap_or(false)).boxed()
        }
    }
}

/// Tests 256 names, and fails as soon as one is slow enough to explain a late part of this size. It misses a
/// slow part of the store that has 2% of all names in one case of 180.
async fn survey(store: Arc<dyn ObjectStore>, part_bytes: u64) -> bool {
    let (bytes, limit) = TUNING.detection.survey_test(part_bytes);
    let tests = stream::iter(0..=u8::MAX).map(move |number| {
        let (store, name) = (Arc::clone(&store), small_name(number));
        async move {
            let sample = timeout(limit, store.put(&name, vec![0; bytes as usize].into())).await;
            // This also makes the object small again.
            let testing = write_and_read(&*store, &*store, &name, SMALL);
            matches!(sample, Ok(Ok(())))
                && timeout(TUNING.detection.overdue, testing).await == Ok(true)
        }
    });
    tests.buffer_unordered(SURVEY_WIDTH).all(ready).await
}

fn small_name(number: u8) -> String {
    format!("{TEST_OBJECT}-{number:02x}")
}

pub(super) async fn write_and_read(
    writer: &dyn ObjectStore,
    reader: &dyn ObjectStore,
    name: &str,
    bytes: usize,
) -> bool {
    writer.put(name, vec![0; bytes.max(SMALL)].into()).await.is_ok()
        && reader.get(name, Part::Last(SMALL as u64)).await.is_ok()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use epochwright_snapshot::{Error, Listed, MemoryStore};

    use super::*;

    /// One name takes only so many bytes a second.
    struct Narrow(MemoryStore, f64);

    #[async_trait::async_trait]
    impl ObjectStore for Narrow {
        async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
            if name == small_name(200) {
                tokio::time::sleep(Duration::from_secs_f64(bytes.len() as f64 / self.1)).await;
            }
            self.0.put(name, bytes).await
        }

        async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
            self.0.get(name, part).await
        }

        async fn list(&self) -> Result<Vec<Listed>, Error> {
            self.0.list().await
        }

        async fn delete(&self, name: &str) -> Result<(), Error> {
            self.0.delete(name).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_survey_finds_a_name_that_is_slow_only_by_the_byte() {
        for part_bytes in [10_000, 100_000, 1 << 20, 70 << 20] {
            for (seconds, is_prompt) in [(1.0, true), (14.0, false)] {
                let store = Arc::new(Narrow(MemoryStore::default(), part_bytes as f64 / seconds));
                assert_eq!(
                    survey(store.clone(), part_bytes).await,
                    is_prompt,
                    "{part_bytes} bytes"
                );
                let left = store.list().await.unwrap();
                assert!(left.iter().all(|it| it.bytes == SMALL as u64));
            }
        }
    }
}

//! The requests with which a worker tests the store, for its heartbeats.

use std::sync::Arc;

use epochwright_cluster::TUNING;
use epochwright_snapshot::{ObjectStore, Part};
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Storage;

const TEST_OBJECT: &str = "write-test";
const SMALL: usize = TUNING.detection.test_bytes;
/// How many names a survey tries at a time.
const SURVEY_WIDTH: usize = 16;

impl Storage {
    /// Returns a probe that checks whether the store answers at all. `store` must be a separate
    /// client, because reads that are stuck on one replica can fill the main client's queue.
    pub(in crate::worker) fn probe(
        &self,
        store: Arc<dyn ObjectStore>,
    ) -> impl Fn() -> BoxFuture<'static, bool> + Send + use<> {
        let runtime = self.inbox.runtime().clone();
        move || {
            let store = Arc::clone(&store);
            let asking = runtime.spawn(async move {
                !store
                    .get("probe", Part::Last(1))
                    .await
                    .is_err_and(|error| error.believed().is_transient())
            });
            asking.map(|answered| answered.unwrap_or(false)).boxed()
        }
    }

    /// Returns a test that writes an object of some size and reads its end back. The names are few, so
    /// nothing has to be cleaned up.
    ///
    /// A store takes the writes of one object in turn, and in a stall all workers test at once. With one
    /// name, the tests of a large cluster would queue up until the store answered nothing else.
    ///
    /// `store` must be the client that saves checkpoints, so that only its name tells a test from an upload.
    /// `reader` must be another, as for the [probe](Self::probe).
    pub(in crate::worker) fn write_test(
        &self,
        store: Arc<dyn ObjectStore>,
        reader: Arc<dyn ObjectStore>,
    ) -> impl Fn(u64) -> BoxFuture<'static, bool> + Clone + Send + use<> {
        let (inbox, own) = (self.inbox.clone(), rand::random::<u8>());
        move |bytes| {
            let (store, reader) = (Arc::clone(&store), Arc::clone(&reader));
            let name = if bytes as usize > SMALL { TEST_OBJECT.into() } else { small_name(own) };
            let testing =
                async move { write_and_read(&*store, &*reader, &name, bytes as usize).await };
            let testing = AbortOnDropHandle::new(inbox.runtime().spawn(testing));
            testing.map(|passed| passed.unwrap_or(false)).boxed()
        }
    }

    /// Returns a test of all 256 small objects, which fails as soon as one is late. It misses a slow part
    /// of the store that has 2% of all names in one case of 180.
    pub(in crate::worker) fn survey(
        &self,
        store: Arc<dyn ObjectStore>,
    ) -> impl Fn() -> BoxFuture<'static, bool> + Send + use<> {
        let runtime = self.inbox.runtime().clone();
        move || {
            let store = Arc::clone(&store);
            let tests = stream::iter(0..=u8::MAX).map(move |number| {
                let (store, name) = (Arc::clone(&store), small_name(number));
                async move {
                    let testing = write_and_read(&*store, &*store, &name, SMALL);
                    timeout(TUNING.detection.overdue, testing).await == Ok(true)
                }
            });
            let testing = runtime.spawn(tests.buffer_unordered(SURVEY_WIDTH).all(ready));
            AbortOnDropHandle::new(testing).map(|passed| passed.unwrap_or(false)).boxed()
        }
    }
}

fn small_name(number: u8) -> String {
    format!("{TEST_OBJECT}-{number:02x}")
}

async fn write_and_read(
    writer: &dyn ObjectStore,
    reader: &dyn ObjectStore,
    name: &str,
    bytes: usize,
) -> bool {
    writer.put(name, vec![0; bytes.max(SMALL)].into()).await.is_ok()
        && reader.get(name, Part::Last(SMALL as u64)).await.is_ok()
}

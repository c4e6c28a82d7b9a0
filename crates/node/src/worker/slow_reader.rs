//! How a spoke reads the control log while its hub relays the records to it.
//!
//! The log's leader would otherwise send each cut to every worker, and the gateways' copies would wait among
//! those. So a spoke keeps no connection for them. Its probes of the log tell it where that ends, and it
//! fetches only what its hub has failed to pass on.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochwright_log::{Log, LogError, Offset, Record, Stream};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, future};
use tokio::sync::watch;
use tokio::time::sleep;

#[derive(Clone, Default)]
pub(super) struct SlowReader {
    /// The control log's end, as of the last probe.
    end: watch::Sender<Offset>,
    /// The first record that the worker lacks.
    lacked: Arc<AtomicU64>,
}

impl SlowReader {
    /// Returns whether the log answers.
    pub(super) async fn probe(self, log: Arc<dyn Log>) -> bool {
        log.probe().await.map(|end| self.end.send_replace(end)).is_ok()
    }

    pub(super) fn worker_lacks(&self, offset: Offset) {
        self.lacked.store(offset, Relaxed);
    }

    /// The records from `from` on that the worker still lacks `grace` after a probe has found them.
    pub(super) fn read(
        &self,
        log: Arc<dyn Log>,
        from: Offset,
        grace: Duration,
    ) -> BoxStream<'static, Result<Record, LogError>> {
        let ends = stream::unfold(self.end.subscribe(), move |mut ends| async move {
            ends.changed().await.ok()?;
            let end = *ends.borrow_and_update();
            sleep(grace).await;
            Some((end, ends))
        });
        let (lacked, mut fetched) = (Arc::clone(&self.lacked), from);
        let gaps = ends.filter_map(move |end| {
            let start = fetched.max(lacked.load(Relaxed));
            fetched = start.max(end);
            future::ready((start < end).then_some(start..end))
        });
        gaps.flat_map(move |gap| log.read(Stream::Control, gap.start).take(gap.count())).boxed()
    }
}

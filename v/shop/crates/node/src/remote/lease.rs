//! A command's end of a [`Lease`]: it is repeated in the background until it is released or dropped.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::{ControlRecord, Lease, Purpose, TUNING as CLUSTER_TUNING};
use epochwright_log::{Log, LogError, Offset, Stream};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::until_available;

pub(crate) struct HeldLease {
    shared: Arc<Shared>,
    _repeating: AbortOnDropHandle<()>,
}

struct Shared {
    log: Arc<dyn Log>,
    lease: Mutex<Lease>,
}

impl Shared {
    fn append(&self) -> impl Future<Output = Result<Offset, LogError>> + use<> {
        let lease = self.lease.lock();
        self.log.append(Stream::Control, Bytes::from(ControlRecord::Lease(lease.clone()).encode()))
    }
}

impl HeldLease {
    pub(super) fn new(log: Arc<dyn Log>, purpose: Purpose) -> Self {
        let shared = Arc::new(Shared { log, lease: Lease { id: rand::random(), purpose }.into() });
        let repeated = Arc::clone(&shared);
        let repeating = tokio::spawn(async move {
            loop {
                // If this append fails, the next one replaces it.
                drop(repeated.append());
                sleep(CLUSTER_TUNING.views.repeat_interval).await;
            }
        });
        Self { shared, _repeating: AbortOnDropHandle::new(repeating) }
    }

    /// Returns the offset of a record with the new purpose. The old one stands until it expires.
    pub(crate) async fn change(&self, purpose: Purpose) -> Result<Offset, LogError> {
        self.shared.lease.lock().purpose = purpose;
        self.repeat().await
    }

    /// Appends it once more, and returns that record's offset.
    pub(crate) async fn repeat(&self) -> Result<Offset, LogError> {
        until_available(|| self.shared.append()).await
    }

    /// Without this, or if the log does not take it soon, the lease expires by itself.
    pub(crate) async fn release(self) {
        drop(timeout(CLUSTER_TUNING.views.repeat_interval, self.change(Purpose::Released)).await);
    }
}

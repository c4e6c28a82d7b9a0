//! Finds out whether a save is late only for the name of its object.
//!
//! While a request stays open, the worker writes and reads a test object through the same client, under a
//! name that looks like a part's. If that works, the worker is healthy, however few names are slow.

use std::sync::Arc;

use epochwright_cluster::TUNING;
use epochwright_engine::WorkerIndex;
use epochwright_snapshot::ObjectStore;
use tokio::time::{sleep, timeout};

use super::probes::write_and_read;
use crate::health::HealthReporter;

/// On a busy store all workers test at once. The large test covers larger parts, within a budget.
const MAX_BYTES: usize = 256 << 10;
/// A test's own name may be slow too.
const NAMES: usize = 4;

pub(super) struct SlowNames {
    /// The client that saves checkpoints.
    pub(super) store: Arc<dyn ObjectStore>,
    pub(super) me: WorkerIndex,
    pub(super) health: HealthReporter,
}

impl SlowNames {
    /// Awaits a `request` that a checkpoint needs, and that uploads so many bytes.
    pub(super) async fn watch<T>(&self, bytes: usize, request: impl Future<Output = T>) -> T {
        let (store, overdue) = (&*self.store, TUNING.detection.overdue);
        let testing = async {
            let mut failures = 0;
            sleep(2 * overdue).await;
            loop {
                // No view has this number, and no snapshot has so few digits in its epoch.
                let name = format!("v000000-w{:03}-e{}.checkpoint", self.me, failures % NAMES);
                let (pause, _remover) = (sleep(overdue), Remover(&self.store, &name));
                let test = write_and_read(store, store, &name, bytes.min(MAX_BYTES));
                if timeout(overdue, test).await == Ok(true) {
                    self.health.slow_name_found();
                    sleep(2 * overdue).await;
                } else {
                    failures += 1;
                    pause.await;
                }
            }
        };
        tokio::select! {
            answer = request => answer,
            never = testing => never,
        }
    }
}

/// Tries once to delete a test object, also if its test is cancelled. One that stays does no harm.
struct Remover<'a>(&'a Arc<dyn ObjectStore>, &'a str);

impl Drop for Remover<'_> {
    fn drop(&mut self) {
        let (store, name) = (Arc::clone(self.0), self.1.to_owned());
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime
                .spawn(async move { timeout(TUNING.detection.overdue, store.delete(&name)).await });
        }
    }
}

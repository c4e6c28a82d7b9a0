//! A worker's dealings with the snapshot store: loads, saves, compaction and clean-up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::worker::{Event, Settings, Snapshot};
use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Partition, PartitionId, WorkerIndex};
use epochwright_snapshot::{Compaction, Error, ObjectStore, Part, Snapshots, TokioSpawner};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::inbox::{Inbox, Task};
use super::metrics::Metrics;

/// What one compaction may read in a second.
const COMPACTION_BYTES: f64 = 64e6;
/// A load is made in parts, so that one that is long is seen to make progress, and an outage does
/// not undo all of it.
const PARTITIONS_IN_A_PART: usize = 64;
const PARTS_AT_ONCE: usize = 2;
const COMPLAINT_GAP: Duration = Duration::from_secs(5);

pub(super) struct Storage {
    store: Arc<dyn ObjectStore>,
    snapshots: Snapshots,
    inbox: Inbox,
    patience: Patience,
    metrics: Metrics,
    /// This view's.
    saver: Option<(Task, mpsc::Sender<Snapshot>)>,
    loads: Vec<Task>,
    clean: Option<Task>,
}

impl Storage {
    pub(super) fn new(
        store: Arc<dyn ObjectStore>,
        inbox: Inbox,
        settings: &Settings,
        metrics: Metrics,
    ) -> Self {
        let snapshots =
            Snapshots::new(Arc::clone(&store), Arc::new(TokioSpawner), Default::default());
        let patience = Patience(settings.retry_pause);
        let (saver, loads, clean) = Default::default();
        Self { store, snapshots, inbox, patience, metrics, saver, loads, clean }
    }

    /// Asks whether the store answers at all.
    pub(super) fn probe(&self) -> impl Fn() -> BoxFuture<'static, bool> + Send + use<> {
        let (store, runtime) = (Arc::clone(&self.store), self.inbox.runtime().clone());
        move || {
            let store = Arc::clone(&store);
            let asking = runtime.spawn(async move {
                !store.get("probe", Part::Last(1)).await.is_err_and(|error| error.is_transient())
            });
            asking.map(|answered| answered.unwrap_or(false)).boxed()
        }
    }

    pub(super) fn open(&mut self, view: View, me: WorkerIndex, from: Option<Checkpoint>) {
        let (queue, queued) = mpsc::channel(1);
        let (snapshots, metrics) = (self.snapshots.clone(), self.metrics.clone());
        let patience = self.patience;
        let saver = self.inbox.spawn(|inbox| async move {
            let saver = Saver { view, patience, metrics, inbox };
            if let Err(damage) = saver.run(&snapshots, me, from.as_ref(), queued).await {
                let (view, detail) = (saver.view.number, damage.to_string());
                saver.inbox.tell(Event::SnapshotsDamaged { view, detail }).await;
            }
        });
        self.saver = Some((saver, queue));
    }

    pub(super) fn save(&self, snapshot: Snapshot) {
        let (_, queue) = self.saver.as_ref().expect("a view opens its snapshots before it saves");
        // It is closed if the saver found damage, which the worker is about to hear.
        let is_full = matches!(queue.try_send(snapshot), Err(mpsc::error::TrySendError::Full(_)));
        assert!(!is_full, "two checkpoints in flight");
    }

    pub(super) fn close(&mut self) {
        self.saver = None;
    }

    pub(super) fn load(&mut self, checkpoint: Checkpoint, partitions: Vec<PartitionId>) {
        let (snapshots, patience) = (self.snapshots.clone(), self.patience);
        self.loads.retain(|load| !load.is_finished());
        self.loads.push(self.inbox.spawn(|inbox| async move {
            let parts = Vec::from_iter(partitions.chunks(PARTITIONS_IN_A_PART).map(<[_]>::to_vec));
            let (snapshots, from, checkpoint) = (&snapshots, &checkpoint, checkpoint.epoch);
            let loading = stream::iter(parts).for_each_concurrent(PARTS_AT_ONCE, |part| {
                let inbox = &inbox;
                async move {
                    inbox
                        .tell(match patience.insist(|| snapshots.load(from, &part)).await {
                            Ok(partitions) => Event::Loaded { checkpoint, partitions },
                            Err(damage) => {
                                Event::LoadFailed { checkpoint, detail: damage.to_string() }
                            }
                        })
                        .await;
                }
            });
            loading.await;
        }));
    }

    pub(super) fn cancel_loads(&mut self) {
        self.loads.clear();
    }

    pub(super) fn discard(&self, partitions: Vec<Partition>) {
        self.inbox.runtime().spawn_blocking(|| drop(partitions));
    }

    /// Does nothing while the last clean-up is still going on.
    pub(super) fn clean(&mut self, oldest_kept: Checkpoint) {
        if self.clean.as_ref().is_some_and(|clean| !clean.is_finished()) {
            return;
        }
        let snapshots = self.snapshots.clone();
        self.clean = Some(self.inbox.spawn(|_| async move {
            if let Err(error) = snapshots.clean(&oldest_kept).await {
                tracing::warn!(%error, "cannot clean the store for now");
            }
        }));
    }
}

/// Stores one view's snapshots, and compacts them as they pile up.
struct Saver {
    view: View,
    patience: Patience,
    metrics: Metrics,
    inbox: Inbox,
}

impl Saver {
    async fn run(
        &self,
        snapshots: &Snapshots,
        me: WorkerIndex,
        from: Option<&Checkpoint>,
        mut queued: mpsc::Receiver<Snapshot>,
    ) -> Result<(), Error> {
        let writer = self.patience.insist(|| snapshots.resume(&self.view, me, from)).await?;
        let mut compactions = JoinSet::new();
        loop {
            tokio::select! {
                snapshot = queued.recv() => {
                    let Some(snapshot) = snapshot else { return Ok(()) };
                    let (epoch, began) = (snapshot.epoch(), Instant::now());
                    let staged = writer.stage(epoch, snapshot.into_changes()).await;
                    self.patience.insist(|| staged.store()).await?;
                    self.metrics.saved(staged.bytes() as u64, began.elapsed());
                    self.inbox.tell(Event::Saved { view: self.view.number, epoch }).await;
                }
                Some(compacted) = compactions.join_next() => compacted.expect("a compaction panicked")?,
            }
            while let Some(compaction) = writer.compaction() {
                compactions.spawn(compact(compaction, self.patience, self.metrics.clone()));
            }
        }
    }
}

async fn compact(mut job: Compaction, patience: Patience, metrics: Metrics) -> Result<(), Error> {
    loop {
        match job.step().await {
            Ok(None) => return Ok(()),
            Ok(Some(bytes)) => {
                metrics.compacted(bytes);
                sleep(Duration::from_secs_f64(bytes as f64 / COMPACTION_BYTES)).await;
            }
            Err(error) if error.is_transient() => sleep(patience.0).await,
            Err(damage) => return Err(damage),
        }
    }
}

/// The pause between attempts.
#[derive(Clone, Copy)]
struct Patience(Duration);

impl Patience {
    /// Tries until the store gives an answer, good or bad.
    async fn insist<T, F>(self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut complained: Option<Instant> = None;
        loop {
            match attempt().await {
                Err(error) if error.is_transient() => {
                    if complained.is_none_or(|at| at.elapsed() > COMPLAINT_GAP) {
                        tracing::warn!(%error, "waiting for the store");
                        complained = Some(Instant::now());
                    }
                }
                answer => return answer,
            }
            sleep(self.0).await;
        }
    }
}

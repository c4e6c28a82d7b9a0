//! A worker's operations on the snapshot store: loads, saves, cold reply lookups, large values,
//! compaction, scrubbing and clean-up.

mod backlog;
mod mirrors;
mod pacer;
mod retry;
mod saver;
mod shared_reads;

use std::sync::Arc;

use epochwright_cluster::worker::{Event, Pressure, Settings, Snapshot};
use epochwright_cluster::{
    Checkpoint, Member, ProgressCounter, TUNING as CLUSTER_TUNING, View, ViewNumber,
};
use epochwright_engine::{
    Absent, Application, Epoch, Partition, PartitionId, ReplyLookup, SchemaHistory, Secret,
    WorkerIndex,
};
use epochwright_link::Links;
use epochwright_snapshot::{
    Check, Error, LoadProgress, ObjectStore, Part, Snapshots, TokioSpawner,
};
use futures::future::{BoxFuture, OptionFuture};
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::{Notify, OnceCell, mpsc, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::mirrors::Mirrors;
use self::pacer::Pacer;
use self::retry::Retry;
use self::saver::Saver;
use self::shared_reads::Peers;
pub(super) use self::shared_reads::SpanCache;
use super::inbox::{Inbox, Task};
use super::metrics::Metrics;
use crate::paced_store::PacedStore;
use crate::tuning::TUNING;
use crate::upgrade::check_of;

const TEST_OBJECT: &str = "write-test";

pub(super) struct Storage {
    application: Arc<dyn Application>,
    snapshots: VerifiedSnapshots,
    links: Links,
    /// The members of the newest view.
    members: Arc<[Member]>,
    inbox: Inbox,
    retry: Retry,
    compaction_rate: f64,
    preload_rate: f64,
    metrics: Metrics,
    progress: ProgressCounter,
    /// The saver of the current view, and its queue.
    saver: Option<(Task, mpsc::Sender<Snapshot>)>,
    /// Tells the saver that it has work.
    needed: Arc<Notify>,
    /// The engine bounds the number of open lookups.
    lookups: Option<mpsc::UnboundedSender<ReplyLookup>>,
    /// The worker bounds the number of open fetches.
    fetches: Option<mpsc::UnboundedSender<(Absent, bool)>>,
    loads: Vec<Task>,
    preload: Option<Task>,
    /// Tells the clean-up task which checkpoints to keep.
    clean: Option<watch::Sender<(Checkpoint, Vec<Checkpoint>)>>,
    audit: Option<Task>,
    mirrors: Mirrors,
    /// Tells the mirrors of the current view's checkpoints.
    announced: watch::Sender<Epoch>,
}

impl Storage {
    pub(super) fn new(
        spans: SpanCache,
        application: Arc<dyn Application>,
        links: Links,
        inbox: Inbox,
        settings: &Settings,
        metrics: Metrics,
        progress: ProgressCounter,
    ) -> Self {
        let store = Arc::clone(&spans.store);
        let mut sizes = epochwright_snapshot::Tuning::default();
        let slices = settings.load_bytes / sizes.slice_bytes as usize;
        sizes.parallel_groups = (slices / TUNING.store.parallel_load_parts).max(1);
        let snapshots = Snapshots::new(Arc::clone(&store), Arc::new(TokioSpawner), sizes);
        let snapshots = VerifiedSnapshots { snapshots, checked: Arc::default() };
        let retry = Retry(settings.retry_pause);
        let (saver, lookups, fetches, loads, preload, clean) = Default::default();
        Self {
            application,
            snapshots,
            links,
            members: Arc::default(),
            inbox,
            retry,
            compaction_rate: settings.compaction_rate,
            preload_rate: settings.preload_rate,
            metrics,
            progress,
            saver,
            needed: Arc::default(),
            lookups,
            fetches,
            loads,
            preload,
            clean,
            audit: None,
            mirrors: spans.mirrors,
            announced: watch::Sender::default(),
        }
    }

    /// Returns a probe that checks whether the store answers at all. `store` must be a separate
    /// client, because reads that are stuck on one replica can fill the main client's queue.
    pub(super) fn probe(
        &self,
        store: Arc<dyn ObjectStore>,
    ) -> impl Fn() -> BoxFuture<'static, bool> + Send + use<> {
        let runtime = self.inbox.runtime().clone();
        move || {
            let store = Arc::clone(&store);
            let asking = runtime.spawn(async move {
                !store.get("probe", Part::Last(1)).await.is_err_and(|error| error.is_transient())
            });
            asking.map(|answered| answered.unwrap_or(false)).boxed()
        }
    }

    /// Returns a test that writes an object of some size and reads its end back. All workers write the same
    /// one, so nothing has to be cleaned up, and the next small test replaces a large one.
    pub(super) fn write_test(
        &self,
        store: Arc<dyn ObjectStore>,
    ) -> impl Fn(u64) -> BoxFuture<'static, bool> + Clone + Send + use<> {
        let inbox = self.inbox.clone();
        move |bytes| {
            let (store, end) = (Arc::clone(&store), CLUSTER_TUNING.detection.test_bytes);
            let testing = AbortOnDropHandle::new(inbox.runtime().spawn(async move {
                store.put(TEST_OBJECT, vec![0; end.max(bytes as usize)].into()).await.is_ok()
                    && store.get(TEST_OBJECT, Part::Last(end as u64)).await.is_ok()
            }));
            testing.map(|passed| passed.unwrap_or(false)).boxed()
        }
    }

    pub(super) fn set_view(&mut self, view: &View) {
        self.members = view.members.as_slice().into();
    }

    pub(super) fn announce(&self, checkpoint: Epoch) {
        self.announced.send_replace(checkpoint);
    }

    pub(super) fn set_pressure(&self, pressure: Pressure) {
        self.mirrors.allow(pressure == Pressure::Low);
    }

    pub(super) fn claim(&mut self, secret: Secret) {
        let (snapshots, retry) = (self.snapshots.snapshots.clone(), self.retry);
        self.inbox.detach(|inbox| async move {
            let claimed = retry.until_available(|| snapshots.claim(secret)).await;
            inbox.tell(Event::Claimed(claimed.map(|()| secret).map_err(|e| e.to_string()))).await;
        });
    }

    pub(super) fn inspect(&self, secret: Secret) {
        let (snapshots, retry) = (self.snapshots.snapshots.clone(), self.retry);
        self.inbox.detach(|inbox| async move {
            let newest = retry.until_available(|| snapshots.newest_epoch(secret)).await;
            inbox.tell(Event::Inspected(newest.map_err(|error| error.to_string()))).await;
        });
    }

    pub(super) fn audit(&mut self, view: ViewNumber, checkpoint: Checkpoint) {
        let (snapshots, retry) = (self.snapshots.snapshots.clone(), self.retry);
        let metrics = self.metrics.clone();
        self.audit = Some(self.inbox.spawn(|inbox| async move {
            let loss = retry.until_available(|| snapshots.find_loss(&checkpoint)).await;
            let loss = loss.expect("damage is reported as a loss");
            if loss.is_some() {
                metrics.found_damage();
            }
            inbox.tell(Event::Audited { view, checkpoint: checkpoint.epoch, loss }).await;
        }));
    }

    pub(super) fn open(&mut self, view: View, me: WorkerIndex, from: Option<Checkpoint>) {
        self.start_mirroring(view.clone(), me);
        let (queue, queued) = mpsc::channel(1);
        let (lookups, asked) = mpsc::unbounded_channel();
        let (fetches, wanted) = mpsc::unbounded_channel();
        (self.lookups, self.fetches, self.needed) = (Some(lookups), Some(fetches), Arc::default());
        let needed = Arc::clone(&self.needed);
        let (snapshots, metrics) = (self.snapshots.clone(), self.metrics.clone());
        let (retry, compaction_rate) = (self.retry, self.compaction_rate);
        let saver = self.inbox.spawn(|inbox| async move {
            let pacer = Pacer::new(me, view.placement.workers, compaction_rate);
            let saver = Saver { view, pacer, retry, metrics, inbox };
            let serving = async {
                let snapshots = retry.until_available(|| snapshots.get(&saver.view)).await?;
                // Resume only when needed. Resuming reads manifests, which would delay the loads
                // that all workers wait for.
                needed.notified().await;
                let resume = || snapshots.resume(&saver.view, me, from.as_ref());
                let writer = retry.until_available(resume).await?;
                let fetching = saver.fetch(&writer, wanted).map(Ok);
                tokio::try_join!(
                    saver.run(&writer, queued),
                    saver.look_up_replies(&writer, asked).map(Ok),
                    saver.scrub(&writer).map(Ok),
                    fetching
                )
            };
            if let Err(damage) = serving.await {
                let (view, detail) = (saver.view.number, damage.to_string());
                saver.inbox.tell(Event::SnapshotsDamaged { view, detail }).await;
            }
        });
        self.saver = Some((saver, queue));
    }

    /// The task ends with the view, but first finishes the update that a recovery may be about to need.
    fn start_mirroring(&mut self, view: View, me: WorkerIndex) {
        let announced;
        (self.announced, announced) = watch::channel(0);
        let (mirrors, snapshots) = (self.mirrors.clone(), self.snapshots.snapshots.clone());
        self.inbox
            .detach(|_| async move { mirrors.follow(&snapshots, &view, me, announced).await });
    }

    pub(super) fn save(&self, snapshot: Snapshot) {
        let (_, queue) = self.saver.as_ref().expect("a view opens its snapshots before it saves");
        // The queue is closed if the saver found corruption, which the worker is about to be told.
        let is_full = matches!(queue.try_send(snapshot), Err(mpsc::error::TrySendError::Full(_)));
        assert!(!is_full, "two checkpoints in flight");
        self.needed.notify_one();
    }

    pub(super) fn look_up_replies(&self, lookups: Vec<ReplyLookup>) {
        let queue = self.lookups.as_ref().expect("a view opens its snapshots before it runs");
        lookups.into_iter().for_each(|lookup| drop(queue.send(lookup)));
        self.needed.notify_one();
    }

    pub(super) fn fetch(&self, wanted: Absent, with_neighbours: bool) {
        let queue = self.fetches.as_ref().expect("a view opens its snapshots before it runs");
        drop(queue.send((wanted, with_neighbours)));
        self.needed.notify_one();
    }

    pub(super) fn close(&mut self) {
        (self.saver, self.lookups, self.fetches) = (None, None, None);
        (self.audit, self.clean) = (None, None);
        self.announced = watch::Sender::default();
    }

    pub(super) fn load(
        &mut self,
        checkpoint: Checkpoint,
        partitions: Vec<PartitionId>,
        schema: Option<&SchemaHistory>,
    ) {
        let check = self.check(schema);
        let (snapshots, retry) = (self.snapshots.clone(), self.retry);
        let counter = self.progress.clone();
        let peers = self.peers(&checkpoint);
        self.loads.retain(|load| !load.is_finished());
        self.loads.push(self.inbox.spawn(|inbox| async move {
            let parts = Vec::from_iter(
                partitions.chunks(TUNING.store.load_part_partitions).map(<[_]>::to_vec),
            );
            let (snapshots, from, checkpoint) = (&snapshots, &checkpoint, checkpoint.epoch);
            let sharing =
                async { snapshots.get(&from.view).await?.sharing(from, &partitions, peers).await };
            let sharing = &sharing.await.ok();
            let loading =
                stream::iter(parts).for_each_concurrent(TUNING.store.parallel_load_parts, |part| {
                    let (inbox, check) = (&inbox, &check);
                    let [progress, checking] = [(); 2].map(|()| LoadProgress::new(&counter));
                    async move {
                        let load = async |snapshots: Snapshots| {
                            progress.attempt(&snapshots).load_without_values(from, &part).await
                        };
                        let direct =
                            || async { load(snapshots.get(&from.view).await?.clone()).await };
                        let loaded = async {
                            if let Some(check) = check {
                                let attempt = || async {
                                    let snapshots =
                                        checking.attempt(snapshots.get(&from.view).await?);
                                    snapshots.check(from, &part, check).await
                                };
                                retry.until_available(attempt).await?;
                            }
                            // Only a direct read from the store can show that a snapshot is corrupt.
                            match OptionFuture::from(sharing.clone().map(&load)).await {
                                Some(Ok(partitions)) => Ok(partitions),
                                _ => retry.until_available(direct).await,
                            }
                        };
                        let event = match loaded.await {
                            Ok(partitions) => Event::Loaded { checkpoint, partitions },
                            Err(Error::Unreadable(unreadable)) => Event::Unreadable(unreadable),
                            Err(damage) => {
                                Event::LoadFailed { checkpoint, detail: damage.to_string() }
                            }
                        };
                        inbox.tell(event).await;
                    }
                });
            loading.await;
        }));
    }

    fn peers(&self, checkpoint: &Checkpoint) -> Arc<Peers> {
        let former = checkpoint.view.members.clone();
        Arc::new(Peers::new(self.links.clone(), former, Arc::clone(&self.members)))
    }

    pub(super) fn cancel_loads(&mut self) {
        self.loads.clear();
    }

    pub(super) fn preload(
        &mut self,
        ticket: u64,
        from: Checkpoint,
        ids: Vec<PartitionId>,
        schema: Option<&SchemaHistory>,
        is_spare: bool,
    ) {
        let counter = if is_spare { self.progress.clone() } else { self.progress.of_preloads() };
        let [shared, direct] = [(); 2].map(|()| LoadProgress::new(&counter));
        let (snapshots, retry, check) = (self.snapshots.clone(), self.retry, self.check(schema));
        let (rate, ramp) = (self.preload_rate, TUNING.store.preload_ramp);
        let paced = move |store| PacedStore::new(store, rate, ramp);
        let peers = self.peers(&from);
        self.prepare(ticket, async move {
            let snapshots = retry.until_available(|| snapshots.get(&from.view)).await?;
            let slow = snapshots.through(paced);
            if let Some(check) = &check {
                for part in ids.chunks(TUNING.store.load_part_partitions) {
                    retry.until_available(|| slow.check(&from, part, check)).await?;
                    counter.advance();
                }
            }
            if let Ok(sharing) = snapshots.sharing(&from, &ids, peers).await
                && let Ok(partitions) =
                    shared.attempt(&sharing.through(paced)).load_without_values(&from, &ids).await
            {
                return Ok(partitions);
            }
            let attempt = || async { direct.attempt(&slow).load_without_values(&from, &ids).await };
            retry.until_available(attempt).await
        });
    }

    pub(super) fn catch_up(
        &mut self,
        ticket: u64,
        to: Vec<Checkpoint>,
        held: Vec<Partition>,
        schema: Option<&SchemaHistory>,
    ) {
        let (snapshots, retry, check) = (self.snapshots.clone(), self.retry, self.check(schema));
        self.progress.of_preloads().advance();
        // A view may have claimed the preload and be waiting for this, so report progress.
        let [progress, checking] = [(); 2].map(|()| LoadProgress::new(&self.progress));
        self.prepare(ticket, async move {
            let ids = Vec::from_iter(held.iter().map(Partition::id));
            let snapshots = retry.until_available(|| snapshots.get(&to[0].view)).await?;
            let checked = retry.until_available(|| async {
                let Some(check) = &check else { return Ok(()) };
                checking.attempt(snapshots).check_changes(&to, &ids, check).await
            });
            let applied = async {
                let delta = || async { progress.attempt(snapshots).delta(&to, &ids).await };
                snapshots.apply(retry.until_available(delta).await?, held).await
            };
            tokio::try_join!(checked, applied).map(|((), partitions)| partitions)
        });
    }

    fn check(&self, schema: Option<&SchemaHistory>) -> Option<Check> {
        schema.map(|schema| check_of(&self.application, schema))
    }

    fn prepare<F>(&mut self, ticket: u64, work: F)
    where
        F: Future<Output = Result<Vec<Partition>, Error>> + Send + 'static,
    {
        self.preload = Some(self.inbox.spawn(|inbox| async move {
            let event = match work.await {
                Err(Error::Unreadable(unreadable)) => Event::Unreadable(unreadable),
                loaded => {
                    Event::Preloaded { ticket, partitions: loaded.map_err(|it| it.to_string()) }
                }
            };
            inbox.tell(event).await;
        }));
    }

    pub(super) fn cancel_preload(&mut self) {
        self.preload = None;
    }

    pub(super) fn discard(&self, partitions: Vec<Partition>) {
        self.inbox.runtime().spawn_blocking(|| drop(partitions));
    }

    /// Starts a clean-up, unless the previous one is still running. It is repeated until the next call
    /// or the end of the view, since a delayed upload may bring back what a purge has removed.
    pub(super) fn clean(&mut self, oldest_kept: Checkpoint, pinned: Vec<Checkpoint>) {
        let (request, mut requests) = match &self.clean {
            Some(request) => return drop(request.send_replace((oldest_kept, pinned))),
            None => watch::channel((oldest_kept, pinned)),
        };
        let (snapshots, metrics) = (self.snapshots.clone(), self.metrics.clone());
        self.inbox.detach(|_| async move {
            loop {
                let (oldest_kept, pinned) = requests.borrow().clone();
                let cleaning = async {
                    snapshots
                        .get(&oldest_kept.view)
                        .await?
                        .clean_except(&oldest_kept, &pinned)
                        .await
                };
                match cleaning.await {
                    Ok(cleaned) => metrics.cleaned(cleaned.bytes + cleaned.kept_bytes),
                    Err(error) => {
                        tracing::warn!(%error, "cannot clean the store; will try again later")
                    }
                }
                requests.mark_unchanged();
                if let Ok(Err(_)) = timeout(TUNING.store.max_clean_gap, requests.changed()).await {
                    return;
                }
            }
        });
        self.clean = Some(request);
    }
}

/// Gives access to the snapshots only after verifying that the store belongs to this cluster.
#[derive(Clone)]
struct VerifiedSnapshots {
    snapshots: Snapshots,
    checked: Arc<OnceCell<Secret>>,
}

impl VerifiedSnapshots {
    async fn get(&self, view: &View) -> Result<&Snapshots, Error> {
        let ours = view.secret;
        let check = || async { self.snapshots.check_claim(ours).await.map(|()| ours) };
        match *self.checked.get_or_try_init(check).await? {
            theirs if theirs == ours => Ok(&self.snapshots),
            theirs => Err(Error::Foreign { ours, theirs }),
        }
    }
}

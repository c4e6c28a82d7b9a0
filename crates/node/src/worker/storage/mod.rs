//! A worker's operations on the snapshot store: loads, saves, cold reply lookups, large values,
//! compaction, scrubbing and clean-up.

mod backlog;
mod cleaner;
mod finder;
mod lookup_queue;
mod losses;
mod pacer;
mod probes;
mod retry;
mod room;
mod saver;
mod slow_check;
mod slow_name;

use std::sync::Arc;

use epochwright_cluster::worker::{Event, LoadTicket, Settings, Snapshot};
use epochwright_cluster::{Checkpoint, ProgressCounter, View, ViewNumber};
use epochwright_engine::{
    Absent, Application, Changes, Disk, Partition, PartitionId, ReplyLookup, SchemaHistory, Secret,
    WorkerIndex,
};
use epochwright_snapshot::{
    Error, Insistent, LoadProgress, ObjectStore, Reader, Sceptical, Snapshots, TokioSpawner,
};
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::{Notify, OnceCell, mpsc, watch};
use tokio::time::{sleep, timeout};

use self::cleaner::Cleaner;
use self::finder::{Finder, Questions};
use self::losses::{Losses, Missed};
use self::pacer::Pacer;
use self::retry::Retry;
use self::room::Room;
use self::saver::{Save, Saver};
use self::slow_check::with_progress;
use self::slow_name::SlowNames;
use super::hints::HintSource;
use super::inbox::{Inbox, Task};
use super::metrics::Metrics;
use super::view_check::ViewCheck;
use crate::health::HealthReporter;
use crate::paced_store::PacedStore;
use crate::tuning::TUNING;
use crate::upgrade::check_of;

/// A request for a large value.
pub(super) struct Fetch {
    pub(super) wanted: Absent,
    pub(super) with_neighbours: bool,
    /// The worker stops if the value is lost.
    pub(super) is_essential: bool,
}

pub(super) struct Storage {
    application: Arc<dyn Application>,
    snapshots: VerifiedSnapshots,
    inbox: Inbox,
    retry: Retry,
    compaction_rate: f64,
    store_bytes: Option<u64>,
    room: watch::Sender<Room>,
    metrics: Metrics,
    store: Arc<dyn ObjectStore>,
    health: HealthReporter,
    view_check: Arc<ViewCheck>,
    /// The saver of the home view, and its queue.
    saver: Option<(Task, mpsc::Sender<Save>)>,
    /// Once that view has had a handover, what reads in place of the saver.
    reader: Option<(Reader, Task)>,
    /// Tells the saver that it has work.
    needed: Arc<Notify>,
    /// The engine bounds the number of open lookups.
    lookups: Option<mpsc::UnboundedSender<ReplyLookup>>,
    /// The worker bounds the number of open fetches.
    fetches: Option<mpsc::UnboundedSender<Fetch>>,
    loads: Vec<Task>,
    losses: Losses,
    cleaner: Option<Cleaner>,
    audit: Option<Task>,
    hints: HintSource,
}

impl Storage {
    pub(super) fn new(
        store: Arc<dyn ObjectStore>,
        application: Arc<dyn Application>,
        inbox: Inbox,
        settings: &Settings,
        metrics: Metrics,
        health: HealthReporter,
        view_check: Arc<ViewCheck>,
    ) -> Self {
        let mut sizes = epochwright_snapshot::Tuning::default();
        let slices = settings.load_bytes / sizes.slice_bytes as usize;
        sizes.parallel_groups = (slices / TUNING.store.parallel_load_parts).max(1);
        let snapshots =
            Snapshots::new(Arc::clone(&store), Arc::new(TokioSpawner), sizes).saving_first();
        let snapshots = VerifiedSnapshots { snapshots, checked: Arc::default() };
        let retry = Retry(settings.retry_pause);
        let (saver, lookups, fetches, loads, cleaner) = Default::default();
        Self {
            hints: HintSource::new(inbox.runtime().clone()),
            application,
            snapshots,
            inbox,
            retry,
            compaction_rate: settings.compaction_rate,
            store_bytes: settings.store_bytes,
            room: watch::Sender::new(Room::new(settings.store_bytes, 1)),
            metrics,
            store,
            health,
            view_check,
            saver,
            reader: None,
            needed: Arc::default(),
            lookups,
            fetches,
            loads,
            losses: Losses::default(),
            cleaner,
            audit: None,
        }
    }

    pub(super) fn loading_onto(mut self, disk: Option<Arc<Disk>>) -> Self {
        self.snapshots.snapshots = self.snapshots.snapshots.loading_onto(disk);
        self
    }

    pub(super) fn giving_hints(self, hints: HintSource) -> Self {
        Self { hints, ..self }
    }

    pub(super) fn snapshots(&self) -> Snapshots {
        self.snapshots.snapshots.clone()
    }

    /// Claims the store, unless a member before this one does so in time. For the same reason as in
    /// [`write_test`](Self::write_test), they must not all write at once.
    pub(super) fn claim(&mut self, secret: Secret, me: WorkerIndex) {
        let (snapshots, retry) = (self.snapshots.snapshots.clone(), self.retry);
        self.inbox.detach(|inbox| async move {
            await_claim(&snapshots, secret, me).await;
            let claimed = retry.until_available(|| snapshots.claim(secret)).await;
            inbox.tell(Event::Claimed(claimed.map(|()| secret).map_err(|e| e.to_string()))).await;
        });
    }

    pub(super) fn inspect(&self, secret: Secret) {
        let (snapshots, retry) = (self.snapshots.snapshots.through(Sceptical), self.retry);
        let (store, room) = (Arc::clone(&self.store), self.store_bytes.map(|_| self.room.clone()));
        self.inbox.detach(|inbox| async move {
            let began = tokio::time::Instant::now();
            if let Some(room) = room {
                let listed = retry.until_available(|| store.list()).await.unwrap_or_default();
                room.send_modify(|it| it.found(listed.iter().map(|it| it.bytes).sum()));
                let is_short = room.borrow().stops_input(false);
                inbox.tell(Event::StoreShort(is_short)).await;
            }
            let newest = retry.until_available(|| snapshots.newest_epoch(secret)).await;
            tracing::info!(took = ?began.elapsed(), "listed the store, as a worker must before it joins");
            inbox.tell(Event::Inspected(newest.map_err(|error| error.to_string()))).await;
        });
    }

    pub(super) fn audit(&mut self, view: ViewNumber, checkpoint: Checkpoint) {
        let (snapshots, retry) = (self.snapshots.snapshots.through(Insistent), self.retry);
        let view_check = Arc::clone(&self.view_check);
        self.audit = Some(self.inbox.spawn(|inbox| async move {
            let loss = retry.until_available(|| snapshots.find_loss(&checkpoint)).await;
            let loss = loss.expect("damage is reported as a loss");
            // The worker ignores the loss if the log says that another may have cleaned the store since.
            if loss.is_some() {
                view_check.catch_up().await;
            }
            inbox.tell(Event::Audited { view, checkpoint: checkpoint.epoch, loss }).await;
        }));
    }

    pub(super) fn open(&mut self, view: View, me: WorkerIndex, from: Option<Checkpoint>) {
        let room = self.room.borrow().for_view(view.placement.workers);
        self.room = watch::Sender::new(room);
        let (queue, queued) = mpsc::channel(1);
        let (finder, questions) = self.finder(view.number);
        self.needed = Arc::default();
        let (needed, view_check) = (Arc::clone(&self.needed), Arc::clone(&self.view_check));
        let (snapshots, metrics) = (self.snapshots.clone(), self.metrics.clone());
        let (retry, compaction_rate, size) = (self.retry, self.compaction_rate, self.store_bytes);
        let slow_names =
            SlowNames { store: Arc::clone(&self.store), me, health: self.health.clone() };
        let (room, hints) = (self.room.clone(), self.hints.clone());
        let saver = self.inbox.spawn(|inbox| async move {
            let pacer = Pacer::new(me, view.placement.workers, compaction_rate);
            let saver = Saver { view, pacer, room, retry, metrics, inbox, slow_names, view_check };
            let serving = async {
                let snapshots = retry.until_available(|| snapshots.get(&saver.view)).await?;
                // Resume only when needed. Resuming reads manifests, which would delay the loads
                // that all workers wait for.
                needed.notified().await;
                let resume = || snapshots.resume(&saver.view, me, from.as_ref());
                let writer = saver.slow_names.watch(0, retry.until_available(resume)).await?;
                let (usual, essential) = (writer.reader(), writer.sceptical().reader());
                let _offer = hints.offer(writer.clone());
                tokio::try_join!(
                    saver.learn_value_indexes(&writer).map(Ok),
                    saver.run(&writer, queued),
                    saver.scrub(&writer).map(Ok),
                    OptionFuture::from(size.map(|_| room::watch(&saver.room, &writer))).map(Ok),
                    finder.answer(&usual, &essential, questions).map(Ok)
                )
            };
            if let Err(damage) = serving.await {
                let (view, detail) = (saver.view.number, damage.to_string());
                saver.inbox.tell(Event::SnapshotsDamaged { view, detail }).await;
            }
        });
        self.saver = Some((saver, queue));
    }

    /// Sends all further lookups and fetches to the finder that it returns.
    fn finder(&mut self, view: ViewNumber) -> (Finder, Questions) {
        let ((lookups, asked), (fetches, wanted)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        (self.lookups, self.fetches) = (Some(lookups), Some(fetches));
        let (metrics, inbox) = (self.metrics.clone(), self.inbox.clone());
        (Finder { view, retry: self.retry, metrics, inbox }, (asked, wanted))
    }

    pub(super) fn read(
        &mut self,
        view: ViewNumber,
        newest: Checkpoint,
        partitions: Vec<PartitionId>,
    ) {
        if let Some((reader, _)) = &self.reader {
            return reader.follow(newest, &partitions);
        }
        let (reader, (finder, questions)) =
            (self.snapshots.snapshots.reader_from(newest, partitions), self.finder(view));
        let usual = reader.clone();
        // No call is replayed after a handover, so none of its values is essential.
        let task =
            self.inbox.spawn(|_| async move { finder.answer(&usual, &usual, questions).await });
        self.reader = Some((reader, task));
    }

    pub(super) fn save(&self, snapshot: Snapshot) {
        self.queue(Save::Checkpoint(snapshot));
    }

    pub(super) fn save_ahead(&self, changes: Vec<(PartitionId, Changes)>) {
        self.queue(Save::Ahead(changes));
    }

    fn queue(&self, save: Save) {
        let (_, queue) = self.saver.as_ref().expect("a view opens its snapshots before it saves");
        // The queue is closed if the saver found corruption, which the worker is about to be told.
        let is_full = matches!(queue.try_send(save), Err(mpsc::error::TrySendError::Full(_)));
        assert!(!is_full, "two checkpoints in flight");
        self.needed.notify_one();
    }

    pub(super) fn look_up_replies(&self, lookups: Vec<ReplyLookup>) {
        let queue = self.lookups.as_ref().expect("a view opens its snapshots before it runs");
        lookups.into_iter().for_each(|lookup| drop(queue.send(lookup)));
        self.needed.notify_one();
    }

    pub(super) fn fetch(&self, fetch: Fetch) {
        let queue = self.fetches.as_ref().expect("a view opens its snapshots before it runs");
        drop(queue.send(fetch));
        self.needed.notify_one();
    }

    pub(super) fn leave_view(&mut self) {
        self.cleaner.iter().for_each(Cleaner::leave_view);
    }

    pub(super) fn close(&mut self) {
        (self.saver, self.reader, self.lookups, self.fetches) = Default::default();
    }

    pub(super) fn load(
        &mut self,
        ticket: LoadTicket,
        from: Checkpoint,
        partitions: Vec<PartitionId>,
        schema: Option<&SchemaHistory>,
        rate: Option<f64>,
        counter: ProgressCounter,
    ) {
        let check = schema.map(|it| with_progress(check_of(&self.application, it), &counter));
        let (snapshots, retry) = (self.snapshots.clone(), self.retry);
        let (losses, view_check) = (self.losses.clone(), Arc::clone(&self.view_check));
        let store = Arc::clone(&self.store);
        let paced = move |mut all: VerifiedSnapshots| {
            all.snapshots = match rate {
                Some(rate) => all.snapshots.through(|store| PacedStore::new(store, rate)),
                None => all.snapshots.through(Sceptical).through(Insistent).recovering(),
            };
            all
        };
        self.loads.retain(|load| !load.is_finished());
        self.loads.push(self.inbox.spawn(|inbox| async move {
            let parts = partitions.chunks(TUNING.store.load_part_partitions).map(<[_]>::to_vec);
            let load = async |snapshots: &VerifiedSnapshots, part: &[PartitionId]| {
                let [loading, checking] = [(); 2].map(|()| LoadProgress::new(&counter));
                let snapshots = retry.until_available(|| snapshots.get(&from.view)).await?;
                if let Some(check) = &check {
                    let attempt =
                        || async { checking.attempt(snapshots).check(&from, part, check).await };
                    retry.until_available(attempt).await?;
                }
                let attempt =
                    || async { loading.attempt(snapshots).load_without_values(&from, part).await };
                retry.until_available(attempt).await
            };
            let usual = paced(snapshots.clone());
            let tell = async |part: Vec<PartitionId>| {
                let (mut loaded, mut is_lost) = (load(&usual, &part).await, false);
                // A loss ends an upgrade, so one endpoint's word is not enough.
                if check.is_some() && is_damage(&loaded) {
                    let attempt = |missed: Missed| {
                        let mut all = snapshots.clone();
                        all.snapshots = all.snapshots.through(|it| missed.watch(Sceptical(it)));
                        let (all, part) = (paced(all), &part);
                        async move { load(&all, part).await }
                    };
                    let missed;
                    (loaded, missed) = losses.load_again(&*store, attempt).await;
                    if is_damage(&loaded)
                        && let Some(newest) = view_check.newest_checkpoint().await
                    {
                        is_lost = losses.judge(&missed, from.epoch, newest);
                    }
                }
                let event = match loaded {
                    Ok(partitions) => Event::Loaded { ticket, partitions },
                    Err(Error::Unreadable(unreadable)) => Event::Unreadable(unreadable),
                    Err(damage) => {
                        Event::LoadFailed { ticket, detail: damage.to_string(), is_lost }
                    }
                };
                inbox.tell(event).await;
            };
            let parts = stream::iter(Vec::from_iter(parts));
            parts.for_each_concurrent(TUNING.store.parallel_load_parts, &tell).await;
        }));
    }

    pub(super) fn cancel_loads(&mut self) {
        self.loads.clear();
    }

    pub(super) fn check_changes(
        &self,
        all: Vec<Changes>,
        schema: &SchemaHistory,
        progress: ProgressCounter,
    ) {
        let check = with_progress(check_of(&self.application, schema), &progress);
        let snapshots = self.snapshots.snapshots.clone();
        self.inbox.detach(|inbox| async move {
            for changes in all {
                let snapshots = LoadProgress::new(&progress).attempt(&snapshots);
                if let Err(unreadable) = snapshots.check_changes(changes, &check).await {
                    return inbox.tell(Event::Unreadable(unreadable)).await;
                }
            }
            inbox.tell(Event::Checked).await;
        });
    }

    pub(super) fn discard(&self, partitions: Vec<Partition>) {
        self.inbox.runtime().spawn_blocking(|| drop(partitions));
    }

    /// Starts a clean-up, unless the previous one is still running. It is repeated until the next call
    /// or the end of the view, since a delayed upload may bring back what a purge has removed.
    pub(super) fn clean(&mut self, oldest_kept: Checkpoint, pinned: Vec<Checkpoint>) {
        let cleaner = self.cleaner.get_or_insert_with(|| {
            let (cleaner, work) = Cleaner::new(self.snapshots.clone(), self.metrics.clone());
            self.inbox.detach(|_| work);
            cleaner
        });
        cleaner.keep(oldest_kept, pinned);
    }
}

fn is_damage<T>(outcome: &Result<T, Error>) -> bool {
    !matches!(outcome, Ok(_) | Err(Error::Unreadable(_)))
}

/// Returns when the store has a claim, or when it is this member's turn to make one.
async fn await_claim(snapshots: &Snapshots, secret: Secret, me: WorkerIndex) {
    let watching = async {
        let mut pause = TUNING.store.claim_turn / 4;
        loop {
            sleep(pause).await;
            match snapshots.check_claim(secret).await {
                Err(error) if error.is_transient() || matches!(error, Error::Missing { .. }) => {}
                _ => return,
            }
            pause *= 2;
        }
    };
    let _ = timeout(TUNING.store.claim_turn * u32::from(me), watching).await;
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
        let check =
            || async { self.snapshots.through(Sceptical).check_claim(ours).await.map(|()| ours) };
        match *self.checked.get_or_try_init(check).await? {
            theirs if theirs == ours => Ok(&self.snapshots),
            theirs => Err(Error::Foreign { ours, theirs }),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_member_claims_the_store_only_if_those_before_it_have_not() {
        let store = Arc::new(epochwright_snapshot::MemoryStore::default());
        let snapshots = Snapshots::new(store, Arc::new(TokioSpawner), Default::default());
        let (secret, turn) = (Secret::new(1), TUNING.store.claim_turn);
        let wait_of = async |me| {
            let began = Instant::now();
            await_claim(&snapshots, secret, me).await;
            began.elapsed()
        };
        assert_eq!([wait_of(0).await, wait_of(95).await], [std::time::Duration::ZERO, turn * 95]);
        snapshots.claim(secret).await.unwrap();
        assert!(wait_of(95).await < turn);
    }
}

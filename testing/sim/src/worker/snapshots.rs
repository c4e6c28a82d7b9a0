//! A worker's tasks on the store: loading, saving, looking up replies, compacting and cleaning up.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::worker::{Event, LoadTicket, Loss, LostStack, Snapshot, TrimPoint};
use epochwright_cluster::{Checkpoint, ProgressCounter, View, ViewNumber};
use epochwright_engine::kind::{
    DEFERRED, ENTITY, ENTRY, EXPIRING, EXPIRING_MARKS, FIELD, MARKS, OUTBOX, REPLY, VALUE_ID,
};
use epochwright_engine::testing::DiskLost;
use epochwright_engine::{
    Absent, Changes, Partition, PartitionId, ReplyLookup, Secret, WorkerIndex,
};
use epochwright_snapshot::{Check, Error, LoadProgress, Reader, Snapshots, Writer};
use futures::channel::mpsc;
use futures::{FutureExt, StreamExt};

use super::Host;
use crate::log::Stream;
use crate::scheduler::Scope;

const KINDS: [u8; 10] =
    [DEFERRED, ENTITY, ENTRY, EXPIRING, EXPIRING_MARKS, FIELD, MARKS, OUTBOX, REPLY, VALUE_ID];

/// As on a real node, a worker says that it waits for the first worker's part after this long.
const FIRST_WORKER_WAIT: Duration = Duration::from_secs(1);

/// The detail of a loss that the simulator has made up.
pub(super) const FALSE_ALARM: &str = "bad luck";

pub(super) enum Save {
    Checkpoint(Snapshot),
    Ahead(Vec<(PartitionId, Changes)>),
}

pub(super) struct StoreTasks {
    snapshots: Snapshots,
    loads: Rc<Scope>,
    audit: Rc<Scope>,
    /// All that belongs to the home view.
    writing: Rc<Scope>,
    reader: Option<Reader>,
    saves: Option<mpsc::UnboundedSender<Save>>,
    lookups: Option<mpsc::UnboundedSender<Vec<ReplyLookup>>>,
    fetches: Option<mpsc::UnboundedSender<(Absent, bool)>>,
}

impl StoreTasks {
    pub(super) fn new(Host { world, process }: &Host) -> Self {
        let disk = process.disk.clone().map(|(disk, _)| disk);
        let snapshots = world.snapshots(process.node, &process.scope).loading_onto(disk);
        Self {
            snapshots,
            loads: Scope::inside(&process.scope),
            audit: Scope::inside(&process.scope),
            writing: Scope::inside(&process.scope),
            reader: None,
            saves: None,
            lookups: None,
            fetches: None,
        }
    }

    pub(super) fn claim(&self, host: &Host, secret: Secret) {
        let snapshots = self.snapshots.clone();
        host.spawn(&host.process.scope, async move |host| {
            let claimed = persist(&host, async || snapshots.claim(secret).await).await;
            host.tell(Event::Claimed(claimed.map(|()| secret).map_err(|error| error.to_string())));
        });
    }

    pub(super) fn inspect(&self, host: &Host, secret: Secret) {
        let snapshots = self.snapshots.clone();
        host.spawn(&host.process.scope, async move |host| {
            let newest = persist(&host, async || snapshots.newest_epoch(secret).await).await;
            host.tell(Event::Inspected(newest.map_err(|error| error.to_string())));
        });
    }

    pub(super) fn audit(&mut self, host: &Host, view: ViewNumber, checkpoint: Checkpoint) {
        let snapshots = self.snapshots.clone();
        self.audit.renew();
        let began_in = host.process.condition.get().view;
        host.spawn(&self.audit, async move |host| {
            let loss = persist(&host, async || snapshots.find_loss(&checkpoint).await).await;
            let mut loss = loss.expect("damage is reported as a loss");
            let world = &host.world;
            let is_over = world.log.borrow().control.home().is_none_or(|it| it.number != view);
            if is_over {
                world.count("audits that outlasted their view");
            }
            if loss.is_some() {
                if !is_over
                    && world.log.borrow().control.view().is_some_and(|it| it.number == began_in)
                {
                    world
                        .fail(format!("checkpoint {} fails its audit: {loss:?}", checkpoint.epoch));
                }
                // As on a real node, the worker first reads the log. The seed fails if it then believes the loss.
                world.count("audits that another worker's clean-up overtook");
                let end = world.end_of(Stream::Control);
                while host.process.condition.get().read < Some(end) {
                    world.scheduler.sleep(Duration::from_millis(1)).await;
                }
                return host.tell(Event::Audited { view, checkpoint: checkpoint.epoch, loss });
            }
            // A false alarm has stacks saved again, and later loads show whether they are right.
            if world.audits_fail.get() == Some(true) || (world.is_fault_period() && world.one_in(6))
            {
                world.count("stacks saved again");
                let partitions = (0..world.config.partitions).filter(|_| world.one_in(2));
                let stacks = partitions.flat_map(|partition| {
                    KINDS.map(|kind| {
                        let object = checkpoint.epoch.to_string();
                        LostStack { partition, kind, object }
                    })
                });
                let stops_recovery = world.audits_fail.get().unwrap_or_else(|| world.one_in(4));
                let detail = FALSE_ALARM.into();
                loss = Some(Loss { detail, stops_recovery, stacks: stacks.collect() });
            }
            host.tell(Event::Audited { view, checkpoint: checkpoint.epoch, loss });
        });
    }

    pub(super) fn load(
        &self,
        host: &Host,
        ticket: LoadTicket,
        from: Checkpoint,
        wanted: Vec<PartitionId>,
        check: Option<Check>,
    ) {
        for share in wanted.chunks(1 + host.world.below(wanted.len())) {
            let (snapshots, from, share) = (self.snapshots.clone(), from.clone(), share.to_vec());
            let check = check.clone();
            host.spawn(&self.loads, async move |host| {
                host.world.count("loads");
                let progress = LoadProgress::new(&host.process.liveness.borrow().progress());
                let load = async || {
                    check_and_load(&progress.attempt(&snapshots), &from, &share, check.as_ref())
                        .await
                };
                host.tell(match persist(&host, load).await {
                    Ok(partitions) => Event::Loaded { ticket, partitions },
                    Err(Error::Unreadable(unreadable)) => Event::Unreadable(unreadable),
                    Err(error) => {
                        Event::LoadFailed { ticket, detail: error.to_string(), is_lost: false }
                    }
                });
            });
        }
    }

    pub(super) fn cancel_loads(&mut self) {
        self.loads.renew();
    }

    pub(super) fn load_in_background(
        &self,
        host: &Host,
        ticket: LoadTicket,
        from: Checkpoint,
        ids: Vec<PartitionId>,
        check: Option<Check>,
        progress: ProgressCounter,
    ) {
        let snapshots = self.snapshots.clone();
        host.spawn(&self.loads, async move |host| {
            let Host { world, process } = &host;
            world.trace(format_args!(
                "{:?}: loads standbys {ids:?} at {}",
                process.node, from.epoch
            ));
            // As if they were large, so that checkpoints and compactions pass meanwhile.
            if world.one_in(3) {
                world.sleep_random(0..1500).await;
            }
            let progress = LoadProgress::new(&progress);
            let load = async || {
                check_and_load(&progress.attempt(&snapshots), &from, &ids, check.as_ref()).await
            };
            process.is_in_first_load.set(!process.has_loaded.replace(true));
            let loaded = persist(&host, load).await;
            process.is_in_first_load.set(false);
            // Clean-up seldom overtakes a load by itself, so some are failed for no reason.
            let is_unlucky = world.is_fault_period() && world.one_in(12);
            host.tell(match loaded {
                Err(Error::Unreadable(unreadable)) => Event::Unreadable(unreadable),
                Ok(partitions) if !is_unlucky => {
                    world.count("loads of standbys");
                    Event::Loaded { ticket, partitions }
                }
                failed => {
                    world.count("loads of standbys that failed");
                    let detail = failed.err().map_or("bad luck".into(), |it| it.to_string());
                    Event::LoadFailed { ticket, detail, is_lost: false }
                }
            });
        });
    }

    pub(super) fn check(&self, host: &Host, all: Vec<Changes>, check: Check) {
        let snapshots = self.snapshots.clone();
        host.spawn(&host.process.scope, async move |host| {
            host.world.sleep_random(0..50).await;
            for changes in all {
                if let Err(unreadable) = snapshots.check_changes(changes, &check).await {
                    return host.tell(Event::Unreadable(unreadable));
                }
            }
            host.tell(Event::Checked);
        });
    }

    pub(super) fn fetch(&self, wanted: Absent, with_neighbours: bool) {
        let fetches = self.fetches.as_ref().expect("snapshots were opened");
        fetches.unbounded_send((wanted, with_neighbours)).ok();
    }

    pub(super) fn open(
        &mut self,
        host: &Host,
        view: View,
        me: WorkerIndex,
        from: Option<Checkpoint>,
    ) {
        let (saves, mut queue) = mpsc::unbounded();
        let answer = self.answer(view.number);
        self.saves = Some(saves);
        let (snapshots, scope) = (self.snapshots.clone(), Rc::clone(&self.writing));
        host.spawn(&self.writing, async move |host| {
            let saving = async {
                let resume = async || snapshots.resume(&view, me, from.as_ref()).await;
                let writer = persist(&host, resume).await?;
                answer(&host, writer.reader());
                let mut is_shared = false;
                while let Some(save) = queue.next().await {
                    let snapshot = match save {
                        Save::Checkpoint(snapshot) => snapshot,
                        Save::Ahead(changes) => {
                            let staged = writer.stage_ahead(changes).await;
                            let base = from.as_ref().map_or(0, |it| it.epoch);
                            host.world.objects.ahead.lock().insert(staged.name(), base);
                            let storing = persist(&host, async || staged.store().await);
                            host.during("crashes in a save ahead", storing).await?;
                            host.world.count("saves ahead");
                            host.tell(Event::SavedAhead { view: view.number });
                            continue;
                        }
                    };
                    let epoch = snapshot.epoch();
                    writer.purge(snapshot.purge_through());
                    let staged = writer.stage(epoch, snapshot.into_changes()).await;
                    persist(&host, async || staged.store().await).await?;
                    let sees_first = async || writer.sees_first_worker(epoch).await;
                    let began = host.world.scheduler.now();
                    while !is_shared && !persist(&host, &sees_first).await? {
                        if host.world.scheduler.now() - began > FIRST_WORKER_WAIT {
                            host.tell(Event::FirstSnapshotUnseen { view: view.number });
                        }
                        host.world.sleep_random(1..20).await;
                    }
                    is_shared = true;
                    host.world.scheduler.sleep(host.world.checkpoint_delay.get()).await;
                    host.tell(Event::Saved { view: view.number, epoch });
                    compact(&host, &scope, view.number, &writer);
                }
                Ok(())
            };
            report_damage(&host, view.number, saving.await);
        });
    }

    /// Queues all further lookups and fetches, until the result is called with their reader.
    fn answer(&mut self, view: ViewNumber) -> impl FnOnce(&Host, Reader) + use<> {
        let ((lookups, asked), (fetches, wanted)) = (mpsc::unbounded(), mpsc::unbounded());
        (self.lookups, self.fetches) = (Some(lookups), Some(fetches));
        let scope = Rc::clone(&self.writing);
        move |host, reader| {
            let (inner, own) = (Rc::clone(&scope), reader.clone());
            host.spawn(&scope, |host| look_up_replies(host, inner, view, own, asked));
            let inner = Rc::clone(&scope);
            host.spawn(&scope, |host| fetch(host, inner, view, reader, wanted));
        }
    }

    pub(super) fn read(
        &mut self,
        host: &Host,
        view: ViewNumber,
        newest: Checkpoint,
        partitions: Vec<PartitionId>,
    ) {
        if let Some(reader) = &self.reader {
            return reader.follow(newest, &partitions);
        }
        let reader = self.snapshots.reader_from(newest, partitions);
        self.answer(view)(host, self.reader.insert(reader).clone());
    }

    pub(super) fn save(&self, save: Save) {
        self.saves.as_ref().expect("snapshots were opened").unbounded_send(save).ok();
    }

    pub(super) fn look_up_replies(&self, lookups: Vec<ReplyLookup>) {
        self.lookups.as_ref().expect("snapshots were opened").unbounded_send(lookups).ok();
    }

    pub(super) fn close(&mut self) {
        self.writing.renew();
        (self.saves, self.reader, self.lookups, self.fetches) = Default::default();
    }

    pub(super) fn trim(&self, host: &Host, trim_point: TrimPoint) {
        let snapshots = self.snapshots.clone();
        host.spawn(&host.process.scope, async move |host| {
            let Host { world, process } = &host;
            world.trace(format_args!(
                "{:?}: trims up to {}",
                process.node, trim_point.checkpoint.epoch
            ));
            host.trim_logs(trim_point.control, trim_point.shards);
            // A long listing leaves time for much to happen, an eviction included.
            if world.one_in(4) {
                world.sleep_random(0..3000).await;
            }
            let cleaning = host.during(
                "crashes in a clean-up",
                snapshots.clean_except(&trim_point.checkpoint, &trim_point.pinned),
            );
            if cleaning.await.is_ok_and(|cleaned| cleaned.objects > 0) {
                world.count("clean-ups");
                world.inspect_checkpoint();
            }
        });
    }
}

impl Host {
    pub(super) fn trim_logs(&self, control: u64, shards: Vec<u64>) {
        self.world.trim(self.process.node, Stream::Control, control);
        for (shard, first) in (0..).zip(shards) {
            self.world.trim(self.process.node, Stream::Shard(shard), first);
        }
    }
}

async fn look_up_replies(
    host: Host,
    scope: Rc<Scope>,
    view: ViewNumber,
    reader: Reader,
    mut asked: mpsc::UnboundedReceiver<Vec<ReplyLookup>>,
) {
    while let Some(lookups) = asked.next().await {
        let reader = reader.clone();
        host.spawn(&scope, async move |host| {
            let began_in = host.process.condition.get().view;
            let found = persist(&host, async || reader.look_up_replies(&lookups).await).await;
            // Long enough for another owner to run the call.
            if host.world.log.borrow().control.is_handed_over() && host.world.one_in(4) {
                host.world.sleep_random(0..1000).await;
            }
            if host.process.condition.get().view != began_in {
                host.world.count("lookups that outlasted a handover");
            }
            let told = found.map(|answers| {
                if answers.iter().any(|answer| answer.reply.is_some()) {
                    host.world.count("old replies found in the store");
                    if host.world.log.borrow().control.is_handed_over() {
                        host.world.count("old replies found after a handover");
                    }
                }
                host.tell(Event::RepliesLookedUp { view, answers });
            });
            report_damage(&host, view, told);
        });
    }
}

async fn fetch(
    host: Host,
    scope: Rc<Scope>,
    view: ViewNumber,
    reader: Reader,
    mut asked: mpsc::UnboundedReceiver<(Absent, bool)>,
) {
    while let Some((wanted, with_neighbours)) = asked.next().await {
        let reader = reader.clone();
        host.spawn(&scope, async move |host| {
            if let Ok(found) = wanted.read_from_disk() {
                host.world.count("values from disks");
                return host.tell(Event::Fetched { view, key: wanted.key, found: Ok(vec![found]) });
            }
            host.world.count("fetches");
            if host.world.log.borrow().control.is_handed_over() {
                host.world.count("fetches after a handover");
            }
            // Long enough for the value to be overwritten, before it is read or after.
            let delay = async || {
                if host.world.one_in(8) {
                    host.world.sleep_random(0..1000).await;
                }
            };
            let reading = async {
                delay().await;
                let read = async || reader.fetch_value(&wanted, with_neighbours).await;
                let found = persist(&host, read).await;
                delay().await;
                found
            };
            let found = host.during("crashes in a fetch", reading).await;
            match &found {
                Ok(found) if found.len() > 1 => host.world.count("fetches with neighbours"),
                Ok(_) => {}
                Err(_) => host.world.count("fetches overtaken by a write or a view"),
            }
            let found = found.map_err(|error| error.to_string());
            host.tell(Event::Fetched { view, key: wanted.key, found });
        });
    }
}

fn compact(host: &Host, scope: &Rc<Scope>, view: ViewNumber, writer: &Writer) {
    while let Some(mut compaction) = writer.compaction() {
        let (inner, writer) = (Rc::clone(scope), writer.clone());
        host.spawn(scope, async move |host| {
            let began_in = host.process.condition.get().view;
            let merging = async {
                while persist(&host, async || compaction.step().await).await?.is_some() {
                    host.world.sleep_random(0..20).await;
                }
                drop(compaction);
                host.world.count("compactions");
                if host.process.condition.get().view != began_in {
                    host.world.count("compactions that outlasted a handover");
                }
                compact(&host, &inner, view, &writer);
                Ok(())
            };
            report_damage(&host, view, host.during("crashes in a compaction", merging).await);
        });
    }
}

async fn check_and_load(
    snapshots: &Snapshots,
    from: &Checkpoint,
    ids: &[PartitionId],
    check: Option<&Check>,
) -> Result<Vec<Partition>, Error> {
    if let Some(check) = check {
        snapshots.check(from, ids, check).await?;
    }
    match AssertUnwindSafe(snapshots.load_without_values(from, ids)).catch_unwind().await {
        Ok(loaded) => loaded,
        // The worker restarts at its next turn.
        Err(cause) if cause.is::<DiskLost>() => std::future::pending().await,
        Err(panic) => resume_unwind(panic),
    }
}

fn report_damage(host: &Host, view: ViewNumber, result: Result<(), Error>) {
    if let Err(error) = result {
        host.tell(Event::SnapshotsDamaged { view, detail: error.to_string() });
    }
}

/// Tries until it succeeds or finds damage.
async fn persist<T>(
    host: &Host,
    mut attempt: impl AsyncFnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        match attempt().await {
            Err(error) if error.is_transient() => {
                host.world.scheduler.sleep(host.world.config.settings.retry_pause).await;
            }
            result => return result,
        }
    }
}

//! A worker's errands to the store: loading, saving, compacting and cleaning up.

use std::rc::Rc;

use epochwright_cluster::worker::{Event, Horizon, Snapshot};
use epochwright_cluster::{Checkpoint, View, ViewNumber};
use epochwright_engine::{PartitionId, WorkerIndex};
use epochwright_snapshot::{Error, Snapshots, Writer};
use futures::StreamExt;
use futures::channel::mpsc;

use super::Host;
use crate::log::Stream;
use crate::scheduler::Scope;

pub(super) struct Errands {
    snapshots: Snapshots,
    loads: Rc<Scope>,
    /// All that belongs to the present view.
    writing: Rc<Scope>,
    saves: Option<mpsc::UnboundedSender<Snapshot>>,
}

impl Errands {
    pub(super) fn new(Host { world, process }: &Host) -> Self {
        Self {
            snapshots: world.snapshots(process.node, &process.scope),
            loads: Scope::inside(&process.scope),
            writing: Scope::inside(&process.scope),
            saves: None,
        }
    }

    pub(super) fn load(&self, host: &Host, from: Checkpoint, wanted: Vec<PartitionId>) {
        for share in wanted.chunks(1 + host.world.below(wanted.len())) {
            let (snapshots, from, share) = (self.snapshots.clone(), from.clone(), share.to_vec());
            host.spawn(&self.loads, async move |host| {
                let checkpoint = from.epoch;
                host.world.count("loads");
                host.tell(
                    match persist(&host, async || snapshots.load(&from, &share).await).await {
                        Ok(partitions) => Event::Loaded { checkpoint, partitions },
                        Err(error) => Event::LoadFailed { checkpoint, detail: error.to_string() },
                    },
                );
            });
        }
    }

    pub(super) fn cancel_loads(&mut self) {
        self.loads.renew();
    }

    pub(super) fn open(
        &mut self,
        host: &Host,
        view: View,
        me: WorkerIndex,
        from: Option<Checkpoint>,
    ) {
        let (saves, mut queue) = mpsc::unbounded::<Snapshot>();
        self.saves = Some(saves);
        let (snapshots, scope) = (self.snapshots.clone(), Rc::clone(&self.writing));
        host.spawn(&self.writing, async move |host| {
            let saving = async {
                let resume = async || snapshots.resume(&view, me, from.as_ref()).await;
                let writer = persist(&host, resume).await?;
                while let Some(snapshot) = queue.next().await {
                    let epoch = snapshot.epoch();
                    let staged = writer.stage(epoch, snapshot.into_changes()).await;
                    persist(&host, async || staged.store().await).await?;
                    host.tell(Event::Saved { view: view.number, epoch });
                    compact(&host, &scope, view.number, &writer);
                }
                Ok(())
            };
            report_damage(&host, view.number, saving.await);
        });
    }

    pub(super) fn save(&self, snapshot: Snapshot) {
        self.saves.as_ref().expect("snapshots were opened").unbounded_send(snapshot).ok();
    }

    pub(super) fn close(&mut self) {
        self.writing.renew();
        self.saves = None;
    }

    pub(super) fn retire(&self, host: &Host, horizon: Horizon) {
        let snapshots = self.snapshots.clone();
        host.spawn(&host.process.scope, async move |Host { world, process }| {
            world.trace(format_args!(
                "{:?}: retires up to {}",
                process.node, horizon.checkpoint.epoch
            ));
            world.trim(process.node, Stream::Control, horizon.control);
            for (shard, first) in (0..).zip(horizon.shards) {
                world.trim(process.node, Stream::Shard(shard), first);
            }
            // A long listing leaves time for much to happen, an eviction included.
            if world.one_in(4) {
                world.linger(0..3000).await;
            }
            if snapshots.clean(&horizon.checkpoint).await.is_ok_and(|cleaned| cleaned.objects > 0) {
                world.count("clean-ups");
                world.inspect_checkpoint();
            }
        });
    }
}

fn compact(host: &Host, scope: &Rc<Scope>, view: ViewNumber, writer: &Writer) {
    while let Some(mut compaction) = writer.compaction() {
        let (inner, writer) = (Rc::clone(scope), writer.clone());
        host.spawn(scope, async move |host| {
            let merging = async {
                while persist(&host, async || compaction.step().await).await?.is_some() {
                    host.world.linger(0..20).await;
                }
                drop(compaction);
                host.world.count("compactions");
                compact(&host, &inner, view, &writer);
                Ok(())
            };
            report_damage(&host, view, merging.await);
        });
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
                host.world.scheduler.sleep(host.world.shape.settings.retry_pause).await;
            }
            result => return result,
        }
    }
}

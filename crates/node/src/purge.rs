//! The `purge` command, which removes dead data from the disks of the log and the store.
//!
//! It has the workers erase the [`Leftovers`] of upgrades and take a checkpoint, and then does two things
//! side by side:
//!
//! - It asks the workers to rewrite every segment that may hold what was dead at that checkpoint, and
//!   reads their manifests until they have. Then it watches the replaced objects leave the store.
//! - It waits until the checkpoint's view is trimmed, after which the log refuses the workers of earlier ones.
//!   Then it has each stream start a new file, and waits until the workers have trimmed the stream into that file.
//!
//! The workers skip a damaged object and go on, so they could never finish. Whenever they make no progress,
//! the command therefore reads what they have left, and fails if it meets damage.
//!
//! Apart from the events that the operator names, the command deletes nothing itself. The workers do, by
//! the same rules as always, so it can be stopped at any moment and run again.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use epochwright_cluster::{Checkpoint, ControlLog, ControlRecord, Purpose, ViewNumber};
use epochwright_engine::{Action, BatchWriter, Epoch, GatewayId, Leftovers, Request};
use epochwright_gateway::cursor_offsets;
use epochwright_log::{Log, LogError, Offset, Stream};
use epochwright_snapshot::{Error, ReplacedObjects, Snapshots, remove_old_versions};
use futures::StreamExt;
use futures::future::{FutureExt, try_join_all, try_join3};
use tokio::time::{sleep, timeout};

use crate::remote::{
    Cluster, ClusterArgs, HeldLease, position_line, through_outage, until_available, with_retries,
};
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Also drop a topic's events up to this cursor, which all of its consumers must have passed
    #[arg(long, value_name = "TOPIC=CURSOR")]
    events: Vec<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |cluster| {
        let (snapshots, began) = (cluster.snapshots().await?, Instant::now());
        let mut topics = Vec::new();
        for option in &args.events {
            topics.push(drop_events(cluster, option).await?);
        }
        let swept = crate::indexes::await_stale(cluster, &snapshots).await;
        let released = crate::held_keys::await_release(cluster, &snapshots).await;
        let released = released.inspect_err(|error| eprintln!("The purge goes on, but {error:#}."));
        let (mut checkpoint, mut lease) = cluster.fresh_checkpoint().await?;
        // The rest of the purge may mend a damaged object that has stopped this.
        let mut erased = Ok(());
        let mut expired = Ok(());
        if cluster.control.borrow().schema().has_actions() {
            lease.release().await;
            expired = crate::actions::replies::await_expiry(cluster, &snapshots).await;
            (checkpoint, lease) = cluster.fresh_checkpoint().await?;
        }
        if Leftovers::of(cluster.control.borrow().schema()).is_some() {
            lease.release().await;
            erased = erase_leftovers(cluster, &snapshots).await;
            (checkpoint, lease) = cluster.fresh_checkpoint().await?;
        }
        eprintln!(
            "Purging what was deleted, overwritten or expired by epoch {}.",
            checkpoint.epoch
        );
        lease.change(Purpose::Purge(checkpoint.epoch)).await?;
        let (store, log) = (
            purge_store(cluster, &snapshots, checkpoint.epoch),
            purge_log(cluster, &lease, checkpoint.view.number),
        );
        // Bytes that have to stay in the log are no reason to leave the rest undone.
        let events = try_join_all(topics.iter().map(|topic| erase_events(cluster, topic))).map(Ok);
        let purged = cluster.reporting_stalls(try_join3(store, log.map(Ok), events)).await;
        lease.release().await;
        let ((), log, events) = purged?;
        log.and(events)?;
        for topic in topics {
            let checked = through_outage(|| cluster.topic(topic).refuse_late_repeats()).await;
            checked.with_context(|| format!("cannot erase the dropped events of `{topic}`"))?;
        }
        erased.context("cannot erase the data that upgrades have left; run `purge` again")?;
        expired.and(released)?;
        swept.context("cannot tell that no index holds deleted data; run `purge` again")?;
        eprintln!("The purge took {:.1?}.", began.elapsed());
        println!("{}", position_line(&checkpoint));
        Ok(())
    })
}

/// Asks the workers to erase what a checkpoint has, until a checkpoint has nothing.
async fn erase_leftovers(cluster: &Cluster, snapshots: &Snapshots) -> anyhow::Result<()> {
    loop {
        let asking = cluster.read_pinned(async |checkpoint, control| {
            ask_to_erase(cluster, snapshots, checkpoint, control).await
        });
        let Some(last) = asking.await? else { return Ok(()) };
        eprintln!("Erasing the data that upgrades have dropped or replaced.");
        // A drained cluster takes checkpoints, but no input.
        cluster.reporting_stalls(cluster.next_cut(|cut| cut.ends[0] > last)).await;
    }
}

/// Returns the offset of the last request, if there was anything to erase.
async fn ask_to_erase(
    cluster: &Cluster,
    snapshots: &Snapshots,
    checkpoint: &Checkpoint,
    control: &ControlLog,
) -> anyhow::Result<Option<Offset>> {
    let Some(leftovers) = Leftovers::of(control.schema()) else { return Ok(None) };
    let ids = Vec::from_iter((0..).take(checkpoint.view.placement.owners.len()));
    let mut last = None;
    for some in ids.chunks(TUNING.remote.scanned_partitions) {
        let partitions = with_retries(|| snapshots.load_without_values(checkpoint, some)).await?;
        for record in leftovers.erasures(&partitions).into_iter().map(Bytes::from) {
            let append = || cluster.log.append(Stream::Shard(0), record.clone());
            last = Some(until_available(append).await?);
            sleep(TUNING.remote.erasure_pause).await;
        }
    }
    Ok(last)
}

async fn purge_store(
    cluster: &Cluster,
    snapshots: &Snapshots,
    through: Epoch,
) -> anyhow::Result<()> {
    let mut watch = StoreWatch { cluster, next: through, reported: Instant::now() };
    let mut unpurged = u64::MAX;
    while unpurged > 0 {
        unpurged = tokio::select! {
            fewer = watch.until_fewer_unpurged(snapshots, through, unpurged) => fewer?,
            damage = find_damage(cluster, snapshots, through) => {
                return Err(damage).context("the purge cannot finish");
            }
        };
    }
    let mut replaced = ReplacedObjects::default();
    while let left @ 1.. =
        replaced.count_left(&watch.read(async |it| snapshots.unused_objects(it).await).await?)
    {
        watch.report(format_args!(
            "{left} old objects are still to be deleted, which a running export or backup delays"
        ));
    }
    let versions = with_retries(|| remove_old_versions(&cluster.store)).await?;
    if versions > 0 {
        eprintln!("Store: removed {versions} old versions of objects.");
    }
    eprintln!("Store: done.");
    Ok(())
}

/// Waits, and then reads what the workers have yet to rewrite, again and again until it meets damage.
async fn find_damage(cluster: &Cluster, snapshots: &Snapshots, through: Epoch) -> Error {
    let mut missing = BTreeSet::new();
    loop {
        sleep(TUNING.remote.purge_stall).await;
        let Ok(bounds) = cluster.log.bounds(Stream::Control).await else { continue };
        cluster.wait_for(|control| control.next_offset() >= bounds.end).await;
        match snapshots
            .check_unpurged(&cluster.checkpoint_from(through).await, through)
            .await
            .map_err(Error::believed)
        {
            // Clean-up may have overtaken the read. If so, the newest checkpoint no longer uses the object.
            Err(Error::Missing { object }) if !missing.contains(&object) => {
                missing.insert(object);
            }
            Err(damage) if !damage.is_transient() => return damage,
            _ => {}
        }
    }
}

/// Looks at one checkpoint after another.
struct StoreWatch<'a> {
    cluster: &'a Cluster,
    next: Epoch,
    reported: Instant,
}

impl StoreWatch<'_> {
    /// Reads from a newer checkpoint than the last time.
    async fn read<T>(
        &mut self,
        read: impl AsyncFn(&Checkpoint) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            let checkpoint = self.cluster.checkpoint_from(self.next).await;
            self.next = checkpoint.epoch + 1;
            match read(&checkpoint).await {
                // Clean-up overtakes a slow read. If the object is really lost, the workers halt.
                Err(error) if error.is_transient() || matches!(error, Error::Missing { .. }) => {
                    self.report(format_args!("trying again: {error}"));
                }
                outcome => return outcome,
            }
        }
    }

    /// Returns the bytes that are still to be rewritten, once they are fewer than `before`.
    async fn until_fewer_unpurged(
        &mut self,
        snapshots: &Snapshots,
        through: Epoch,
        before: u64,
    ) -> Result<u64, Error> {
        loop {
            let bytes = self.read(async |it| snapshots.unpurged_bytes(it, through).await).await?;
            if bytes > 0 {
                self.report(format_args!("{:.1} MB are still to be rewritten", bytes as f64 / 1e6));
            }
            if bytes < before {
                return Ok(bytes);
            }
        }
    }

    fn report(&mut self, progress: impl Display) {
        if self.reported.elapsed() >= TUNING.remote.progress_interval {
            self.reported = Instant::now();
            eprintln!("Store: {progress}.");
        }
    }
}

async fn purge_log(cluster: &Cluster, lease: &HeldLease, view: ViewNumber) -> anyhow::Result<()> {
    let log = &*cluster.log;
    let marker = lease.repeat().await?;
    while !until_available(|| has_trimmed_view(log, view, marker)).await? {
        sleep(TUNING.remote.retry_pause).await;
    }
    let streams = Vec::from_iter((0..log.shards()).map(Stream::Shard).chain([Stream::Control]));
    let rolls =
        try_join_all(streams.iter().map(|stream| through_outage(|| log.roll(*stream)))).await?;
    let trim = async |stream: &Stream| {
        let marker = match stream {
            Stream::Control => lease.repeat().await?,
            _ => until_available(|| log.append(*stream, harmless_input())).await?,
        };
        while until_available(|| log.bounds(*stream)).await?.start <= marker {
            sleep(TUNING.remote.retry_pause).await;
        }
        anyhow::Ok(())
    };
    try_join_all(streams.iter().map(trim)).await?;
    let deleted_after = rolls.into_iter().max().unwrap_or_default();
    eprintln!("Log: trimmed. Waiting {deleted_after:.0?}, until it has deleted the old files.");
    sleep(deleted_after).await;
    let confirmed = through_outage(|| log.confirm_deletion()).await;
    confirmed.context("the log is not purged; run `purge` again once all its replicas work")?;
    eprintln!("Log: done.");
    Ok(())
}

/// Whether the control log starts after the record of `view`, which is before `marker`.
async fn has_trimmed_view(
    log: &dyn Log,
    view: ViewNumber,
    marker: Offset,
) -> Result<bool, LogError> {
    let start = log.bounds(Stream::Control).await?.start;
    let first = log.read(Stream::Control, start).next().await.and_then(Result::ok);
    let first = first.and_then(|it| ControlRecord::decode(&it.bytes).ok());
    Ok(start > marker || matches!(first, Some(ControlRecord::Cut(cut)) if cut.view >= view))
}

/// The cluster does not know its consumers, so the operator says which events have been delivered.
/// Returns the topic.
async fn drop_events<'a>(cluster: &Cluster, option: &'a str) -> anyhow::Result<&'a str> {
    let wrong = || {
        format!(
            "--events {option} is not a topic of this cluster, `=` and the cursor of one of its events"
        )
    };
    let (topic, cursor) = option.split_once('=').with_context(wrong)?;
    let firsts = until_available(|| cursor_offsets(cursor, topic, &*cluster.log, &cluster.control));
    let firsts = firsts.await?.with_context(wrong)?;
    // A recovery that is under way will publish events again.
    let running = timeout(TUNING.remote.outage_timeout, cluster.next_cut(|_| true));
    cluster.reporting_stalls(running).await.context("the workers do not run")?;
    let dropping = cluster.topic(topic).purge_before(&firsts);
    let dropped = cluster.reporting_stalls(dropping).await;
    let dropped = dropped.with_context(|| format!("cannot drop the events of `{topic}`"))?;
    eprintln!("Events: dropped {dropped} from `{topic}`.");
    Ok(topic)
}

async fn erase_events(cluster: &Cluster, topic: &str) -> anyhow::Result<()> {
    let topics = cluster.log.topics();
    through_outage(|| topics.await_erasure(topic)).await.with_context(|| {
        format!("the dropped events of `{topic}` are no longer served, but may still be on disk")
    })
}

/// A lookup, whose reply goes to no gateway. A shard is trimmed only behind input that an epoch took.
fn harmless_input() -> Bytes {
    let mut record = BatchWriter::new(GatewayId(rand::random()));
    record.push(&Request { ticket: 0, id: "purge", action: Action::Lookup });
    record.finish().into()
}

//! For a purge: waiting until no job, action or timer holds the key of an entity that was deleted.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use epochwright_cluster::Checkpoint;
use epochwright_engine::{HeldKeys, Holder, HolderWatch, Partition, SchemaHistory, Selection};
use epochwright_snapshot::{CheckpointReader, Snapshots};
use tokio::time::sleep;

use crate::remote::{Cluster, with_retries};
use crate::tuning::TUNING;

const MAX_NAMED: usize = 20;

/// Fails, and names those that are left, if one is stuck or if they take too long.
pub(crate) async fn await_release(cluster: &Cluster, snapshots: &Snapshots) -> anyhow::Result<()> {
    let (began, mut watch) = (Instant::now(), HolderWatch::default());
    loop {
        let reading = cluster.read_pinned(async |checkpoint, control| {
            let now = control.last_cut().map_or(0, |cut| cut.stamp.time);
            Ok((read(snapshots, checkpoint, control.schema(), watch.next_keys()).await?, now))
        });
        let (held, now) =
            reading.await.context("cannot tell that no job or action holds a deleted key")?;
        let timers = held.timers(cluster.control.borrow().schema());
        let left = watch.left(held, cluster.control.borrow().schema());
        if left.is_empty() && timers.is_empty() {
            return Ok(());
        }
        let patience = TUNING.remote.holder_wait.saturating_sub(began.elapsed());
        let is_far = |due: &u64| Duration::from_micros(due.saturating_sub(now)) > patience;
        if patience.is_zero() || left.values().any(|it| *it) || timers.values().any(is_far) {
            bail!(refusal(&left, &timers));
        }
        let count = left.len() + timers.len();
        eprintln!("Waiting for {count} jobs, actions or timers that hold deleted keys.");
        sleep(TUNING.remote.progress_interval).await;
    }
}

fn refusal(left: &BTreeMap<Holder, bool>, timers: &BTreeMap<String, u64>) -> String {
    let mut names = Vec::from_iter(left.keys().take(MAX_NAMED).map(Holder::to_string));
    names.extend((left.len() > MAX_NAMED).then(|| format!("{} more", left.len() - MAX_NAMED)));
    names.extend(timers.keys().map(|entity| format!("timers of `{entity}`")));
    format!(
        "the keys of entities that are gone are still in {}; run `purge` again once those have \
         ended, or you have given them up",
        names.join(", ")
    )
}

async fn read(
    snapshots: &Snapshots,
    checkpoint: &Checkpoint,
    schema: &SchemaHistory,
    mut held: HeldKeys,
) -> anyhow::Result<HeldKeys> {
    let reader = with_retries(|| snapshots.reader(checkpoint)).await?;
    for selection in HeldKeys::holders() {
        scan(&reader, &selection, |partition| held.add(partition)).await?;
    }
    for selection in held.entities(schema) {
        scan(&reader, &selection, |partition| held.clear(partition)).await?;
    }
    Ok(held)
}

async fn scan(
    reader: &CheckpointReader,
    selection: &Selection,
    mut visit: impl FnMut(&Partition),
) -> anyhow::Result<()> {
    for (ids, _) in reader.groups(selection, 0) {
        with_retries(|| reader.load(&ids, selection)).await?.iter().for_each(&mut visit);
    }
    Ok(())
}

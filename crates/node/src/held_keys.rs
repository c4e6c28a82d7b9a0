//! For a purge: waiting until no job and no action holds the key of an entity that was deleted.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, bail};
use epochwright_cluster::Checkpoint;
use epochwright_engine::{HeldKeys, Holder, HolderWatch, Partition, Selection};
use epochwright_snapshot::{CheckpointReader, Snapshots};
use tokio::time::sleep;

use crate::remote::{Cluster, with_retries};
use crate::tuning::TUNING;

const MAX_NAMED: usize = 20;

/// Fails, and names those that are left, if one is stuck or if they take too long.
pub(crate) async fn await_release(cluster: &Cluster, snapshots: &Snapshots) -> anyhow::Result<()> {
    let (began, watch) = (Instant::now(), &mut HolderWatch::default());
    let mut left = holders(cluster, snapshots, watch).await?;
    while !left.is_empty() {
        if left.values().any(|is_stuck| *is_stuck) || began.elapsed() > TUNING.remote.holder_wait {
            let mut names = Vec::from_iter(left.keys().take(MAX_NAMED).map(Holder::to_string));
            names.extend(
                (left.len() > MAX_NAMED).then(|| format!("{} more", left.len() - MAX_NAMED)),
            );
            bail!(
                "the keys of entities that are gone are still in {}; run `purge` again once those \
                 have ended, or you have given them up",
                names.join(", ")
            );
        }
        eprintln!("Waiting for {} jobs or actions that hold deleted keys.", left.len());
        sleep(TUNING.remote.progress_interval).await;
        left = holders(cluster, snapshots, watch).await?;
    }
    Ok(())
}

async fn holders(
    cluster: &Cluster,
    snapshots: &Snapshots,
    watch: &mut HolderWatch,
) -> anyhow::Result<BTreeMap<Holder, bool>> {
    let found = cluster.read_pinned(async |checkpoint, _| read(snapshots, checkpoint).await).await;
    let found = found.context("cannot tell that no job or action holds a deleted key")?;
    Ok(watch.left(found, cluster.control.borrow().schema()))
}

async fn read(snapshots: &Snapshots, checkpoint: &Checkpoint) -> anyhow::Result<HeldKeys> {
    let mut held = HeldKeys::default();
    let reader = with_retries(|| snapshots.reader(checkpoint)).await?;
    for selection in HeldKeys::holders() {
        scan(&reader, &selection, |partition| held.add(partition)).await?;
    }
    for selection in held.entities() {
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

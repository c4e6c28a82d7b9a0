//! For a purge: waiting until no job and no action holds the key of an entity that was deleted.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, bail};
use epochwright_cluster::Checkpoint;
use epochwright_engine::{HeldKeys, Holder, Partition, Selection};
use epochwright_snapshot::{CheckpointReader, Snapshots};
use tokio::time::sleep;

use crate::remote::{Cluster, Pinned, with_retries};
use crate::tuning::TUNING;

const MAX_NAMED: usize = 20;

/// Fails, and names those that are left, if one is stuck or if they take too long.
pub(crate) async fn await_release(cluster: &Cluster, snapshots: &Snapshots) -> anyhow::Result<()> {
    let (began, held) = (Instant::now(), &mut HeldKeys::default());
    let mut left = holders(cluster, snapshots, held).await?;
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
        left = holders(cluster, snapshots, held).await?;
    }
    Ok(())
}

async fn holders(
    cluster: &Cluster,
    snapshots: &Snapshots,
    held: &mut HeldKeys,
) -> anyhow::Result<BTreeMap<Holder, bool>> {
    let Pinned { checkpoint, lease, .. } = cluster.pin_checkpoint().await?;
    let read = read(snapshots, &checkpoint, held).await;
    lease.release().await;
    read.context("cannot tell that no job or action holds a deleted key")?;
    Ok(held.take_left())
}

async fn read(
    snapshots: &Snapshots,
    checkpoint: &Checkpoint,
    held: &mut HeldKeys,
) -> anyhow::Result<()> {
    let reader = with_retries(|| snapshots.reader(checkpoint)).await?;
    for selection in HeldKeys::holders() {
        scan(&reader, &selection, |partition| held.add(partition)).await?;
    }
    for selection in held.entities() {
        scan(&reader, &selection, |partition| held.clear(partition)).await?;
    }
    Ok(())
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

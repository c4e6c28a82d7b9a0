//! The `upgrade` command, which is run with the new version.
//!
//! 1. It checks that it can read all stored state, while the old version keeps serving.
//! 2. It asks every other version to [`Drain`], and waits until the workers have quiesced.
//! 3. `up`, or the operator, replaces the workers. Calls wait in the log meanwhile.
//! 4. The first cut of the new version ends the upgrade.
//!
//! Correctness does not depend on this command. Before they write anything, the new workers refuse
//! state that they cannot read, and epochs that another version ran. This command avoids those
//! refusals.

use std::convert::Infallible;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, bail};
use epochwright_cluster::TUNING as CLUSTER_TUNING;
use epochwright_cluster::{Checkpoint, ControlLog, ControlRecord, Cut, Drain, version_hash};
use epochwright_engine::{
    Application, Partition, PartitionId, SchemaHistory, Unreadable, check_schema,
    check_value_schemas,
};
use epochwright_local::{Process, relaunch};
use epochwright_log::Stream;
use epochwright_snapshot::Snapshots;
use futures::TryStreamExt;
use tokio::runtime::Runtime;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::remote::{Addresses, Cluster, ClusterArgs};
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Only check that this version can read the stored state
    #[arg(long)]
    check: bool,
}

pub(crate) fn run(args: Args, application: &dyn Application) -> anyhow::Result<()> {
    let dir = args.cluster.dir();
    args.cluster.run(async |cluster| {
        cluster.check_schema(application).await.context("nothing was changed")?;
        println!("Version {} can read the stored state.", application.version());
        if args.check { Ok(()) } else { cluster.switch_version(application.version(), dir).await }
    })
}

/// Drains the cluster of this worker to a checkpoint, so that any version can start it again.
pub(crate) fn drain_for_shutdown(worker: &Process) {
    let draining = async {
        let cluster = Cluster::connect(&Addresses::of(worker)?).await?;
        cluster.while_draining(Drain { successor: None }, cluster.await_quiesced()).await;
        anyhow::Ok(())
    };
    let drained = Runtime::new().is_ok_and(|runtime| {
        let outcome =
            runtime.block_on(async { timeout(TUNING.upgrade.stop_timeout, draining).await });
        runtime.shutdown_background();
        matches!(outcome, Ok(Ok(())))
    });
    if !drained {
        tracing::warn!("stopping without a last checkpoint; start this same version next time");
    }
}

/// Checks the rows of `partitions`, and then their large values, which may not fit in memory.
/// Removes the partitions that are done.
async fn check_part(
    snapshots: &Snapshots,
    checkpoint: &Checkpoint,
    partitions: &mut &[PartitionId],
    application: &dyn Application,
    schema: &SchemaHistory,
) -> anyhow::Result<()> {
    for partition in snapshots.load_without_values::<Partition>(checkpoint, partitions).await? {
        check_schema(application, schema, &partition, || ())?;
    }
    let mut slices = pin!(snapshots.values(checkpoint, partitions).await?);
    while let Some((id, values)) = slices.try_next().await? {
        check_value_schemas(application, schema, values.iter())?;
        *partitions = &partitions[partitions.partition_point(|done| *done < id)..];
    }
    Ok(())
}

impl Cluster {
    async fn check_schema(&self, application: &dyn Application) -> anyhow::Result<()> {
        let snapshots = self.snapshots().await?;
        let mut control = self.control.clone();
        let latest = control.borrow().last_cut().map(|cut| cut.epoch);
        let is_fresh = |control: &ControlLog| control.checkpoint().map(|it| it.epoch) >= latest;
        drop(timeout(TUNING.upgrade.checkpoint_wait, control.wait_for(is_fresh)).await);

        let newest = || self.control.borrow().checkpoint().cloned().context("the log was replaced");
        let ids = Vec::from_iter(0..newest()?.view.placement.owners.len() as u32);
        let schema = self.control.borrow().schema().clone();
        for part in ids.chunks(TUNING.upgrade.part_partitions) {
            // A retry starts from the newest checkpoint, at the partition that it had reached.
            let (mut rest, mut failures) = (part, 0);
            loop {
                let (checkpoint, before) = (newest()?, rest.len());
                let checking = check_part(&snapshots, &checkpoint, &mut rest, application, &schema);
                let Err(error) = checking.await else { break };
                failures = if rest.len() < before { 1 } else { failures + 1 };
                if error.is::<Unreadable>() {
                    return Err(error);
                } else if failures == TUNING.upgrade.attempts {
                    return Err(error.context("the newest checkpoint cannot be read"));
                }
            }
        }
        Ok(())
    }

    async fn switch_version(&self, version: &str, dir: Option<PathBuf>) -> anyhow::Result<()> {
        let (ours, began) = (version_hash(version), Instant::now());
        if self.control.borrow().last_cut().is_some_and(|cut| cut.application == ours) {
            println!("The workers already run this version.");
            return Ok(());
        }
        let replacing = async {
            if timeout(TUNING.upgrade.timeout, self.await_quiesced()).await.is_err() {
                bail!(
                    "the workers did not reach a checkpoint, and will continue with the old \
                     version; see their logs"
                );
            }
            let taken_over = async {
                self.next_cut(|cut| cut.application == ours).await;
                println!(
                    "The new version has taken over. Calls waited for {:.2?}.",
                    began.elapsed()
                );
                Ok(())
            };
            if let Some(dir) = dir {
                let relaunched = async { spawn_blocking(move || relaunch::request(&dir)).await? };
                return tokio::try_join!(taken_over, relaunched).map(drop);
            }
            println!(
                "The workers have quiesced, and calls are waiting. Kill every worker, and then start \
                 them with this version. To let them continue instead, end this command."
            );
            taken_over.await.inspect(|()| println!("Now replace the gateways, one at a time."))
        };
        self.while_draining(Drain { successor: Some(ours) }, replacing).await
    }

    async fn while_draining<T>(&self, drain: Drain, work: impl Future<Output = T>) -> T {
        tokio::select! {
            never = self.repeat(drain) => match never {},
            done = work => done,
        }
    }

    async fn repeat(&self, drain: Drain) -> Infallible {
        loop {
            // If this append fails, the next one replaces it.
            drop(self.log.append(Stream::Control, ControlRecord::Drain(drain).encode().into()));
            sleep(CLUSTER_TUNING.views.drain_interval).await;
        }
    }

    async fn await_quiesced(&self) {
        self.next_cut(|cut| cut.quiesced).await;
    }

    /// Waits for a new cut, because an older one may be left from an earlier drain that has lapsed.
    async fn next_cut(&self, is_wanted: impl Fn(&Cut) -> bool) {
        let mut control = self.control.clone();
        let known = control.borrow().last_cut().map_or(0, |cut| cut.epoch);
        let is_next = |cut: &Cut| cut.epoch > known && is_wanted(cut);
        let found = control.wait_for(|control| control.last_cut().is_some_and(is_next)).await;
        found.expect("the follower never ends");
    }
}

//! For a purge: waiting until the cluster has forgotten its replies to runners, which hold actions' arguments.
//!
//! A checkpoint lists only when each ID expires. So this waits for all that expire as soon as a runner's would.

use anyhow::ensure;
use epochwright_engine::actions::REPLY_LIFETIME;
use epochwright_engine::expiry::{self, Second};
use epochwright_engine::{ExpiringHash, Malformed, PartitionId, Secret};
use epochwright_snapshot::{Sink, Snapshots};

use crate::remote::{Cluster, Pinned, with_retries};

/// The seconds at which a partition's IDs expire.
struct Expiries(Vec<Second>);

impl Sink for Expiries {
    fn empty(_: PartitionId, _: Secret) -> Self {
        Self(Vec::new())
    }

    fn restore(&mut self, _: &[u8], _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }

    fn restore_expiring_ids(&mut self, lists: &[&[ExpiringHash]]) {
        let hashes = lists.iter().copied().flatten();
        self.0.extend(hashes.map(|[_, _, _, _, second @ ..]| Second::from_le_bytes(*second)));
        self.0.sort_unstable();
        self.0.dedup();
        self.0.shrink_to_fit();
    }
}

pub(crate) async fn await_expiry(cluster: &Cluster, snapshots: &Snapshots) -> anyhow::Result<()> {
    let Pinned { checkpoint, control, lease, .. } = cluster.pin_checkpoint().await?;
    let ids = Vec::from_iter((0..).take(checkpoint.view.placement.owners.len()));
    let loaded =
        with_retries(|| snapshots.load_without_values::<Expiries>(&checkpoint, &ids)).await;
    lease.release().await;
    let now = expiry::first_valid_second(control.last_cut().map_or(0, |cut| cut.stamp.time));
    let seconds = loaded?.into_iter().flat_map(|it| it.0).map(u64::from);
    let Some(last) = seconds.filter(|it| (now..=now + REPLY_LIFETIME.as_secs()).contains(it)).max()
    else {
        return Ok(());
    };
    eprintln!(
        "Actions: waiting {} s, until the replies with their arguments expire.",
        last - now + 1
    );
    let has_passed = |control: &epochwright_cluster::ControlLog| {
        control.last_cut().is_some_and(|cut| expiry::has_passed(last, cut.stamp.time))
    };
    let waiting = cluster.wait_for(|it| has_passed(it) || it.time().standstill.is_some());
    ensure!(
        has_passed(&cluster.reporting_stalls(waiting).await),
        "the arguments of recent actions stay for as long as the cluster's time stands still"
    );
    Ok(())
}

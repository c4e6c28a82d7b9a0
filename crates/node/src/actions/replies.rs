//! For a purge: waiting until the cluster has forgotten its replies to runners, which hold actions' arguments.
//!
//! A checkpoint lists only when each ID expires. So this waits for all that expire as soon as a runner's would.

use anyhow::ensure;
use epochwright_engine::actions::REPLY_LIFETIME;
use epochwright_engine::expiry::{self, Second};
use epochwright_engine::{ExpiringHash, Malformed, PartitionId, Secret};
use epochwright_snapshot::{Sink, Snapshots};

use crate::remote::{Cluster, with_retries};

/// The seconds at which a partition's IDs expire.
#[derive(Default)]
struct Expiries {
    seconds: Vec<Second>,
    /// Those whose lists are lost, or were cleaned up during the load, expire by then.
    lost_through: Option<Second>,
}

impl Sink for Expiries {
    fn empty(_: PartitionId, _: Secret) -> Self {
        Self::default()
    }

    fn restore(&mut self, _: &[u8], _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }

    fn restore_expiring_ids(&mut self, lists: &[&[ExpiringHash]]) {
        let hashes = lists.iter().copied().flatten();
        self.seconds.extend(hashes.map(|[_, _, _, _, second @ ..]| Second::from_le_bytes(*second)));
        self.seconds.sort_unstable();
        self.seconds.dedup();
        self.seconds.shrink_to_fit();
    }

    fn lose_ids(&mut self, through: Option<Second>) {
        self.lost_through = self.lost_through.max(through);
    }
}

pub(crate) async fn await_expiry(cluster: &Cluster, snapshots: &Snapshots) -> anyhow::Result<()> {
    let reading = cluster.read_pinned(async |checkpoint, control| {
        let ids = Vec::from_iter((0..).take(checkpoint.view.placement.owners.len()));
        let loaded = with_retries(|| snapshots.load_without_values(checkpoint, &ids)).await?;
        Ok((loaded, control.last_cut().map_or(0, |cut| cut.stamp.time)))
    });
    let (loaded, time): (Vec<Expiries>, _) = reading.await?;
    let now = expiry::first_valid_second(time);
    let awaited = now..=now + REPLY_LIFETIME.as_secs();
    let lost = loaded.iter().filter_map(|it| it.lost_through);
    let lost = lost.map(|second| u64::from(second).min(*awaited.end()));
    let seconds = loaded.iter().flat_map(|it| &it.seconds).copied().map(u64::from).chain(lost);
    let Some(last) = seconds.filter(|it| awaited.contains(it)).max() else { return Ok(()) };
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

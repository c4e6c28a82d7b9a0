//! The `confirm-time` command, with which an operator ends a standstill of the cluster's time.

use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use epochwright_cluster::time::{Date, Standstill, TimeConfirmation};
use epochwright_cluster::{ControlRecord, Cut};
use epochwright_log::Stream;
use tokio::time::timeout;

use crate::remote::{Cluster, ClusterArgs, until_available};
use crate::tuning::TUNING;

/// By how much this machine's clock may differ from the workers', slow epochs included.
const MAX_DIFFERENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// If the cluster's time is ahead of the clocks, let it run on from there. It then stays ahead, and
    /// its lead shrinks only while the cluster is stopped
    #[arg(long)]
    ahead: bool,
}

pub(crate) fn run(Args { cluster, ahead }: Args) -> anyhow::Result<()> {
    cluster.run(async |cluster| {
        let confirming = cluster.reporting_stalls(confirm(cluster, ahead));
        let outcome = timeout(TUNING.remote.outage_timeout, confirming).await;
        outcome.context("the workers run no epochs; start them, and run this again")?
    })
}

/// Confirms only once. A second confirmation would be of clocks that may have jumped since the operator looked.
async fn confirm(cluster: &Cluster, may_run_ahead: bool) -> anyhow::Result<()> {
    let mut cut = cluster.next_cut(|_| true).await;
    let mut outcome = "was not standing still";
    if cut.time.standstill.is_some() {
        let word = confirmation(&cut, may_run_ahead)?;
        let record = ControlRecord::TimeConfirmation(word);
        until_available(|| cluster.log.append(Stream::Control, record.encode().into())).await?;
        while let Some(standstill) = cut.time.standstill {
            ensure!(
                standstill.clocks().is_some_and(|clocks| !word.has_lapsed(clocks)),
                "the time still stands, because a worker's clock was set, a worker started or epochs \
                 stalled meanwhile; check the clocks, and run this again"
            );
            cut = cluster.next_cut(|_| true).await;
        }
        outcome = "moves again";
    }
    println!("The cluster's time {outcome}. It is {}.", Date(cut.stamp.time));
    Ok(())
}

fn confirmation(cut: &Cut, may_run_ahead: bool) -> anyhow::Result<TimeConfirmation> {
    let may_end = |it: &Standstill| may_run_ahead || !matches!(it, Standstill::ClocksBehind { .. });
    let Some(clocks) = cut.time.standstill.filter(may_end).and_then(Standstill::clocks) else {
        bail!("nothing was changed. {}", cut.time.advice(cut.stamp.time).unwrap_or_default());
    };
    let own = SystemTime::UNIX_EPOCH.elapsed()?;
    ensure!(
        own.abs_diff(Duration::from_micros(clocks)) <= MAX_DIFFERENCE,
        "nothing was changed, because the workers' clocks show {} and this machine's shows {}; set the \
         ones that are wrong",
        Date(clocks),
        Date(own.as_micros() as u64)
    );
    Ok(TimeConfirmation { clocks, may_run_ahead })
}

//! The `accept-loss` command, by which an operator gives up events that the log has lost.

use anyhow::Context;
use epochwright_cluster::TopicRecord;
use epochwright_log::LogError;

use super::{Survey, Topic};
use crate::remote::{ClusterArgs, through_outage};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The topic that has lost events
    topic: String,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub(crate) fn run(Args { topic: name, cluster }: Args) -> anyhow::Result<()> {
    epochwright_engine::check_topic(&name).map_err(anyhow::Error::msg)?;
    cluster.run(async |cluster| {
        let topic = cluster.topic(&name);
        let record = through_outage(|| topic.survey()).await?.record;
        if record.with_context(|| format!("there is no topic `{name}`"))?.loss.is_none() {
            eprintln!("`{name}` has lost no events.");
            return Ok(());
        }
        while through_outage(|| accept(topic)).await? {}
        eprintln!("`{name}` goes on with the events that the log still has.");
        Ok(())
    })
}

/// Returns whether there was a loss.
async fn accept(topic: Topic<'_>) -> Result<bool, LogError> {
    let Survey { ledger, incarnation, bounds, record } = topic.survey().await?;
    let Some(old) = record.filter(|it| it.loss.is_some()) else { return Ok(false) };
    if ledger.get(topic.name).is_none() {
        return topic.propose(&ledger, ledger.change(topic.name, Some(old))).await.map(|()| true);
    }
    let mut record = incarnation.map(|incarnation| TopicRecord::new(incarnation, &bounds));
    // An older copy of the topic must not bring back what was dropped.
    if let Some(record) = record.as_mut().filter(|it| it.incarnation == old.incarnation) {
        for ((start, old), kept) in record.starts.iter_mut().zip(old.starts).zip(&bounds) {
            if old.0 >= kept.start {
                *start = if old.0 <= kept.end { old } else { (kept.end, None) };
            }
        }
    }
    let mut change = ledger.change(topic.name, record);
    change.accepts_loss = true;
    topic.propose(&ledger, change).await.map(|()| true)
}

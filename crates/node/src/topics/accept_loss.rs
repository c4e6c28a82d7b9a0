//! The `accept-loss` command, by which an operator gives up events that the log has lost.

use anyhow::Context;
use epochwright_cluster::{Loss, TopicRecord};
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
        let record = record.with_context(|| format!("there is no topic `{name}`"))?;
        let topics = cluster.log.topics();
        let given_up = through_outage(|| topics.accept_gaps(&name)).await?;
        if record.loss.is_none() && given_up == 0 {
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
    let Some(incarnation) = incarnation else {
        // Only a topic that exists has a record, in which the loss is remembered.
        return topic.log.topics().publish(topic.name, &[]).await.map(|_| true);
    };
    let mut record = TopicRecord::new(incarnation, &bounds);
    record.follows_loss = old.follows_loss || old.loss == Some(Loss::Replaced);
    // An older copy of the topic must not bring back what was dropped.
    if incarnation == old.incarnation {
        for ((start, old), kept) in record.starts.iter_mut().zip(old.starts).zip(&bounds) {
            if old.0 >= kept.start {
                *start = if old.0 <= kept.end { old } else { (kept.end, None) };
            }
        }
    }
    let mut change = ledger.change(topic.name, Some(record));
    change.accepts_loss = true;
    topic.propose(&ledger, change).await.map(|()| true)
}

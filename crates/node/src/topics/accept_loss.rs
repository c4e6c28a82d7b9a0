//! The `accept-loss` command, by which an operator gives up events that the log has lost.

use std::ops::Range;

use anyhow::Context;
use epochwright_cluster::{Loss, TopicRecord};
use epochwright_log::{LogError, Offset, Start, digest, records_at};

use super::scan::{Stored, scan};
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
    if incarnation == old.incarnation {
        record.starts = starts_after(topic, &old, &record, &bounds).await?;
        record.keep_fences(&old);
    }
    let mut change = ledger.change(topic.name, Some(record));
    change.accepts_loss = true;
    topic.propose(&ledger, change).await.map(|()| true)
}

/// An older copy of the topic must not bring back what was purged. But if it ended before the `old` start,
/// later events have those offsets now. They are newer than every fence.
async fn starts_after(
    topic: Topic<'_>,
    old: &TopicRecord,
    new: &TopicRecord,
    bounds: &[Range<Offset>],
) -> Result<Vec<Start>, LogError> {
    let dropped = |(at, kept): (usize, &Range<Offset>)| kept.start..old.start(at);
    let lasts =
        bounds.iter().enumerate().map(|it| dropped(it).next_back().filter(|at| it.1.contains(at)));
    let lasts = records_at(&*topic.log.topics(), topic.name, bounds, lasts.collect()).await?;
    let (mut starts, mut doubtful) = (new.starts.clone(), vec![0; bounds.len()]);
    for (at, (&(first, mark), last)) in old.starts.iter().zip(lasts).enumerate() {
        let is_same = mark.is_some() && last.as_deref().map(digest) == mark;
        if !is_same && first > bounds[at].start {
            doubtful[at] = first;
        } else if first >= bounds[at].start {
            starts[at] = (first, mark);
        }
    }
    let fence = old.fence_epochs().max();
    let pass_purged = |it: Stored| {
        if Some(it.epoch) < fence {
            starts[it.partition] = (it.offset + 1, Some(digest(it.bytes)));
        }
    };
    scan(&*topic.log.topics(), topic.name, new, bounds, &[]..&doubtful, pass_purged).await?;
    Ok(starts)
}

//! Worker 0's watch over all topics. It notes how far they reach, drops the events that have passed
//! their retention, and reports those that were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::{ControlLog, Loss};
use epochwright_log::{Log, LogError, Start};
use futures::{StreamExt, stream};
use tokio::sync::watch;

use super::{Survey, Topic};
use crate::tuning::TUNING;

#[derive(Default)]
struct Progress {
    next_visit: Option<Instant>,
    /// The starts to which this keeper has had the log trimmed.
    trimmed: Vec<Start>,
}

/// Runs until `control` is closed.
pub(crate) async fn run(log: Arc<dyn Log>, mut control: watch::Receiver<ControlLog>) {
    let (mut listed, mut next_listing) = (Vec::new(), Instant::now());
    let mut topics = BTreeMap::<epochwright_engine::Topic, Progress>::new();
    while control.changed().await.is_ok() {
        let now = Instant::now();
        if now >= next_listing {
            next_listing = now + TUNING.topics.visit_interval;
            match log.topics().names().await {
                Ok(names) => listed = names.into_iter().map(Into::into).collect(),
                Err(error) => tracing::warn!(%error, "cannot list the topics; will try again"),
            }
        }
        let names = BTreeSet::from_iter(control.borrow().topic_names().chain(&listed).cloned());
        topics.retain(|name, _| names.contains(name));
        names.into_iter().for_each(|name| _ = topics.entry(name).or_default());
        let mut visits = Vec::new();
        for (name, progress) in topics.iter_mut().filter(|(_, it)| it.next_visit <= Some(now)) {
            let topic = Topic { log: &*log, control: &control, name };
            visits.push(async move {
                let pause = visit(topic, progress).await.unwrap_or_else(|error| {
                    tracing::warn!(topic.name, %error, "cannot drop old events; will try again");
                    TUNING.topics.retry_pause
                });
                progress.next_visit = Some(Instant::now() + pause);
            });
        }
        stream::iter(visits).buffer_unordered(TUNING.topics.visits_at_once).count().await;
    }
}

/// Returns the time until the next visit.
async fn visit(topic: Topic<'_>, progress: &mut Progress) -> Result<Duration, LogError> {
    let interval = TUNING.topics.visit_interval;
    let Survey { ledger, bounds, record: Some(mut record), .. } = topic.survey().await? else {
        return Ok(TUNING.topics.retry_pause);
    };
    if ledger.is_full() && ledger.get(topic.name).is_none() && bounds.iter().all(Range::is_empty) {
        return Ok(interval);
    }
    let mut retention = None;
    if record.loss != Some(Loss::Replaced) {
        retention = topic.log.topics().retention(topic.name).await?;
        let expired = ledger.age(&mut record, &bounds, retention);
        topic.move_starts(&mut record, &bounds, &expired).await?;
    }
    if ledger.get(topic.name) != Some(&record) {
        topic.propose(&ledger, ledger.change(topic.name, Some(record))).await?;
    }

    let accepted = topic.control.borrow().topics().get(topic.name).cloned().unwrap_or_default();
    if accepted.loss.is_some() {
        tracing::error!("{}", Loss::advice(topic.name));
    }
    // A move out of Kafka may have copied records that a broker showed again after their trim.
    let shows_dropped = bounds.iter().enumerate().any(|(at, kept)| kept.start < accepted.start(at));
    let is_due = shows_dropped || accepted.has_dropped() && progress.trimmed != accepted.starts;
    if is_due && accepted.loss != Some(Loss::Replaced) {
        topic.trim(&accepted).await?;
        progress.trimmed = accepted.starts;
    }
    Ok(retention.map_or(interval, |it| interval.min(it / TUNING.topics.visits_per_retention)))
}

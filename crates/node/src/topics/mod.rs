//! Drops events, in the same way on every kind of log, whether they have expired or are purged.
//!
//! 1. Compare the log with the cluster's [record](TopicRecord) of the topic.
//! 2. Have a cut change that record.
//! 3. Tell the log to delete what the accepted record has dropped.
//!
//! Whoever does this may stop at any point, be out of date, or race with another. A change to an
//! outdated record is not made, and the [`keeper`] repeats a deletion that is missing. So does whoever
//! removes a record, since nothing else remembers what that has dropped.

pub(crate) mod accept_loss;
pub(crate) mod beginning;
pub(crate) mod keeper;
mod purge;
pub(crate) mod repeats;
mod scan;

use std::ops::Range;

use epochwright_cluster::{ControlLog, ControlRecord, TopicChange, TopicLedger, TopicRecord};
use epochwright_log::{Log, LogError, Offset, Stream, digest, is_filler, records_at};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::tuning::TUNING;

#[derive(Clone, Copy)]
pub(crate) struct Topic<'a> {
    pub(crate) log: &'a dyn Log,
    pub(crate) control: &'a watch::Receiver<ControlLog>,
    pub(crate) name: &'a str,
}

/// What the log has of a topic, and the ledger as it was before the log was asked.
struct Survey {
    ledger: TopicLedger,
    incarnation: Option<u64>,
    bounds: Vec<Range<Offset>>,
    /// The record to go on from, with any loss. It is `None` if neither side knows the topic.
    record: Option<TopicRecord>,
}

impl Topic<'_> {
    async fn survey(self) -> Result<Survey, LogError> {
        let (control, topics) = (self.control.borrow().clone(), self.log.topics());
        let incarnation = topics.incarnation(self.name).await?;
        let bounds = topics.bounds(self.name).await?;
        if incarnation.is_none() != bounds.is_empty() {
            return Err(LogError::Unavailable("the topic is being created or deleted".into()));
        }
        let ledger = control.topics().clone();
        let loss = control.topic_loss(self.name, incarnation, &bounds);
        let mut record = ledger.get(self.name).cloned();
        if record.is_none() && (incarnation.is_some() || loss.is_some()) {
            let first = record.insert(TopicRecord::new(incarnation.unwrap_or(0), &bounds));
            first.starts = topics.first_starts(self.name, &bounds).await?;
        }
        if let Some(record) = &mut record {
            record.loss = loss;
        }
        Ok(Survey { ledger, incarnation, bounds, record })
    }

    /// Moves each start to just after the last event before its offset, and returns by how much. To pass
    /// a filler after that event would expire the cursor of a reader that has missed nothing.
    async fn move_starts(
        self,
        record: &mut TopicRecord,
        bounds: &[Range<Offset>],
        firsts: &[Offset],
    ) -> Result<u64, LogError> {
        let (mut firsts, mut moved) = (firsts.to_vec(), 0);
        firsts.resize(bounds.len(), 0);
        record.starts.resize(bounds.len(), (0, None));
        if firsts.iter().zip(bounds).any(|(first, kept)| *first > kept.end) {
            return Err(LogError::Unavailable("the topic ends before the events to drop".into()));
        }
        while (0..bounds.len()).any(|at| firsts[at] > record.start(at)) {
            let is_readable = |at: usize| firsts[at] > record.start(at).max(bounds[at].start);
            let wanted = (0..bounds.len()).map(|at| is_readable(at).then(|| firsts[at] - 1));
            let lasts =
                records_at(&*self.log.topics(), self.name, bounds, wanted.collect()).await?;
            for ((start, first), last) in record.starts.iter_mut().zip(&mut firsts).zip(lasts) {
                if last.as_deref().is_some_and(is_filler) {
                    *first -= 1;
                } else if *first > start.0 {
                    moved += *first - start.0;
                    *start = (*first, last.as_deref().map(digest));
                }
            }
        }
        Ok(moved)
    }

    /// Returns once the `ledger` has moved on, in this way or in another, or has room for this topic.
    async fn propose(self, ledger: &TopicLedger, mut change: TopicChange) -> Result<(), LogError> {
        if !ledger.allows(&change) {
            change = self.make_room().await?;
        }
        let request = ControlRecord::TopicChange(change.clone());
        self.log.append(Stream::Control, request.encode().into()).await?;
        let mut control = self.control.clone();
        let changed = control.wait_for(|control| !control.topics().allows(&change));
        match timeout(TUNING.topics.change_timeout, changed).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(LogError::Unavailable("no epoch has recorded the change".into())),
        }
    }

    /// Returns the change that frees a place in a full ledger, once the log has deleted what the record
    /// in that place has dropped.
    async fn make_room(self) -> Result<TopicChange, LogError> {
        let (name, ledger) = self.spent_topic()?;
        let record = ledger.get(&name).expect("a spent topic has a record");
        if record.has_dropped() {
            Topic { name: &name, ..self }.trim(record).await?;
        }
        Ok(ledger.change(&name, None))
    }

    /// A topic whose place this one can take, and the ledger in which that is so.
    fn spent_topic(self) -> Result<(epochwright_engine::Topic, TopicLedger), LogError> {
        let full = || LogError::Refused("too many other topics have events".into());
        let control = self.control.borrow();
        Ok((control.spent_topic().ok_or_else(full)?.clone(), control.topics().clone()))
    }

    /// `accepted` must come from the ledger.
    async fn trim(self, accepted: &TopicRecord) -> Result<(), LogError> {
        let (topics, firsts) = (self.log.topics(), accepted.starts.iter().map(|(first, _)| *first));
        if topics.incarnation(self.name).await? != Some(accepted.incarnation) {
            return Err(LogError::Unavailable("the topic is being replaced".into()));
        }
        topics.trim(self.name, &Vec::from_iter(firsts)).await
    }
}

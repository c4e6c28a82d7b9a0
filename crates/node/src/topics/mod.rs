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
        // Workers append to an older copy as soon as a cut has their report of it. The record learns of it later.
        if topics.incarnation(self.name).await? != Some(accepted.incarnation)
            || self.control.borrow().is_topic_replaced(self.name)
        {
            return Err(LogError::Unavailable("the topic is being replaced".into()));
        }
        topics.trim(self.name, &Vec::from_iter(firsts)).await
    }
}

#[cfg(test)]
mod tests {
    use epochwright_cluster::{Checkpoint, RestorePoint, View};
    use epochwright_engine::{Placement, Secret};
    use epochwright_log::Message;
    use epochwright_log::embedded::Server;

    use super::*;

    /// Its only cut reports this end of the topic `sales`.
    fn control_log(end: Offset) -> watch::Receiver<ControlLog> {
        let view = View {
            number: 1,
            members: Vec::new(),
            placement: Placement::even(1, 1),
            secret: Secret::PUBLIC,
            standbys: Vec::new(),
            follows_outage: false,
            teams: Vec::new(),
            second_standbys: Vec::new(),
            first_owners: Vec::new(),
        };
        let point = RestorePoint::new(&Checkpoint { epoch: 5, view }, 0, Default::default());
        let ControlRecord::Cut(mut cut) = point.first_record(1) else { unreachable!() };
        cut.events.ends.insert("sales".into(), vec![end]);
        let mut control = ControlLog::default();
        assert!(control.accept(0, &ControlRecord::Cut(cut)));
        watch::channel(control).1
    }

    #[tokio::test]
    async fn an_older_copy_is_not_trimmed_once_a_worker_has_reported_it() {
        let dir = tempfile::tempdir().unwrap();
        let server = Server::start("127.0.0.1:0", dir.path(), 1).await.unwrap();
        let log = &*epochwright_log::connect(&server.address()).await.unwrap();
        let event = Message { group: 0, value: "new".into() };
        log.topics().publish("sales", &vec![event; 3]).await.unwrap();
        let incarnation = log.topics().incarnation("sales").await.unwrap().unwrap();
        let record = TopicRecord::new(incarnation, std::slice::from_ref(&(2..3)));
        for (reported, start) in [(Offset::MAX, 0), (3, 2)] {
            let topic = Topic { log, control: &control_log(reported), name: "sales" };
            let trimmed = topic.trim(&record).await;
            assert_eq!(log.topics().bounds("sales").await.unwrap()[0], start..3);
            assert_eq!(trimmed.is_ok(), start > 0);
        }
    }
}

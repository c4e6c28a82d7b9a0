//! What a log records about moves into it and out of it, in a topic that no application can name.
//!
//! The notes are stored with `postcard`, so a variant can only be added at the end. Of each kind
//! only the first counts, which decides between two moves that run at once.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::tuning::TUNING;
use crate::{Log, LogError, Message, Offset, Start, Stream};

const TOPIC: &str = "_moves";

#[derive(Serialize, Deserialize)]
pub(super) enum Note {
    /// A copy into this log has begun.
    Arriving(Origin),
    /// That copy is complete.
    Arrived,
    /// The cluster has gone on in the log with this identity.
    Left { to: u64 },
}

/// All that a copy of the records does not carry over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Origin {
    /// The identity of the log that was copied.
    pub(super) from: u64,
    /// That of the cluster's first log, which cursors name.
    pub(super) identity: u64,
    /// The offset by which the cluster knows each stream's first record here.
    pub(super) streams: BTreeMap<Stream, Offset>,
    pub(super) topics: BTreeMap<String, TopicOrigin>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TopicOrigin {
    pub(super) incarnation: u64,
    /// The offset by which the cluster knows each partition's first record here.
    pub(super) firsts: Vec<Offset>,
    /// How many of those partitions take new events.
    pub(super) in_use: usize,
    pub(super) first_starts: Vec<Start>,
    pub(super) retention: Option<Duration>,
    /// The topics that hold the partitions here, in their order.
    pub(super) parts: Vec<Part>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Part {
    pub(super) name: String,
    pub(super) incarnation: u64,
    /// The first of these is its partition 0.
    pub(super) partitions: std::ops::Range<usize>,
}

/// The sum of a log's notes.
#[derive(Default)]
pub(super) struct Notes {
    pub(super) origin: Option<Origin>,
    pub(super) has_arrived: bool,
    pub(super) left_to: Option<u64>,
}

impl Notes {
    pub(super) async fn read(log: &dyn Log) -> Result<Notes, LogError> {
        let (topics, mut notes) = (log.topics(), Notes::default());
        if !topics.names().await?.iter().any(|name| name == TOPIC) {
            return Ok(notes);
        }
        let bounds = topics.bounds(TOPIC).await?;
        let mut unread = bounds.first().map_or(0, |kept| kept.end);
        let read = async {
            let mut batches = topics.read(TOPIC, &[0]);
            while unread > 0 {
                let batch = batches.try_next().await?;
                for (_, record) in batch.ok_or(LogError::unavailable("a reader has ended"))? {
                    unread = unread.saturating_sub(1);
                    notes.add(&record.bytes)?;
                }
            }
            Ok(notes)
        };
        timeout(TUNING.timeout, read).await.map_err(LogError::unavailable)?
    }

    fn add(&mut self, bytes: &[u8]) -> Result<(), LogError> {
        let unknown = |_| LogError::Corrupt(format!("this version cannot read its topic {TOPIC}"));
        match postcard::from_bytes(bytes).map_err(unknown)? {
            Note::Arriving(origin) => _ = self.origin.get_or_insert(origin),
            Note::Arrived => self.has_arrived = true,
            Note::Left { to } => _ = self.left_to.get_or_insert(to),
        }
        Ok(())
    }

    pub(super) fn is_arriving(&self) -> bool {
        self.origin.is_some() && !self.has_arrived
    }
}

impl Note {
    pub(super) async fn write(&self, log: &dyn Log) -> Result<(), LogError> {
        let value = postcard::to_stdvec(self).expect("a note has no type that can fail").into();
        let message = Message { group: 0, value };
        log.topics().publish(TOPIC, &[message]).await.map(drop)
    }
}

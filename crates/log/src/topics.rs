//! Topics of events, which a log keeps beside its own streams.
//!
//! A stream is made with the log and trimmed by the workers. A topic is made by its first event, and
//! recovery never reads one. A log deletes none of a topic's records by itself. The cluster decides
//! what to drop, records that, and then has the log [trim](Topics::trim) it.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::time::timeout;

use crate::tuning::TUNING;
use crate::{LogError, Offset, Record};

/// How long a topic keeps an event, unless the operator says otherwise.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);

/// The most bytes of values that one call of [`Topics::publish`] may have.
pub const MAX_PUBLISH_BYTES: usize = crate::MAX_RECORD_BYTES;

/// One event on its way into a topic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// Its partition is this number modulo the number of ends that [`Topics::publish`] returns.
    pub group: u32,
    pub value: Bytes,
}

/// Records of a topic, each with the number of its partition.
pub type TopicRecords = Vec<(usize, Record)>;

/// A short hash of a record.
pub type Digest = u32;

pub fn digest(record: &[u8]) -> Digest {
    xxhash_rust::xxh3::xxh3_64(record) as Digest
}

/// A partition's first kept offset, and the digest of the record before it, if that is known.
pub type Start = (Offset, Option<Digest>);

const FILLER: &str = r#"{"filler":"#;

/// Whether an earlier release has added this record to a topic on Kafka, to get trimmed ones off the disks.
/// A move keeps it, and it is no event.
pub fn is_filler(record: &[u8]) -> bool {
    record.starts_with(FILLER.as_bytes())
}

/// A topic has one or more partitions. Each is an ordered sequence with one record for each message.
///
/// A topic's name has only ASCII letters, digits, `.`, `_` and `-`, and starts with a letter or a digit.
/// Those that start with `_` are [a move's](crate::Move).
#[async_trait]
pub trait Topics: Send + Sync {
    /// Tells this log's offsets from those of any other.
    fn identity(&self) -> u64;

    /// Tells a topic from any other that has had its name, or is `None` if it does not exist.
    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError>;

    /// Makes the messages durable, and creates the topic if it is new. Returns an offset for each
    /// partition, before which all of these messages are.
    ///
    /// After a failure, some may have been stored or may yet be. But no message is stored without those
    /// before it in its group, so a caller that sends them all again keeps the order of first copies.
    async fn publish(&self, topic: &str, messages: &[Message]) -> Result<Vec<Offset>, LogError>;

    /// The same for a worker that has acted on the control log up to `read`. If that log has been trimmed
    /// beyond there, the worker may have missed its eviction and a purge of these events. So the log
    /// refuses them.
    ///
    /// It also refuses them if it has started again with a partition that ends before it is known to have `reached`.
    /// They would hide that it is an older copy.
    async fn publish_fenced(
        &self,
        topic: &str,
        messages: &[Message],
        _read: Offset,
        _reached: &[Offset],
    ) -> Result<Vec<Offset>, LogError> {
        self.publish(topic, messages).await
    }

    /// The offsets that each partition holds, or nothing if the topic does not exist. They include every
    /// message whose publication was confirmed before this call.
    async fn bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError>;

    /// Follows as many partitions as `from` has offsets. It ends after its first error, which need
    /// not be lasting. While there are no records it gives an empty batch about once a second.
    fn read(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>>;

    /// Where a topic with these `bounds` starts, for a cluster that has no record of it yet. An earlier
    /// release may have dropped more than they show.
    async fn first_starts(
        &self,
        _topic: &str,
        bounds: &[Range<Offset>],
    ) -> Result<Vec<Start>, LogError> {
        Ok(bounds.iter().map(|kept| (kept.start, None)).collect())
    }

    /// Gives up the events that the log has lost between others, and returns how many there were. Until
    /// then, reading one is an error. Afterwards it is an empty record, which is no event.
    async fn accept_gaps(&self, _topic: &str) -> Result<u64, LogError> {
        Ok(0)
    }

    /// How long the operator wants the topic's events kept, unless for ever.
    async fn retention(&self, topic: &str) -> Result<Option<Duration>, LogError>;

    /// Every topic that exists.
    async fn names(&self) -> Result<Vec<String>, LogError>;

    /// Deletes each partition's records before its offset.
    async fn trim(&self, topic: &str, firsts: &[Offset]) -> Result<(), LogError>;

    /// Returns once no running replica has the bytes of what the last successful trim deleted. If it
    /// cannot see them go, it fails with [`LogError::Refused`].
    async fn await_erasure(&self, topic: &str) -> Result<(), LogError>;
}

/// For each partition, the record at its `wanted` offset, unless damage hides it.
pub async fn records_at(
    topics: &dyn Topics,
    topic: &str,
    bounds: &[Range<Offset>],
    mut wanted: Vec<Option<Offset>>,
) -> Result<Vec<Option<Bytes>>, LogError> {
    let mut found = vec![None; wanted.len()];
    let from = Vec::from_iter(wanted.iter().zip(bounds).map(|(at, kept)| at.unwrap_or(kept.end)));
    let read = async {
        let mut batches = None;
        while wanted.iter().any(Option::is_some) {
            let batch = batches.get_or_insert_with(|| topics.read(topic, &from)).next().await;
            let records = match batch.ok_or_else(|| LogError::unavailable("a reader has ended"))? {
                Err(LogError::Corrupt(_)) => break,
                records => records.map_err(LogError::unavailable)?,
            };
            for (partition, record) in records {
                if wanted[partition].take().is_some() {
                    found[partition] = Some(record.bytes);
                }
            }
        }
        Ok(found)
    };
    timeout(TUNING.timeout, read).await.map_err(LogError::unavailable)?
}

//! Topics of events, which a log keeps beside its own streams.
//!
//! A stream is made with the log and trimmed by the workers. A topic is made by its first event, and
//! loses its events by age, whether or not anybody has read them. Recovery never reads one.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::{LogError, Offset, Record};

/// How long a topic keeps an event, unless the operator says otherwise.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);

/// The most bytes of keys and values that one call of [`Topics::publish`] may have.
pub const MAX_PUBLISH_BYTES: usize = crate::MAX_RECORD_BYTES;

/// One event on its way into a topic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// Messages with the same group go to the same partition of the topic.
    pub group: u32,
    /// For Kafka's own consumers. A reader here does not get it.
    pub key: Bytes,
    pub value: Bytes,
}

/// Records of a topic, each with the number of its partition.
pub type TopicRecords = Vec<(usize, Record)>;

/// A short hash of a record.
pub type Digest = u32;

pub fn digest(record: &[u8]) -> Digest {
    xxhash_rust::xxh3::xxh3_64(record) as Digest
}

/// A topic has one or more partitions. Each is an ordered sequence with one record for each message.
///
/// A topic's name has only ASCII letters, digits, `.`, `_` and `-`, and starts with a letter or a digit.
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

    /// The offsets that each partition holds, or nothing if the topic does not exist. A Kafka broker
    /// that has been replaced, and does not know it yet, may answer with those of an earlier time.
    async fn bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError>;

    /// The same, but never those of an earlier time: they include every message whose publication was
    /// confirmed before this call. On Kafka that takes the agreement of the brokers.
    async fn confirmed_bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError>;

    /// Follows as many partitions as `from` has offsets. It ends after its first error, which need
    /// not be lasting. While there are no records it gives an empty batch about once a second.
    fn read(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>>;

    /// The same for a caller that wants only each partition's first record. It does not wait behind
    /// readers that are catching up, so the caller must limit how many it has at once.
    fn peek(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        self.read(topic, from)
    }

    /// The digest of the record just before a partition's `first`, if the log has kept it.
    async fn last_dropped(
        &self,
        topic: &str,
        partition: usize,
        first: Offset,
    ) -> Result<Option<Digest>, LogError>;

    /// The topic's `bounds` without any records that were trimmed. A Kafka broker that restarts may
    /// show those again, until the next [`Self::expire`].
    async fn without_dropped(
        &self,
        _topic: &str,
        bounds: Vec<Range<Offset>>,
    ) -> Result<Vec<Range<Offset>>, LogError> {
        Ok(bounds)
    }

    /// Tells the cluster's time since 1970, from which later messages take their age.
    fn set_time(&self, _now: Duration) {}

    /// Drops the events that have passed their retention at this time since 1970. The embedded log
    /// needs neither call, since it measures ages itself.
    async fn expire(&self, _now: Duration) -> Result<(), LogError> {
        Ok(())
    }

    /// Every topic that exists.
    async fn names(&self) -> Result<Vec<String>, LogError>;

    /// Forgets each partition's records before its offset, ahead of their time. The embedded log also
    /// removes them from its disk at once. Kafka does so when it deletes their segments.
    async fn trim(&self, topic: &str, firsts: &[Offset]) -> Result<(), LogError>;
}

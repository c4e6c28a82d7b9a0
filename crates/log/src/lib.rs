//! The input and control logs: Kafka, or embedded.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};

/// The place of a record in its stream. Offsets start at 0 and have no gaps.
pub type Offset = u64;

/// The largest record that every log accepts.
pub const MAX_RECORD_BYTES: usize = 8 << 20;

/// One ordered sequence of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stream {
    /// Views and cuts.
    Control,
    /// Batches of calls.
    Shard(u16),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: Offset,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum LogError {
    /// For an append, the outcome is unknown: the record may still appear.
    #[error("the log is unavailable: {0}")]
    Unavailable(String),
    #[error("offset {wanted} was trimmed; the stream now starts at {first}")]
    Trimmed { wanted: Offset, first: Offset },
    #[error("the log is damaged: {0}")]
    Corrupt(String),
}

/// A durable log. A record that was acknowledged, or that any reader saw, is never lost.
#[async_trait]
pub trait Log: Send + Sync {
    /// How many shards the input has.
    fn shards(&self) -> u16;

    /// Queues `record` at once; the future only reports the outcome, within a few seconds.
    /// Appends to one stream that succeed are in the order of these calls.
    fn append(&self, stream: Stream, record: Bytes)
    -> BoxFuture<'static, Result<Offset, LogError>>;

    /// Follows a stream for ever, riding out outages. It ends only after `Trimmed` or `Corrupt`.
    /// A reader that is not polled buffers a bounded amount.
    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>>;

    /// The offsets that the stream holds now.
    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError>;

    /// Forgets exactly the records before `first`.
    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError>;
}

//! The input and control logs: Kafka, or embedded.
//!
//! Both are behind [`Log`], whose comments are the promises; one conformance suite holds both to
//! them. [`connect`] picks one by its address.

mod address;
pub mod embedded;
mod feed;
mod kafka;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use serde::{Deserialize, Serialize};

pub use address::{AddressError, ConnectError, LogAddress, connect};

/// The place of a record in its stream. Offsets start at 0 and have no gaps.
pub type Offset = u64;

/// The largest record that every log accepts.
pub const MAX_RECORD_BYTES: usize = 8 << 20;

/// How many shards the input of a new log gets.
const DEFAULT_SHARDS: u16 = 8;

/// How long an append, a trim or a question about bounds may wait for the log.
const PATIENCE: Duration = Duration::from_secs(5);

/// How many bytes of one client's appends to one stream may await their outcome.
const MAX_PENDING_BYTES: usize = 64 << 20;

/// One ordered sequence of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stream {
    /// Views and cuts.
    Control,
    /// Batches of calls.
    Shard(u16),
}

impl Stream {
    /// Every stream of a log with `shards` shards.
    fn all(shards: u16) -> impl Iterator<Item = Stream> {
        std::iter::once(Stream::Control).chain((0..shards).map(Stream::Shard))
    }
}

impl fmt::Display for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Stream::Control => write!(f, "control"),
            Stream::Shard(shard) => write!(f, "shard-{shard}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: Offset,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LogError {
    /// For an append, the outcome is unknown: the record may still appear.
    #[error("the log is unavailable: {0}")]
    Unavailable(String),
    #[error("offset {wanted} was trimmed; the stream now starts at {first}")]
    Trimmed { wanted: Offset, first: Offset },
    #[error("the log is damaged: {0}")]
    Corrupt(String),
}

impl LogError {
    fn unavailable(cause: impl fmt::Display) -> LogError {
        LogError::Unavailable(cause.to_string())
    }
}

/// A durable log. A record that was acknowledged, or that any reader saw, is never lost.
#[async_trait]
pub trait Log: Send + Sync {
    /// How many shards the input has.
    fn shards(&self) -> u16;

    /// Queues `record` at once; the future only reports the outcome, within a few seconds.
    /// Appends to one stream that succeed are in the order of these calls, and none is stored
    /// twice. A record over [`MAX_RECORD_BYTES`] is the caller's bug, and panics.
    fn append(&self, stream: Stream, record: Bytes)
    -> BoxFuture<'static, Result<Offset, LogError>>;

    /// Follows a stream for ever, riding out outages. It ends only after `Trimmed` or `Corrupt`.
    /// A reader that is not polled buffers a bounded amount.
    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>>;

    /// The offsets that the stream holds now.
    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError>;

    /// Forgets exactly the records before `first`, which must not be beyond the end.
    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError>;
}

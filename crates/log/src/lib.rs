//! The input and control logs, on a lone [`embedded`] server or on three replicas.
//!
//! [`Log`] states the guarantees, and one conformance suite tests both. The log also keeps the application's
//! events, in [`Topics`]. A [`Move`] takes a cluster from one log to another.
//!
//! The Cargo feature `kafka` adds a reader and a writer of Kafka's topics, and the move out of a log on Kafka.

mod address;
mod attachment;
pub mod embedded;
mod feed;
#[cfg(feature = "kafka")]
mod kafka;
mod moving;
mod replica_status;
mod space;
mod topics;
mod tuning;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
pub use epochwright_assembly::{CutName, Part, Receipt};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream::BoxStream};
use serde::{Deserialize, Serialize};

pub use address::{AddressError, ConnectError, KafkaAddress, LogAddress, connect, connect_over};
pub use attachment::{ATTACHMENT_HEADER_BYTES, attach, detach};
#[cfg(feature = "kafka")]
pub use kafka::{KafkaCursor, KafkaFollower, KafkaForwarder, KafkaMessage};
pub use moving::{Filler, Move};
pub use replica_status::{ReplicaState, ReplicaStatus, Stage, StageTimes};
pub use space::{Rank, Space, SpaceReport};
pub use topics::{
    DEFAULT_RETENTION, Digest, MAX_PUBLISH_BYTES, Message, Start, TopicRecords, Topics, digest,
    is_filler, records_at,
};

/// The position of a record in its stream. Offsets start at 0 and have no gaps.
pub type Offset = u64;

/// The largest record that every log accepts.
pub const MAX_RECORD_BYTES: usize = 8 << 20;

/// How many shards the input of a new log gets.
const DEFAULT_SHARDS: u16 = 8;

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
    /// Records cannot be erased, or there is no room for [work](Rank::Work). Trying again would not help.
    #[error("{0}")]
    Refused(String),
}

impl LogError {
    fn unavailable(cause: impl fmt::Display) -> LogError {
        LogError::Unavailable(cause.to_string())
    }
}

/// The leader's answer to [`Log::append_part`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartOutcome {
    pub receipt: Receipt,
    /// The epoch and the offset of each cut that the part has completed. Those are durable.
    pub stored: Vec<(u64, Offset)>,
}

/// How soon a reader of the control log gets each record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// Calls wait for this reader.
    First,
    /// Right after those.
    Second,
    /// It has the records from elsewhere too. So it may get cuts 100 ms late, several at a time. Large ones
    /// can take seconds, and so can what follows them.
    Slow,
}

/// A durable log. A record that was acknowledged, or that any reader saw, is never lost.
#[async_trait]
pub trait Log: Send + Sync {
    /// How many shards the input has.
    fn shards(&self) -> u16;

    /// Queues `record` at once. The future only reports the outcome, within a few seconds. Appends
    /// to one stream that succeed are stored in the order of these calls, and none is stored twice.
    /// Panics if the record is larger than [`MAX_RECORD_BYTES`].
    fn append(&self, stream: Stream, record: Bytes)
    -> BoxFuture<'static, Result<Offset, LogError>>;

    /// The same for a worker, whose records need not have the [usual rank](Rank::usual). They are
    /// [fenced](Topics::publish_fenced) as its events are.
    fn append_as(
        &self,
        _rank: Rank,
        stream: Stream,
        record: Bytes,
        _read: Offset,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        self.append(stream, record)
    }

    /// Appends each record to its shard, in one request, and returns their offsets. After an error any of them
    /// may appear. These calls are stored in their order, but in none with those of `append`.
    /// Panics if the records together are larger than [`MAX_RECORD_BYTES`].
    fn append_to_shards(
        &self,
        records: Vec<(u16, Bytes)>,
    ) -> BoxFuture<'static, Result<Vec<Offset>, LogError>> {
        let append = |(shard, record)| self.append(Stream::Shard(shard), record);
        Box::pin(futures::future::try_join_all(records.into_iter().map(append)))
    }

    /// Gives the leader one machine's part of a cut. It appends the cut to the control log once it has
    /// [all its parts](epochwright_assembly), unless `read` shows that their view may have ended.
    fn append_part(
        &self,
        _part: Part,
        _read: Offset,
    ) -> BoxFuture<'static, Result<PartOutcome, LogError>> {
        Box::pin(async { Err(LogError::Refused("this log takes no cuts".into())) })
    }

    /// Tells how full the log is, whenever that changes and now and then.
    fn watch_space(&self) -> BoxStream<'static, SpaceReport> {
        futures::stream::empty().boxed()
    }

    /// Follows a stream without end, and waits through outages. The stream ends only after
    /// `Trimmed` or `Corrupt`. A reader that is not polled buffers a bounded amount.
    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>>;

    /// Like `read` of a shard, but a [piece](epochwright_assembly::piece) of an output may come with an empty body.
    /// Under load those are four times the calls, which would wait behind them.
    fn read_input(&self, shard: u16, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.read(Stream::Shard(shard), from)
    }

    /// Like `read` of the control log, whose pace is [`Pace::First`].
    fn read_control(&self, from: Offset, _: Pace) -> BoxStream<'static, Result<Record, LogError>> {
        self.read(Stream::Control, from)
    }

    /// A control record may be made by [`attach`], and `read` then leaves out its attachment. This is like `read`
    /// of the control log, but leaves it in, for [`detach`].
    fn read_whole(&self, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.read(Stream::Control, from)
    }

    /// The same with only each record's attachment, which may be empty.
    fn read_attachments(&self, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.read_whole(from).map_ok(|it| Record { bytes: detach(&it.bytes).1, ..it }).boxed()
    }

    /// Advice: keep so many connections open, so that new readers and first appends need not wait for one.
    fn open_ahead(&self, _connections: usize) {}

    /// The offsets that the stream holds now.
    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError>;

    /// Tests whether the log can be used. It is cheap enough for every worker to call several times a second.
    async fn probe(&self) -> Result<(), LogError> {
        self.bounds(Stream::Control).await.map(drop)
    }

    /// Deletes exactly the records before `first`, which must not be beyond the end.
    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError>;

    /// For a [`Move`] into this log, if a cluster can move into it.
    fn filler(&self) -> Option<&dyn Filler> {
        None
    }

    /// What this client knows of each replica, if the log has any.
    fn replicas(&self) -> Vec<ReplicaStatus> {
        Vec::new()
    }

    /// The topics of events. They cost nothing until they are used.
    fn topics(&self) -> Arc<dyn Topics>;

    /// Prepares to remove from the log's disks every record that `stream` has now. A trim alone does
    /// not do that, because it deletes only whole files, and never the newest.
    ///
    /// The caller then appends a record, has the stream trimmed past that record, waits for as long as this
    /// returns, and calls [`Log::confirm_deletion`].
    async fn roll(&self, stream: Stream) -> Result<Duration, LogError>;

    /// Waits for any replica that is late with its deletions, or away. An error names it.
    async fn confirm_deletion(&self) -> Result<(), LogError> {
        Ok(())
    }
}

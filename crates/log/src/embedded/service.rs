//! What the server asks of the log behind it, which is a lone folder or the leader of three replicas.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_assembly::Span;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::cuts::Cuts;
use super::intake::Intake;
use super::room::Gauge;
use super::stale_copy::Starts;
use super::topics::Replicas;
use super::wire::Bounds;
use crate::{Digest, LogError, Offset, Rank, Stream};

/// A sequence of records: one of the log's own streams, or a topic of events.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Channel {
    Stream(Stream),
    Topic(String),
}

/// How a reader gets the records that hold outputs: control records with an [attachment](crate::attachment), and
/// [pieces](epochwright_assembly::piece) in shards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    Whole,
    /// Without the attachment, or the piece's body.
    Bare,
}

/// Ends with the offset of the first record, once all are durable.
pub(super) type Appended = BoxFuture<'static, Result<Offset, LogError>>;

/// Ends with the offset of each record, once all are durable.
pub(super) type AppendedToShards = BoxFuture<'static, Result<Vec<Offset>, LogError>>;

/// One run of the log.
#[async_trait]
pub(super) trait Service: Send + Sync {
    fn starts(&self) -> &Starts;

    fn room(&self) -> &Gauge;

    fn cuts(&self) -> &Cuts;

    fn intake(&self) -> &Intake;

    /// For how long a worker's input is [gathered](super::delivery::input_pause) after each message.
    fn input_pause(&self) -> Duration {
        Duration::ZERO
    }

    /// It is cancelled when the run is over.
    fn end(&self) -> CancellationToken;

    /// Fails if a later run may have begun.
    async fn confirm(&self) -> Result<(), LogError>;

    /// The same, but it may rest on what was known a moment ago.
    async fn confirm_lately(&self) -> Result<(), LogError> {
        self.confirm().await
    }

    /// Waits for room, and queues records that are stored together or not at all. Makes a new topic.
    async fn append(&self, channel: &Channel, records: Vec<Bytes>) -> Result<Appended, LogError>;

    /// The same for one record, of which its sender has given followers these `spans`.
    async fn append_copied(
        &self,
        channel: &Channel,
        record: Bytes,
        _spans: Vec<Span>,
    ) -> Result<Appended, LogError> {
        self.append(channel, vec![record]).await
    }

    /// The same for one record to each of these shards. A lone log may store some and not others.
    async fn append_to_shards(
        &self,
        shards: Vec<u16>,
        records: Vec<Bytes>,
    ) -> Result<AppendedToShards, LogError>;

    /// Accounts for an append. Fails if the disks have no room for this rank, or the control log has been
    /// trimmed beyond what the sender has `read`.
    fn admit(&self, rank: Rank, bytes: usize, read: Offset) -> Result<(), LogError> {
        match read < self.control_bounds()?.start {
            true => Err(LogError::unavailable("this worker may have been evicted")),
            false => self.room().take(rank, bytes as u64),
        }
    }

    /// Appends the records if they are [admitted](Self::admit).
    async fn append_as(
        &self,
        rank: Rank,
        channel: &Channel,
        records: Vec<Bytes>,
        read: Offset,
    ) -> Result<Appended, LogError> {
        match self.admit(rank, records.iter().map(Bytes::len).sum(), read) {
            Ok(()) => self.append(channel, records).await,
            Err(refusal) => Ok(Box::pin(async { Err(refusal) })),
        }
    }

    /// Batches of frames, each with the offset after it, without end.
    fn read(
        self: Arc<Self>,
        channel: Channel,
        from: Offset,
        form: Form,
    ) -> BoxStream<'static, Result<(Bytes, Offset), LogError>>;

    async fn bounds(&self, channel: &Channel) -> Result<Option<Bounds>, LogError>;

    /// Those of the control log, as far as this run knows.
    fn control_bounds(&self) -> Result<Bounds, LogError>;

    async fn trim(&self, channel: &Channel, first: Offset) -> Result<(), LogError>;

    /// See [`Log::roll`](crate::Log::roll).
    async fn roll(&self, stream: Stream) -> Result<(), LogError>;

    /// Returns once the bytes of trimmed records are off the disks. An error names those that may have them.
    async fn erase_trimmed(&self, on: Replicas) -> Result<(), LogError>;

    async fn topics(&self) -> Result<Vec<String>, LogError>;

    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError>;

    /// See [`Topics::accept_gaps`](crate::Topics::accept_gaps). Only a lone log has any.
    async fn accept_gaps(&self, _topic: &str) -> Result<u64, LogError> {
        Ok(0)
    }

    /// The digest that an earlier release noted for a dropped record. Those had only lone logs.
    async fn last_dropped(&self, _topic: &str, _: Offset) -> Result<Option<Digest>, LogError> {
        Ok(None)
    }
}

impl Channel {
    /// A topic's name becomes that of a folder.
    pub(super) fn topic(name: String) -> Result<Channel, LogError> {
        let is_legal = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let is_name = name.starts_with(|it| it != '.' && it != '-') && name.bytes().all(is_legal);
        let topic = (is_name && name.len() <= 255).then_some(Channel::Topic(name));
        topic.ok_or_else(|| LogError::unavailable("that is not a topic's name"))
    }

    pub(super) fn missing(&self) -> LogError {
        LogError::unavailable(format!("there is no {self}"))
    }
}

impl fmt::Display for Channel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Channel::Stream(stream) => stream.fmt(f),
            Channel::Topic(name) => write!(f, "topic {name}"),
        }
    }
}

//! Appends that name their offsets, with which a [move](super::Move) fills a new log.

use async_trait::async_trait;
use bytes::Bytes;

use crate::{LogError, Offset, Stream};

/// The log takes a batch only if it begins at the end. So one that is late, repeated, or sent after a lost
/// one changes nothing. Offsets are the log's own, and no node may use it meanwhile.
#[async_trait]
pub trait Filler: Send + Sync {
    async fn stream(&self, stream: Stream, at: Offset, records: Vec<Bytes>)
    -> Result<(), LogError>;

    async fn topic(&self, topic: &str, at: Offset, records: Vec<Bytes>) -> Result<(), LogError>;
}

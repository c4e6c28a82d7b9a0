//! Appends that name their offsets, with which a [move](crate::Move) fills a new log.
//!
//! The server takes one batch at a time, and only if it begins at the channel's end. So a batch that is
//! late, repeated, or sent after a lost one changes nothing.

use bytes::Bytes;

use super::folder::Identity;
use super::packing::pack;
use super::service::Channel;
use super::wire::{self, Remote, Request};
use crate::attachment::has_attachment;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Stream};

/// It counts offsets as the server does. No node may use the log meanwhile.
pub struct Filler {
    pub(super) server: Remote,
    pub(super) identity: Identity,
}

impl Filler {
    pub(crate) async fn stream(
        &self,
        stream: Stream,
        mut at: Offset,
        mut records: Vec<Bytes>,
    ) -> Result<(), LogError> {
        if stream != Stream::Control {
            let is_replicated = !self.server.servers.borrow().replicas.is_empty();
            records = records.into_iter().map(|record| pack(record, is_replicated)).collect();
        }
        // A replica can leave out an attachment only if its record came alone.
        for batch in records.chunk_by(|one, next| !has_attachment(one) && !has_attachment(next)) {
            self.send(Channel::Stream(stream), at, batch).await?;
            at += batch.len() as u64;
        }
        Ok(())
    }

    pub(crate) async fn topic(
        &self,
        topic: &str,
        at: Offset,
        records: Vec<Bytes>,
    ) -> Result<(), LogError> {
        self.send(Channel::topic(topic.into())?, at, &records).await
    }

    async fn send(&self, channel: Channel, at: Offset, batch: &[Bytes]) -> Result<(), LogError> {
        let request = Request::Fill(self.identity, channel, at);
        let exchange = async {
            let ((mut incoming, mut outgoing), _) = wire::dial(&self.server, &request).await?;
            outgoing.send(&batch).await?;
            incoming.answer().await
        };
        wire::within(TUNING.timeout, exchange).await
    }
}

//! The embedded log's [`Filler`]. The server takes one batch at a time, and checks its offset.

use async_trait::async_trait;
use bytes::Bytes;

use super::folder::Identity;
use super::packing::pack;
use super::service::Channel;
use super::wire::{self, Remote, Request};
use crate::attachment::has_attachment;
use crate::tuning::TUNING;
use crate::{Filler, LogError, Offset, Stream};

pub(super) struct FillClient {
    pub(super) server: Remote,
    pub(super) identity: Identity,
}

#[async_trait]
impl Filler for FillClient {
    async fn stream(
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

    async fn topic(&self, topic: &str, at: Offset, records: Vec<Bytes>) -> Result<(), LogError> {
        self.send(Channel::topic(topic.into())?, at, &records).await
    }
}

impl FillClient {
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

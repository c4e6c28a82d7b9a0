//! The embedded log's topics as its clients see them.

use std::ops::Range;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{Replicas, TopicRequest};
use crate::embedded::appender::connect;
use crate::embedded::client::{ask, erase};
use crate::embedded::folder::Identity;
use crate::embedded::frame;
use crate::embedded::wire::{self, Bounds, Incoming, Outgoing, Remote, Request};
use crate::tuning::TUNING;
use crate::{LogError, Message, Offset, Start, TopicRecords, Topics};

pub(in crate::embedded) struct TopicClient {
    server: Remote,
    identity: Identity,
    /// The connections for publishing that are free, and since when.
    idle: Mutex<Vec<(Incoming, Outgoing, Instant)>>,
    publishers: Semaphore,
}

impl TopicClient {
    pub(in crate::embedded) fn new(server: Remote, identity: Identity) -> Self {
        let publishers = Semaphore::new(TUNING.embedded.max_publishers);
        Self { server, identity, idle: Mutex::default(), publishers }
    }

    fn request(&self, request: TopicRequest) -> Request {
        Request::Topics(self.identity, request)
    }
}

#[async_trait]
impl Topics for TopicClient {
    fn identity(&self) -> u64 {
        self.identity.nonce
    }

    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError> {
        ask(&self.server, &self.request(TopicRequest::Incarnation(topic.into()))).await
    }

    async fn publish(&self, topic: &str, messages: &[Message]) -> Result<Vec<Offset>, LogError> {
        self.publish_fenced(topic, messages, Offset::MAX, &[]).await
    }

    async fn publish_fenced(
        &self,
        topic: &str,
        messages: &[Message],
        read: Offset,
        reached: &[Offset],
    ) -> Result<Vec<Offset>, LogError> {
        let _turn = self.publishers.acquire().await.map_err(LogError::unavailable)?;
        let idle = {
            let mut idle = self.idle.lock();
            idle.retain(|(incoming, _, used)| {
                !incoming.has_ended() && used.elapsed() < TUNING.embedded.idle_publisher
            });
            idle.pop()
        };
        let exchange = async {
            let request = self.request(TopicRequest::Publish);
            let records = Vec::from_iter(messages.iter().map(|message| &message.value));
            let (mut incoming, mut outgoing) = match idle {
                Some((incoming, outgoing, _)) => (incoming, outgoing),
                None => wire::dial(&self.server, &request).await?.0,
            };
            loop {
                outgoing.send(&(topic, read, reached.first())).await?;
                outgoing.send(&records).await?;
                if let Some(end) = incoming.receive_arrived::<Result<_, LogError>>().await?? {
                    self.idle.lock().push((incoming, outgoing, Instant::now()));
                    return Ok(vec![end]);
                }
                incoming.await_end().await;
                let deadline = Instant::now() + TUNING.timeout;
                (incoming, outgoing) = connect(&self.server, &request, deadline.into()).await?.0;
            }
        };
        timeout(TUNING.timeout, exchange).await.map_err(LogError::unavailable)?
    }

    async fn bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError> {
        let request = self.request(TopicRequest::Bounds(topic.into()));
        ask::<Option<Bounds>>(&self.server, &request).await.map(Vec::from_iter)
    }

    fn read(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        let (server, from) = (self.server.clone(), from[0]);
        let request = self.request(TopicRequest::Read(topic.into(), from));
        let connect = async move {
            let (connection, _) = wire::dial(&server, &request).await?;
            Ok(stream::try_unfold((connection, from), async |(mut connection, mut next)| {
                let records = receive(&mut connection.0, &mut next).await?;
                Ok(Some((records, (connection, next))))
            }))
        };
        stream::once(connect).try_flatten().boxed()
    }

    async fn first_starts(
        &self,
        topic: &str,
        bounds: &[Range<Offset>],
    ) -> Result<Vec<Start>, LogError> {
        let &[Range { start: first @ 1.., .. }] = bounds else {
            return Ok(vec![(0, None); bounds.len()]);
        };
        let request = self.request(TopicRequest::LastDropped(topic.into(), first - 1));
        Ok(vec![(first, ask(&self.server, &request).await?)])
    }

    async fn accept_gaps(&self, topic: &str) -> Result<u64, LogError> {
        ask(&self.server, &self.request(TopicRequest::AcceptGaps(topic.into()))).await
    }

    async fn retention(&self, _: &str) -> Result<Option<Duration>, LogError> {
        ask(&self.server, &self.request(TopicRequest::Retention)).await.map(Some)
    }

    async fn names(&self) -> Result<Vec<String>, LogError> {
        ask(&self.server, &self.request(TopicRequest::Names)).await
    }

    async fn trim(&self, topic: &str, firsts: &[Offset]) -> Result<(), LogError> {
        ask(&self.server, &self.request(TopicRequest::Trim(topic.into(), firsts[0]))).await
    }

    async fn await_erasure(&self, _: &str) -> Result<(), LogError> {
        erase(&self.server, self.identity, Replicas::Answering).await
    }
}

async fn receive(incoming: &mut Incoming, next: &mut Offset) -> Result<TopicRecords, LogError> {
    let answer = timeout(3 * TUNING.embedded.heartbeat, incoming.answer::<Bytes>()).await;
    let (mut frames, mut records) = (answer.map_err(LogError::unavailable)??, Vec::new());
    while !frames.is_empty() {
        let record = frame::decode(&mut frames).filter(|record| record.offset == *next);
        let damage = || LogError::Corrupt(format!("event {next} of a topic fails its checksum"));
        records.push((0, record.ok_or_else(damage)?));
        *next += 1;
    }
    Ok(records)
}

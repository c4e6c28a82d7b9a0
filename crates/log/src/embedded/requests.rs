//! Answers the request of one connection.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_link::Links;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryFutureExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::appender::RankedRecord;
use super::cuts::add_part;
use super::delivery::send_records;
use super::folder::Identity;
use super::lone::Lone;
use super::open_ahead;
use super::replica::Replica;
use super::service::{Channel, Form, Service};
use super::stale_copy::{Ends, StaleCopyAlarm};
use super::topics::TopicRequest;
use super::wire::{self, Action, Connection, Request, within};
use crate::tuning::TUNING;
use crate::{LogError, Offset, Pace, Rank, Stream};

pub(super) enum Backend {
    Lone(Arc<Lone>),
    Replica(Arc<Replica>),
}

pub(super) struct Requests {
    pub(super) links: Links,
    pub(super) backend: Backend,
    pub(super) alarm: Arc<StaleCopyAlarm>,
    /// The operator's setting, which the cluster asks for and applies.
    pub(super) event_retention: Duration,
    /// Held from the check of a [filler](super::filler)'s offset until its batch is stored.
    pub(super) filling: Mutex<()>,
}

impl Requests {
    /// An error only explains why the connection ended.
    pub(super) async fn serve(self: Arc<Self>, socket: TcpStream) -> Result<(), LogError> {
        let link = self.links.accept(socket).await.map_err(LogError::unavailable)?;
        let mut connection = wire::split(link);
        let (request, seen) = match within(TUNING.timeout, connection.0.receive()).await? {
            (Request::Later, _) => within(open_ahead::LIFETIME, connection.0.receive()).await?,
            first => first,
        };
        match (request, &self.backend) {
            (Request::Later, _) => Err(LogError::unavailable("a request was put off twice")),
            (Request::Identify, _) => {
                let identity = self.service().await.and_then(|_| self.identity());
                connection.1.answer(identity).await
            }
            (Request::Use(identity, Stream::Shard(shard), _), _) if shard >= identity.shards => {
                connection
                    .1
                    .answer::<()>(Err(LogError::Corrupt(format!("it has no shard {shard}"))))
                    .await
            }
            (Request::Use(identity, stream, action), _) => {
                let service = self.greet(identity, &seen, &mut connection).await?;
                let served = act(service, identity, stream, action, &mut connection);
                self.alarm.raised.run_until_cancelled(served).await.unwrap_or(Ok(()))
            }
            (Request::Topics(identity, request), _) => {
                let service = self.greet(identity, &seen, &mut connection).await?;
                let served = self.act_on_topics(service, request, &mut connection);
                let Some(Err(error)) = self.alarm.raised.run_until_cancelled(served).await else {
                    return Ok(());
                };
                connection.1.answer::<()>(Err(error)).await
            }
            (Request::Fill(identity, channel, at), _) => {
                let service = self.greet(identity, &seen, &mut connection).await?;
                let records = connection.0.receive().await?;
                connection.1.answer(self.fill(&*service, &channel, at, records).await).await
            }
            (Request::Watch, Backend::Replica(replica)) => {
                let mut elections = replica.elections();
                loop {
                    connection.1.answer(Ok(replica.report())).await?;
                    let _ = timeout(TUNING.replica.report_interval, elections.changed()).await;
                }
            }
            (Request::TakeOver, Backend::Replica(replica)) => {
                replica.take_over();
                connection.1.answer(Ok(())).await
            }
            (Request::Survey, Backend::Replica(replica)) => {
                connection.1.answer(Ok(replica.survey())).await
            }
            (Request::Copies, Backend::Replica(replica)) => {
                replica.copies.take_in(&mut connection.0).await
            }
            (Request::Peer(hello), Backend::Replica(replica)) => {
                replica.serve_peer(hello, connection).await
            }
            (_, Backend::Lone(_)) => {
                let error = LogError::unavailable("that server was started without --replicas");
                connection.1.answer::<()>(Err(error)).await
            }
        }
    }

    fn identity(&self) -> Result<Identity, LogError> {
        match &self.backend {
            Backend::Lone(lone) => Ok(lone.store.folder.identity),
            Backend::Replica(replica) => {
                replica.identity().ok_or(LogError::unavailable("it has no leader yet"))
            }
        }
    }

    async fn service(&self) -> Result<Arc<dyn Service>, LogError> {
        match &self.backend {
            Backend::Lone(lone) => Ok(lone.clone()),
            Backend::Replica(replica) => replica.service().await,
        }
    }

    /// Tells the client which run serves it, or why none does. The connection ends with that run.
    async fn greet(
        &self,
        expected: Identity,
        seen: &Ends,
        connection: &mut Connection,
    ) -> Result<Arc<dyn Service>, LogError> {
        let service = self.check(expected, seen).await;
        connection.1.answer(service.clone().map(|service| service.starts().present())).await?;
        service.inspect(|service| wire::end_with(connection, service.end()))
    }

    /// Fails unless this is the log that the client knows, with all that the client has seen of it.
    async fn check(&self, expected: Identity, seen: &Ends) -> Result<Arc<dyn Service>, LogError> {
        let service = self.service().await?;
        if expected != self.identity()? {
            let message = "it was replaced by another at the same address; restore its folder";
            return Err(LogError::Corrupt(message.into()));
        }
        for (&stream, &(seen, run)) in seen {
            if service.starts().end_after(run, stream).is_some_and(|end| end < seen) {
                // A deposed leader lacks records too.
                service.confirm().await?;
                self.alarm.raise(Some((stream, seen)));
            }
        }
        if self.alarm.raised.is_cancelled() { Err(self.alarm.error()) } else { Ok(service) }
    }

    async fn fill(
        &self,
        service: &dyn Service,
        channel: &Channel,
        at: Offset,
        records: Vec<Bytes>,
    ) -> Result<(), LogError> {
        if let Channel::Topic(name) = channel {
            Channel::topic(name.clone())?;
        }
        let _turn = self.filling.lock().await;
        let end = service.bounds(channel).await?.ok_or_else(|| channel.missing())?.end;
        if end != at {
            return Err(LogError::unavailable(format!("{channel} ends at {end}, not at {at}")));
        }
        let rank = match channel {
            Channel::Stream(stream) => Rank::usual(*stream),
            Channel::Topic(_) => Rank::Events,
        };
        service.append_as(rank, channel, records, Offset::MAX).await?.await.map(drop)
    }

    /// An error is for the client, if it is still there.
    async fn act_on_topics(
        &self,
        service: Arc<dyn Service>,
        request: TopicRequest,
        (incoming, outgoing): &mut Connection,
    ) -> Result<(), LogError> {
        // A topic can go back only while the server is stopped, which ends the connection.
        let mut checked = BTreeSet::new();
        match request {
            TopicRequest::Names => outgoing.answer(service.topics().await).await,
            TopicRequest::Publish => loop {
                let (topic, read, reached): (String, Offset, Option<Offset>) =
                    incoming.receive().await?;
                let records: Vec<_> = incoming.receive().await?;
                let (topic, count) = (Channel::topic(topic)?, records.len() as u64);
                let Some(_held) = service.intake().hold_if_open() else {
                    return outgoing.answer(Ok(None::<Offset>)).await;
                };
                if reached.is_some()
                    && checked.insert(topic.clone())
                    && Some(service.bounds(&topic).await?.unwrap_or_default().end) < reached
                {
                    return Err(LogError::Refused(format!(
                        "{topic} has gone back to an older copy"
                    )));
                }
                let start = service.append_as(Rank::Events, &topic, records, read).await?.await?;
                outgoing.answer(Ok(Some(start + count))).await?;
            },
            TopicRequest::Read(topic, from) => {
                let manner = (Form::Whole, Pace::First);
                send_records(service, Channel::topic(topic)?, from, manner, outgoing).await
            }
            TopicRequest::Bounds(topic) => {
                outgoing.answer(service.bounds(&Channel::topic(topic)?).await).await
            }
            TopicRequest::Trim(topic, first) => {
                outgoing.answer(service.trim(&Channel::topic(topic)?, first).await).await
            }
            TopicRequest::Retention => outgoing.answer(Ok(self.event_retention)).await,
            TopicRequest::Incarnation(topic) => {
                Channel::topic(topic.clone())?;
                outgoing.answer(service.incarnation(&topic).await).await
            }
            TopicRequest::LastDropped(topic, offset) => {
                Channel::topic(topic.clone())?;
                outgoing.answer(service.last_dropped(&topic, offset).await).await
            }
            TopicRequest::AcceptGaps(topic) => {
                Channel::topic(topic.clone())?;
                outgoing.answer(service.accept_gaps(&topic).await).await
            }
            TopicRequest::Erase(on) => outgoing.answer(service.erase_trimmed(on).await).await,
        }
    }
}

async fn act(
    service: Arc<dyn Service>,
    identity: Identity,
    stream: Stream,
    action: Action,
    connection: &mut Connection,
) -> Result<(), LogError> {
    let (channel, outgoing) = (Channel::Stream(stream), &mut connection.1);
    match action {
        Action::Append => {
            let news = (stream == Stream::Control).then(|| &service.cuts().other_records);
            let (service, channel) = (&service, &channel);
            let append = |(rank, read, record, copied): RankedRecord| async move {
                if let Err(refusal) = service.admit(rank, record.len(), read) {
                    return Ok(ready(Err(refusal)).boxed());
                }
                let spans = Vec::from_iter(copied.map(|it| (0..record.len(), it)));
                let stored = service.append_copied(channel, record, spans).await?;
                let news = news.cloned();
                Ok(stored
                    .inspect_ok(move |_| news.iter().for_each(|it| it.send_replace(())))
                    .boxed())
            };
            service.intake().take_appends(connection, append).await
        }
        Action::AppendToShards => {
            service
                .intake()
                .take_appends(connection, |records| add_to_shards(&*service, identity, records))
                .await
        }
        Action::AppendParts => {
            service
                .intake()
                .take_appends(connection, |(part, read)| add_part(&*service, part, read))
                .await
        }
        Action::Read { from, .. } | Action::ReadWhole { from } | Action::ReadInput { from } => {
            let manner = match (stream, action) {
                (Stream::Control, Action::Read { pace, .. }) => (Form::Bare, pace),
                (Stream::Control, _) => (Form::Whole, Pace::Second),
                (Stream::Shard(_), Action::ReadInput { .. }) => (Form::Bare, Pace::First),
                (Stream::Shard(_), _) => (Form::Whole, Pace::First),
            };
            let error = send_records(service, channel, from, manner, outgoing).await;
            outgoing.answer(error).await
        }
        Action::Bounds => {
            let bounds = service.bounds(&channel).await;
            outgoing.answer(bounds.and_then(|bounds| bounds.ok_or_else(|| channel.missing()))).await
        }
        Action::Probe => loop {
            connection.1.answer(service.confirm_lately().await).await?;
            within(TUNING.timeout, connection.0.receive::<()>()).await?;
        },
        Action::WatchSpace => {
            let mut room = service.room().watch();
            loop {
                let report = room.borrow_and_update().report();
                outgoing.answer(Ok(report)).await?;
                let _ = timeout(TUNING.embedded.heartbeat, room.changed()).await;
            }
        }
        Action::Roll => outgoing.answer(service.roll(stream).await).await,
        Action::Trim { first } => outgoing.answer(service.trim(&channel, first).await).await,
    }
}

async fn add_to_shards(
    service: &dyn Service,
    identity: Identity,
    records: Vec<(u16, Bytes)>,
) -> Result<BoxFuture<'static, Result<Vec<(u16, Offset)>, LogError>>, LogError> {
    let (shards, records): (Vec<_>, Vec<_>) = records.into_iter().unzip();
    let admitted = match shards.iter().find(|shard| **shard >= identity.shards) {
        Some(shard) => Err(LogError::Refused(format!("the log has no shard {shard}"))),
        None => service.admit(Rank::Input, records.iter().map(Bytes::len).sum(), Offset::MAX),
    };
    if let Err(refusal) = admitted {
        return Ok(Box::pin(async { Err(refusal) }));
    }
    let offsets = service.append_to_shards(shards.clone(), records).await?;
    Ok(Box::pin(async { Ok(shards.into_iter().zip(offsets.await?).collect()) }))
}

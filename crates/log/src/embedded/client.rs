//! The embedded log's client.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_assembly::{Part, Receipt};
use epochwright_link::Links;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::appender::{Addition, Appender, RankedRecord};
use super::copier::Copier;
use super::filler::FillClient;
use super::folder::Identity;
use super::open_ahead::OpenAhead;
use super::replica::not_leading;
use super::stale_copy::SeenOffsets;
use super::topics::{Replicas, TopicClient, TopicRequest};
use super::wire::{self, Action, Connection, Remote, Request};
use super::{frame, leader_watch, packing};
use crate::address::AttemptError;
use crate::feed::Feed;
use crate::tuning::TUNING;
use crate::{
    Filler, Log, LogError, MAX_RECORD_BYTES, Offset, Pace, PartOutcome, Rank, Record,
    ReplicaStatus, SpaceReport, Stream, Topics,
};

struct Client {
    server: Remote,
    identity: Identity,
    appenders: BTreeMap<Stream, Appender<RankedRecord>>,
    /// Parts have their own connection, so that no other control record waits behind them.
    parts: Appender<(Part, Offset)>,
    to_shards: Appender<Vec<(u16, Bytes)>>,
    topics: Arc<TopicClient>,
    filler: FillClient,
    runtime: Handle,
    /// The connection of the last probe that was answered, and when it was opened.
    probed: Mutex<Option<(Connection, Instant)>>,
}

pub(crate) async fn connect(links: &Links, address: &str) -> Result<Arc<dyn Log>, AttemptError> {
    let servers = leader_watch::start(links, &Vec::from_iter(address.split(',')));
    let open_ahead = OpenAhead::start(links.clone(), servers.clone());
    let (seen, copier) = (SeenOffsets::default(), Copier::default());
    let server = Remote { links: links.clone(), servers, seen, open_ahead, copier };
    let (_, identity) = wire::greet::<Identity>(&server, &Request::Identify)
        .await
        .map_err(|e| AttemptError::Transient(e.to_string()))?;
    let runtime = Handle::current();
    let appenders = Stream::all(identity.shards)
        .map(|stream| (stream, Appender::start(&runtime, server.clone(), identity, stream)))
        .collect();
    let parts = Appender::start(&runtime, server.clone(), identity, Stream::Control);
    let to_shards = Appender::start(&runtime, server.clone(), identity, Stream::Control);
    let topics = Arc::new(TopicClient::new(server.clone(), identity));
    let filler = FillClient { server: server.clone(), identity };
    let probed = Mutex::default();
    Ok(Arc::new(Client {
        server,
        identity,
        appenders,
        parts,
        to_shards,
        topics,
        filler,
        runtime,
        probed,
    }))
}

impl Client {
    fn open_reader(
        &self,
        stream: Stream,
        from: Offset,
        action: impl Fn(Offset) -> Action + Send + 'static,
    ) -> BoxStream<'static, Result<Record, LogError>> {
        let (mut feed, records) = Feed::open(stream, from);
        let (server, identity) = (self.server.clone(), self.identity);
        self.runtime.spawn(async move {
            while !feed.is_abandoned() {
                let (pause, request) =
                    (server.pause(), Request::Use(identity, stream, action(feed.next())));
                match follow(&server, &request, &mut feed).await {
                    Ok(()) | Err(LogError::Unavailable(_)) => pause.await,
                    Err(error) => return feed.fail(error).await,
                }
                if let Action::Read { pace: Pace::Slow, .. } = action(0) {
                    let_others_connect_first().await;
                }
            }
        });
        records
    }
}

#[async_trait]
impl Log for Client {
    fn shards(&self) -> u16 {
        self.identity.shards
    }

    fn append(
        &self,
        stream: Stream,
        record: Bytes,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        self.append_as(Rank::usual(stream), stream, record, Offset::MAX)
    }

    fn append_as(
        &self,
        rank: Rank,
        stream: Stream,
        record: Bytes,
        read: Offset,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        assert!(record.len() <= MAX_RECORD_BYTES, "a record of {} bytes", record.len());
        self.appenders[&stream].append((rank, read, record, None))
    }

    fn append_to_shards(
        &self,
        records: Vec<(u16, Bytes)>,
    ) -> BoxFuture<'static, Result<Vec<Offset>, LogError>> {
        assert!(records.bytes() <= MAX_RECORD_BYTES, "records of {} bytes", records.bytes());
        let stored = self.to_shards.append(records);
        Box::pin(async { Ok(stored.await?.into_iter().map(|(_, offset)| offset).collect()) })
    }

    fn append_part(
        &self,
        part: Part,
        read: Offset,
    ) -> BoxFuture<'static, Result<PartOutcome, LogError>> {
        if part.bytes() > MAX_RECORD_BYTES {
            return Box::pin(async {
                Ok(PartOutcome { receipt: Receipt::Refused, stored: Vec::new() })
            });
        }
        let (epoch, bytes, began) = (part.cut.epoch, part.bytes(), crate::flip::micros());
        let outcome = self.parts.append((part, read));
        // The next epoch begins just now, and the runtime's thread would have to wait for a core.
        if crate::flip::at(epoch, 2) {
            self.parts.task.run_here();
            if crate::flip::at(epoch, 5) {
                self.server.copier.send_here();
            }
        }
        let spent = crate::flip::micros() - began;
        Box::pin(async move {
            let outcome = outcome.await;
            let stored = outcome.as_ref().map_or(0, |it| it.stored.len());
            let line = format!("XH {epoch} {bytes} {began} {} {stored} {spent}\n", crate::flip::micros());
            eprint!("{line}");
            outcome
        })
    }

    fn watch_space(&self) -> BoxStream<'static, SpaceReport> {
        let request = Request::Use(self.identity, Stream::Control, Action::WatchSpace);
        let start = (self.server.clone(), request, None);
        let reports = stream::unfold(start, async |(server, request, mut connection)| {
            loop {
                let pause = server.pause();
                match next_space(&server, &request, connection.take()).await {
                    Ok((space, open)) => return Some((space, (server, request, Some(open)))),
                    Err(_) => pause.then(|()| let_others_connect_first()).await,
                }
            }
        });
        reports.boxed()
    }

    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.open_reader(stream, from, |from| Action::Read { from, pace: Pace::First })
    }

    fn read_input(&self, shard: u16, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.open_reader(Stream::Shard(shard), from, |from| Action::ReadInput { from })
    }

    fn read_control(
        &self,
        from: Offset,
        pace: Pace,
    ) -> BoxStream<'static, Result<Record, LogError>> {
        self.open_reader(Stream::Control, from, move |from| Action::Read { from, pace })
    }

    fn open_ahead(&self, connections: usize) {
        self.server.open_ahead.keep(connections);
    }

    fn read_whole(&self, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.open_reader(Stream::Control, from, |from| Action::ReadWhole { from })
    }

    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError> {
        ask(&self.server, &Request::Use(self.identity, stream, Action::Bounds)).await
    }

    /// A probe that hangs keeps its connection, so the next one opens another. So does one now and then, since
    /// a firewall may let only old connections through.
    async fn probe(&self) -> Result<(), LogError> {
        let kept = self.probed.lock().take();
        if let Some(((mut incoming, mut outgoing), opened)) = kept
            && opened.elapsed() < TUNING.replica.watch_renewal
            && outgoing.send(&()).await.is_ok()
            && let Ok(()) = wire::within(TUNING.timeout, incoming.answer()).await
        {
            *self.probed.lock() = Some(((incoming, outgoing), opened));
            return Ok(());
        }
        let request = Request::Use(self.identity, Stream::Control, Action::Probe);
        let ((), connection) = begin_within(TUNING.timeout, &self.server, &request).await?;
        *self.probed.lock() = Some((connection, Instant::now()));
        Ok(())
    }

    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError> {
        ask(&self.server, &Request::Use(self.identity, stream, Action::Trim { first })).await
    }

    fn filler(&self) -> Option<&dyn Filler> {
        Some(&self.filler)
    }

    fn replicas(&self) -> Vec<ReplicaStatus> {
        self.server.servers.borrow().replicas.clone()
    }

    fn topics(&self) -> Arc<dyn Topics> {
        self.topics.clone()
    }

    async fn roll(&self, stream: Stream) -> Result<Duration, LogError> {
        let request = Request::Use(self.identity, stream, Action::Roll);
        let () =
            ask_within(TUNING.replica.erasure_timeout + TUNING.timeout, &self.server, &request)
                .await?;
        Ok(TUNING.deletion_margin)
    }

    async fn confirm_deletion(&self) -> Result<(), LogError> {
        erase(&self.server, self.identity, Replicas::All).await
    }
}

/// A new leader gets hundreds of connections, and calls wait for only a few of them.
async fn let_others_connect_first() {
    sleep(TUNING.embedded.slow_read_pause.mul_f64(rand::random_range(0.3..1.0))).await;
}

async fn next_space(
    server: &Remote,
    request: &Request,
    connection: Option<Connection>,
) -> Result<(SpaceReport, Connection), LogError> {
    let mut connection = match connection {
        Some(open) => open,
        None => wire::dial(server, request).await?.0,
    };
    Ok((wire::within(3 * TUNING.embedded.heartbeat, connection.0.answer()).await?, connection))
}

/// Returns once none of these servers has the bytes of a trimmed record.
pub(super) async fn erase(
    server: &Remote,
    identity: Identity,
    on: Replicas,
) -> Result<(), LogError> {
    let request = Request::Topics(identity, TopicRequest::Erase(on));
    ask_within(TUNING.replica.erasure_timeout + TUNING.timeout, server, &request).await
}

pub(super) async fn ask<T: DeserializeOwned>(
    server: &Remote,
    request: &Request,
) -> Result<T, LogError> {
    ask_within(TUNING.timeout, server, request).await
}

async fn ask_within<T: DeserializeOwned>(
    limit: Duration,
    server: &Remote,
    request: &Request,
) -> Result<T, LogError> {
    Ok(begin_within(limit, server, request).await?.0)
}

/// Any such request can be repeated, and is, while replicas may be electing a leader.
async fn begin_within<T: DeserializeOwned>(
    limit: Duration,
    server: &Remote,
    request: &Request,
) -> Result<(T, Connection), LogError> {
    let attempts = async {
        loop {
            let pause = server.pause();
            let exchange = async {
                let (mut connection, _) = wire::dial(server, request).await?;
                match connection.0.receive::<Result<T, LogError>>().await? {
                    // A leader that is handing over leaves the request to its heir.
                    Err(error) if error == not_leading() => Err(error),
                    answer => Ok(answer.map(|answer| (answer, connection))),
                }
            };
            match exchange.await {
                Err(LogError::Unavailable(_)) if !server.servers.borrow().replicas.is_empty() => {}
                answer => return answer?,
            }
            pause.await;
        }
    };
    wire::within(limit, attempts).await
}

/// Feeds a reader from one connection, until the reader is dropped or the connection fails.
async fn follow(server: &Remote, request: &Request, feed: &mut Feed) -> Result<(), LogError> {
    let ((mut incoming, _outgoing), run) = server.dial_quickly(request).await?;
    while !feed.is_abandoned() {
        let answer = timeout(3 * TUNING.embedded.heartbeat, incoming.answer::<Bytes>()).await;
        let mut frames = answer.map_err(LogError::unavailable)??;
        while !frames.is_empty() {
            let records = take_batch(feed.stream(), &mut frames);
            let Some(last) = records.last() else {
                let (stream, offset) = (feed.stream(), feed.next());
                let damage = format!("record {offset} of {stream} fails its checksum");
                return Err(LogError::Corrupt(damage));
            };
            server.seen.record(feed.stream(), last.offset, run);
            feed.deliver(records).await?;
        }
    }
    Ok(())
}

/// Takes records off `frames`, up to a damaged one. Packed records may expand to many batches.
fn take_batch(stream: Stream, frames: &mut Bytes) -> Vec<Record> {
    let unpack = if stream == Stream::Control { Some } else { packing::unpack };
    let (mut records, mut total, mut rest) = (Vec::new(), 0, frames.clone());
    while total < TUNING.read_batch_bytes
        && let Some(Record { offset, bytes }) = frame::decode(&mut rest)
        && let Some(bytes) = unpack(bytes)
    {
        total += bytes.len();
        records.push(Record { offset, bytes });
        *frames = rest.clone();
    }
    records
}

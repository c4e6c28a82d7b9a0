//! The protocol between client and server. A connection carries one [`Request`] and the messages
//! that follow from it, so a slow reader or a busy stream delays nothing else. To a request that
//! uses the log, the server first answers with its [`Run`].

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::BytesMut;
use epochwright_link::{Link, Links};
use futures::StreamExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use tokio_util::sync::CancellationToken;

use super::copier::Copier;
use super::folder::Identity;
use super::leader_watch::Servers;
use super::open_ahead::OpenAhead;
use super::replica::Hello;
use super::service::Channel;
use super::stale_copy::{Ends, Run, SeenOffsets};
use super::topics::TopicRequest;
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, Offset, Pace, Stream};

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered with an [`Identity`].
    Identify,
    /// Refused unless the log is the one that the client first connected to.
    Use(Identity, Stream, Action),
    /// Refused in the same way.
    Topics(Identity, TopicRequest),
    /// Answered by any replica with reports, without end.
    Watch,
    /// Asks a follower to become the leader. Answered with `()`.
    TakeOver,
    /// From another replica.
    Peer(Hello),
    /// One batch of records follows, which is refused unless the channel ends here. Answered with `()`.
    Fill(Identity, Channel, Offset),
    /// From a process that may want a seat. Answered by any replica with what it knows.
    Survey,
    /// The request follows when the client has one. Not answered.
    Later,
    /// Any number of [copies](super::copier) follow. Not answered.
    Copies,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Action {
    /// Any number of records follow, each with its rank and how far its sender has read the control log.
    /// Each is [answered](super::intake) with its offset, in order.
    Append,
    /// Answered with batches of frames, without end.
    Read { from: Offset, pace: Pace },
    /// Answered with [`Bounds`].
    Bounds,
    /// Answered with `()`.
    Trim { first: Offset },
    /// Starts a new segment. Answered with `()`.
    Roll,
    /// Like `Read`, but control records keep their attachments.
    ReadWhole { from: Offset },
    /// Answered with [reports](crate::SpaceReport) of the log's space, without end.
    WatchSpace,
    /// Any number of parts of cuts follow, each with how far its sender has read the control log. Each is
    /// answered with its [outcome](crate::PartOutcome), in order.
    AppendParts,
    /// Any number of lists of shards and their records follow. Each is answered with those shards and the
    /// records' offsets, in order. The request's own stream does not matter.
    AppendToShards,
    /// Answered with `()` if the log can be used. So is each `()` that follows.
    Probe,
    /// Like `Read`, but a shard's pieces of outputs come without their bodies.
    ReadInput { from: Offset },
}

pub(super) type Bounds = Range<Offset>;

pub(super) type Connection = (Incoming, Outgoing);

pub(super) struct Incoming {
    messages: FramedRead<ReadHalf<Link>, LengthDelimitedCodec>,
    end: CancellationToken,
}

pub(super) struct Outgoing {
    link: WriteHalf<Link>,
    end: CancellationToken,
}

pub(super) fn split(link: Link) -> Connection {
    let codec = LengthDelimitedCodec::builder().max_frame_length(2 * MAX_RECORD_BYTES).new_codec();
    let ((read, link), end) = (tokio::io::split(link), CancellationToken::new());
    (Incoming { messages: FramedRead::new(read, codec), end: end.clone() }, Outgoing { link, end })
}

/// Once `end` is cancelled, the connection sends and receives nothing more.
pub(super) fn end_with((incoming, outgoing): &mut Connection, end: CancellationToken) {
    // Each has its own token, so that connections do not contend for one lock.
    (incoming.end, outgoing.end) = (end.child_token(), end.child_token());
}

fn superseded() -> LogError {
    LogError::unavailable("another replica has taken over")
}

pub(super) async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, LogError>>,
) -> Result<T, LogError> {
    tokio::time::timeout(limit, work)
        .await
        .map_err(|_| LogError::unavailable("it does not answer"))?
}

/// A log's servers, and what is needed to connect to them.
#[derive(Clone)]
pub(super) struct Remote {
    pub(super) links: Links,
    pub(super) servers: watch::Receiver<Servers>,
    pub(super) seen: SeenOffsets,
    pub(super) open_ahead: OpenAhead,
    pub(super) copier: Copier,
}

/// Opens a connection that ends with `end`, and sends `request` and the stream ends that were `seen`.
pub(super) async fn open(
    links: &Links,
    server: &str,
    end: CancellationToken,
    request: &Request,
    seen: &Ends,
) -> Result<Connection, LogError> {
    let link = end.run_until_cancelled(links.dial(server)).await.ok_or_else(superseded)?;
    let mut connection =
        split(link.map_err(|error| LogError::unavailable(format!("{server}: {error}")))?);
    end_with(&mut connection, end);
    connection.1.send(&(request, seen)).await.map(|()| connection)
}

/// Opens a connection to the leader. Also returns its first answer.
pub(super) async fn greet<T: DeserializeOwned>(
    Remote { links, servers, seen, .. }: &Remote,
    request: &Request,
) -> Result<(Connection, T), LogError> {
    let mut servers = servers.clone();
    let known = servers.wait_for(|servers| servers.leader.is_some());
    let known = tokio::time::timeout(TUNING.embedded.heartbeat, known)
        .await
        .ok()
        .and_then(Result::ok)
        .and_then(|servers| Some((servers.leader.clone()?, servers.deposed.clone())));
    let (server, deposed) =
        known.ok_or(LogError::unavailable("no replica that answers knows of a leader"))?;
    let greeting = async {
        let mut connection = open(links, &server, deposed, request, &seen.ends()).await?;
        connection.0.answer().await.map(|answer| (connection, answer))
    };
    tokio::time::timeout(TUNING.embedded.heartbeat, greeting)
        .await
        .map_err(|_| LogError::unavailable(format!("{server} does not answer")))?
}

/// Opens a connection that uses the log. Also returns the run that answers.
pub(super) async fn dial(
    remote: &Remote,
    request: &Request,
) -> Result<(Connection, Run), LogError> {
    greet(remote, request).await
}

impl Remote {
    /// The pause after an attempt that is about to be made. It ends early once there is a new leader.
    pub(super) fn pause(&self) -> impl Future<Output = ()> + use<> {
        let deposed = self.servers.borrow().deposed.clone();
        async move {
            let _ =
                tokio::time::timeout(TUNING.embedded.reconnect_pause, deposed.cancelled()).await;
        }
    }
}

fn decode<T: DeserializeOwned>(message: Option<io::Result<BytesMut>>) -> Result<T, LogError> {
    let message = message.ok_or_else(|| LogError::unavailable("the connection closed"))?;
    postcard::from_bytes(&message.map_err(LogError::unavailable)?).map_err(LogError::unavailable)
}

impl Incoming {
    /// For a leader's messages, which carry a client's largest message together with others.
    pub(super) fn double_limit(&mut self) {
        let codec = self.messages.decoder_mut();
        codec.set_max_frame_length(2 * codec.max_frame_length());
    }

    /// Waits for the connection's end, but no longer than the pause between attempts to connect.
    pub(super) async fn await_end(&self) {
        let _ = tokio::time::timeout(TUNING.embedded.reconnect_pause, self.end.cancelled()).await;
    }

    pub(super) fn has_ended(&self) -> bool {
        self.end.is_cancelled()
    }

    pub(super) async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, LogError> {
        let message = self.end.run_until_cancelled(self.messages.next()).await;
        decode(message.filter(|_| !self.has_ended()).ok_or_else(superseded)?)
    }

    /// The same, but after the connection's end it still takes the messages that have arrived.
    pub(super) async fn receive_arrived<T: DeserializeOwned>(&mut self) -> Result<T, LogError> {
        if let Some(message) = self.end.run_until_cancelled(self.messages.next()).await {
            return decode(message);
        }
        // The runtime looks at its sockets before its timers.
        let arrived = tokio::time::timeout(Duration::from_millis(1), self.messages.next());
        decode(arrived.await.map_err(|_| superseded())?)
    }

    /// Receives one of the server's answers. Any answer can be an error.
    pub(super) async fn answer<T: DeserializeOwned>(&mut self) -> Result<T, LogError> {
        self.receive::<Result<T, LogError>>().await?
    }
}

impl Outgoing {
    pub(super) async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), LogError> {
        let size =
            postcard::experimental::serialized_size(message).map_err(LogError::unavailable)?;
        let mut bytes = Vec::with_capacity(size_of::<u32>() + size);
        bytes.extend((size as u32).to_be_bytes());
        let bytes = postcard::to_io(message, bytes).map_err(LogError::unavailable)?;
        let write = async {
            self.link.write_all(&bytes).await?;
            self.link.flush().await
        };
        self.end
            .run_until_cancelled(write)
            .await
            .ok_or_else(superseded)?
            .map_err(LogError::unavailable)
    }

    pub(super) async fn answer<T: Serialize>(
        &mut self,
        answer: Result<T, LogError>,
    ) -> Result<(), LogError> {
        self.send(&answer).await
    }
}

/// Decodes a request and a refusal, and encodes them again, so that a test can watch their formats.
#[doc(hidden)]
pub fn recode_request(bytes: &[u8]) -> Option<Vec<u8>> {
    let decoded: (Request, Ends, LogError) = postcard::from_bytes(bytes).ok()?;
    postcard::to_stdvec(&decoded).ok()
}

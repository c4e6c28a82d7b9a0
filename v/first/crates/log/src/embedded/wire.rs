//! What client and server say. A connection carries one [`Request`], and then whatever follows
//! from it, so a slow reader or a busy stream holds up nothing else.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::folder::Identity;
use crate::{LogError, MAX_RECORD_BYTES, Offset, Stream};

/// A reader with nothing to read gets an empty batch this often, to tell silence from a cut.
pub(super) const HEARTBEAT: Duration = Duration::from_secs(1);

/// The pause between a client's attempts to reach the server.
pub(super) const RECONNECT_PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered with an [`Identity`].
    Identify,
    /// Refused unless the log is the one that the client first met.
    Use(Identity, Stream, Action),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Action {
    /// Any number of records follow. Each is answered with its offset, in order.
    Append,
    /// Answered with batches of frames, for ever.
    Read { from: Offset },
    /// Answered with [`Bounds`].
    Bounds,
    /// Answered with `()`.
    Trim { first: Offset },
}

pub(super) type Bounds = Range<Offset>;

pub(super) struct Incoming(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);

pub(super) struct Outgoing(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>);

pub(super) fn split(socket: TcpStream) -> Result<(Incoming, Outgoing), LogError> {
    socket.set_nodelay(true).map_err(LogError::unavailable)?;
    let codec = LengthDelimitedCodec::builder().max_frame_length(2 * MAX_RECORD_BYTES).new_codec();
    let (read, write) = socket.into_split();
    Ok((Incoming(FramedRead::new(read, codec.clone())), Outgoing(FramedWrite::new(write, codec))))
}

/// Opens a connection with `request`.
pub(super) async fn dial(
    server: &str,
    request: &Request,
) -> Result<(Incoming, Outgoing), LogError> {
    let socket = tokio::time::timeout(HEARTBEAT, TcpStream::connect(server))
        .await
        .map_err(|_| LogError::unavailable(format!("{server} does not answer")))?
        .map_err(|error| LogError::unavailable(format!("{server}: {error}")))?;
    let (incoming, mut outgoing) = split(socket)?;
    outgoing.send(request).await?;
    Ok((incoming, outgoing))
}

impl Incoming {
    pub(super) async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, LogError> {
        let message = self.0.next().await.ok_or(LogError::unavailable("the connection closed"))?;
        postcard::from_bytes(&message.map_err(LogError::unavailable)?)
            .map_err(LogError::unavailable)
    }

    /// Receives one of the server's answers, all of which can be an error instead.
    pub(super) async fn answer<T: DeserializeOwned>(&mut self) -> Result<T, LogError> {
        self.receive::<Result<T, LogError>>().await?
    }
}

impl Outgoing {
    pub(super) async fn send(&mut self, message: &impl Serialize) -> Result<(), LogError> {
        let message = postcard::to_stdvec(message).map_err(LogError::unavailable)?;
        self.0.send(Bytes::from(message)).await.map_err(LogError::unavailable)
    }

    pub(super) async fn answer<T: Serialize>(
        &mut self,
        answer: Result<T, LogError>,
    ) -> Result<(), LogError> {
        self.send(&answer).await
    }
}

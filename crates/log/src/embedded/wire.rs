//! The protocol between client and server. A connection carries one [`Request`] and the messages
//! that follow from it, so a slow reader or a busy stream delays nothing else. The server begins by
//! naming its [`Run`].

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_link::{Link, Links};
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{ReadHalf, WriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::folder::Identity;
use super::stale_copy::{Ends, Run, SeenOffsets};
use super::topics::TopicRequest;
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, Offset, Stream};

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered with an [`Identity`].
    Identify,
    /// Refused unless the log is the one that the client first connected to.
    Use(Identity, Stream, Action),
    /// Refused in the same way.
    Topics(Identity, TopicRequest),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Action {
    /// Any number of records follow. Each is answered with its offset, in order.
    Append,
    /// Answered with batches of frames, without end.
    Read { from: Offset },
    /// Answered with [`Bounds`].
    Bounds,
    /// Answered with `()`.
    Trim { first: Offset },
    /// Starts a new segment. Answered with `()`.
    Roll,
}

pub(super) type Bounds = Range<Offset>;

pub(super) struct Incoming(FramedRead<ReadHalf<Link>, LengthDelimitedCodec>);

pub(super) struct Outgoing(FramedWrite<WriteHalf<Link>, LengthDelimitedCodec>);

pub(super) fn split(link: Link) -> (Incoming, Outgoing) {
    let codec = LengthDelimitedCodec::builder().max_frame_length(2 * MAX_RECORD_BYTES).new_codec();
    let (read, write) = tokio::io::split(link);
    (Incoming(FramedRead::new(read, codec.clone())), Outgoing(FramedWrite::new(write, codec)))
}

/// A server's address, and what is needed to connect to it.
#[derive(Clone)]
pub(super) struct Remote {
    pub(super) links: Links,
    pub(super) address: Arc<str>,
    pub(super) seen: SeenOffsets,
}

/// Opens a connection, and sends `request` and the stream ends that this client has seen. Also returns
/// the run that answers.
pub(super) async fn dial(
    Remote { links, address: server, seen }: &Remote,
    request: &Request,
) -> Result<((Incoming, Outgoing), Run), LogError> {
    let open = async {
        let link = links.dial(server).await;
        let (mut incoming, mut outgoing) =
            split(link.map_err(|error| LogError::unavailable(format!("{server}: {error}")))?);
        outgoing.send(&(request, seen.ends())).await?;
        let run = incoming.receive().await?;
        Ok(((incoming, outgoing), run))
    };
    tokio::time::timeout(TUNING.embedded.heartbeat, open)
        .await
        .map_err(|_| LogError::unavailable(format!("{server} does not answer")))?
}

impl Incoming {
    pub(super) async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, LogError> {
        let message = self.0.next().await.ok_or(LogError::unavailable("the connection closed"))?;
        postcard::from_bytes(&message.map_err(LogError::unavailable)?)
            .map_err(LogError::unavailable)
    }

    /// Receives one of the server's answers. Any answer can be an error.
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

/// Decodes a request and a refusal, and encodes them again, so that a test can watch their formats.
#[doc(hidden)]
pub fn recode_request(bytes: &[u8]) -> Option<Vec<u8>> {
    let decoded: (Request, Ends, LogError) = postcard::from_bytes(bytes).ok()?;
    postcard::to_stdvec(&decoded).ok()
}

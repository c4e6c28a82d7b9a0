//! A connection for one request at a time, which reconnects after any failure.

use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use epochwright_cluster::TUNING as CLUSTER_TUNING;
use epochwright_link::{Link, Links};
use futures::future::{Either, select};
use futures::{SinkExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::tuning::TUNING;

type Frames = Framed<Link, LengthDelimitedCodec>;

pub(super) fn framed(link: Link) -> Frames {
    Framed::new(link, LengthDelimitedCodec::new())
}

pub(super) struct Connection {
    links: Links,
    address: String,
    /// The handshake, which is sent and answered before the first request on each connection.
    handshake: Option<Bytes>,
    frames: Option<Frames>,
}

impl Connection {
    pub(super) fn to(links: Links, address: String, handshake: Option<Bytes>) -> Self {
        Self { links, address, handshake, frames: None }
    }

    /// Sends a request. Returns the response and the round-trip time.
    pub(super) async fn request(&mut self, question: Bytes) -> io::Result<(BytesMut, Duration)> {
        let mut frames = match self.frames.take() {
            Some(frames) => frames,
            None => self.connect().await?,
        };
        let asked = Instant::now();
        let answer = exchange(&mut frames, question).await?;
        self.frames = Some(frames);
        Ok((answer, asked.elapsed()))
    }

    /// Waits for `until`, but returns early if the other end closes the connection.
    pub(super) async fn idle_until(&mut self, until: impl Future) {
        let Some(frames) = &mut self.frames else { return drop(until.await) };
        if let Either::Left(_) = select(frames.next(), pin!(until)).await {
            self.frames = None;
            // A dying process closes its sockets one by one, and its listener may be the last.
            sleep(TUNING.network.close_grace).await;
        }
    }

    async fn connect(&self) -> io::Result<Frames> {
        let mut frames = framed(
            timeout(CLUSTER_TUNING.detection.standstill, self.links.dial(&self.address)).await??,
        );
        if let Some(handshake) = &self.handshake {
            exchange(&mut frames, handshake.clone()).await?;
        }
        Ok(frames)
    }
}

async fn exchange(frames: &mut Frames, question: Bytes) -> io::Result<BytesMut> {
    let round_trip = async {
        frames.send(question).await?;
        frames.next().await.ok_or(io::ErrorKind::UnexpectedEof)?
    };
    timeout(CLUSTER_TUNING.detection.standstill, round_trip).await?
}

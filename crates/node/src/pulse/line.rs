//! A connection for one question at a time, which is made again whenever it fails.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use epochwright_link::{Link, Links};
use futures::{SinkExt, StreamExt};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

/// TCP backs off for up to minutes during a cut. A new connection notices its end at once.
const PATIENCE: Duration = Duration::from_secs(1);

type Frames = Framed<Link, LengthDelimitedCodec>;

pub(super) fn framed(link: Link) -> Frames {
    Framed::new(link, LengthDelimitedCodec::new())
}

pub(super) struct Line {
    links: Links,
    address: String,
    /// Sent, and answered, before the first question on each connection.
    greeting: Option<Bytes>,
    frames: Option<Frames>,
}

impl Line {
    pub(super) fn to(links: Links, address: String, greeting: Option<Bytes>) -> Self {
        Self { links, address, greeting, frames: None }
    }

    /// Returns the answer, and how long it took.
    pub(super) async fn ask(&mut self, question: Bytes) -> io::Result<(BytesMut, Duration)> {
        let mut frames = match self.frames.take() {
            Some(frames) => frames,
            None => self.connect().await?,
        };
        let asked = Instant::now();
        let answer = exchange(&mut frames, question).await?;
        self.frames = Some(frames);
        Ok((answer, asked.elapsed()))
    }

    /// Waits, but not once the other end has closed the connection.
    pub(super) async fn rest(&mut self, until: Instant) {
        let Some(frames) = &mut self.frames else { return sleep_until(until).await };
        if timeout_at(until, frames.next()).await.is_ok() {
            self.frames = None;
            // A dying process closes its sockets one by one, and its listener may be the last.
            sleep(Duration::from_millis(5)).await;
        }
    }

    async fn connect(&self) -> io::Result<Frames> {
        let mut frames = framed(timeout(PATIENCE, self.links.dial(&self.address)).await??);
        if let Some(greeting) = &self.greeting {
            exchange(&mut frames, greeting.clone()).await?;
        }
        Ok(frames)
    }
}

async fn exchange(frames: &mut Frames, question: Bytes) -> io::Result<BytesMut> {
    let round_trip = async {
        frames.send(question).await?;
        frames.next().await.ok_or(io::ErrorKind::UnexpectedEof)?
    };
    timeout(PATIENCE, round_trip).await?
}

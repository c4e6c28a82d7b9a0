//! A connection for one question at a time, which is made again whenever it fails.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

/// TCP backs off for up to minutes during a cut. A new connection notices its end at once.
const PATIENCE: Duration = Duration::from_secs(1);

type Frames = Framed<TcpStream, LengthDelimitedCodec>;

pub(super) fn framed(socket: TcpStream) -> Frames {
    socket.set_nodelay(true).ok();
    Framed::new(socket, LengthDelimitedCodec::new())
}

pub(super) struct Line {
    address: String,
    /// Sent, and answered, before the first question on each connection.
    greeting: Option<Bytes>,
    frames: Option<Frames>,
}

impl Line {
    pub(super) fn to(address: String, greeting: Option<Bytes>) -> Self {
        Self { address, greeting, frames: None }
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
    pub(super) async fn rest(&mut self, time: Duration) {
        let Some(frames) = &mut self.frames else { return sleep(time).await };
        if timeout(time, frames.next()).await.is_ok() {
            self.frames = None;
            // A dying process closes its sockets one by one, and its listener may be the last.
            sleep(Duration::from_millis(5)).await;
        }
    }

    async fn connect(&self) -> io::Result<Frames> {
        let mut frames = framed(timeout(PATIENCE, TcpStream::connect(&self.address)).await??);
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

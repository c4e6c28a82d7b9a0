//! The messages. Each is padded to the size that the real one would have.

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use super::Route;
use crate::counters::Counters;

/// How long a machine may take to connect, or to answer.
pub(super) const PATIENCE: Duration = Duration::from_secs(20);

/// What the node that accepts a connection is to do on it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Part {
    Gateway(Route),
    /// Pass records on to these replicas.
    Worker(Vec<String>),
    /// Sync the records that come.
    Replica,
    /// Say which records of this gateway are synced.
    Acknowledge(u64),
    ReportCounters,
}

/// The calls that were due together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Batch {
    pub(super) due: Duration,
    pub(super) calls: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    Play(Part),
    Ready,
    Failed(String),
    /// Calls on their way in, or their replies.
    Calls(Vec<Batch>),
    Record {
        gateway: u64,
        number: u64,
        bytes: usize,
    },
    Synced(Vec<u64>),
    Counters(Counters),
}

impl Message {
    pub(super) fn frame(&self, size: usize) -> Bytes {
        let mut frame = postcard::to_extend(self, vec![0; 4]).expect("a vector takes any write");
        pad(&mut frame, size);
        let length = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        frame.into()
    }
}

/// Fills `bytes` up to `size` with noise, which neither a tunnel nor a disk can compress.
pub(super) fn pad(bytes: &mut Vec<u8>, size: usize) {
    static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| rand::random_iter().take(1 << 20).collect());
    while bytes.len() < size {
        bytes.extend_from_slice(&NOISE[..NOISE.len().min(size - bytes.len())]);
    }
}

/// Sending never waits, so one slow machine holds up no other.
pub(super) type Sender = mpsc::UnboundedSender<Bytes>;

pub(super) fn sender(mut socket: OwnedWriteHalf) -> Sender {
    let (sender, mut frames) = mpsc::unbounded_channel::<Bytes>();
    tokio::spawn(async move {
        while let Some(frame) = frames.recv().await
            && socket.write_all(&frame).await.is_ok()
        {}
    });
    sender
}

/// The stream ends with the connection, or at anything that is no message.
pub(super) fn messages(socket: OwnedReadHalf) -> impl Stream<Item = Message> + Unpin {
    let codec = LengthDelimitedCodec::builder().max_frame_length(1 << 28).new_codec();
    FramedRead::with_capacity(socket, codec, 1 << 16).scan((), |(), frame| {
        std::future::ready(frame.ok().and_then(|frame| postcard::from_bytes(&frame).ok()))
    })
}

/// Returns once the node is ready to play the part.
pub(super) async fn connect(
    address: &str,
    part: Part,
) -> anyhow::Result<(impl Stream<Item = Message> + Unpin + use<>, OwnedWriteHalf)> {
    let greet = async {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (incoming, mut outgoing) = socket.into_split();
        outgoing.write_all(&Message::Play(part).frame(0)).await?;
        let mut incoming = messages(incoming);
        match incoming.next().await {
            Some(Message::Ready) => Ok((incoming, outgoing)),
            Some(Message::Failed(reason)) => bail!(reason),
            _ => bail!("it is no node of this build"),
        }
    };
    let greeted = async { tokio::time::timeout(PATIENCE, greet).await? };
    greeted.await.with_context(|| format!("cannot use `epochwright-measure node` at {address}"))
}

//! The frames that start a connection to a worker: see [`Handshake`].
//!
//! They are read and written without buffering, because the socket is then handed to another part.

use std::io;

use bytes::Bytes;
use epochwright_cluster::Handshake;
use epochwright_link::Link;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::tuning::TUNING;

const HANDSHAKE_BYTES: u32 = 4096;

pub(super) async fn write(link: &mut Link, body: &[u8]) -> io::Result<()> {
    let length = u32::try_from(body.len()).map_err(io::Error::other)?;
    link.write_all(&[&length.to_be_bytes(), body].concat()).await?;
    link.flush().await
}

pub(super) async fn read_handshake(link: &mut Link) -> io::Result<Handshake> {
    let length = link.read_u32().await?;
    if length > HANDSHAKE_BYTES {
        return Err(io::Error::other("the first frame is too long to be a handshake"));
    }
    let mut frame = vec![0; length as usize];
    link.read_exact(&mut frame).await?;
    Handshake::decode(&frame).map_err(io::Error::other)
}

/// Writes a frame whose length has eight bytes.
pub(super) async fn write_long(
    socket: &mut (impl AsyncWrite + Unpin),
    body: &[u8],
) -> io::Result<()> {
    socket.write_u64(body.len() as u64).await?;
    socket.write_all(body).await?;
    socket.flush().await
}

/// A long frame takes memory only as its bytes arrive.
pub(super) async fn read_long(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let length = socket.read_u64().await?;
    let mut frame = Vec::with_capacity((length as usize).min(TUNING.network.buffer_bytes));
    if socket.take(length).read_to_end(&mut frame).await? as u64 != length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(frame.into())
}

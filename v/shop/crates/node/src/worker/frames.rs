//! The frames that start a connection to a worker: see [`Handshake`].
//!
//! They are read and written without buffering, because the socket is then handed to another part.

use std::io;

use epochwright_cluster::Handshake;
use epochwright_link::Link;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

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

//! Receives a gateway's reads. Their replies go back on the same connection.

use std::io;

use epochwright_cluster::ReadBatch;
use epochwright_cluster::worker::Event;
use epochwright_engine::GatewayId;
use epochwright_link::Link;
use tokio::io::{AsyncReadExt, BufReader};

use super::gateways::Gateways;
use super::inbox::Inbox;
use crate::tuning::TUNING;

/// This needs no timeout, because keepalives break the connection to a gateway that has vanished.
pub(super) async fn serve(
    gateway: GatewayId,
    socket: Link,
    gateways: &Gateways,
    inbox: &Inbox,
) -> io::Result<()> {
    let (incoming, outgoing) = tokio::io::split(socket);
    gateways.attach(gateway, outgoing);
    let mut incoming = BufReader::with_capacity(TUNING.network.gateway_buffer_bytes, incoming);
    loop {
        let length = incoming.read_u32().await? as usize;
        if length > ReadBatch::MAX_ENCODED_BYTES {
            return Err(io::Error::other("the frame is too long to be a batch of reads"));
        }
        let mut frame = vec![0; length];
        incoming.read_exact(&mut frame).await?;
        inbox.tell(Event::Reads(ReadBatch::decode(frame.into()).map_err(io::Error::other)?)).await;
    }
}

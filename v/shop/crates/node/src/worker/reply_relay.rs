//! Relays another member's replies to a gateway that cannot reach that member.

use std::io;

use epochwright_cluster::{Handshake, Member};
use epochwright_engine::GatewayId;
use epochwright_link::{Link, Links};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::frames;
use crate::tuning::TUNING;

/// Relays until either connection fails.
pub(super) async fn relay(
    links: &Links,
    member: &Member,
    gateway: GatewayId,
    mut to: Link,
) -> io::Result<()> {
    let handshake = Handshake::Gateway(gateway).encode();
    let mut from = timeout(TUNING.network.relay_timeout, links.dial(&member.address)).await??;
    timeout(TUNING.network.relay_timeout, frames::write(&mut from, &handshake)).await??;
    timeout(TUNING.network.relay_timeout, frames::write(&mut to, &[])).await??;
    let mut buffer = vec![0; TUNING.network.buffer_bytes];
    while let length @ 1.. = timeout(TUNING.network.relay_timeout, from.read(&mut buffer)).await?? {
        timeout(TUNING.network.relay_timeout, to.write_all(&buffer[..length])).await??;
        timeout(TUNING.network.relay_timeout, to.flush()).await??;
    }
    Ok(())
}

//! Relays another member's replies to a gateway that cannot reach that member.

use std::io;
use std::time::Duration;

use epochwright_cluster::{Handshake, Member};
use epochwright_engine::GatewayId;
use epochwright_link::{Link, Links};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::frames;

/// For either end. The gateway has given up long before.
const TIMEOUT: Duration = Duration::from_secs(5);
const BUFFER_BYTES: usize = 256 << 10;

/// Relays until either connection fails.
pub(super) async fn relay(
    links: &Links,
    member: &Member,
    gateway: GatewayId,
    mut to: Link,
) -> io::Result<()> {
    let handshake = Handshake::Gateway(gateway).encode();
    let mut from = timeout(TIMEOUT, links.dial(&member.address)).await??;
    timeout(TIMEOUT, frames::write(&mut from, &handshake)).await??;
    timeout(TIMEOUT, frames::write(&mut to, &[])).await??;
    let mut buffer = vec![0; BUFFER_BYTES];
    while let length @ 1.. = timeout(TIMEOUT, from.read(&mut buffer)).await?? {
        timeout(TIMEOUT, to.write_all(&buffer[..length])).await??;
        timeout(TIMEOUT, to.flush()).await??;
    }
    Ok(())
}

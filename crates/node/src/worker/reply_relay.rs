//! Relays another member's replies to a gateway that cannot reach that member.

use std::io;
use std::time::Duration;

use epochwright_cluster::{Greeting, Member};
use epochwright_engine::GatewayId;
use epochwright_link::{Link, Links};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::frames;

/// For either end. The gateway has given up long before.
const PATIENCE: Duration = Duration::from_secs(5);
const BUFFER_BYTES: usize = 256 << 10;

/// Relays until either connection fails.
pub(super) async fn relay(
    links: &Links,
    member: &Member,
    gateway: GatewayId,
    mut to: Link,
) -> io::Result<()> {
    let greeting = Greeting::Gateway(gateway).encode();
    let mut from = timeout(PATIENCE, links.dial(&member.address)).await??;
    timeout(PATIENCE, frames::write(&mut from, &greeting)).await??;
    timeout(PATIENCE, frames::write(&mut to, &[])).await??;
    let mut buffer = vec![0; BUFFER_BYTES];
    while let length @ 1.. = timeout(PATIENCE, from.read(&mut buffer)).await?? {
        timeout(PATIENCE, to.write_all(&buffer[..length])).await??;
        timeout(PATIENCE, to.flush()).await??;
    }
    Ok(())
}

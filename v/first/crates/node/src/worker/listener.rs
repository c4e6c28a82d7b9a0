//! Accepts connections, and hands each to the part that its greeting names.

use std::io;
use std::time::Duration;

use epochwright_cluster::Greeting;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::gateways::Gateways;
use super::inbox::{Arrival, Inbox};
use crate::pulse::Pulse;

const GREETING_BYTES: u32 = 4096;
const GREETING_WAIT: Duration = Duration::from_secs(5);
/// The connections that may be waiting to greet.
const STRANGERS: usize = 1024;

pub(super) async fn accept(listener: TcpListener, inbox: Inbox, gateways: Gateways, pulse: Pulse) {
    let mut strangers = JoinSet::new();
    loop {
        while strangers.try_join_next().is_some() {}
        if strangers.len() >= STRANGERS {
            strangers.join_next().await;
        }
        match listener.accept().await {
            Ok((socket, from)) => {
                let routed = route(socket, inbox.clone(), gateways.clone(), pulse.clone());
                strangers.spawn(async move {
                    if let Err(error) = routed.await {
                        tracing::debug!(%from, %error, "dropped a connection before its greeting");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn route(
    mut socket: TcpStream,
    inbox: Inbox,
    gateways: Gateways,
    pulse: Pulse,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    match timeout(GREETING_WAIT, greeting(&mut socket)).await?? {
        Greeting::Peer(peer) => inbox.send(Arrival::Link(peer, socket.into_std()?)).await,
        Greeting::Gateway(gateway) => gateways.attach(gateway, socket),
        Greeting::Probe => pulse.answer_probes(socket),
    }
    Ok(())
}

/// Reads no further than the greeting, since a peer's frames may be right behind it.
async fn greeting(socket: &mut TcpStream) -> io::Result<Greeting> {
    let length = socket.read_u32().await?;
    if length > GREETING_BYTES {
        return Err(io::Error::other("its first frame is too long to be a greeting"));
    }
    let mut frame = vec![0; length as usize];
    socket.read_exact(&mut frame).await?;
    Greeting::decode(&frame).map_err(io::Error::other)
}

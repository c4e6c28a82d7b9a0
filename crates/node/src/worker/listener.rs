//! Accepts connections, and hands each to the part that its greeting names.

use std::io;
use std::time::Duration;

use epochwright_cluster::Greeting;
use epochwright_link::{Link, Links};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::bulletin::Noticeboard;
use super::detour;
use super::gateways::Gateways;
use super::inbox::{Arrival, Inbox};
use crate::pulse::Pulse;

const GREETING_BYTES: u32 = 4096;
const GREETING_WAIT: Duration = Duration::from_secs(5);
/// The connections that may be waiting to greet, or be detours.
const MOST_UNROUTED: usize = 1024;

/// The parts of a worker that take connections.
#[derive(Clone)]
pub(super) struct Handlers {
    pub(super) links: Links,
    pub(super) inbox: Inbox,
    pub(super) gateways: Gateways,
    pub(super) pulse: Pulse,
    pub(super) noticeboard: Noticeboard,
}

pub(super) async fn accept(listener: TcpListener, handlers: Handlers) {
    let mut unrouted = JoinSet::new();
    loop {
        while unrouted.try_join_next().is_some() {}
        if unrouted.len() >= MOST_UNROUTED {
            unrouted.join_next().await;
        }
        match listener.accept().await {
            Ok((socket, from)) => {
                let routed = route(socket, handlers.clone());
                unrouted.spawn(async move {
                    if let Err(error) = routed.await {
                        tracing::debug!(%from, %error, "dropped a connection");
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

async fn route(socket: TcpStream, handlers: Handlers) -> io::Result<()> {
    let Handlers { links, inbox, gateways, pulse, noticeboard } = handlers;
    let mut socket = links.accept(socket).await?;
    match timeout(GREETING_WAIT, greeting(&mut socket)).await?? {
        Greeting::Peer(peer) => inbox.send(Arrival::Link(peer, socket.into_polled()?)).await,
        Greeting::Gateway(gateway) => gateways.attach(gateway, socket),
        Greeting::Detour(gateway, incarnation) => {
            let member = noticeboard.member(incarnation).ok_or(io::ErrorKind::NotFound)?;
            detour::pass_on(&links, &member, gateway, socket).await?;
        }
        Greeting::Probe => pulse.answer_probes(socket),
        Greeting::Bulletin => {
            let bulletin = noticeboard.read().encode();
            let frame = [&(bulletin.len() as u32).to_be_bytes()[..], &bulletin].concat();
            timeout(GREETING_WAIT, socket.write_all(&frame)).await??;
            timeout(GREETING_WAIT, socket.flush()).await??;
        }
    }
    Ok(())
}

/// Reads no further than the greeting, since a peer's frames may be right behind it.
async fn greeting(socket: &mut Link) -> io::Result<Greeting> {
    let length = socket.read_u32().await?;
    if length > GREETING_BYTES {
        return Err(io::Error::other("its first frame is too long to be a greeting"));
    }
    let mut frame = vec![0; length as usize];
    socket.read_exact(&mut frame).await?;
    Greeting::decode(&frame).map_err(io::Error::other)
}

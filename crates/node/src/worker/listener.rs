//! Accepts connections, and hands each to the part of the worker that its handshake names.

use std::io;
use std::sync::Arc;

use epochwright_cluster::{Feed, Handshake};
use epochwright_link::Links;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::gateways::Gateways;
use super::hints::HintSource;
use super::inbox::{Inbox, InboxMessage};
use super::peers::Connector;
use super::request_ids::IdLister;
use super::status::StatusRecorder;
use super::{copies, feeds, frames, reads, reply_relay};
use crate::health::HealthReporter;
use crate::tuning::TUNING;

/// The parts of a worker that take connections.
#[derive(Clone)]
pub(super) struct Handlers {
    pub(super) incarnation: u64,
    pub(super) links: Links,
    pub(super) connector: Connector,
    pub(super) inbox: Inbox,
    pub(super) gateways: Gateways,
    pub(super) health: HealthReporter,
    pub(super) status_recorder: StatusRecorder,
    pub(super) feed: watch::Receiver<Feed>,
    pub(super) id_lister: Arc<IdLister>,
    pub(super) copy_turns: Arc<Mutex<Instant>>,
    pub(super) hints: HintSource,
}

pub(super) async fn accept(listener: TcpListener, handlers: Handlers) {
    let mut unrouted = JoinSet::new();
    loop {
        while unrouted.try_join_next().is_some() {}
        if unrouted.len() >= TUNING.network.max_open_connections {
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
                sleep(TUNING.network.accept_retry_pause).await;
            }
        }
    }
}

async fn route(socket: TcpStream, handlers: Handlers) -> io::Result<()> {
    let Handlers {
        incarnation,
        links,
        connector,
        inbox,
        gateways,
        health,
        status_recorder,
        feed,
        id_lister,
        copy_turns,
        hints,
    } = handlers;
    // Otherwise a gateway that has been cut off would seem to be connected for minutes.
    SockRef::from(&socket).set_tcp_user_timeout(Some(TUNING.network.link_timeout))?;
    let mut socket = links.accept(socket).await?;
    let handshake = timeout(TUNING.network.handshake_timeout, frames::read_handshake(&mut socket));
    match handshake.await?? {
        // It was meant for an earlier process at this address, which may have used another log.
        handshake if !handshake.is_for(incarnation) => {}
        Handshake::Peer(peer, _) => {
            let connection =
                timeout(TUNING.network.handshake_timeout, connector.finish(&peer, socket))
                    .await??;
            inbox.send(InboxMessage::Link(peer, connection)).await
        }
        Handshake::Gateway(gateway) => gateways.attach(gateway, socket),
        Handshake::ReplyRelay(gateway, incarnation) => {
            let member = status_recorder.member(incarnation).ok_or(io::ErrorKind::NotFound)?;
            reply_relay::relay(&links, &member, gateway, socket).await?;
        }
        Handshake::Previews(_) => inbox.send(InboxMessage::Previews(socket.into_polled()?)).await,
        Handshake::Feed(_) => drop(tokio::spawn(feeds::serve(socket, feed))),
        Handshake::Copies(_) => drop(tokio::spawn(copies::serve(socket, inbox, copy_turns))),
        Handshake::Hints(_) => drop(tokio::spawn(hints.serve(socket))),
        Handshake::Reads(gateway, _) => {
            reads::serve(gateway, socket, &gateways, &inbox).await?;
        }
        Handshake::RequestIds(prefix, _) => {
            // The gateway reads only as fast as its client does.
            let patience = Some(TUNING.remote.outage_timeout);
            SockRef::from(socket.socket()).set_tcp_user_timeout(patience)?;
            tokio::spawn(id_lister.serve(socket, prefix));
        }
        Handshake::Probe => health.answer_probes(socket),
        Handshake::WorkerStats => {
            let worker_stats = status_recorder.read().encode();
            timeout(TUNING.network.handshake_timeout, frames::write(&mut socket, &worker_stats))
                .await??;
        }
    }
    Ok(())
}

//! Makes the connection to a peer, at both its ends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::{Handshake, Member};
use epochwright_link::{Doorbell, Link, Links, PolledLink, SharedLink};
use tokio::time::{sleep, timeout};

use crate::tuning::TUNING;
use crate::worker::frames;
use crate::worker::inbox::{Inbox, InboxMessage};

/// With shared memory, the socket carries nothing, and only shows that the peer is still there.
pub(in crate::worker) struct Connection {
    pub(super) socket: PolledLink,
    pub(super) shared: Option<SharedLink>,
}

#[derive(Clone)]
pub(in crate::worker) struct Connector {
    pub(super) me: Member,
    pub(super) doorbell: Option<Arc<Doorbell>>,
    network: Links,
}

impl Connector {
    pub(in crate::worker) fn new(me: Member, network: Links) -> Self {
        let warn = |error: &io::Error| tracing::warn!(%error, "cannot share memory with other workers, so steps are slower");
        Self { me, doorbell: Doorbell::new().inspect_err(warn).ok().map(Arc::new), network }
    }

    /// Both ends call this after the handshake.
    pub(in crate::worker) async fn finish(
        &self,
        peer: &Member,
        mut socket: Link,
    ) -> io::Result<Connection> {
        let shared = if peer.machine() == self.me.machine() {
            SharedLink::offer(&mut socket, self.doorbell.as_deref()).await?
        } else {
            None
        };
        tracing::debug!(peer = peer.name, shares_memory = shared.is_some(), "linked");
        Ok(Connection { socket: socket.into_polled()?, shared })
    }

    pub(super) async fn dial(self, peer: Member, after: Duration, inbox: Inbox) {
        let handshake = Handshake::Peer(self.me.clone(), peer.incarnation).encode();
        let attempt = || async {
            let mut socket = self.network.dial(&peer.address).await?;
            frames::write(&mut socket, &handshake).await?;
            self.finish(&peer, socket).await
        };
        sleep(after).await;
        loop {
            match timeout(TUNING.network.dial_timeout, attempt())
                .await
                .unwrap_or_else(|late| Err(late.into()))
            {
                Ok(connection) => return inbox.send(InboxMessage::Link(peer, connection)).await,
                Err(error) => tracing::debug!(peer = peer.name, %error, "cannot reach a peer"),
            }
            sleep(TUNING.network.redial_pause).await;
        }
    }
}

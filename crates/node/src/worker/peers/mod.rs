//! The links to other workers, which the engine thread serves without blocking.
//!
//! Each pair of workers shares one connection, so that TCP acknowledgements travel with the frames.
//! The lower member dials, and redials whenever the connection breaks. Nothing is queued for a link
//! that is down: the state machine resends what is needed when the link is back.
//!
//! Workers on one machine send through a [`SharedLink`] instead, if they can. Those links wake the engine
//! thread only once it has all that it needs from them.

mod connector;
mod link;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use epochwright_cluster::worker::{Event, PeerFrame, PeerMessage};
use epochwright_cluster::{Hop, Member, Position};
use epochwright_engine::WorkerIndex;
use epochwright_link::{Awaited, PolledLink, SharedLink};
use mio::unix::SourceFd;
use mio::{Events, Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};

pub(super) use self::connector::{Connection, Connector};
use self::link::Link;
use super::inbox::{Inbox, Task, WAKER};
use crate::tuning::TUNING;

pub(super) struct Peers {
    connector: Connector,
    registry: Registry,
    inbox: Inbox,
    wanted: BTreeMap<WorkerIndex, Member>,
    /// The links by poll token, which is derived from the peer's incarnation.
    links: BTreeMap<Token, Link>,
    dialing: BTreeMap<Token, Task>,
    scratch: Box<[u8]>,
    /// The most bytes of an incomplete message that each peer has delivered during the current hop.
    /// A link that keeps breaking at the same place makes no progress.
    partly_received: BTreeMap<Token, usize>,
    hop: Option<Position>,
    has_received_more: bool,
}

fn token(peer: &Member) -> Token {
    Token(peer.incarnation as usize >> 1)
}

/// Has the engine thread's poll report the link, and its end if the other machine vanishes.
pub(super) fn watch_link(registry: &Registry, link: &PolledLink, token: Token) -> io::Result<()> {
    let options = SockRef::from(link.socket());
    options.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(TUNING.network.keepalive_interval)
            .with_interval(TUNING.network.keepalive_interval),
    )?;
    options.set_tcp_user_timeout(Some(TUNING.network.link_timeout))?;
    // The first writable event also triggers a read of any bytes that arrived after the handshake.
    let interest = Interest::READABLE | Interest::WRITABLE;
    registry.register(&mut SourceFd(&link.socket().as_raw_fd()), token, interest)
}

impl Peers {
    pub(super) fn new(connector: Connector, registry: Registry, inbox: Inbox) -> io::Result<Self> {
        if let Some(doorbell) = &connector.doorbell {
            registry.register(
                &mut SourceFd(&doorbell.as_fd().as_raw_fd()),
                WAKER,
                Interest::READABLE,
            )?;
        }
        let scratch = vec![0; TUNING.network.buffer_bytes].into();
        let (wanted, links, dialing, partly_received, hop, has_received_more) = Default::default();
        Ok(Self {
            connector,
            registry,
            inbox,
            wanted,
            links,
            dialing,
            scratch,
            partly_received,
            hop,
            has_received_more,
        })
    }

    pub(super) fn link(&mut self, peers: Vec<(WorkerIndex, Member)>) {
        let is_wanted = |link: &Token| peers.iter().any(|(_, peer)| token(peer) == *link);
        self.links.retain(|link, _| is_wanted(link));
        self.dialing.retain(|link, _| is_wanted(link));
        self.wanted = peers.into_iter().collect();
        self.dial_missing(Duration::ZERO);
    }

    /// Takes a new connection, replacing any older one to that peer.
    pub(super) fn adopt(&mut self, peer: &Member, connection: Connection) -> io::Result<()> {
        watch_link(&self.registry, &connection.socket, token(peer))?;
        self.links.insert(token(peer), Link::new(connection));
        self.dialing.remove(&token(peer));
        Ok(())
    }

    pub(super) fn send(&mut self, frame: &PeerFrame) {
        self.write(frame.to, |link| link.send(frame));
    }

    pub(super) fn tell(&mut self, note: &PeerMessage) {
        self.write(note.to, |link| link.tell(note));
    }

    fn write(&mut self, to: WorkerIndex, write: impl FnOnce(&mut Link) -> io::Result<()>) {
        let Some(token) = self.wanted.get(&to).map(token) else { return };
        if let Some(Err(error)) = self.links.get_mut(&token).map(write) {
            self.close(token, &error);
        }
    }

    /// Whether a link that no poll reports needs serving.
    pub(super) fn is_ready(&self) -> bool {
        self.shared().any(|(_, shared)| shared.is_ready())
    }

    /// Runs `poll`, and tells it whether it may sleep. Frames in shared memory wake it once those that
    /// are `awaited` have all come. If none are awaited, the first does.
    pub(super) fn sleep<T>(
        &self,
        awaited: Option<(Hop, Vec<WorkerIndex>)>,
        poll: impl FnOnce(bool) -> T,
    ) -> T {
        let Some(doorbell) = &self.connector.doorbell else { return poll(true) };
        let awaited = awaited.map(|(hop, senders)| {
            (hop, Vec::from_iter(senders.iter().filter_map(|it| self.wanted.get(it)).map(token)))
        });
        let awaited_on = |link| match &awaited {
            None => Awaited::Any,
            Some((hop, links)) if links.contains(&link) => Awaited::Kind(*hop as u8),
            Some(_) => Awaited::Nothing,
        };
        let polled = poll(doorbell.arm(self.shared().map(|(link, it)| (it, awaited_on(link)))));
        doorbell.disarm();
        polled
    }

    fn shared(&self) -> impl Iterator<Item = (Token, &SharedLink)> + Clone {
        self.links.iter().filter_map(|(token, link)| Some((*token, link.shared()?)))
    }

    /// Reads from and writes to the links that are ready. See [`Link::serve`].
    pub(super) fn serve(
        &mut self,
        polled: &Events,
        mut deliver: impl FnMut(Event, Option<Duration>),
    ) {
        let shared = self.shared().filter(|(_, it)| it.is_ready()).map(|(token, _)| (token, false));
        let sockets = polled.iter().map(|it| (it.token(), it.is_read_closed() || it.is_error()));
        for (token, ending) in Vec::from_iter(shared).into_iter().chain(sockets) {
            let Some(link) = self.links.get_mut(&token) else { continue };
            let served = link.serve(&mut self.scratch, ending, &mut deliver);
            if link.partly_received() > self.partly_received.get(&token).copied().unwrap_or(0) {
                self.partly_received.insert(token, link.partly_received());
                self.has_received_more = true;
            }
            if let Err(error) = served {
                self.close(token, &error);
            }
        }
    }

    /// Whether more of a large message has arrived since the last call. `hop` is the worker's.
    pub(super) fn has_received_more(&mut self, hop: Option<Position>) -> bool {
        if std::mem::replace(&mut self.hop, hop) != hop {
            self.partly_received.clear();
        }
        std::mem::take(&mut self.has_received_more)
    }

    fn close(&mut self, link: Token, error: &io::Error) {
        if let Some(peer) = self.wanted.values().find(|peer| token(peer) == link) {
            tracing::debug!(peer = peer.name, %error, "lost a link");
        }
        self.links.remove(&link);
        self.dial_missing(TUNING.network.redial_pause);
    }

    fn dial_missing(&mut self, after: Duration) {
        let ours = self.wanted.values().filter(|peer| self.connector.me < **peer);
        for peer in ours.filter(|peer| !self.links.contains_key(&token(peer))) {
            let (connector, peer) = (self.connector.clone(), peer.clone());
            let entry = self.dialing.entry(token(&peer));
            entry.or_insert_with(|| self.inbox.spawn(|inbox| connector.dial(peer, after, inbox)));
        }
    }
}

//! The links to other workers, served by the engine's thread without blocking.
//!
//! A pair of workers shares one connection, so that acknowledgements ride on frames. The lower
//! member dials, and dials again whenever it breaks. Nothing is queued for a link that is down: the
//! state machine sends again what is needed when it hears that the link is back.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use epochwright_cluster::worker::PeerFrame;
use epochwright_cluster::{Greeting, Member};
use epochwright_engine::WorkerIndex;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::inbox::{Arrival, Inbox, Task};

const REDIAL_PAUSE: Duration = Duration::from_millis(20);
const DIAL_WAIT: Duration = Duration::from_secs(1);
/// A link that delivers nothing for this long is replaced. Left to itself, TCP would back off for
/// minutes after a network cut, or never notice that the other end had given up.
const DEAD_AFTER: Duration = Duration::from_secs(3);
const PROBE_GAP: Duration = Duration::from_secs(1);
const READ_BYTES: usize = 256 << 10;

pub(super) struct Peers {
    me: Member,
    registry: Registry,
    inbox: Inbox,
    wanted: BTreeMap<WorkerIndex, Member>,
    /// By token, which is the peer's incarnation.
    links: BTreeMap<Token, Link>,
    dialing: BTreeMap<Token, Task>,
    scratch: Box<[u8]>,
}

struct Link {
    socket: TcpStream,
    inbound: BytesMut,
    /// At most the frames of two steps, twice, unless views change while the peer reads nothing.
    outbound: Vec<u8>,
    written: usize,
}

fn token(peer: &Member) -> Token {
    Token(peer.incarnation as usize >> 1)
}

impl Peers {
    pub(super) fn new(me: Member, registry: Registry, inbox: Inbox) -> Self {
        let scratch = vec![0; READ_BYTES].into();
        let (wanted, links, dialing) = Default::default();
        Self { me, registry, inbox, wanted, links, dialing, scratch }
    }

    pub(super) fn link(&mut self, peers: Vec<(WorkerIndex, Member)>) {
        let is_wanted = |link: &Token| peers.iter().any(|(_, peer)| token(peer) == *link);
        self.links.retain(|link, _| is_wanted(link));
        self.dialing.retain(|link, _| is_wanted(link));
        self.wanted = peers.into_iter().collect();
        self.dial_missing(Duration::ZERO);
    }

    /// Takes a new connection, in place of any older one to that peer.
    pub(super) fn adopt(&mut self, peer: &Member, socket: std::net::TcpStream) -> io::Result<()> {
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(
            &TcpKeepalive::new().with_time(PROBE_GAP).with_interval(PROBE_GAP),
        )?;
        options.set_tcp_user_timeout(Some(DEAD_AFTER))?;
        let mut socket = TcpStream::from_std(socket);
        self.registry.register(
            &mut socket,
            token(peer),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let link = Link { socket, inbound: BytesMut::new(), outbound: Vec::new(), written: 0 };
        self.links.insert(token(peer), link);
        self.dialing.remove(&token(peer));
        Ok(())
    }

    pub(super) fn send(&mut self, frame: &PeerFrame) {
        let Some(token) = self.wanted.get(&frame.to).map(token) else { return };
        if let Some(link) = self.links.get_mut(&token)
            && let Err(error) = link.send(frame)
        {
            self.close(token, &error);
        }
    }

    /// Does what the poll says that a link is ready for.
    pub(super) fn serve(&mut self, ready: &mio::event::Event, deliver: impl FnMut(PeerFrame)) {
        let Some(link) = self.links.get_mut(&ready.token()) else { return };
        let ending = ready.is_read_closed() || ready.is_error();
        let served = link.receive(&mut self.scratch, ending, deliver).and_then(|()| link.flush());
        if let Err(error) = served {
            self.close(ready.token(), &error);
        }
    }

    fn close(&mut self, link: Token, error: &io::Error) {
        if let Some(peer) = self.wanted.values().find(|peer| token(peer) == link) {
            tracing::debug!(peer = peer.name, %error, "lost a link");
        }
        self.links.remove(&link);
        self.dial_missing(REDIAL_PAUSE);
    }

    fn dial_missing(&mut self, after: Duration) {
        let ours = self.wanted.values().filter(|peer| self.me < **peer);
        for peer in ours.filter(|peer| !self.links.contains_key(&token(peer))) {
            let (me, peer) = (self.me.clone(), peer.clone());
            let entry = self.dialing.entry(token(&peer));
            entry.or_insert_with(|| self.inbox.spawn(|inbox| dial(me, peer, after, inbox)));
        }
    }
}

async fn dial(me: Member, peer: Member, after: Duration, inbox: Inbox) {
    let greeting = Greeting::Peer(me).encode();
    let greeting = [&(greeting.len() as u32).to_be_bytes()[..], &greeting].concat();
    let attempt = || async {
        let mut socket = tokio::net::TcpStream::connect(&peer.address).await?;
        socket.set_nodelay(true)?;
        socket.write_all(&greeting).await?;
        socket.into_std()
    };
    sleep(after).await;
    loop {
        match timeout(DIAL_WAIT, attempt()).await {
            Ok(Ok(socket)) => return inbox.send(Arrival::Link(peer.clone(), socket)).await,
            failure => tracing::debug!(peer = peer.name, ?failure, "cannot reach a peer"),
        }
        sleep(REDIAL_PAUSE).await;
    }
}

impl Link {
    fn send(&mut self, frame: &PeerFrame) -> io::Result<()> {
        let start = self.outbound.len();
        self.outbound.extend([0; 4]);
        frame.encode(&mut self.outbound);
        let length = u32::try_from(self.outbound.len() - start - 4).expect("a frame under 4 GiB");
        self.outbound[start..start + 4].copy_from_slice(&length.to_be_bytes());
        self.flush()
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.written < self.outbound.len() {
            match self.socket.write(&self.outbound[self.written..]) {
                Ok(count) => self.written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        self.outbound.clear();
        self.outbound.shrink_to(4 * READ_BYTES);
        self.written = 0;
        Ok(())
    }

    fn receive(
        &mut self,
        scratch: &mut [u8],
        ending: bool,
        mut deliver: impl FnMut(PeerFrame),
    ) -> io::Result<()> {
        loop {
            let count = match self.socket.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            self.inbound.extend_from_slice(&scratch[..count]);
            while let Some(length) =
                self.inbound.first_chunk().map(|l| u32::from_be_bytes(*l) as usize)
                && self.inbound.len() >= 4 + length
            {
                self.inbound.advance(4);
                let frame = self.inbound.split_to(length).freeze();
                deliver(PeerFrame::decode(&frame).map_err(io::Error::other)?);
            }
            // A short read has emptied the socket, which saves a system call for every frame. But
            // an end that has already been signalled would not be signalled again.
            if count < scratch.len() && !ending {
                return Ok(());
            }
        }
    }
}

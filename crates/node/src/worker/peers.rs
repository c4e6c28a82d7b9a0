//! The links to other workers, which the engine thread serves without blocking.
//!
//! Each pair of workers shares one connection, so that TCP acknowledgements travel with the frames.
//! The lower member dials, and redials whenever the connection breaks. Nothing is queued for a link
//! that is down: the state machine resends what is needed when the link is back.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use epochwright_cluster::worker::{Event, PeerFrame, PeerMessage};
use epochwright_cluster::{Handshake, Member, Position};
use epochwright_engine::{Malformed, WorkerIndex};
use epochwright_link::{Links, PolledLink};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};
use tokio::time::{sleep, timeout};

use super::frames;
use super::inbox::{Inbox, InboxMessage, Task};
use crate::tuning::TUNING;

/// A hub's frame holds the message batches of many workers, so its length may not fit in 32 bits.
const LENGTH_BYTES: usize = size_of::<u64>();
/// The byte after the length gives the kind of message.
const FRAME: u8 = 0;
const NOTE: u8 = 1;

pub(super) struct Peers {
    me: Member,
    network: Links,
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

struct Link {
    socket: PolledLink,
    inbound: BytesMut,
    /// Holds at most two copies of two steps' frames, unless views change while the peer reads
    /// nothing.
    outbound: Outbound,
}

/// The bytes waiting to be written. Small message batches are copied, so that a frame needs one
/// write. Large ones are shared.
#[derive(Default)]
struct Outbound {
    pieces: VecDeque<Bytes>,
    /// The bytes that follow the pieces.
    tail: BytesMut,
    head: Vec<u8>,
}

impl Outbound {
    fn push(&mut self, frame: &PeerFrame) {
        self.head.clear();
        self.head.push(FRAME);
        frame.encode_head(&mut self.head);
        let message_batches =
            || frame.message_batches.iter().map(|message_batch| &message_batch.bytes);
        let length = self.head.len() + message_batches().map(Bytes::len).sum::<usize>();
        self.tail.extend_from_slice(&(length as u64).to_be_bytes());
        self.tail.extend_from_slice(&self.head);
        for message_batch in message_batches() {
            if self.tail.len() + message_batch.len() <= TUNING.network.buffer_bytes {
                self.tail.extend_from_slice(message_batch);
            } else {
                self.pieces.extend([self.tail.split().freeze(), message_batch.clone()]);
            }
        }
        self.pieces.push_back(self.tail.split().freeze());
    }

    fn push_note(&mut self, note: &PeerMessage) {
        let body = note.encode();
        let length = (1 + body.len() as u64).to_be_bytes();
        self.pieces.push_back([&length[..], &[NOTE], &body].concat().into());
    }

    fn write_to(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while let Some(piece) = self.pieces.front_mut() {
            while !piece.is_empty() {
                piece.advance(socket.write(piece)?);
            }
            self.pieces.pop_front();
        }
        socket.flush()
    }
}

fn decode(message: &Bytes) -> Result<Event, Malformed> {
    match message.first() {
        Some(&FRAME) => PeerFrame::decode(&message.slice(1..)).map(Event::Frame),
        Some(&NOTE) => PeerMessage::decode(&message[1..]).map(Event::PeerMessage),
        _ => Err(Malformed("message from a peer")),
    }
}

fn token(peer: &Member) -> Token {
    Token(peer.incarnation as usize >> 1)
}

impl Peers {
    pub(super) fn new(me: Member, network: Links, registry: Registry, inbox: Inbox) -> Self {
        let scratch = vec![0; TUNING.network.buffer_bytes].into();
        let (wanted, links, dialing, partly_received, hop, has_received_more) = Default::default();
        Self {
            me,
            network,
            registry,
            inbox,
            wanted,
            links,
            dialing,
            scratch,
            partly_received,
            hop,
            has_received_more,
        }
    }

    pub(super) fn link(&mut self, peers: Vec<(WorkerIndex, Member)>) {
        let is_wanted = |link: &Token| peers.iter().any(|(_, peer)| token(peer) == *link);
        self.links.retain(|link, _| is_wanted(link));
        self.dialing.retain(|link, _| is_wanted(link));
        self.wanted = peers.into_iter().collect();
        self.dial_missing(Duration::ZERO);
    }

    /// Takes a new connection, replacing any older one to that peer.
    pub(super) fn adopt(&mut self, peer: &Member, socket: PolledLink) -> io::Result<()> {
        let options = SockRef::from(socket.socket());
        options.set_tcp_keepalive(
            &TcpKeepalive::new()
                .with_time(TUNING.network.keepalive_interval)
                .with_interval(TUNING.network.keepalive_interval),
        )?;
        options.set_tcp_user_timeout(Some(TUNING.network.link_timeout))?;
        // The first writable event also triggers a read of any bytes that arrived after the
        // handshake.
        self.registry.register(
            &mut SourceFd(&socket.socket().as_raw_fd()),
            token(peer),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let link = Link { socket, inbound: BytesMut::new(), outbound: Outbound::default() };
        self.links.insert(token(peer), link);
        self.dialing.remove(&token(peer));
        Ok(())
    }

    pub(super) fn send(&mut self, frame: &PeerFrame) {
        self.write(frame.to, |outbound| outbound.push(frame));
    }

    pub(super) fn tell(&mut self, note: &PeerMessage) {
        self.write(note.to, |outbound| outbound.push_note(note));
    }

    fn write(&mut self, to: WorkerIndex, push: impl FnOnce(&mut Outbound)) {
        let Some(token) = self.wanted.get(&to).map(token) else { return };
        let Some(link) = self.links.get_mut(&token) else { return };
        push(&mut link.outbound);
        if let Err(error) = link.flush() {
            self.close(token, &error);
        }
    }

    /// Reads from and writes to a link that the poll reports as ready.
    pub(super) fn serve(&mut self, ready: &mio::event::Event, deliver: impl FnMut(Event)) {
        let Some(link) = self.links.get_mut(&ready.token()) else { return };
        let ending = ready.is_read_closed() || ready.is_error();
        let served = link.receive(&mut self.scratch, ending, deliver).and_then(|()| link.flush());
        if link.inbound.len() > self.partly_received.get(&ready.token()).copied().unwrap_or(0) {
            self.partly_received.insert(ready.token(), link.inbound.len());
            self.has_received_more = true;
        }
        if let Err(error) = served {
            self.close(ready.token(), &error);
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
        let ours = self.wanted.values().filter(|peer| self.me < **peer);
        for peer in ours.filter(|peer| !self.links.contains_key(&token(peer))) {
            let (network, me, peer) = (self.network.clone(), self.me.clone(), peer.clone());
            let entry = self.dialing.entry(token(&peer));
            entry
                .or_insert_with(|| self.inbox.spawn(|inbox| dial(network, me, peer, after, inbox)));
        }
    }
}

async fn dial(network: Links, me: Member, peer: Member, after: Duration, inbox: Inbox) {
    let handshake = Handshake::Peer(me, peer.incarnation).encode();
    let attempt = || async {
        let mut socket = network.dial(&peer.address).await?;
        frames::write(&mut socket, &handshake).await?;
        socket.into_polled()
    };
    sleep(after).await;
    loop {
        match timeout(TUNING.network.dial_timeout, attempt()).await {
            Ok(Ok(socket)) => return inbox.send(InboxMessage::Link(peer.clone(), socket)).await,
            failure => tracing::debug!(peer = peer.name, ?failure, "cannot reach a peer"),
        }
        sleep(TUNING.network.redial_pause).await;
    }
}

impl Link {
    fn flush(&mut self) -> io::Result<()> {
        match self.outbound.write_to(&mut self.socket) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            flushed => flushed,
        }
    }

    fn receive(
        &mut self,
        scratch: &mut [u8],
        ending: bool,
        mut deliver: impl FnMut(Event),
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
                self.inbound.first_chunk().map(|l| u64::from_be_bytes(*l) as usize)
                && self.inbound.len() - LENGTH_BYTES >= length
            {
                self.inbound.advance(LENGTH_BYTES);
                let frame = self.inbound.split_to(length).freeze();
                if length > 4 * TUNING.network.buffer_bytes {
                    // Reallocate the buffer, or the link would keep the memory of its largest
                    // frame.
                    self.inbound = self.inbound[..].into();
                }
                deliver(decode(&frame).map_err(io::Error::other)?);
            }
            // A short read means that the socket is empty, so stopping here saves a system call for
            // every frame. But if the poll has already signalled the end of the stream, it will not
            // do so again.
            if count < scratch.len() && !ending {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochwright_cluster::MessageBatch;

    use super::*;

    fn frame_of(message_batches: impl IntoIterator<Item = Bytes>) -> PeerFrame {
        let mut blank = (1..).map(|length| PeerFrame::decode(&vec![0; length].into()));
        let message_batches = message_batches
            .into_iter()
            .map(|bytes| MessageBatch { from: 0, to: 1, bytes })
            .collect();
        PeerFrame { message_batches, ..blank.find_map(Result::ok).unwrap() }
    }

    #[test]
    fn copied_and_shared_message_batches_keep_their_order() {
        let lengths = [
            3,
            TUNING.network.buffer_bytes + 1,
            TUNING.network.buffer_bytes / 2,
            TUNING.network.buffer_bytes / 2,
            5,
        ];
        let frame = frame_of((0..).zip(lengths).map(|(byte, length)| vec![byte; length].into()));
        let (mut outbound, mut wire) = (Outbound::default(), Vec::new());
        outbound.push(&frame);
        outbound.write_to(&mut wire).unwrap();
        assert!(PeerFrame::decode(&Bytes::from(wire).slice(LENGTH_BYTES + 1..)) == Ok(frame));
    }

    #[test]
    fn a_frame_of_five_gibibytes_is_sent_without_a_copy() {
        let mut outbound = Outbound::default();
        outbound.push(&frame_of(vec![Bytes::from(vec![0; 64 << 20]); 80]));
        let length = outbound.pieces[0].clone().get_u64() as usize;
        assert!(length > 5 << 30);
        assert_eq!(outbound.pieces.iter().map(Bytes::len).sum::<usize>(), LENGTH_BYTES + length);
        assert_eq!(outbound.pieces[1].as_ptr(), outbound.pieces[3].as_ptr());
    }
}

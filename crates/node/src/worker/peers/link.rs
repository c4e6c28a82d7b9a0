//! One link to a peer: messages in, and messages out, over its connection or its shared memory.
//!
//! Each message ends with a checksum, since an engine trusts what another has sent. A damaged one closes
//! the link, and the peer sends its frames again on the next.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use crc_fast::CrcAlgorithm::Crc32Iscsi;
use crc_fast::{Digest, crc32_iscsi};
use epochwright_cluster::worker::{Event, PeerFrame, PeerMessage};
use epochwright_engine::Malformed;
use epochwright_link::SharedLink;

use super::Connection;
use crate::tuning::TUNING;

/// A hub's frame holds the message batches of many workers, so its length may not fit in 32 bits.
const LENGTH_BYTES: usize = size_of::<u64>();
const CHECKSUM_BYTES: usize = size_of::<u32>();
/// The byte after the length gives the kind of message.
const FRAME: u8 = 0;
const NOTE: u8 = 1;

pub(super) struct Link {
    connection: Connection,
    inbound: Inbound,
    /// Holds at most two copies of two steps' frames, unless views change while the peer reads
    /// nothing.
    outbound: Outbound,
}

impl Link {
    pub(super) fn new(connection: Connection) -> Self {
        Self { connection, inbound: Inbound::default(), outbound: Outbound::default() }
    }

    pub(super) fn shared(&self) -> Option<&SharedLink> {
        self.connection.shared.as_ref()
    }

    /// The bytes of an incomplete message.
    pub(super) fn partly_received(&self) -> usize {
        self.inbound.0.len()
    }

    pub(super) fn send(&mut self, frame: &PeerFrame) -> io::Result<()> {
        let is_queued = !self.outbound.pieces.is_empty();
        self.outbound.push(frame);
        if is_queued {
            return self.flush();
        }
        self.write()?;
        self.shared().inspect(|shared| shared.announce(frame.hop as u8));
        Ok(())
    }

    pub(super) fn tell(&mut self, note: &PeerMessage) -> io::Result<()> {
        use epochwright_cluster::flip;
        let is_queued = !self.outbound.pieces.is_empty();
        self.outbound.push_note(note);
        if !is_queued && note.can_wait && note.is_control() && flip::on(flip::LAZY) {
            self.write()?;
            self.shared().inspect(|shared| shared.announce(200));
            return Ok(());
        }
        self.flush()
    }

    /// Reads and writes what it can. `ending` says that the poll has signalled the connection's end. A
    /// message from shared memory comes with its age, since it may have waited there for others.
    pub(super) fn serve(
        &mut self,
        scratch: &mut [u8],
        ending: bool,
        mut deliver: impl FnMut(Event, Option<Duration>),
    ) -> io::Result<()> {
        let Connection { socket, shared } = &mut self.connection;
        if let Some(shared) = shared {
            let age = shared.age();
            self.inbound.receive(shared, scratch, false, |event| deliver(event, Some(age)))?;
            if ending {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        } else {
            self.inbound.receive(socket, scratch, ending, |event| deliver(event, None))?;
        }
        self.flush()
    }

    /// Writes what is queued, and wakes the peer for it.
    fn flush(&mut self) -> io::Result<()> {
        let has_queue = !self.outbound.pieces.is_empty();
        self.write()?;
        self.shared().filter(|_| has_queue).inspect(|shared| shared.wake());
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        let written = match &mut self.connection.shared {
            Some(shared) => self.outbound.write_to(shared),
            None => self.outbound.write_to(&mut self.connection.socket),
        };
        match written {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            written => written,
        }
    }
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
        self.tail.extend_from_slice(&((length + CHECKSUM_BYTES) as u64).to_be_bytes());
        let mut checksum = Digest::new(Crc32Iscsi);
        checksum.update(&self.head);
        self.tail.extend_from_slice(&self.head);
        for message_batch in message_batches() {
            checksum.update(message_batch);
            if self.tail.len() + message_batch.len() <= TUNING.network.buffer_bytes {
                self.tail.extend_from_slice(message_batch);
            } else {
                self.pieces.extend([self.tail.split().freeze(), message_batch.clone()]);
            }
        }
        self.tail.extend_from_slice(&(checksum.finalize() as u32).to_be_bytes());
        self.pieces.push_back(self.tail.split().freeze());
    }

    fn push_note(&mut self, note: &PeerMessage) {
        let body = [&[NOTE], &note.encode()[..]].concat();
        let length = ((body.len() + CHECKSUM_BYTES) as u64).to_be_bytes();
        self.pieces
            .push_back([&length[..], &body, &crc32_iscsi(&body).to_be_bytes()].concat().into());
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
    let message = match message.split_last_chunk() {
        Some((body, checksum)) if crc32_iscsi(body).to_be_bytes() == *checksum => {
            message.slice_ref(body)
        }
        _ => {
            tracing::warn!("a message from another worker was damaged on its way");
            return Err(Malformed("checksum from a peer"));
        }
    };
    match message.first() {
        Some(&FRAME) => PeerFrame::decode(&message.slice(1..)).map(Event::Frame),
        Some(&NOTE) => PeerMessage::decode(&message[1..]).map(Event::PeerMessage),
        _ => Err(Malformed("message from a peer")),
    }
}

/// The bytes of a message that is not complete yet.
#[derive(Default)]
struct Inbound(BytesMut);

impl Inbound {
    fn receive(
        &mut self,
        source: &mut impl Read,
        scratch: &mut [u8],
        ending: bool,
        mut deliver: impl FnMut(Event),
    ) -> io::Result<()> {
        loop {
            let count = match source.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            self.0.extend_from_slice(&scratch[..count]);
            while let Some(length) = self.0.first_chunk().map(|l| u64::from_be_bytes(*l) as usize)
                && self.0.len() - LENGTH_BYTES >= length
            {
                self.0.advance(LENGTH_BYTES);
                let frame = self.0.split_to(length).freeze();
                if length > 4 * TUNING.network.buffer_bytes {
                    // Reallocate the buffer, or the link would keep the memory of its largest
                    // frame.
                    self.0 = self.0[..].into();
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
        assert!(matches!(&received(&wire)[..], [Event::Frame(it)] if *it == frame));
    }

    fn received(mut wire: &[u8]) -> Vec<Event> {
        let mut events = Vec::new();
        let end = Inbound::default().receive(&mut wire, &mut [0; 999], true, |it| events.push(it));
        assert!(end.is_err());
        events
    }

    #[test]
    fn no_message_with_a_damaged_byte_is_delivered() {
        let note = PeerMessage::decode(&[0; 5]).unwrap();
        let [mut with_frame, mut with_note] = [(); 2].map(|()| Outbound::default());
        with_frame.push(&frame_of([Bytes::from_static(b"a wallet has 100")]));
        with_note.push_note(&note);
        for mut outbound in [with_frame, with_note] {
            let mut wire = Vec::new();
            outbound.write_to(&mut wire).unwrap();
            for (at, flipped) in (0..wire.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
                wire[at] ^= flipped;
                assert_eq!(received(&wire).len(), usize::from(flipped == 0), "byte {at}");
                wire[at] ^= flipped;
            }
        }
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

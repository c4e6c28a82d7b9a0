//! A link between two processes on one machine, through shared memory.
//!
//! Sending is a copy into a ring, with no system call. A receiver sleeps in its own poll, and first
//! says whose messages it needs. Only the last of those senders rings its [`Doorbell`], so a barrier
//! wakes each process once, however many take part.
//!
//! - Two ends share memory if they can pass each other file descriptors (`offer`). Otherwise they keep
//!   to their connection. That connection stays open either way, and its end is the link's end.
//! - The memory has no name, so no other user can open it, and it goes with its last process.
//! - There are no locks, and each ring has one writer. A process that dies or freezes at any point has
//!   only sent less. Positions are checked before use, and bytes are copied out before they are decoded.

mod doorbell;
mod memory;
mod offer;
mod ring;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

use self::doorbell::Bell;
pub use self::doorbell::Doorbell;
use self::ring::{Reader, Writer};

/// The messages on one link that a sleeping receiver waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    Nothing,
    /// One of this kind. The kinds are the caller's own.
    Kind(u8),
    Any,
}

/// A byte stream that behaves like a non-blocking socket, except that no poll reports it. Its owner asks
/// [`is_ready`](Self::is_ready) instead, and writing wakes nobody until the message is announced.
pub struct SharedLink {
    inbound: Reader,
    outbound: Writer,
    peer: Bell,
}

impl SharedLink {
    /// Whether there are bytes to read, or room for a write that was refused.
    pub fn is_ready(&self) -> bool {
        self.inbound.has_bytes() || self.outbound.is_unblocked()
    }

    /// How long ago the peer last wrote.
    pub fn age(&self) -> Duration {
        self.inbound.age()
    }

    /// Follows a whole message. It wakes the peer if that waits for this message, and for no more.
    pub fn announce(&self, kind: u8) {
        if self.outbound.take_awaited(kind) {
            self.peer.count_down();
        }
    }

    /// Wakes the peer, whatever it waits for.
    pub fn wake(&self) {
        self.peer.ring();
    }
}

impl Read for SharedLink {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.inbound.read(buffer)?;
        if self.inbound.take_wish_for_room() {
            self.wake();
        }
        if count == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(count) }
    }
}

impl Write for SharedLink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.outbound.write(bytes)?;
        if count == 0 && !bytes.is_empty() {
            self.wake();
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

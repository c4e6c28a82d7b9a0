//! How a sleeping process is woken for its shared links.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;

use nix::sys::eventfd::{EfdFlags, EventFd};

use super::memory::Memory;
use super::{Awaited, SharedLink};

/// The word that counts the messages that the sleeper still needs. It is 0 while it is awake.
const MISSING: usize = 0;

/// One for each process. Register it with the poll, edge-triggered. It need not be read.
pub struct Doorbell {
    file: OwnedFd,
    bell: Bell,
}

impl Doorbell {
    pub fn new() -> io::Result<Self> {
        let file = Memory::create(0)?;
        let event = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Self { bell: Bell::map(&file, event.into())?, file })
    }

    /// Asks to be rung once every link has brought the [`Kind`](Awaited::Kind) that it is listed with.
    /// If none is listed with a kind, the first that brings [`Any`](Awaited::Any) message rings.
    ///
    /// Returns whether the caller may sleep, which it may not if a link is ready already. A sender that
    /// answers an earlier request late can make the bell ring too soon, but never too late.
    pub fn arm<'a>(&self, links: impl Iterator<Item = (&'a SharedLink, Awaited)> + Clone) -> bool {
        let kinds = links.clone().filter(|(_, awaited)| matches!(awaited, Awaited::Kind(_)));
        self.bell.memory.word(MISSING).store(kinds.count().max(1) as u64, SeqCst);
        links.into_iter().all(|(link, awaited)| {
            link.inbound.set_awaited(awaited);
            !link.is_ready()
        })
    }

    /// Spares the senders their system calls while the owner is awake.
    pub fn disarm(&self) {
        self.bell.memory.word(MISSING).store(0, SeqCst);
    }

    /// What a peer needs for [`Bell::map`].
    pub(super) fn parts(&self) -> [BorrowedFd<'_>; 2] {
        [self.file.as_fd(), self.as_fd()]
    }
}

impl AsFd for Doorbell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.bell.event.as_fd()
    }
}

/// A doorbell as its senders see it.
pub(super) struct Bell {
    memory: Memory,
    event: OwnedFd,
}

impl Bell {
    pub(super) fn map(file: &OwnedFd, event: OwnedFd) -> io::Result<Self> {
        Ok(Self { memory: Memory::map(file, 0)?, event })
    }

    pub(super) fn count_down(&self) {
        if self.memory.word(MISSING).fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)) == Ok(1) {
            self.signal();
        }
    }

    pub(super) fn ring(&self) {
        if self.memory.word(MISSING).swap(0, SeqCst) != 0 {
            self.signal();
        }
    }

    fn signal(&self) {
        // It fails only after 2^64 signals.
        let _ = nix::unistd::write(&self.event, &1_u64.to_ne_bytes());
    }
}

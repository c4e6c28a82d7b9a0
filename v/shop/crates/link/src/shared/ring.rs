//! One direction of a shared link: a ring of bytes with one writer and one reader.
//!
//! Positions count all bytes so far. Each end keeps its own in private, and only publishes a copy.
//! Every access is sequentially consistent. So of one end that writes and then looks for a sleeper, and
//! another that says that it will sleep and then looks for bytes, at least one sees the other.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

use super::Awaited;
use super::memory::Memory;
use crate::tuning::TUNING;

const CAPACITY: usize = TUNING.ring_bytes;

// The writer's words, and on the next cache line the reader's.
pub(super) const WRITTEN: usize = 0;
/// The position of the ring's first byte. An empty ring starts again there, so it touches only as much
/// memory as its longest backlog, and that stays in the caches.
const ORIGIN: usize = 1;
const WRITTEN_AT: usize = 2;
const WANTS_ROOM: usize = 3;
pub(super) const READ: usize = 8;
const AWAITED: usize = 9;

pub(super) fn create() -> io::Result<OwnedFd> {
    Memory::create(CAPACITY)
}

pub(super) struct Writer {
    memory: Memory,
    written: u64,
    origin: u64,
    is_blocked: bool,
}

impl Writer {
    pub(super) fn map(file: &OwnedFd) -> io::Result<Self> {
        Ok(Self { memory: Memory::map(file, CAPACITY)?, written: 0, origin: 0, is_blocked: false })
    }

    /// Writes as much as fits. If nothing does, it asks the reader to say when there is room.
    pub(super) fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let backlog = self.backlog()?;
        self.is_blocked = backlog == CAPACITY;
        if self.is_blocked {
            self.memory.word(WANTS_ROOM).store(1, SeqCst);
            return Ok(0);
        }
        if backlog == 0 {
            self.origin = self.written;
            self.memory.word(ORIGIN).store(self.origin, SeqCst);
        }
        let (at, count) = (index(self.written, self.origin), bytes.len().min(CAPACITY - backlog));
        let (first, wrapped) = bytes[..count].split_at(count.min(CAPACITY - at));
        self.memory.write(at, first);
        self.memory.write(0, wrapped);
        self.written += count as u64;
        self.memory.word(WRITTEN_AT).store(now(), SeqCst);
        self.memory.word(WRITTEN).store(self.written, SeqCst);
        Ok(count)
    }

    /// Whether the last write was refused, and the next would not be.
    pub(super) fn is_unblocked(&self) -> bool {
        self.is_blocked && self.backlog().ok() != Some(CAPACITY)
    }

    /// Whether the reader waits for a message of this kind. If so, it no longer does.
    pub(super) fn take_awaited(&self, kind: u8) -> bool {
        let matches = |word| word == encode(Awaited::Any) || word == encode(Awaited::Kind(kind));
        let take = |word| matches(word).then_some(encode(Awaited::Nothing));
        self.memory.word(AWAITED).fetch_update(SeqCst, SeqCst, take).is_ok()
    }

    fn backlog(&self) -> io::Result<usize> {
        backlog(self.written, self.memory.word(READ).load(SeqCst))
    }
}

pub(super) struct Reader {
    memory: Memory,
    read: u64,
}

impl Reader {
    pub(super) fn map(file: &OwnedFd) -> io::Result<Self> {
        Ok(Self { memory: Memory::map(file, CAPACITY)?, read: 0 })
    }

    pub(super) fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = buffer.len().min(backlog(self.memory.word(WRITTEN).load(SeqCst), self.read)?);
        // The origin does not move while there is a backlog.
        let at = index(self.read, self.memory.word(ORIGIN).load(SeqCst));
        let (first, wrapped) = buffer[..count].split_at_mut(count.min(CAPACITY - at));
        self.memory.read(at, first);
        self.memory.read(0, wrapped);
        self.read += count as u64;
        self.memory.word(READ).store(self.read, SeqCst);
        Ok(count)
    }

    pub(super) fn has_bytes(&self) -> bool {
        self.memory.word(WRITTEN).load(SeqCst) != self.read
    }

    pub(super) fn age(&self) -> Duration {
        Duration::from_nanos(now().saturating_sub(self.memory.word(WRITTEN_AT).load(SeqCst)))
    }

    pub(super) fn take_wish_for_room(&self) -> bool {
        let wish = self.memory.word(WANTS_ROOM);
        wish.load(SeqCst) != 0 && wish.swap(0, SeqCst) != 0
    }

    pub(super) fn set_awaited(&self, awaited: Awaited) {
        self.memory.word(AWAITED).store(encode(awaited), SeqCst);
    }
}

fn backlog(written: u64, read: u64) -> io::Result<usize> {
    let bytes = written.checked_sub(read).filter(|bytes| *bytes <= CAPACITY as u64);
    let damage =
        || io::Error::new(ErrorKind::InvalidData, "a shared ring's position is impossible");
    bytes.map(|bytes| bytes as usize).ok_or_else(damage)
}

fn index(position: u64, origin: u64) -> usize {
    (position.wrapping_sub(origin) % CAPACITY as u64) as usize
}

fn encode(awaited: Awaited) -> u64 {
    match awaited {
        Awaited::Nothing => 0,
        Awaited::Any => 1,
        Awaited::Kind(kind) => 2 + u64::from(kind),
    }
}

/// In nanoseconds. Unlike an `Instant`, it means the same to both processes.
fn now() -> u64 {
    clock_gettime(ClockId::CLOCK_MONOTONIC).map_or(0, |time| Duration::from(time).as_nanos() as u64)
}

//! Keeps the last of a disk's space for the records that free it.
//!
//! Nothing is trimmed until a cut announces a checkpoint, which may be days away if the store is down. So each
//! record has a [`Rank`], and must leave a share of the reserve to the higher ranks. The highest is never
//! refused. The workers [hear](Space) what is left, and at last append only what a checkpoint needs.
//!
//! A segment of a replica's journal is freed only once its live records have been copied, so that takes space
//! first. One segment's copy still fits when all else has stopped.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use nix::sys::statvfs::statvfs;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::folder::Folder;
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, Rank, Space, SpaceReport};

/// The free space of a disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Room {
    pub(super) free: u64,
    reserve: u64,
    /// The part of it by which calls and epochs are limited. It stops them only if a checkpoint would help.
    stream_reserve: u64,
    /// How much more may be appended before the next look. Copies may take the rest meanwhile.
    budget: u64,
}

impl Room {
    const UNKNOWN: Room = Room { free: u64::MAX, reserve: 0, stream_reserve: 0, budget: u64::MAX };

    pub(super) async fn of(folder: &Arc<Folder>) -> Room {
        let folder = folder.clone();
        spawn_blocking(move || Room::measure(&folder)).await.unwrap_or(Room::UNKNOWN)
    }

    /// This call blocks.
    pub(super) fn measure(folder: &Folder) -> Room {
        let disk = statvfs(folder.root()).ok();
        disk.filter(|disk| disk.blocks() > 0).map_or(Room::UNKNOWN, |disk| {
            let free = disk.blocks_available().saturating_mul(disk.fragment_size());
            // What others have taken of the disk is not the log's to reserve.
            let most = 2 * TUNING.replica.reserve_bytes;
            let (enough, topics) = (most.saturating_sub(free), folder.topics());
            let trimmed = free + bytes_in(folder.root(), &topics, enough);
            let reserve = (trimmed + bytes_in(&topics, &topics, enough)).min(most) / 2;
            let stream_reserve = reserve.min(trimmed / 4 * 3);
            let room = Room { free, reserve, stream_reserve, ..Room::UNKNOWN };
            if room.is_short() { Room { budget: room.reserve / 8, ..room } } else { room }
        })
    }

    pub(super) fn is_short(self) -> bool {
        self.free < self.reserve + MAX_RECORD_BYTES as u64
    }

    /// Whether the journal may keep files that it does not need yet.
    pub(super) fn is_ample(self) -> bool {
        self.free >= 2 * TUNING.replica.reserve_bytes
    }

    /// The size at which the journal starts a new segment.
    pub(super) fn segment_bytes(self) -> u64 {
        let tuning = &TUNING.replica;
        match self.reserve {
            0 => tuning.segment_bytes,
            reserve => (tuning.segment_bytes * reserve / tuning.reserve_bytes).max(1 << 20),
        }
    }

    /// Fails unless the channels' files may take these bytes of topics and of streams. A checkpoint will
    /// trim the streams, so a large copy of theirs may not take the space that the checkpoint's cuts need.
    pub(super) fn check_copy(self, topics: u64, streams: u64) -> Result<(), LogError> {
        let (bytes, last) = (topics + streams, self.reserve / 16);
        let floor = if streams > last { self.floor(Rank::Input) + last } else { last.min(bytes) };
        self.check(floor + bytes)
    }

    /// The same for records from the leader. The journal must still take the trims that follow them.
    pub(super) fn check_fetch(self, bytes: u64) -> Result<(), LogError> {
        self.check(self.reserve / 16 + bytes)
    }

    fn check(self, needed: u64) -> Result<(), LogError> {
        (self.free >= needed)
            .then_some(())
            .ok_or_else(|| LogError::unavailable("the disk is nearly full"))
    }

    /// What a record of this rank must leave free.
    fn floor(self, rank: Rank) -> u64 {
        let sixteenths = match rank {
            Rank::Events => return self.reserve,
            Rank::Input => 10,
            Rank::Work => 8,
            Rank::Essential => 0,
        };
        self.stream_reserve / 16 * sixteenths
    }

    pub(super) fn report(self) -> SpaceReport {
        SpaceReport {
            space: self.space(),
            work_bytes: self.free.saturating_sub(self.floor(Rank::Work)),
        }
    }

    /// It is short a little before input is refused, since a refusal leaves the record's size free.
    fn space(self) -> Space {
        if self.free < self.floor(Rank::Work) - self.stream_reserve / 16 {
            Space::Spent
        } else if self.free < self.floor(Rank::Input) + self.stream_reserve / 32 {
            Space::Short
        } else {
            Space::Enough
        }
    }
}

/// The size of the files under `folder`, but for those under `except`. It stops counting at `enough`.
fn bytes_in(folder: &Path, except: &Path, enough: u64) -> u64 {
    let (mut entries, mut sum) = (fs::read_dir(folder).into_iter().flatten().flatten(), 0);
    while sum < enough
        && let Some(entry) = entries.next()
    {
        sum += entry.metadata().map_or(0, |it| match it.is_dir() {
            true if entry.path() == except => 0,
            true => bytes_in(&entry.path(), except, enough - sum),
            false => it.len(),
        });
    }
    sum
}

/// The room at the last look, less what has been appended since. Its watchers wake when the [`Space`] changes.
pub(super) struct Gauge(watch::Sender<Room>);

impl Gauge {
    pub(super) fn new(room: Room) -> Gauge {
        Gauge(watch::Sender::new(room))
    }

    pub(super) fn watch(&self) -> watch::Receiver<Room> {
        self.0.subscribe()
    }

    pub(super) fn is_short(&self) -> bool {
        self.0.borrow().is_short()
    }

    pub(super) fn set(&self, room: Room) {
        self.change(|old| *old = room);
    }

    /// Accounts for an append, or refuses it.
    pub(super) fn take(&self, rank: Rank, bytes: u64) -> Result<(), LogError> {
        let mut fits = bytes == 0;
        self.change(|room| {
            let left = room.free.saturating_sub(bytes);
            fits |= left >= room.floor(rank) && (room.budget > 0 || rank >= Rank::Work);
            if fits {
                (room.free, room.budget) = (left, room.budget.saturating_sub(bytes));
            }
        });
        match (fits, rank) {
            (true, _) => Ok(()),
            (false, Rank::Work) => Err(LogError::Refused("the log's disks are nearly full".into())),
            (false, _) => Err(LogError::unavailable("its disks are nearly full")),
        }
    }

    fn change(&self, change: impl FnOnce(&mut Room)) {
        self.0.send_if_modified(|room| {
            let before = room.space();
            change(room);
            room.space() != before
        });
    }
}

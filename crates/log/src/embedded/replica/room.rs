//! Keeps the last of a disk's space for the records that free it.
//!
//! Nothing is trimmed until a cut says so, and a trim is itself an entry of the journal. So as disks fill up,
//! the leader first refuses events, and then input, but never a control record or a trim.
//!
//! A segment of the journal is freed only once its live records have been copied, so that takes space first.
//! The shares of the reserve see to it that one segment's copy still fits when input has stopped.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use nix::sys::statvfs::statvfs;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Replica;
use super::peers::PeerRequest;
use crate::embedded::folder::Folder;
use crate::embedded::service::Channel;
use crate::embedded::topics::Replicas;
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, Stream};

/// The free space of a disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Room {
    free: u64,
    reserve: u64,
    /// How much more may be appended before the next look. Copies may take the rest meanwhile.
    budget: u64,
}

impl Room {
    const UNKNOWN: Room = Room { free: u64::MAX, reserve: 0, budget: u64::MAX };

    pub(super) async fn of(folder: &Arc<Folder>) -> Room {
        let folder = folder.clone();
        spawn_blocking(move || Room::measure(&folder)).await.unwrap_or(Room::UNKNOWN)
    }

    /// This call blocks.
    pub(super) fn measure(folder: &Folder) -> Room {
        let disk = statvfs(folder.root()).ok();
        disk.filter(|disk| disk.blocks() > 0).map_or(Room::UNKNOWN, |disk| {
            let bytes = |blocks: u64| blocks.saturating_mul(disk.fragment_size());
            let reserve = TUNING.replica.reserve_bytes.min(bytes(disk.blocks()) / 2);
            let room = Room { free: bytes(disk.blocks_available()), reserve, ..Room::UNKNOWN };
            if room.is_short() { Room { budget: reserve / 8, ..room } } else { room }
        })
    }

    pub(super) fn is_short(self) -> bool {
        self.free < self.reserve + MAX_RECORD_BYTES as u64
    }

    /// The size at which the journal starts a new segment.
    pub(super) fn segment_bytes(self) -> u64 {
        let tuning = &TUNING.replica;
        match self.reserve {
            0 => tuning.segment_bytes,
            reserve => tuning.segment_bytes * reserve / tuning.reserve_bytes,
        }
    }

    /// Fails unless the channels' files may take these bytes of topics and of streams. A checkpoint will
    /// trim the streams, so a large copy of theirs may not take the space that the checkpoint's cuts need.
    pub(super) fn check_copy(self, topics: u64, streams: u64) -> Result<(), LogError> {
        let (bytes, last) = (topics + streams, self.reserve / 16);
        let floor = if streams > last { self.reserve / 2 } else { last.min(bytes) };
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

    /// Accounts for an append, since a disk can fill between two looks. Returns false if it does not fit.
    pub(super) fn take(&mut self, channel: &Channel, bytes: u64) -> bool {
        let left = self.free.saturating_sub(bytes);
        let fits = match channel {
            Channel::Stream(Stream::Control) => true,
            Channel::Stream(Stream::Shard(_)) => left >= self.reserve / 2 && self.budget > 0,
            Channel::Topic(_) => left >= self.reserve && self.budget > 0,
        };
        if fits {
            (self.free, self.budget) = (left, self.budget.saturating_sub(bytes));
        }
        fits
    }
}

impl Replica {
    /// Tells the leader what two of the disks have space for, and has the journals emptied while that is little.
    pub(super) async fn watch_room(&self) -> anyhow::Result<Infallible> {
        let (mut leaders, mut emptied) = (self.leader.subscribe(), 0);
        loop {
            let Some(leader) = leaders.wait_for(Option::is_some).await?.clone() else { continue };
            let ask = async |peer| match self.is_in_sync(peer) {
                true => self.peers.ask::<Room>(peer, &PeerRequest::Room).await.ok(),
                false => None,
            };
            let others = join_all(self.peers.others().map(ask)).await.into_iter().flatten();
            let mut rooms = Vec::from_iter(others.chain([Room::of(&self.store().folder).await]));
            rooms.sort_unstable_by_key(|room| room.free);
            let room = rooms[rooms.len().saturating_sub(2)];
            *leader.room.lock() = room;
            // Each emptying starts a segment, so none follows one that is stuck.
            if room.is_short() && leader.late_replicas(emptied, Replicas::All).await.len() < 2 {
                tracing::warn!(free = room.free, "the log's disks are nearly full");
                emptied = leader.empty_journals().await.unwrap_or(emptied);
            }
            sleep(TUNING.embedded.heartbeat).await;
        }
    }
}

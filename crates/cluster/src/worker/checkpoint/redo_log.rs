//! The redo log: the writes of the [unrecorded](crate::worker::epoch::recording_rule) epochs since the
//! checkpoint, kept in memory so that a recovery seldom has to run those epochs.
//!
//! A worker keeps each such epoch's writes as one entry. In the next epoch's first step it sends the
//! entry to its *backup*, which therefore has a copy of the log if the author dies.
//!
//! - An entry is made before its epoch's cut is accepted. It is used only if the accepted cut is
//!   from the same view, which attempted that epoch once.
//! - No answer depends on a redo log. If one is lost, has a gap or fails its [`Digest`], the epochs
//!   are replayed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, PartitionId, WorkerIndex, Writes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::tuning::TUNING;
use crate::{Checkpoint, Cut, View, ViewNumber};

#[derive(Serialize, Deserialize)]
pub(crate) struct RedoEntry {
    pub(crate) epoch: Epoch,
    pub(crate) writes: Writes,
    /// The result of [`Digest::of_entry`] when the writes were made.
    pub(crate) digest: u64,
    /// About how long a replay of it would take.
    pub(crate) took: Duration,
}

impl RedoEntry {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.writes.bytes()
    }

    /// Puts an entry, or a marker for none, in front of an engine's message batch.
    pub(crate) fn enclose(entry: Option<&Self>, message_batch: &mut Bytes) {
        let mut both = Vec::with_capacity(1 + entry.map_or(0, Self::bytes) + message_batch.len());
        postcard::to_io(&entry, &mut both).expect("a vector takes any write");
        both.extend_from_slice(message_batch);
        *message_batch = both.into();
    }

    pub(crate) fn extract(message_batch: &mut Bytes) -> Option<Self> {
        let (entry, rest) =
            postcard::take_from_bytes(message_batch).expect("bytes from another worker");
        *message_batch = message_batch.slice_ref(rest);
        entry
    }
}

/// Hashes the writes of one attempt at an epoch. Their author keys the hash with the epoch's
/// report, and the worker that redoes them keys it with the accepted cut. Hashes are summed, so
/// writes can be divided among other workers and still be checked.
#[derive(Clone, Copy)]
pub(crate) struct Digest(u64);

impl Digest {
    pub(crate) fn new(view: ViewNumber, epoch: Epoch, epoch_digest: u64) -> Self {
        Self(xxh3_64([view, epoch, epoch_digest].map(u64::to_le_bytes).as_flattened()))
    }

    pub(crate) fn of_cut(cut: &Cut) -> Self {
        Self::new(cut.view, cut.epoch, cut.digest)
    }

    pub(crate) fn of_entry(self, author: WorkerIndex, writes: &Writes) -> u64 {
        self.of_writes(writes).wrapping_add(self.of_author(author))
    }

    pub(crate) fn of_writes(self, writes: &Writes) -> u64 {
        writes.by_partition().map(|(id, part)| self.of_part(id, part)).fold(0, u64::wrapping_add)
    }

    /// The author's term in the sum. It reveals a missing or wrong entry even if that has no
    /// writes.
    pub(crate) fn of_author(self, author: WorkerIndex) -> u64 {
        xxh3_64_with_seed(&author.to_le_bytes(), !self.0)
    }

    pub(crate) fn of_part(self, id: PartitionId, part: &[u8]) -> u64 {
        xxh3_64_with_seed(part, self.0 ^ u64::from(id))
    }
}

/// The worker that keeps a copy of `author`'s redo log. It is halfway round the view, and so on
/// another machine if there are several. A view of one worker has no backup.
pub(crate) fn backup(view: &View, author: WorkerIndex) -> Option<WorkerIndex> {
    let workers = view.placement.workers;
    (workers > 1).then(|| (author + workers / 2) % workers)
}

/// The worker whose redo log `backup` keeps.
pub(crate) fn primary(view: &View, backup: WorkerIndex) -> Option<WorkerIndex> {
    let workers = view.placement.workers;
    (workers > 1).then(|| (backup + workers - workers / 2) % workers)
}

/// A redo log's author, identified by its index in a view.
pub(crate) type Author = (ViewNumber, WorkerIndex);

/// This worker's own redo log and its copy of its primary's, for the checkpoint's view and for the
/// current one.
pub(crate) struct RedoLogs {
    by_author: BTreeMap<Author, RedoLog>,
    max_bytes: usize,
}

#[derive(Default)]
struct RedoLog {
    /// In order.
    entries: VecDeque<RedoEntry>,
    bytes: usize,
}

impl RedoLogs {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self { by_author: BTreeMap::new(), max_bytes }
    }

    /// Appends an entry. One that does not fit leaves a gap until a checkpoint has passed it. A
    /// duplicate is ignored.
    pub(crate) fn extend(&mut self, author: Author, entry: RedoEntry) {
        let redo_log = self.by_author.entry(author).or_default();
        let is_new = redo_log.entries.back().is_none_or(|last| last.epoch < entry.epoch);
        if is_new && redo_log.bytes + entry.bytes() <= self.max_bytes {
            redo_log.bytes += entry.bytes();
            redo_log.entries.push_back(entry);
        }
    }

    pub(crate) fn get(&self, author: Author, epoch: Epoch) -> Option<&RedoEntry> {
        let entries = &self.by_author.get(&author)?.entries;
        entries.get(entries.binary_search_by_key(&epoch, |entry| entry.epoch).ok()?)
    }

    /// Frees memory by dropping the ends of long redo logs. Those epochs can be replayed instead.
    pub(crate) fn make_room(&mut self) {
        for redo_log in self.by_author.values_mut() {
            while redo_log.bytes > self.max_bytes / TUNING.worker.low_memory_redo_divisor
                && let Some(entry) = redo_log.entries.pop_back()
            {
                redo_log.bytes -= entry.bytes();
            }
        }
    }

    /// Drops all entries that cannot follow this checkpoint, or a later one of its view.
    pub(crate) fn release(&mut self, checkpoint: Option<&Checkpoint>) {
        let Some(checkpoint) = checkpoint else { return self.by_author.clear() };
        self.by_author.retain(|(view, _), _| *view == checkpoint.view.number);
        for redo_log in self.by_author.values_mut() {
            while let Some(entry) =
                redo_log.entries.pop_front_if(|entry| entry.epoch <= checkpoint.epoch)
            {
                redo_log.bytes -= entry.bytes();
            }
        }
    }
}

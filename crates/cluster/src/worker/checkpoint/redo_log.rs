//! What the epochs since the checkpoint wrote, kept in memory so that a recovery need not run them.
//!
//! A worker notes each epoch's writes as a *leg* of its *trail*. In the next epoch's first step it
//! sends that leg to its *keeper*, who so has a copy of the trail when its author dies.
//! While checkpoints are late the trail grows long, and so would a replay. It is then also
//! [spilled](super::spill) to the input log.
//!
//! - A leg is made before its epoch's cut counts. It is used only if the cut that counted is of the
//!   same view, which attempted that epoch once.
//! - No answer depends on a trail. Where one is lost, has a gap or fails its [`Digest`], the epochs
//!   are replayed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, PartitionId, WorkerIndex, Writes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::history::History;
use crate::tuning::TUNING;
use crate::{Checkpoint, View, ViewNumber};

#[derive(Serialize, Deserialize)]
pub(crate) struct RedoEntry {
    pub(crate) epoch: Epoch,
    pub(crate) writes: Writes,
    /// From [`Digest::of_entry`], when they were made.
    pub(crate) digest: u64,
    /// About how long a replay of it would take.
    pub(crate) took: Duration,
}

impl RedoEntry {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.writes.bytes()
    }

    /// Puts a leg, or none, in front of an engine's parcel.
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

/// Hashes the writes of one attempt at an epoch. Their author keys it with the epoch's report, and
/// whoever redoes them with the cut that counted. Hashes are added up, so that writes can be dealt
/// out to other workers and still be checked.
#[derive(Clone, Copy)]
pub(crate) struct Digest(u64);

impl Digest {
    pub(crate) fn new(view: ViewNumber, epoch: Epoch, epoch_digest: u64) -> Self {
        Self(xxh3_64([view, epoch, epoch_digest].map(u64::to_le_bytes).as_flattened()))
    }

    pub(crate) fn of_entry(self, author: WorkerIndex, writes: &Writes) -> u64 {
        let parts = writes.by_partition().map(|(id, part)| self.of_part(id, part));
        parts.fold(self.of_author(author), u64::wrapping_add)
    }

    /// So that a leg is missed, and a wrong one noticed, even if it has no writes.
    pub(crate) fn of_author(self, author: WorkerIndex) -> u64 {
        xxh3_64_with_seed(&author.to_le_bytes(), !self.0)
    }

    pub(crate) fn of_part(self, id: PartitionId, part: &[u8]) -> u64 {
        xxh3_64_with_seed(part, self.0 ^ u64::from(id))
    }
}

/// Half way round the view, which is on another machine if there are several. A view of one has none.
pub(crate) fn backup(view: &View, author: WorkerIndex) -> Option<WorkerIndex> {
    let workers = view.placement.workers;
    (workers > 1).then(|| (author + workers / 2) % workers)
}

/// The worker whose trail `backup` keeps.
pub(crate) fn primary(view: &View, backup: WorkerIndex) -> Option<WorkerIndex> {
    let workers = view.placement.workers;
    (workers > 1).then(|| (backup + workers - workers / 2) % workers)
}

/// A trail's author, by its place in a view.
pub(crate) type Author = (ViewNumber, WorkerIndex);

/// This worker's own trail and its ward's, from the checkpoint's view and from the present one.
pub(crate) struct RedoLogs {
    by_author: BTreeMap<Author, RedoLog>,
    max_bytes: usize,
}

#[derive(Default)]
struct RedoLog {
    /// In order.
    entries: VecDeque<RedoEntry>,
    bytes: usize,
    took: Duration,
    /// The last leg that was spilled.
    spilled: Epoch,
}

impl RedoLog {
    fn forget(&mut self, entry: &RedoEntry) {
        self.bytes -= entry.bytes();
        self.took -= entry.took;
    }
}

impl RedoLogs {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self { by_author: BTreeMap::new(), max_bytes }
    }

    /// A leg that does not fit leaves a gap, until a checkpoint has passed it. A repeat is ignored.
    pub(crate) fn extend(&mut self, author: Author, entry: RedoEntry) {
        let redo_log = self.by_author.entry(author).or_default();
        let is_new = redo_log.entries.back().is_none_or(|last| last.epoch < entry.epoch);
        if is_new && redo_log.bytes + entry.bytes() <= self.max_bytes {
            redo_log.bytes += entry.bytes();
            redo_log.took += entry.took;
            redo_log.entries.push_back(entry);
        }
    }

    /// What to send to the keeper after `epoch`.
    pub(crate) fn news(&self, author: Author, epoch: Epoch) -> Option<&RedoEntry> {
        self.by_author.get(&author)?.entries.back().filter(|entry| entry.epoch == epoch)
    }

    /// The next legs to spill, if the trail's epochs took over `long`. They reach no further than
    /// `confirmed`, and fit in `room` bytes unless there is only one.
    pub(crate) fn take_unspilled(
        &mut self,
        author: Author,
        confirmed: Epoch,
        long: Duration,
        room: usize,
    ) -> Vec<&RedoEntry> {
        let redo_log = self.by_author.get_mut(&author).filter(|redo_log| redo_log.took > long);
        let Some(RedoLog { entries, spilled, .. }) = redo_log else { return Vec::new() };
        let (mut taken, mut bytes) = (Vec::new(), 0);
        for entry in entries.range(entries.partition_point(|entry| entry.epoch <= *spilled)..) {
            bytes += entry.bytes();
            if entry.epoch > confirmed || (bytes > room && !taken.is_empty()) {
                break;
            }
            *spilled = entry.epoch;
            taken.push(entry);
        }
        taken
    }

    /// Gives up the ends of long trails, since a replay needs no memory.
    pub(crate) fn make_room(&mut self) {
        for redo_log in self.by_author.values_mut() {
            while redo_log.bytes > self.max_bytes / TUNING.worker.low_memory_redo_divisor
                && let Some(entry) = redo_log.entries.pop_back()
            {
                redo_log.forget(&entry);
            }
        }
    }

    /// Forgets all that cannot lead on from this checkpoint, or from a later one of its view.
    pub(crate) fn release(&mut self, checkpoint: Option<&Checkpoint>) {
        let Some(checkpoint) = checkpoint else { return self.by_author.clear() };
        self.by_author.retain(|(view, _), _| *view == checkpoint.view.number);
        for redo_log in self.by_author.values_mut() {
            while let Some(entry) =
                redo_log.entries.pop_front_if(|entry| entry.epoch <= checkpoint.epoch)
            {
                redo_log.forget(&entry);
            }
        }
    }

    /// The legs that lead from the newest checkpoint through epochs that counted.
    pub(crate) fn usable(&self, author: Author, history: &History) -> Vec<&RedoEntry> {
        let counts = |epoch| history.accepted(epoch).is_some_and(|it| it.cut().view == author.0);
        let all = self.by_author.get(&author).into_iter().flat_map(|redo_log| &redo_log.entries);
        let unbroken =
            all.zip(history.base() + 1..).take_while(|(entry, epoch)| entry.epoch == *epoch);
        let mut entries = Vec::from_iter(unbroken.map(|(entry, _)| entry));
        while entries.pop_if(|entry| !counts(entry.epoch)).is_some() {}
        entries
    }
}

//! One partition: its contents, and the undo entries that lead back to a checkpoint.

mod entries;
mod maps;
mod redo;

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use serde_bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::entries::{field_key, split_field_key};
pub(crate) use self::maps::EntryKey;
use super::entities::{self, Entities};
use super::event_outbox::EventOutbox;
use super::expiring::{self, ExpiringHash, ExpiringIds};
use super::ids::{self, IdHash, Ids, shorten};
use super::replies::{Mark, Replies};
use super::timer_index::TimerIndex;
use crate::model::encoding::{append, read_all};
use crate::model::expiry;
use crate::model::key::EntityKey;
use crate::model::kind::DEFERRED;
use crate::model::large::{Cell, Meter, ValueCache};
use crate::model::map::Maps;
use crate::model::prefetch::prefetch_end;
use crate::model::row::{LargeFields, Row};
use crate::state::admitted::Admitted;
use crate::tuning::TUNING;
use crate::{Changes, Epoch, PartitionId, RequestHash, Secret};

/// The memory that a large value takes even while it is absent: its cell, its entity's slot and
/// lists, and its entry in the snapshots' value index.
const BYTES_PER_VALUE: usize = 320;

/// What is needed to return to the state at one checkpoint, from the state at the next.
struct Undo {
    /// The checkpoint's epoch, or 0 for the state that was installed.
    epoch: Epoch,
    /// The cluster's time then, or 0.
    time: u64,
    /// The entities that have been written since, each as it was before that write: its key, its
    /// small fields, and whether it has an entry in `large`.
    rows: Vec<u8>,
    /// Without sorted maps. Keeping one would keep a whole leaf for each entry that is written.
    large: Vec<Arc<LargeFields>>,
    /// The entries of sorted maps that have been written since, each with the value that it had.
    entries: Vec<u8>,
    /// The large values that have been written since. The next checkpoint stores them.
    written: Vec<Weak<Cell>>,
    /// The size of the small changes that the next checkpoint has taken to the store.
    taken_bytes: usize,
    replies: Mark,
    deferred: Vec<Admitted>,
    event_outbox: EventOutbox,
}

/// One partition's entities, replies and deferred transactions. It can be built on any thread.
pub struct Partition {
    id: PartitionId,
    pub(super) entities: Entities,
    /// How many entries their sorted maps have.
    map_entries: usize,
    pub(crate) timers: TimerIndex,
    pub(super) replies: Replies,
    pub(super) ids: Ids,
    expiring: ExpiringIds,
    pub(crate) deferred: Vec<Admitted>,
    pub(crate) event_outbox: EventOutbox,
    /// An epoch has taken deferred calls since the writes were last copied.
    has_resumed: bool,
    /// The large values that no announced checkpoint has.
    unsaved_values: Meter,
    pub(super) changes: Changes,
    /// Oldest first. Empty only while the partition is being restored.
    undo: VecDeque<Undo>,
    /// Counts the `Undo`s that were ever begun.
    generation: u32,
}

impl Partition {
    pub fn empty(id: PartitionId, secret: Secret) -> Self {
        Self {
            id,
            entities: Entities::new(id, secret),
            map_entries: 0,
            timers: TimerIndex::default(),
            replies: Replies::default(),
            ids: Ids::default(),
            expiring: ExpiringIds::default(),
            deferred: Vec::new(),
            event_outbox: EventOutbox::default(),
            has_resumed: false,
            unsaved_values: Meter::default(),
            changes: Changes::default(),
            undo: VecDeque::new(),
            generation: 0,
        }
    }

    /// Takes the hashes of all IDs whose replies stay in the store. `partitions` is the cluster's
    /// number of them. This ends a load, and does the work that would otherwise fall to the engine.
    pub fn restore_old_ids(&mut self, lists: &[&[IdHash]], partitions: usize) {
        self.entities.index_loaded();
        self.ids.share_among(partitions);
        self.ids.extend(lists);
    }

    /// The same for the IDs that expire.
    pub fn restore_expiring_ids(&mut self, lists: &[&[ExpiringHash]]) {
        self.expiring.extend(lists);
    }

    /// Its live state: the length of its entities' keys and encoded fields, wherever they are.
    pub fn live_bytes(&self) -> usize {
        self.entities.live_bytes()
    }

    /// The part of that which is in large values.
    pub fn value_bytes(&self) -> usize {
        self.entities.large_total().bytes
    }

    /// An estimate of the memory that it takes, without the large values that could be dropped.
    pub fn fixed_bytes(&self) -> usize {
        let rows = (self.live_bytes() - self.value_bytes()) * 3 / 2;
        let values = self.entities.large_total().count * BYTES_PER_VALUE;
        rows + values
            + self.unsaved_values.bytes()
            + self.reply_bytes()
            + self.event_outbox.bytes()
            + self.timers.bytes()
            + (self.ids.len() + self.expiring.len()) * 4
    }

    /// The memory that recent replies take.
    pub fn reply_bytes(&self) -> usize {
        self.replies.bytes()
    }

    /// How many replies are only in the store.
    pub fn old_ids(&self) -> usize {
        self.ids.len() + self.expiring.len() - self.replies.len()
    }

    pub fn id(&self) -> PartitionId {
        self.id
    }

    /// A hash of the contents but for evicted replies, for tests. It reads all of them.
    pub fn fingerprint(&self) -> u64 {
        self.entities.fingerprint()
            ^ self.replies.fingerprint()
            ^ xxh3_64(&self.encode_deferred())
            ^ self.event_outbox.fingerprint()
    }

    pub(crate) fn read(&self, key: &EntityKey) -> Row {
        self.entities.read(key)
    }

    pub(crate) fn with_hash(&self, hash: u64) -> impl Iterator<Item = (EntityKey, Row)> + use<> {
        self.entities.with_hash(hash).into_iter()
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = (EntityKey, Row)> {
        self.entities.rows()
    }

    /// Prefetches the memory in which the next write will be noted.
    pub(super) fn prefetch_logs(&self) {
        self.changes.prefetch_end();
        self.undo.back().inspect(|undo| prefetch_end(&undo.rows));
    }

    pub(crate) fn write(&mut self, key: &EntityKey, old: &Row, new: &Row) {
        let undo = self.undo.back_mut().expect("an installed partition");
        if self.entities.write(key, new, self.generation) {
            let large = old.large.as_ref().and_then(|_| old.clone().with_maps(&Maps::new()).large);
            let row = (Bytes::new(key.bytes()), Bytes::new(&old.small), large.is_some());
            append(&mut undo.rows, &row);
            undo.large.extend(large);
        }
        if !new.shares_large_fields(old) {
            for (field, large) in new.large_fields() {
                if !old.large(*field).is_some_and(|old| old.shares_cell(large)) {
                    undo.written.push(large.note_written(&self.unsaved_values));
                }
            }
            self.log_entries(key, old, new);
        }
        self.note_change(key, old, new);
    }

    pub(crate) fn reply(&self, hash: u64, id: &[u8]) -> Option<&[u8]> {
        self.replies.get(hash, id)
    }

    /// False for nearly every ID that has no reply, and for none that has.
    pub(crate) fn may_have_answered(&self, hash: u64, id: &[u8]) -> bool {
        match expiry::of(id) {
            Some(second) => self.expiring.may_contain(expiring::key(second, hash)),
            None => self.ids.may_contain(shorten(hash)),
        }
    }

    pub(super) fn can_evict(&self) -> bool {
        self.replies.has_any_before(self.stored_replies())
    }

    /// Evicts the oldest replies until `bytes` are free, if it can. Returns how many are.
    pub(super) fn evict_replies(&mut self, bytes: usize) -> usize {
        let (before, stored) = (self.replies.bytes(), self.stored_replies());
        while before - self.replies.bytes() < bytes && self.can_evict() {
            self.replies.evict(stored);
        }
        before - self.replies.bytes()
    }

    /// The replies before this mark are in the store, and no rollback takes them back.
    fn stored_replies(&self) -> Mark {
        self.undo.front().expect("an installed partition").replies
    }

    pub(crate) fn record_reply(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        self.remember(hash, id, reply);
        self.changes.put_kind(expiry::reply_kind(id), id, reply);
    }

    fn hash_id(&self, id: &[u8]) -> u64 {
        RequestHash::of(&self.entities.secret, id).short()
    }

    fn remember(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        self.replies.insert(hash, id, reply);
        match expiry::of(id) {
            Some(second) => self.expiring.insert(expiring::key(second, hash)),
            None => self.ids.insert(shorten(hash)),
        }
    }

    /// Prepares the partition for an engine, in a cluster with this number of partitions.
    pub(super) fn begin(&mut self, partitions: usize) {
        self.entities.index_loaded();
        self.ids.share_among(partitions);
        self.begin_undo(0, 0);
    }

    pub(crate) fn checkpoint(&mut self, epoch: Epoch, time: u64) -> Changes {
        let deferred_before = self.undo.back().is_some_and(|undo| !undo.deferred.is_empty());
        if !self.deferred.is_empty() {
            self.changes.put(&[DEFERRED], &self.encode_deferred());
        } else if deferred_before {
            self.changes.delete(&[DEFERRED]);
        }
        let covered = self.undo.back_mut().expect("an installed partition");
        self.event_outbox.checkpoint(&covered.event_outbox, &mut self.changes);
        covered.taken_bytes = self.changes.small_bytes();
        self.begin_undo(epoch, time);
        self.changes.time = time;
        std::mem::take(&mut self.changes)
    }

    /// Makes the current state one that a rollback can return to.
    fn begin_undo(&mut self, epoch: Epoch, time: u64) {
        self.generation += 1;
        self.undo.push_back(Undo {
            epoch,
            time,
            rows: Vec::new(),
            large: Vec::new(),
            entries: Vec::new(),
            written: Vec::new(),
            taken_bytes: 0,
            replies: self.replies.end(),
            deferred: self.deferred.clone(),
            event_outbox: self.event_outbox.saved(),
        });
    }

    pub(crate) fn release(&mut self, epoch: Epoch, cache: &mut ValueCache) {
        while self.undo.get(1).is_some_and(|next| next.epoch <= epoch) {
            let stored = self.undo.pop_front().expect("it has a second");
            stored.written.into_iter().for_each(|cell| cache.add(cell));
        }
        let oldest = self.undo.front().expect("an installed partition");
        if self.expiring.len() > 0 {
            self.replies.expire(oldest.time, oldest.replies);
            self.expiring.expire(oldest.time);
        }
    }

    pub(crate) fn roll_back(&mut self, epoch: Epoch) {
        self.changes = Changes::default();
        let Some(first) = self.undo.iter().rposition(|undo| undo.epoch <= epoch) else {
            panic!("partition {} cannot roll back to epoch {epoch}, which was released", self.id);
        };
        let mut undone = Vec::from(self.undo.split_off(first));
        self.undo_writes(&undone);
        let undo = undone.swap_remove(0);
        let secret = self.entities.secret;
        let seconds = Vec::from_iter(self.replies.ids_after(undo.replies).map(expiry::of));
        let all = self.replies.truncate(undo.replies, |id| RequestHash::of(&secret, id).short());
        let mut hashes = Vec::with_capacity(all.len());
        for (hash, second) in all.into_iter().zip(seconds) {
            match second {
                Some(second) => self.expiring.remove(expiring::key(second, hash)),
                None => hashes.push(hash),
            }
        }
        for some in hashes.rchunks(TUNING.state.prefetch_batch) {
            ids::warm(some.iter().map(|hash| (&self.ids, shorten(*hash))));
            some.iter().rev().for_each(|hash| self.ids.remove(shorten(*hash)));
        }
        self.deferred = undo.deferred;
        self.event_outbox = undo.event_outbox;
        self.begin_undo(undo.epoch, undo.time);
    }

    fn undo_writes(&mut self, undone: &[Undo]) {
        let entries = undone.iter().flat_map(|undo| read_all(&undo.entries));
        let entries = entries.map(|(key, old)| (EntryKey::parse(key).expect("it was logged"), old));
        self.set_entries(Vec::from_iter(entries).into_iter().rev());
        let has_maps = self.map_entries > 0;
        let mut large = undone.iter().flat_map(|undo| &undo.large);
        let entries = undone.iter().flat_map(|undo| read_all::<(&[u8], &[u8], bool)>(&undo.rows));
        let rows = Vec::from_iter(entries.map(|(key, small, has_large)| {
            (self.entities.key(key), small, has_large.then(|| large.next()).flatten())
        }));
        // The records that the writes appended are removed first. Otherwise they would leave gaps
        // to close.
        for is_restoring in [false, true] {
            for batch in rows.rchunks(TUNING.state.prefetch_batch) {
                entities::warm(batch.iter().map(|(key, ..)| (&self.entities, key.hash())), true);
                for (key, small, large) in batch.iter().rev() {
                    let now = if has_maps { self.entities.read(key) } else { Row::default() };
                    if is_restoring {
                        let row = Row { large: large.cloned(), ..Row::of_small(small) };
                        self.entities.write(key, &row.with_maps(now.maps()), 0);
                    } else if now.maps().is_empty() {
                        self.entities.remove_if_last(key);
                    }
                }
            }
        }
    }

    pub(crate) fn unsaved_bytes(&self) -> usize {
        let undo = self.undo.iter().map(|undo| {
            undo.rows.len() + undo.entries.len() + size_of_val(&undo.written[..]) + undo.taken_bytes
        });
        self.changes.small_bytes() + self.unsaved_values.bytes() + undo.sum::<usize>()
    }

    fn encode_deferred(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.deferred).expect("a vector takes any write")
    }
}

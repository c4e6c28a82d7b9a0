//! What a worker owns between epochs: for each partition its entities, the [marks] of the calls to them, the
//! replies to its request IDs, and its transactions that are deferred to the next epoch.
//!
//! Entities and replies are written only when an epoch closes. Each write also joins the partition's
//! change [stream], beside its before-image. So a surviving worker can return to an earlier checkpoint
//! without loading it.
//!
//! Replies beyond a budget are evicted, once they are in an announced checkpoint. Three bytes of
//! every ID's hash stay in memory, which is enough to know that a call is new, or that the store
//! must be searched. Nothing stays of an expired ID.

pub(crate) mod admitted;
pub(crate) mod changes;
mod entities;
mod event_outbox;
mod expiring;
mod ids;
pub(crate) mod marks;
mod overflow;
mod packed_page;
mod partition;
mod patch;
mod record_form;
mod records;
mod remainders;
mod replies;
pub(crate) mod spill;
pub(crate) mod stream;
mod table;
mod timer_index;
mod values;
mod work;

pub use expiring::{ExpiringHash, expiring_hash};
pub use ids::{IdHash, id_hash};
pub(crate) use marks::Mark;
pub(crate) use partition::{EntryKey, Unmarked, field_key, split_field_key};
pub use partition::{Partition, SavingAgain, Standby};
pub(crate) use work::Work;

use std::time::Duration;

use crate::model::key::EntityKey;
use crate::model::large::ValueCache;
use crate::model::row::Row;
use crate::tuning::TUNING;
use crate::{Epoch, PartitionId, Placement, Secret, WorkerIndex};

/// One worker's place in a view, and the partitions that it holds.
pub(crate) struct State {
    pub(crate) me: WorkerIndex,
    pub(crate) placement: Placement,
    pub(crate) secret: Secret,
    /// In order of ID, and without gaps, since each epoch goes through all of them several times.
    partitions: Vec<Partition>,
    /// By ID, each one's place in that list.
    places: Vec<Option<u32>>,
    /// By partition, since it was last taken.
    work: Vec<u64>,
    pub(crate) values: ValueCache,
}

impl State {
    pub(crate) fn new() -> Self {
        Self {
            me: 0,
            placement: Placement::even(0, 1),
            secret: Secret::PUBLIC,
            partitions: Vec::new(),
            places: Vec::new(),
            work: Vec::new(),
            values: ValueCache::default(),
        }
    }

    pub(crate) fn join(&mut self, me: WorkerIndex, placement: Placement) -> Vec<Partition> {
        let lost = |held: &mut Partition| placement.owners.get(held.id() as usize) != Some(&me);
        let lost = self.partitions.extract_if(.., lost).collect();
        self.places.clear();
        self.note_places(0);
        self.work = vec![0; placement.owners.len()];
        (self.me, self.placement) = (me, placement);
        lost
    }

    pub(crate) fn install(&mut self, mut partition: Partition) {
        partition.begin(self.placement.owners.len(), 0);
        self.insert(partition);
    }

    pub(crate) fn take_all(&mut self) -> impl Iterator<Item = Partition> {
        self.places.clear();
        self.partitions.drain(..)
    }

    pub(crate) fn insert(&mut self, partition: Partition) {
        assert_eq!(partition.entities.secret, self.secret, "a partition of another cluster");
        match self.partitions.binary_search_by_key(&partition.id(), Partition::id) {
            Ok(at) => self.partitions[at] = partition,
            Err(at) => {
                self.partitions.insert(at, partition);
                self.note_places(at);
            }
        }
    }

    fn note_places(&mut self, first: usize) {
        for (at, partition) in self.partitions.iter().enumerate().skip(first) {
            let id = partition.id() as usize;
            self.places.resize(self.places.len().max(id + 1), None);
            self.places[id] = Some(at as u32);
        }
    }

    fn place(&self, id: PartitionId) -> Option<usize> {
        self.places.get(id as usize)?.map(|at| at as usize)
    }

    pub(crate) fn partitions(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter()
    }

    pub(crate) fn partitions_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        self.partitions.iter_mut()
    }

    /// The worker that owns the entity or request ID with this hash.
    pub(crate) fn owner(&self, hash: u64) -> WorkerIndex {
        self.placement.owners[self.partition_id(hash) as usize]
    }

    pub(crate) fn owns(&self, key: &EntityKey) -> bool {
        self.owner(key.hash()) == self.me
    }

    pub(crate) fn partition(&self, hash: u64) -> &Partition {
        self.held(self.partition_id(hash)).expect("an owned partition")
    }

    pub(crate) fn held(&self, id: PartitionId) -> Option<&Partition> {
        self.place(id).map(|at| &self.partitions[at])
    }

    pub(crate) fn partition_mut(&mut self, hash: u64) -> &mut Partition {
        let at = self.place(self.partition_id(hash)).expect("an owned partition");
        &mut self.partitions[at]
    }

    pub(crate) fn read(&self, key: &EntityKey) -> Row {
        self.partition(key.hash()).read(key)
    }

    /// Prefetches the entities with these hashes into the CPU cache, or from the disk.
    pub(crate) fn warm(&self, hashes: impl Iterator<Item = u64>) {
        entities::warm(hashes.map(|hash| (&self.partition(hash).entities, hash)), false);
    }

    pub(crate) fn has_spilled(&self) -> bool {
        self.partitions().any(|it| it.spilled_bytes() > 0)
    }

    /// Has the disk begin to fetch the entity with this hash, if it is there.
    pub(crate) fn prefetch(&self, hash: u64) {
        self.partition(hash).entities.prefetch_spilled(hash);
    }

    /// Whether reading the entity with this hash needs no more time than `patience`, which it uses up.
    pub(crate) fn fetch(&self, hash: u64, patience: &mut Duration) -> bool {
        self.partition(hash).entities.fetch(hash, patience)
    }

    /// Prefetches the memory that says whether these request IDs are new.
    pub(crate) fn warm_ids(&self, hashes: impl Iterator<Item = u64>) {
        ids::warm(hashes.map(|hash| (&self.partition(hash).ids, ids::shorten(hash))));
    }

    /// Prefetches the memory that says whether the roots with these hashes have these marks.
    pub(crate) fn warm_marks(&self, marks: impl Iterator<Item = (u64, Mark)>) {
        marks::warm(marks.map(|(root, mark)| (&self.partition(root).marks, mark)));
    }

    /// Prefetches the memory that recording these IDs' replies will write.
    pub(crate) fn warm_replies(&self, hashes: impl Iterator<Item = u64>) {
        hashes.for_each(|hash| self.partition(hash).prefetch_reply(hash));
    }

    /// Takes each entity's old and new row, and writes those that have changed.
    pub(crate) fn write<'a>(
        &mut self,
        entities: impl Iterator<Item = (&'a EntityKey, &'a Row, &'a Row)>,
    ) {
        let mut changed = entities.filter(|(_, old, new)| new != old).peekable();
        let mut some = Vec::with_capacity(TUNING.state.prefetch_batch);
        while changed.peek().is_some() {
            some.extend(changed.by_ref().take(TUNING.state.prefetch_batch));
            let wanted = some.iter().map(|(key, ..)| {
                let partition = self.partition(key.hash());
                partition.stretch.prefetch_end();
                (&partition.entities, key.hash())
            });
            entities::warm(wanted, true);
            for (key, old, new) in some.drain(..) {
                self.partition_mut(key.hash()).write(key, old, new);
            }
        }
    }

    pub(crate) fn release(&mut self, epoch: Epoch) {
        for partition in &mut self.partitions {
            partition.release(epoch, &mut self.values);
        }
    }

    pub(crate) fn reply_bytes(&self) -> usize {
        self.partitions().map(Partition::reply_bytes).sum()
    }

    /// Evicts about `bytes` of replies, from the partitions that have the most. Returns how
    /// many it could.
    pub(crate) fn evict_replies(&mut self, bytes: usize) -> usize {
        let mut freed = 0;
        while freed < bytes
            && let Some(fullest) = (self.partitions_mut())
                .filter(|partition| partition.can_evict())
                .max_by_key(|partition| partition.reply_bytes())
        {
            freed += fullest.evict_replies(bytes - freed);
        }
        freed
    }

    /// Charges the partition of the entity or request ID with this hash.
    pub(crate) fn charge(&mut self, hash: u64, work: Work) {
        let id = self.partition_id(hash);
        self.work[id as usize] += work as u64;
    }

    pub(crate) fn take_work(&mut self) -> Vec<(PartitionId, u64)> {
        let taken = self.work.iter_mut().map(std::mem::take);
        (0..).zip(taken).filter(|(_, work)| *work > 0).collect()
    }

    fn partition_id(&self, hash: u64) -> PartitionId {
        self.placement.partition_of(hash)
    }
}

//! What a worker owns between epochs: for each partition its entities, the replies to its request
//! IDs, and its transactions that are carried over to the next epoch.
//!
//! State is written only when an epoch closes. Each write is also noted twice: forwards, for the
//! next checkpoint, and backwards, so that a survivor can return to an earlier one without a reload.

mod entities;
mod partition;
mod replies;

pub use partition::Partition;

use crate::key::EntityKey;
use crate::row::Row;
use crate::{PartitionId, Placement, WorkerIndex};

/// One worker's place in a view, and the partitions that it holds.
pub(crate) struct State {
    pub(crate) me: WorkerIndex,
    pub(crate) placement: Placement,
    /// By ID.
    partitions: Vec<Option<Partition>>,
}

impl State {
    pub(crate) fn new() -> Self {
        Self { me: 0, placement: Placement::even(0, 1), partitions: Vec::new() }
    }

    pub(crate) fn join(&mut self, me: WorkerIndex, placement: Placement) -> Vec<Partition> {
        let lost = |held: &mut Partition| placement.owners.get(held.id() as usize) != Some(&me);
        let lost = self.partitions.iter_mut().filter_map(|slot| slot.take_if(lost)).collect();
        (self.me, self.placement) = (me, placement);
        lost
    }

    pub(crate) fn install(&mut self, partition: Partition) {
        let id = partition.id() as usize;
        self.partitions.resize_with(self.partitions.len().max(id + 1), || None);
        self.partitions[id] = Some(partition);
    }

    pub(crate) fn partitions(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().flatten()
    }

    pub(crate) fn partitions_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        self.partitions.iter_mut().flatten()
    }

    /// The worker that owns the entity or request ID with this hash.
    pub(crate) fn owner(&self, hash: u64) -> WorkerIndex {
        self.placement.owners[self.partition_id(hash) as usize]
    }

    pub(crate) fn owns(&self, key: &EntityKey) -> bool {
        self.owner(key.hash()) == self.me
    }

    pub(crate) fn partition(&self, hash: u64) -> &Partition {
        self.partitions[self.partition_id(hash) as usize].as_ref().expect("an owned partition")
    }

    pub(crate) fn partition_mut(&mut self, hash: u64) -> &mut Partition {
        let id = self.partition_id(hash);
        self.partitions[id as usize].as_mut().expect("an owned partition")
    }

    pub(crate) fn read(&self, key: &EntityKey) -> Row {
        self.partition(key.hash()).read(key)
    }

    /// Writes an entity if it has changed, and returns its share of the epoch's digest.
    pub(crate) fn write(&mut self, key: &EntityKey, old: &Row, new: &Row) -> u64 {
        if new.small == old.small && new.large_changes(old).next().is_none() {
            return 0;
        }
        self.partition_mut(key.hash()).write(key, old, new);
        new.digest(old, key.hash())
    }

    fn partition_id(&self, hash: u64) -> PartitionId {
        // The middle bits, because a partition's hash tables use the highest and the lowest.
        let middle = u64::from((hash >> 24) as u32);
        ((middle * self.placement.owners.len() as u64) >> 32) as PartitionId
    }
}

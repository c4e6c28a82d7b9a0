//! Which partition holds a key, and which worker holds a partition.

use serde::{Deserialize, Serialize};

/// A fixed hash range of entities and of request IDs.
pub type PartitionId = u32;

/// A worker's place among the members of the current view.
pub type WorkerIndex = u16;

/// The owner of every partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// How many workers take part in each step. One of them may own nothing.
    pub workers: u16,
    /// By partition.
    pub owners: Vec<WorkerIndex>,
}

impl Placement {
    /// The bits of a hash that choose its partition.
    pub(crate) const PARTITION_BITS: u64 = (u32::MAX as u64) << 24;

    /// Those of them that entities with one prefix share. Tables need the rest to tell them apart.
    /// Unless the partitions are a power of two, a few prefixes lie across two partitions.
    pub(crate) const SHARED_BITS: u64 = (u16::MAX as u64) << 40;

    /// The partition of the entity or request ID with this hash.
    pub(crate) fn partition_of(&self, hash: u64) -> PartitionId {
        // The middle bits, because a partition's tables use the lowest, and an epoch's the highest.
        let middle = (hash & Self::PARTITION_BITS) >> Self::PARTITION_BITS.trailing_zeros();
        ((middle * self.owners.len() as u64) >> 32) as PartitionId
    }

    /// Assigns the partitions round-robin.
    pub fn even(partitions: u32, workers: u16) -> Self {
        let owners = (0..partitions).map(|p| (p % u32::from(workers)) as WorkerIndex).collect();
        Self { workers, owners }
    }

    pub fn owned_by(&self, worker: WorkerIndex) -> impl Iterator<Item = PartitionId> {
        (0..).zip(&self.owners).filter(move |(_, owner)| **owner == worker).map(|(p, _)| p)
    }
}

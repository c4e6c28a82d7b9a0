//! Which partition holds a key, and which worker holds a partition.

use serde::{Deserialize, Serialize};

/// A fixed hash range of entities and of request IDs.
pub type PartitionId = u32;

/// A worker's place among the members of the present view.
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
    /// Deals the partitions out in turn.
    pub fn even(partitions: u32, workers: u16) -> Self {
        let owners = (0..partitions).map(|p| (p % u32::from(workers)) as WorkerIndex).collect();
        Self { workers, owners }
    }

    pub fn owned_by(&self, worker: WorkerIndex) -> impl Iterator<Item = PartitionId> {
        (0..).zip(&self.owners).filter(move |(_, owner)| **owner == worker).map(|(p, _)| p)
    }
}

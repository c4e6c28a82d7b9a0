//! One worker's engine.
#![allow(unused, clippy::todo)]

use std::sync::Arc;

use crate::*;

/// One partition's entities, replies and carried transactions. It can be built on any thread.
pub struct Partition {}

impl Partition {
    pub fn empty(id: PartitionId) -> Self {
        todo!()
    }

    /// Takes one live entry of a snapshot. Each key comes once, in ascending order.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        todo!()
    }

    pub fn id(&self) -> PartitionId {
        todo!()
    }

    /// A hash of the contents, for tests. It reads all of them.
    pub fn fingerprint(&self) -> u64 {
        todo!()
    }
}

/// One worker's partitions, and the epoch that is running on them. It is `Send`, and its thread
/// needs a stack of [`Engine::STACK_BYTES`].
pub struct Engine {}

impl Engine {
    pub const STACK_BYTES: usize = 64 << 20;

    pub fn new(application: Arc<dyn Application>, monitor: Box<dyn Monitor>) -> Self {
        todo!()
    }

    /// Takes a place in a view, between epochs. Returns the partitions that it no longer owns.
    /// Those that it lacks must be installed before the next epoch.
    pub fn join(&mut self, me: WorkerIndex, placement: Placement) -> Vec<Partition> {
        todo!()
    }

    /// Adds or replaces a partition.
    pub fn install(&mut self, partition: Partition) {
        todo!()
    }

    pub fn partitions(&self) -> impl Iterator<Item = &Partition> {
        std::iter::empty()
    }

    /// Starts an epoch, and takes its first step.
    pub fn begin(&mut self, opening: Opening) -> Outbox {
        todo!()
    }

    pub fn step(&mut self, inbox: Inbox) -> Progress {
        todo!()
    }

    /// Hands over what has changed since the last call, between epochs, in constant time a
    /// partition. Every owned partition is listed. The present state becomes one that
    /// [`roll_back`](Self::roll_back) can return to, under the name `epoch`.
    pub fn checkpoint(&mut self, epoch: Epoch) -> Vec<(PartitionId, Changes)> {
        todo!()
    }

    /// Says that no rollback will go behind the checkpoint at `epoch`.
    pub fn release(&mut self, epoch: Epoch) {
        todo!()
    }

    /// Abandons any running epoch and returns every partition to the checkpoint at `epoch`. One
    /// that was installed with no checkpoint up to `epoch` since returns to its installed state.
    pub fn roll_back(&mut self, epoch: Epoch) {
        todo!()
    }

    /// The memory held for rollback and for the next checkpoint.
    pub fn unsaved_bytes(&self) -> usize {
        todo!()
    }
}

//! A partition outside any engine, which follows the epochs that its owner runs.

use std::sync::Arc;

use super::Partition;
use crate::model::large::ValueCache;
use crate::{Changes, Disk, DiskError, Epoch, PartitionId, Unpublished, Urgency};

/// A replica of a partition, as of some accepted epoch.
///
/// It takes the same checkpoints as the owner. So they can be stored in place of the owner's, and once it is
/// [promoted](crate::Engine::promote), it knows what the store lacks. It keeps no reply that the store has,
/// and such a large value only in [an engine's cache](crate::Engine::release_standby).
pub struct Standby {
    pub(super) partition: Partition,
}

impl Standby {
    /// Takes a partition as of `checkpoint`, which is 0 for an empty one. `partitions` is the cluster's
    /// number of them.
    pub fn new(mut partition: Partition, checkpoint: Epoch, partitions: usize) -> Self {
        partition.begin(partitions, checkpoint);
        Self { partition }
    }

    /// Takes an owner's partition back to `epoch`.
    pub(crate) fn from_owned(mut partition: Partition, epoch: Epoch) -> Self {
        partition.rewind(epoch);
        Self { partition }
    }

    pub(crate) fn into_owned(
        mut self,
        checkpoint: Epoch,
        in_flight: Option<Epoch>,
        epoch: Epoch,
    ) -> Partition {
        // Before a replay, it has not passed the cut that announces the checkpoint.
        if self.partition.undo[0].epoch < checkpoint {
            self.release(checkpoint);
        }
        let Self { mut partition, .. } = self;
        assert_eq!(partition.undo[0].epoch, checkpoint, "a standby has missed a checkpoint");
        match in_flight {
            Some(_) => {
                let last = partition.undo.back().map(|it| it.epoch);
                assert_eq!(last, in_flight, "a standby has missed the checkpoint in flight");
            }
            None => partition.join_unannounced(),
        }
        partition.forget_recent_changes();
        partition.set_savepoint(epoch, epoch);
        partition
    }

    pub fn id(&self) -> PartitionId {
        self.partition.id
    }

    pub fn partition(&self) -> &Partition {
        &self.partition
    }

    /// As [`Partition::spill`].
    pub fn spill(&mut self, disk: &Arc<Disk>, urgency: Urgency) -> Result<(), DiskError> {
        self.partition.spill(disk, urgency)
    }

    /// Has the disk begin to fetch the rows that a later [`redo`](Self::redo) of this part will need.
    pub fn prefetch(&self, part: &[u8]) {
        self.partition.prefetch_part(part);
    }

    /// Whether that redo would not have to wait for the disk.
    pub fn has_rows_for(&self, part: &[u8]) -> bool {
        self.partition.fetch_part(part)
    }

    /// Takes it through the epochs that wrote `parts` of their [`Writes`](crate::Writes), in order.
    pub fn redo(&mut self, parts: &[&[u8]]) {
        self.partition.redo(parts);
    }

    /// Does what the cut of `epoch` says. Call it after the writes of that epoch, and before any
    /// checkpoint that follows them.
    pub fn close_epoch(&mut self, epoch: Epoch, unpublished: &Unpublished) {
        self.partition.remove_published(epoch, unpublished);
    }

    /// As [`Engine::checkpoint`](crate::Engine::checkpoint). `time` is that of the epoch. Only one checkpoint is in flight
    /// at a time, so this one has the changes of any earlier one that it has not been told to release.
    pub fn checkpoint(&mut self, epoch: Epoch, time: u64) -> Changes {
        self.partition.join_unannounced();
        self.partition.checkpoint(epoch, time)
    }

    /// As [`Engine::release`](crate::Engine::release).
    pub fn release(&mut self, checkpoint: Epoch) {
        let mut stored = ValueCache::default();
        self.release_into(checkpoint, &mut stored);
        stored.drop_all();
    }

    pub(crate) fn release_into(&mut self, checkpoint: Epoch, cache: &mut ValueCache) {
        self.partition.release(checkpoint, cache);
        self.partition.evict_replies(usize::MAX);
    }

    /// Gives up all that has changed since the announced checkpoint, and from now on acts as if that had it.
    /// So it is of use only beside snapshots to which these changes have been added.
    pub fn take_unsaved(&mut self) -> Changes {
        self.partition.join_unannounced();
        let checkpoint = self.partition.undo[0].epoch;
        let changes = self.partition.checkpoint(checkpoint, 0);
        self.release(checkpoint);
        changes
    }

    /// Returns to the announced checkpoint, which it must have reached.
    pub fn roll_back(&mut self, checkpoint: Epoch) {
        self.release(checkpoint);
        self.partition.roll_back(checkpoint);
    }
}

impl Partition {
    /// Gives the next checkpoint the changes of those that were never announced.
    fn join_unannounced(&mut self) {
        if self.undo.len() > 1 {
            self.take_back_checkpoints(0);
            self.list_changed_values();
        }
    }
}

impl From<Standby> for Partition {
    fn from(standby: Standby) -> Self {
        standby.partition
    }
}

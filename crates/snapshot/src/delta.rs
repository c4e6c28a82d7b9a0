//! Brings loaded partitions forward to a later checkpoint, reading only what has changed.
//!
//! A checkpoint's own object holds exactly the changes since the previous announced checkpoint.
//! Reading those objects, instead of comparing manifests, makes this independent of compaction. It
//! does depend on clean-up, which deletes such an object soon after it is merged. So clean-up must
//! wait while any worker is following the checkpoints.

use std::collections::BTreeMap;

use epochwright_cluster::Checkpoint;
use epochwright_engine::{Partition, PartitionId, kind};
use futures::future::try_join_all;

use crate::manifest::StackId;
use crate::name::{ObjectName, Origin};
use crate::segment::Segment;
use crate::slice::Slice;
use crate::{Error, Snapshots};

/// The changes that some checkpoints made to some partitions, in memory. For large values it has
/// only their IDs.
pub struct Delta(BTreeMap<PartitionId, Vec<Slice>>);

impl Snapshots {
    /// Reads the changes of `checkpoints`, which must be consecutive announced checkpoints.
    pub async fn delta(
        &self,
        checkpoints: &[Checkpoint],
        partitions: &[PartitionId],
    ) -> Result<Delta, Error> {
        let stacks = self.changed_stacks(checkpoints, partitions, |it| it != kind::FIELD).await?;
        let ids = Vec::from_iter(stacks.keys());
        let slices = self
            .batches(stacks.values().map(Vec::as_slice).collect(), self.tuning.slice_bytes)
            .await?
            .concat();
        let mut delta: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for slice in self.fill(slices).await? {
            delta.entry(ids[slice.stack].partition).or_default().push(slice);
        }
        Ok(Delta(delta))
    }

    /// The segments that `checkpoints` themselves stored, oldest first, of the kinds that are wanted.
    pub(crate) async fn changed_stacks(
        &self,
        checkpoints: &[Checkpoint],
        partitions: &[PartitionId],
        is_wanted: impl Fn(u8) -> bool,
    ) -> Result<BTreeMap<StackId, Vec<Segment>>, Error> {
        let manifests = checkpoints.iter().map(|checkpoint| self.inherit(checkpoint, partitions));
        let mut stacks: BTreeMap<StackId, Vec<Segment>> = BTreeMap::new();
        for (checkpoint, manifest) in checkpoints.iter().zip(try_join_all(manifests).await?) {
            let origin = Origin::Checkpoint { epoch: checkpoint.epoch };
            let is_own = |name: ObjectName| name.origin == origin;
            for (id, stack) in manifest.stacks().filter(|(id, _)| is_wanted(id.kind)) {
                let own = stack.iter().filter(|segment| is_own(segment.object));
                own.for_each(|segment| stacks.entry(id).or_default().push(*segment));
            }
        }
        Ok(stacks)
    }

    /// Applies `delta` to `partitions`, which must be as of the checkpoint just before the delta's
    /// first.
    pub async fn apply(
        &self,
        Delta(mut delta): Delta,
        mut partitions: Vec<Partition>,
    ) -> Result<Vec<Partition>, Error> {
        let amend = move || {
            for partition in &mut partitions {
                for slice in delta.remove(&partition.id()).unwrap_or_default() {
                    slice.merge(|(key, value)| partition.amend(key, value))?;
                }
            }
            Ok(partitions)
        };
        self.spawner.run(amend).await
    }
}

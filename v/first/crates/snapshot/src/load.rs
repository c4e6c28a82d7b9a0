//! Builds partitions from a checkpoint.
//!
//! Small partitions are read in groups, because their segments share objects, and then merged side
//! by side. A big one is merged slice by slice while the next slices arrive.

use std::collections::BTreeMap;
use std::pin::pin;

use epochwright_cluster::Checkpoint;
use epochwright_engine::{Malformed, Partition, PartitionId};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use crate::manifest::Stacks;
use crate::segment::block_bytes;
use crate::slice::{Slice, pack};
use crate::{Error, Snapshots};

/// Together these bound a load's buffers, to about 32 slices.
const PARALLEL_GROUPS: usize = 8;
const BATCHES_AHEAD: usize = 3;

/// What a partition is loaded into.
pub trait Sink: Send + 'static {
    fn empty(id: PartitionId) -> Self;

    /// Takes one live entry. Each key comes once, in ascending order.
    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed>;
}

impl Sink for Partition {
    fn empty(id: PartitionId) -> Self {
        Partition::empty(id)
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        Partition::restore(self, key, value)
    }
}

impl Snapshots {
    /// Returns `partitions` as they were at an announced checkpoint, in the order given.
    pub async fn load<S: Sink>(
        &self,
        checkpoint: &Checkpoint,
        partitions: &[PartitionId],
    ) -> Result<Vec<S>, Error> {
        let wanted = self.inherit(checkpoint, partitions).await?.partitions.into_iter().collect();
        let groups = pack(wanted, self.settings.slice_bytes, |(_, stacks): &(_, Stacks)| {
            stacks.values().map(|stack| block_bytes(stack)).sum()
        });
        let loads = stream::iter(groups).map(|group| self.load_group(group));
        let mut loaded: BTreeMap<_, S> =
            loads.buffer_unordered(PARALLEL_GROUPS).try_concat().await?;
        Ok(partitions
            .iter()
            .map(|id| loaded.remove(id).expect("no partition is named twice"))
            .collect())
    }

    async fn load_group<S: Sink>(
        &self,
        group: Vec<(PartitionId, Stacks)>,
    ) -> Result<BTreeMap<PartitionId, S>, Error> {
        let (mut partition_of, mut stacks) = (Vec::new(), Vec::new());
        for (id, kinds) in &group {
            partition_of.extend(kinds.keys().map(|_| *id));
            stacks.extend(kinds.values().map(Vec::as_slice));
        }
        let batches = stream::iter(self.batches(stacks).await?);
        let mut batches = pin!(batches.map(|batch| self.fill(batch)).buffered(BATCHES_AHEAD));

        let mut sinks: BTreeMap<_, _> = group.iter().map(|(id, _)| (*id, S::empty(*id))).collect();
        let mut next = batches.try_next().await?;
        while let Some(batch) = next {
            let mut shares: BTreeMap<PartitionId, Vec<Slice>> = BTreeMap::new();
            for slice in batch {
                shares.entry(partition_of[slice.stack]).or_default().push(slice);
            }
            let merges = try_join_all(shares.into_iter().map(|(id, slices)| {
                let sink = sinks.remove(&id).expect("a sink is back before the next batch");
                self.spawner.run(move || Ok((id, feed(sink, &slices)?)))
            }));
            let (fed, following) = try_join(merges, batches.try_next()).await?;
            sinks.extend(fed);
            next = following;
        }
        Ok(sinks)
    }
}

fn feed<S: Sink>(mut sink: S, slices: &[Slice]) -> Result<S, Error> {
    for slice in slices {
        slice.merge(|(key, value)| value.map_or(Ok(()), |value| sink.restore(key, value)))?;
    }
    Ok(sink)
}

//! Builds partitions from a checkpoint.
//!
//! Small partitions are read in groups, because their segments share objects, and are then merged
//! in parallel. A big partition is merged slice by slice while the next slices arrive. For replies,
//! only the hashes of their IDs are read.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::expiry::Second;
use epochwright_engine::{
    Disk, ExpiringHash, IdHash, Malformed, Partition, PartitionId, Secret, kind,
};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::manifest::{Manifest, Stacks};
use crate::segment::{Segment, block_bytes};
use crate::slice::{Slice, pack};
use crate::{Error, Snapshots};

/// What a partition is loaded into.
pub trait Sink: Send + 'static {
    /// Whether the sink takes whole replies instead of their hashes, for example to check or copy a
    /// store.
    const TAKES_REPLIES: bool = false;

    fn empty(id: PartitionId, secret: Secret) -> Self;

    /// Offers it a place for rows that do not fit in memory, before any entry.
    fn load_onto(&mut self, _disk: Arc<Disk>) {}

    /// Takes one live entry. Each key comes once, in ascending order.
    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed>;

    /// Takes the hashes of all the partition's request IDs. `partitions` is the cluster's partition
    /// count.
    fn restore_old_ids(&mut self, _lists: &[&[IdHash]], _partitions: usize) {}

    /// Takes the hashes of the request IDs that expire.
    fn restore_expiring_ids(&mut self, _lists: &[&[ExpiringHash]]) {}

    /// Learns that the hashes of some IDs are lost. They expire by the second `through`, or never.
    fn lose_ids(&mut self, _through: Option<Second>) {}
}

impl Sink for Partition {
    fn empty(id: PartitionId, secret: Secret) -> Self {
        Partition::empty(id, secret)
    }

    fn load_onto(&mut self, disk: Arc<Disk>) {
        Partition::load_onto(self, disk);
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        Partition::restore(self, key, value)
    }

    fn restore_old_ids(&mut self, lists: &[&[IdHash]], partitions: usize) {
        Partition::restore_old_ids(self, lists, partitions);
    }

    fn restore_expiring_ids(&mut self, lists: &[&[ExpiringHash]]) {
        Partition::restore_expiring_ids(self, lists);
    }

    fn lose_ids(&mut self, through: Option<Second>) {
        Partition::lose_ids(self, through);
    }
}

impl Snapshots {
    /// The same snapshots, whose loads put rows on this disk when memory has no room.
    pub fn loading_onto(self, disk: Option<Arc<Disk>>) -> Self {
        Self { disk, ..self }
    }

    /// Returns `partitions` as they were at an announced checkpoint, in the order given.
    pub async fn load<S: Sink>(
        &self,
        checkpoint: &Checkpoint,
        partitions: &[PartitionId],
    ) -> Result<Vec<S>, Error> {
        self.build(checkpoint, self.inherit(checkpoint, partitions).await?, partitions).await
    }

    /// Like [`load`](Self::load), but without large values.
    /// [`Writer::fetch_value`](crate::Writer::fetch_value) can fetch those later.
    pub async fn load_without_values<S: Sink>(
        &self,
        checkpoint: &Checkpoint,
        partitions: &[PartitionId],
    ) -> Result<Vec<S>, Error> {
        let mut manifest = self.inherit(checkpoint, partitions).await?;
        for stacks in manifest.partitions.values_mut() {
            stacks.remove(&kind::FIELD);
        }
        self.build(checkpoint, manifest, partitions).await
    }

    async fn build<S: Sink>(
        &self,
        checkpoint: &Checkpoint,
        manifest: Manifest,
        partitions: &[PartitionId],
    ) -> Result<Vec<S>, Error> {
        let wanted = manifest.partitions.into_iter().collect();
        let groups = pack(wanted, self.tuning.slice_bytes, |(_, stacks): &(_, Stacks)| {
            let hashes: u64 = hashed_for::<S>(stacks).map(|segment| segment.hash_bytes).sum();
            hashes + wanted_by::<S>(stacks).map(block_bytes).sum::<u64>()
        });
        let loads = stream::iter(groups).map(|group| self.load_group(group, &checkpoint.view));
        let mut loaded: BTreeMap<_, S> =
            loads.buffer_unordered(self.tuning.parallel_groups).try_concat().await?;
        Ok(partitions
            .iter()
            .map(|id| loaded.remove(id).expect("no partition is named twice"))
            .collect())
    }

    async fn load_group<S: Sink>(
        &self,
        group: Vec<(PartitionId, Stacks)>,
        view: &View,
    ) -> Result<BTreeMap<PartitionId, S>, Error> {
        let lists =
            group.iter().flat_map(|(_, stacks)| hashed_for::<S>(stacks)).map(Segment::hashes);
        let lists = Vec::from_iter(lists);
        let lists = self.fetch_each(&lists, self.tuning.small_bytes());
        let (sinks, lists) = try_join(self.load_entries::<S>(&group, view.secret), lists).await?;
        let (mut lists, mut finished) = (lists.into_iter(), Vec::new());
        for ((id, stacks), sink) in group.iter().zip(sinks.into_values()) {
            let lists = Vec::from_iter(hashed_for::<S>(stacks).copied().zip(&mut lists));
            finished.push(self.load_ids(sink, view, stacks, lists).map_ok(|sink| (*id, sink)));
        }
        Ok(try_join_all(finished).await?.into_iter().collect())
    }

    async fn load_ids<S: Sink>(
        &self,
        mut sink: S,
        view: &View,
        stacks: &Stacks,
        lists: Vec<(Segment, Result<Bytes, Error>)>,
    ) -> Result<S, Error> {
        let (lists, unreadable): (Vec<_>, Vec<_>) = lists.into_iter().partition(|(it, bytes)| {
            bytes.as_ref().is_ok_and(|bytes| it.hashes().is_intact(bytes))
        });
        let salvage = |kind| {
            let is_of_kind = |it: &Segment| it.expiry.is_none() == (kind == kind::REPLY);
            let segments = unreadable.iter().map(|(it, _)| *it).filter(is_of_kind).collect();
            self.salvage_ids(view.secret, stacks, kind, segments)
        };
        let salvaged = [salvage(kind::REPLY).await?, salvage(kind::EXPIRING).await?];
        for Segment { object, expiry, .. } in salvaged.iter().flat_map(|it| &it.unknown) {
            tracing::error!("any ID that may be in the lost snapshot object {object} gets `retry`");
            sink.lose_ids(expiry.map(|it| it.last));
        }
        let partitions = view.placement.owners.len();
        let restore = move || {
            let mut lasting = vec![salvaged[0].hashes.as_chunks().0];
            let mut expiring = vec![salvaged[1].hashes.as_chunks().0];
            for (segment, bytes) in &lists {
                let bytes = bytes.as_ref().map_err(Error::clone)?;
                match segment.expiry {
                    None => lasting.push(segment.decode_hashes(bytes)?),
                    Some(_) => expiring.push(segment.decode_hashes(bytes)?),
                }
            }
            sink.restore_old_ids(&lasting, partitions);
            sink.restore_expiring_ids(&expiring);
            Ok(sink)
        };
        self.spawner.run(restore).await
    }

    async fn load_entries<S: Sink>(
        &self,
        group: &[(PartitionId, Stacks)],
        secret: Secret,
    ) -> Result<BTreeMap<PartitionId, S>, Error> {
        let (mut partition_of, mut stacks) = (Vec::new(), Vec::new());
        for (id, kinds) in group {
            stacks.extend(wanted_by::<S>(kinds));
            partition_of.resize(stacks.len(), *id);
        }
        let batches = stream::iter(self.batches(stacks, self.tuning.slice_bytes).await?);
        let mut batches =
            pin!(batches.map(|batch| self.fill(batch)).buffered(self.tuning.batches_ahead));

        let mut sinks: BTreeMap<_, _> =
            group.iter().map(|(id, _)| (*id, S::empty(*id, secret))).collect();
        if let Some(disk) = &self.disk {
            sinks.values_mut().for_each(|sink| sink.load_onto(Arc::clone(disk)));
        }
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

/// Whether the sink gets only hashes of this kind.
fn is_hashed<S: Sink>(kind: u8) -> bool {
    !S::TAKES_REPLIES && kind::is_reply(kind)
}

fn hashed_for<S: Sink>(stacks: &Stacks) -> impl Iterator<Item = &Segment> {
    stacks.iter().filter(|(kind, _)| is_hashed::<S>(**kind)).flat_map(|(_, stack)| stack)
}

fn wanted_by<S: Sink>(stacks: &Stacks) -> impl Iterator<Item = &[Segment]> {
    let wanted = stacks.iter().filter(|(kind, _)| {
        !is_hashed::<S>(**kind) && (S::TAKES_REPLIES || **kind != kind::SPARE_IDS)
    });
    wanted.map(|(_, stack)| stack.as_slice())
}

fn feed<S: Sink>(mut sink: S, slices: &[Slice]) -> Result<S, Error> {
    for slice in slices {
        slice.merge(|(key, value)| value.map_or(Ok(()), |value| sink.restore(key, value)))?;
    }
    Ok(sink)
}

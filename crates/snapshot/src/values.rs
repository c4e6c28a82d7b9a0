//! Reads large values by key, for partitions that were loaded without them.
//!
//! Each large value has a block to itself, so the indexes of a stack make a *directory* that finds
//! any of them with one ranged read. Nothing is pinned against compaction and clean-up. Instead the
//! caller names the newest announced checkpoint, which still has every value that is wanted. An
//! older directory is used for as long as its objects exist. Each value is checked against the hash
//! that its partition was loaded with.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::Checkpoint;
use epochwright_engine::{Absent, Found, PartitionId, kind};
use parking_lot::Mutex;

use crate::fetch::Extent;
use crate::name::ObjectName;
use crate::segment::{Blocks, Segment};
use crate::{Error, Snapshots};

type Directory = BTreeMap<Box<[u8]>, Extent>;

/// Keeps the directories that it has read, so drop it when nothing more is absent.
#[derive(Clone)]
pub struct Values {
    snapshots: Snapshots,
    directories: Arc<Mutex<BTreeMap<PartitionId, Arc<Directory>>>>,
}

impl Snapshots {
    pub fn values(&self) -> Values {
        Values { snapshots: self.clone(), directories: Arc::default() }
    }
}

impl Values {
    /// Finds all of `wanted`, which `checkpoint` must have.
    pub async fn read(
        &self,
        checkpoint: &Checkpoint,
        wanted: &[(PartitionId, Absent)],
    ) -> Result<Vec<Found>, Error> {
        let mut partitions = Vec::from_iter(wanted.iter().map(|(partition, _)| *partition));
        partitions.sort_unstable();
        partitions.dedup();
        let mut directories = self.directories.lock().clone();
        let unread = partitions.iter().filter(|id| !directories.contains_key(id));
        directories.extend(self.open(checkpoint, &Vec::from_iter(unread.copied())).await?);
        match self.look_up(checkpoint, &directories, wanted).await {
            Err(error) if !error.is_transient() => {
                self.look_up(checkpoint, &self.open(checkpoint, &partitions).await?, wanted).await
            }
            result => result,
        }
    }

    async fn open(
        &self,
        checkpoint: &Checkpoint,
        partitions: &[PartitionId],
    ) -> Result<BTreeMap<PartitionId, Arc<Directory>>, Error> {
        let manifest = self.snapshots.inherit(checkpoint, partitions).await?;
        let stacks = manifest.stacks().filter(|(id, _)| id.kind == kind::FIELD);
        let segments: Vec<_> =
            stacks.flat_map(|(id, stack)| stack.iter().map(move |s| (id.partition, *s))).collect();
        let extents = Vec::from_iter(segments.iter().map(|(_, segment)| segment.index()));
        let indexes = self.snapshots.fetch(&extents).await?;
        let opened = self.snapshots.spawner.run(move || directories(&segments, &indexes)).await?;
        self.directories.lock().extend(opened.clone());
        Ok(opened)
    }

    async fn look_up(
        &self,
        checkpoint: &Checkpoint,
        directories: &BTreeMap<PartitionId, Arc<Directory>>,
        wanted: &[(PartitionId, Absent)],
    ) -> Result<Vec<Found>, Error> {
        let locate = |(partition, absent): &(PartitionId, Absent)| {
            let extent = directories.get(partition).and_then(|d| d.get(absent.key()));
            extent.copied().ok_or_else(|| {
                let owner = checkpoint.view.placement.owners[*partition as usize];
                Error::corrupt(ObjectName::of(checkpoint, owner), "it lacks a large field")
            })
        };
        let extents = wanted.iter().map(locate).collect::<Result<Vec<_>, _>>()?;
        let blocks = self.snapshots.fetch(&extents).await?;
        let wanted = wanted.to_vec();
        let check = move || {
            let blocks = extents.into_iter().zip(&blocks);
            wanted.iter().zip(blocks).map(|((_, absent), block)| accept(absent, block)).collect()
        };
        self.snapshots.spawner.run(check).await
    }
}

/// Each partition's segments come oldest first.
fn directories(
    segments: &[(PartitionId, Segment)],
    indexes: &[Bytes],
) -> Result<BTreeMap<PartitionId, Arc<Directory>>, Error> {
    let mut directories = BTreeMap::<_, Directory>::new();
    for ((partition, segment), index) in segments.iter().zip(indexes) {
        let blocks = segment.decode_index(index)?.into_iter().map(|block| {
            let extent = Extent { offset: block.offset, bytes: block.bytes, ..segment.whole() };
            (block.first.into(), extent)
        });
        directories.entry(*partition).or_default().extend(blocks);
    }
    Ok(directories.into_iter().map(|(id, directory)| (id, Arc::new(directory))).collect())
}

fn accept(absent: &Absent, (extent, block): (Extent, &Bytes)) -> Result<Found, Error> {
    let block = Blocks::open(extent, block)?;
    let entry = block.entries().next()?;
    let found = entry.and_then(|(_, value)| absent.accept(value?));
    found.ok_or_else(|| Error::corrupt(extent.object, "a large field does not match its hash"))
}

//! What one worker's partitions are made of at one checkpoint.
//!
//! ```text
//! checkpoint object = segment, ..., block with the manifest, footer
//! footer            = that block's length: u32, format: u8, "EWSN"
//! ```
//!
//! The format that a manifest states is also that of every segment that it names.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_cluster::Checkpoint;
use epochwright_engine::{PartitionId, WorkerIndex};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::block::Seal;
use crate::fetch::PARALLEL_REQUESTS;
use crate::name::{JobNumber, ObjectName};
use crate::segment::Segment;
use crate::{Error, Part, Snapshots};

const FORMAT: u8 = 1;
const MAGIC: [u8; 4] = *b"EWSN";
const FOOTER_BYTES: usize = 9;

/// A manifest is read from the end, without knowing its offset, so its checksum covers this one.
const NO_OFFSET: u64 = u64::MAX;

/// A generous guess, so that one request usually gets the whole manifest.
const BYTES_PER_PARTITION: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StackId {
    pub partition: PartitionId,
    pub kind: u8,
}

/// One partition's stacks, by kind. Each has its oldest segment first.
pub(crate) type Stacks = BTreeMap<u8, Vec<Segment>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub partitions: BTreeMap<PartitionId, Stacks>,
    /// The objects that those segments are in, with the bytes of all segments there, live or not.
    pub objects: BTreeMap<ObjectName, u64>,
    /// How many compactions this worker has begun in this view.
    pub jobs_begun: JobNumber,
    /// Those of them that may yet add objects to a later manifest.
    pub jobs_open: BTreeSet<JobNumber>,
}

impl Manifest {
    pub(crate) fn stacks(&self) -> impl Iterator<Item = (StackId, &[Segment])> {
        self.partitions.iter().flat_map(|(&partition, stacks)| {
            stacks.iter().map(move |(&kind, stack)| (StackId { partition, kind }, &stack[..]))
        })
    }

    pub(crate) fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.stacks().flat_map(|(_, stack)| stack)
    }

    pub(crate) fn stack_mut(&mut self, id: StackId) -> &mut Vec<Segment> {
        let stacks = self.partitions.get_mut(&id.partition).expect("the writer owns the partition");
        stacks.entry(id.kind).or_default()
    }

    /// Puts each of one new object's segments on top of its stack.
    pub(crate) fn push(&mut self, segments: &[(StackId, Segment)]) {
        for (id, segment) in segments {
            self.stack_mut(*id).push(*segment);
            *self.objects.entry(segment.object).or_default() += segment.bytes();
        }
    }

    pub(crate) fn forget_unused_objects(&mut self) {
        let used: BTreeSet<_> = self.segments().map(|segment| segment.object).collect();
        self.objects.retain(|object, _| used.contains(object));
    }

    /// Ends the object `name`, whose segments are in `bytes`.
    pub(crate) fn append_to(&self, name: ObjectName, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        Seal::begin(bytes);
        postcard::to_io(self, &mut *bytes).expect("a vector takes any write");
        Seal::new(name).close(&mut bytes[start..], NO_OFFSET);
        bytes.extend(((bytes.len() - start) as u32).to_le_bytes());
        bytes.push(FORMAT);
        bytes.extend(MAGIC);
    }
}

impl Snapshots {
    /// Gathers what `partitions` were made of at `checkpoint`, whoever owned them.
    pub(crate) async fn inherit(
        &self,
        checkpoint: &Checkpoint,
        partitions: &[PartitionId],
    ) -> Result<Manifest, Error> {
        let owner = |partition: PartitionId| checkpoint.view.placement.owners[partition as usize];
        let owners = partitions.iter().map(|&partition| owner(partition)).collect();
        let manifests = self.manifests(checkpoint, owners).await?;

        let mut inherited = Manifest::default();
        for &partition in partitions {
            let stacks = manifests[&owner(partition)].partitions[&partition].clone();
            inherited.partitions.insert(partition, stacks);
        }
        inherited.objects = manifests.into_values().flat_map(|manifest| manifest.objects).collect();
        inherited.forget_unused_objects();
        Ok(inherited)
    }

    pub(crate) async fn manifests(
        &self,
        checkpoint: &Checkpoint,
        workers: BTreeSet<WorkerIndex>,
    ) -> Result<BTreeMap<WorkerIndex, Manifest>, Error> {
        let read = |worker| async move { Ok((worker, self.manifest(checkpoint, worker).await?)) };
        stream::iter(workers).map(read).buffered(PARALLEL_REQUESTS).try_collect().await
    }

    async fn manifest(
        &self,
        checkpoint: &Checkpoint,
        worker: WorkerIndex,
    ) -> Result<Manifest, Error> {
        let name = ObjectName::of(checkpoint, worker);
        let owned: Vec<_> = checkpoint.view.placement.owned_by(worker).collect();
        let guess = (owned.len() as u64 + 4) * BYTES_PER_PARTITION;

        let mut tail = self.store.get(&name.to_string(), Part::Last(guess)).await?;
        let needed = block_length(name, &tail)? + FOOTER_BYTES;
        if tail.len() < needed {
            tail = self.store.get(&name.to_string(), Part::Last(needed as u64)).await?;
        }
        let start = tail.len().checked_sub(needed);
        let start = start.ok_or_else(|| Error::corrupt(name, "it is shorter than its manifest"))?;

        let (body, _) = Seal::new(name).open(&tail[start..], NO_OFFSET)?;
        let manifest: Manifest =
            postcard::from_bytes(body).map_err(|error| Error::corrupt(name, error))?;
        if !manifest.partitions.keys().eq(&owned) {
            return Err(Error::corrupt(name, "it has other partitions than the control log says"));
        }
        Ok(manifest)
    }
}

fn block_length(name: ObjectName, tail: &[u8]) -> Result<usize, Error> {
    match tail.strip_suffix(&MAGIC) {
        Some(&[.., a, b, c, d, FORMAT]) => Ok(u32::from_le_bytes([a, b, c, d]) as usize),
        Some([.., format]) => Err(Error::corrupt(
            name,
            format_args!("it has format {format}, and this version reads format {FORMAT}"),
        )),
        _ => Err(Error::corrupt(name, "it has no footer")),
    }
}

//! The list of segments that make up one worker's partitions at one checkpoint.
//!
//! ```text
//! checkpoint object = segment, ..., block of hashes, ..., parity, block with the manifest, footer
//! footer            = that block's length: u32, format: u8, "EWSN"
//! ```
//!
//! A manifest's format number also applies to every segment that it names, unless that is older.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{PartitionId, WorkerIndex};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::block::{Framing, NO_OFFSET};
use crate::name::{JobNumber, ObjectName};
use crate::segment::Segment;
use crate::{Error, Part, Snapshots};

pub(crate) const FORMAT: u8 = 11;
/// It lacked parity and [salts](crate::name::Salt).
pub(crate) const OLDEST_FORMAT: u8 = 10;
const MAGIC: [u8; 4] = *b"EWSN";
const FOOTER_BYTES: usize = 9;

/// Far larger than any real object, but small enough that no sum of sizes overflows.
pub(crate) const MAX_OBJECT_BYTES: u64 = 1 << 40;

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
    /// The objects that hold those segments.
    pub objects: BTreeMap<ObjectName, Contents>,
    /// How many compactions this worker has begun in this view.
    pub jobs_begun: JobNumber,
    /// The compactions that may still add objects to a later manifest.
    pub jobs_open: BTreeSet<JobNumber>,
    /// The writer's incarnation. It distinguishes two copies of a cluster, which give their objects
    /// the same names.
    pub incarnation: Option<u64>,
}

/// Identifies all of an object's segments, live or not. A manifest may follow them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub bytes: u64,
    /// It tells a [backup](crate::backup) whether it has these bytes already, without reading them.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

impl Contents {
    pub(crate) fn of(segments: &[u8]) -> Self {
        Self { bytes: segments.len() as u64, checksum: xxh3_64(segments) }
    }
}

pub(crate) fn incarnation(view: &View, worker: WorkerIndex) -> Option<u64> {
    view.members.get(usize::from(worker)).map(|member| member.incarnation)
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

    /// The stacks that have a segment in one of `objects`.
    pub(crate) fn stacks_in(&self, objects: &BTreeSet<ObjectName>) -> Vec<StackId> {
        let is_hit = |stack: &[Segment]| stack.iter().any(|it| objects.contains(&it.object));
        self.stacks().filter(|(_, stack)| is_hit(stack)).map(|(id, _)| id).collect()
    }

    pub(crate) fn begin_job(&mut self) -> JobNumber {
        self.jobs_open.insert(self.jobs_begun);
        self.jobs_begun += 1;
        self.jobs_begun - 1
    }

    pub(crate) fn stack_mut(&mut self, id: StackId) -> &mut Vec<Segment> {
        let stacks = self.partitions.get_mut(&id.partition).expect("the writer owns the partition");
        stacks.entry(id.kind).or_default()
    }

    /// Puts each of one new object's segments on top of its stack.
    pub(crate) fn push(&mut self, contents: Contents, segments: &[(StackId, Segment)]) {
        for (id, segment) in segments {
            self.stack_mut(*id).push(*segment);
            self.objects.insert(segment.object, contents);
        }
    }

    /// Drops a stack's segments up to the last that is among `old`, and returns them. A merged segment
    /// that stays may still hold old entries, but then it holds all that came after them too.
    pub(crate) fn drop_through(&mut self, id: StackId, old: &[Segment]) -> Vec<Segment> {
        let stack = self.stack_mut(id);
        let Some(last) = stack.iter().rposition(|it| old.contains(it)) else { return Vec::new() };
        let dropped = stack.drain(..=last).collect();
        if let Some(first) = stack.first_mut() {
            first.continues = false;
        }
        self.forget_unused_objects();
        dropped
    }

    pub(crate) fn forget_unused_objects(&mut self) {
        let used: BTreeSet<_> = self.segments().map(|segment| segment.object).collect();
        self.objects.retain(|object, _| used.contains(object));
    }

    /// Appends the manifest and the footer to `bytes`, which holds the segments of the object
    /// `name`.
    pub(crate) fn append_to(&self, name: ObjectName, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        Framing::begin(bytes);
        postcard::to_io(self, &mut *bytes).expect("a vector takes any write");
        Framing::new(name).close(&mut bytes[start..], NO_OFFSET);
        bytes.extend(((bytes.len() - start) as u32).to_le_bytes());
        bytes.push(FORMAT);
        bytes.extend(MAGIC);
    }
}

impl Snapshots {
    /// Collects the segments of `partitions` at `checkpoint`, from the manifests of their owners at
    /// that time.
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

    pub(crate) async fn all_manifests(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<BTreeMap<WorkerIndex, Manifest>, Error> {
        self.manifests(checkpoint, (0..checkpoint.view.placement.workers).collect()).await
    }

    pub(crate) async fn manifests(
        &self,
        checkpoint: &Checkpoint,
        workers: BTreeSet<WorkerIndex>,
    ) -> Result<BTreeMap<WorkerIndex, Manifest>, Error> {
        let read = |worker| async move { Ok((worker, self.manifest(checkpoint, worker).await?)) };
        stream::iter(workers).map(read).buffered(self.tuning.parallel_requests).try_collect().await
    }

    async fn manifest(
        &self,
        checkpoint: &Checkpoint,
        worker: WorkerIndex,
    ) -> Result<Manifest, Error> {
        let name = ObjectName::of(checkpoint, worker);
        let owned: Vec<_> = checkpoint.view.placement.owned_by(worker).collect();
        let guess = (owned.len() as u64 + 4) * self.tuning.manifest_bytes_per_partition;

        let manifest = match self.read_manifest(name, guess).await {
            Err(error) if !error.is_outage() => {
                let tail = read_tail(name, guess, |part| self.read_mirror(name, part)).await?;
                decode(name, &tail).map_err(|_| error)?.0
            }
            read => read?,
        };
        if manifest.incarnation != incarnation(&checkpoint.view, worker) {
            return Err(Error::corrupt(name, "a copy of this cluster wrote it, with another log"));
        }
        if !manifest.partitions.keys().eq(&owned) {
            return Err(Error::corrupt(
                name,
                "its partitions differ from those in the control log",
            ));
        }
        let is_placed = |segment: &Segment| {
            let size = manifest.objects.get(&segment.object).map(|contents| contents.bytes);
            size.is_some_and(|size| size <= MAX_OBJECT_BYTES && segment.lies_within(size))
        };
        if !manifest.segments().all(is_placed) {
            return Err(Error::corrupt(name, "it names a segment outside its objects"));
        }
        self.unsalted.add(&manifest);
        Ok(manifest)
    }

    async fn read_manifest(&self, name: ObjectName, guess: u64) -> Result<Manifest, Error> {
        let text = name.to_string();
        let mut tail = read_tail(name, guess, |part| self.store.get(&text, part)).await?;
        let mut decoded = decode(name, &tail);
        if decoded.is_err()
            && let Some(parity) = self.parity(name).await?
        {
            tail = self.read_repaired(&parity, parity.layout.segment_bytes..u64::MAX).await?.into();
            decoded = decode(name, &tail);
        }
        Ok(decoded?.0)
    }
}

/// Reads as much of an object's end as its footer asks for.
async fn read_tail<F: Future<Output = Result<Bytes, Error>>>(
    name: ObjectName,
    guess: u64,
    read: impl Fn(Part) -> F,
) -> Result<Bytes, Error> {
    let tail = read(Part::Last(guess)).await?;
    match length_with_footer(name, &tail) {
        Ok(needed) if tail.len() < needed => read(Part::Last(needed as u64)).await,
        _ => Ok(tail),
    }
}

/// The manifest that `tail` ends with, and where it begins.
fn decode(name: ObjectName, tail: &[u8]) -> Result<(Manifest, usize), Error> {
    let start = tail.len().checked_sub(length_with_footer(name, tail)?);
    let start = start.ok_or_else(|| Error::corrupt(name, "it is shorter than its manifest"))?;
    let (body, _) = Framing::new(name).open(&tail[start..], NO_OFFSET)?;
    Ok((postcard::from_bytes(body).map_err(|error| Error::corrupt(name, error))?, start))
}

fn length_with_footer(name: ObjectName, tail: &[u8]) -> Result<usize, Error> {
    match tail.strip_suffix(&MAGIC) {
        Some(&[.., a, b, c, d, OLDEST_FORMAT..=FORMAT]) => {
            Ok(u32::from_le_bytes([a, b, c, d]) as usize + FOOTER_BYTES)
        }
        Some([.., format]) => Err(Error::corrupt(
            name,
            format_args!(
                "it has format {format}, and this version reads formats {OLDEST_FORMAT} to {FORMAT}"
            ),
        )),
        _ => Err(Error::corrupt(name, "it has no footer")),
    }
}

//! Lets the workers that take over one lost worker's partitions share their reads of its snapshots.
//!
//! Each checkpoint object holds a few kilobytes of every partition of its writer. So all the new
//! owners need the same few dozen objects, and the store is limited by requests, not by bytes. The
//! new owners therefore ask one worker, which reads each object once for all of them. It
//! usually has the bytes already, in a [`Mirror`](crate::Mirror).
//!
//! They need no coordination. Each computes the same spans from the lost worker's manifest, and
//! sends the span along with the part that it wants. Correctness does not depend on the reading
//! worker: whatever it fails to deliver is read from the store, and what it delivers must pass the
//! usual checksums.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::Checkpoint;
use epochwright_engine::{Malformed, PartitionId, WorkerIndex, kind};
use serde::{Deserialize, Serialize};

use crate::fetch::{Extent, cover};
use crate::manifest::Manifest;
use crate::name::ObjectName;
use crate::{Error, Listed, ObjectStore, Part, Snapshots};

/// A span stops growing at this many times the size of the largest segment that is shared.
const SPAN_FACTOR: u64 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedRead {
    pub object: String,
    /// The span to read from the store. Other workers will ask for the same span.
    pub span: Part,
    /// The part to return, counted from the start of the span.
    pub wanted: Part,
}

impl SharedRead {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("shared read"))
    }

    /// The answer, given the bytes of the span.
    pub fn cut(&self, span: &Bytes) -> Bytes {
        let Range { start, end } = self.wanted.within(span.len() as u64);
        span.slice(start.min(end) as usize..end as usize)
    }
}

/// The workers that read for others.
#[async_trait]
pub trait SharedReaders: Send + Sync + 'static {
    /// Asks the worker that reads for the successors of `owner`. Returns `None` on any failure.
    async fn read(&self, owner: WorkerIndex, read: SharedRead) -> Option<Bytes>;
}

impl Snapshots {
    /// Wraps these snapshots for a load of `partitions`. The load shares its small reads with the
    /// workers that load the former owners' other partitions.
    pub async fn sharing(
        &self,
        checkpoint: &Checkpoint,
        partitions: &[PartitionId],
        readers: Arc<dyn SharedReaders>,
    ) -> Result<Self, Error> {
        let (placement, ours) = (&checkpoint.view.placement, BTreeSet::from_iter(partitions));
        let mut owners =
            BTreeSet::from_iter(partitions.iter().map(|id| placement.owners[*id as usize]));
        owners.retain(|owner| placement.owned_by(*owner).any(|id| !ours.contains(&id)));

        let name = |owner: &WorkerIndex| (ObjectName::of(checkpoint, *owner).to_string(), *owner);
        let (store, manifests) = (Arc::clone(&self.store), owners.iter().map(name).collect());
        let mut sharing = SharingStore { store, readers, manifests, spans: BTreeMap::new() };
        let with = |store| Self { store: Arc::new(store), ..self.clone() };
        for (owner, manifest) in with(sharing.clone()).manifests(checkpoint, owners).await? {
            for span in spans(&manifest, self.tuning.small_bytes()) {
                let spans = sharing.spans.entry(span.object.to_string()).or_default();
                spans.push((owner, span.offset..span.end()));
            }
        }
        Ok(with(sharing))
    }
}

/// The spans that cover the small segments that a load without large values reads.
pub(crate) fn spans(manifest: &Manifest, small_bytes: u64) -> Vec<Extent> {
    let stacks = manifest.stacks().filter(|(id, _)| id.kind != kind::FIELD);
    let extents = stacks.flat_map(|(id, stack)| {
        stack.iter().map(move |it| if kind::is_reply(id.kind) { it.hashes() } else { it.whole() })
    });
    let small = Vec::from_iter(extents.filter(|extent| extent.bytes < small_bytes));
    cover(&small, small_bytes, SPAN_FACTOR * small_bytes)
}

#[derive(Clone)]
struct SharingStore {
    store: Arc<dyn ObjectStore>,
    readers: Arc<dyn SharedReaders>,
    /// The former owners, by the name of the object that holds their manifest.
    manifests: BTreeMap<String, WorkerIndex>,
    /// The spans of each object, each with the former owner whose manifest names it.
    spans: BTreeMap<String, Vec<(WorkerIndex, Range<u64>)>>,
}

impl SharingStore {
    async fn share(&self, name: &str, part: &Part) -> Option<Bytes> {
        let (owner, span, wanted) = match part {
            Part::Last(_) => (*self.manifests.get(name)?, part.clone(), part.clone()),
            Part::Range(Range { start, end }) => {
                let mut spans = self.spans.get(name)?.iter();
                let (owner, span) = spans.find(|(_, it)| it.start <= *start && *end <= it.end)?;
                let wanted = Part::Range(start - span.start..end - span.start);
                (*owner, Part::Range(span.clone()), wanted)
            }
        };
        self.readers.read(owner, SharedRead { object: name.to_owned(), span, wanted }).await
    }
}

#[async_trait]
impl ObjectStore for SharingStore {
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        match self.share(name, &part).await {
            Some(bytes) => Ok(bytes),
            None => self.store.get(name, part).await,
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.store.put(name, bytes).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.store.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.store.delete(name).await
    }
}

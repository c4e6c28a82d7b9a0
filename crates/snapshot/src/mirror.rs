//! A second copy of all that a load needs from an object, so that no single lost object stops a recovery.
//!
//! ```text
//! mirror = block with the table, the table's ranges of the object, manifest if it is a checkpoint's
//! ```
//!
//! A lost large value or reply fails only the requests that need it, because its hash is kept elsewhere.
//! Nothing says which rows or entries a lost segment had, so any older one could be stale, and any absent
//! one lost. So the mirror has all of an object except its large values and replies.
//!
//! Blocks keep the checksums of their places in the object. A mirror follows from its object's bytes alone,
//! so whoever stores it stores the same, and the scrub can add it to an object of an earlier release.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use epochwright_engine::kind;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::block::{Framing, NO_OFFSET, length_of_block};
use crate::fetch::Extent;
use crate::manifest::Contents;
use crate::name::{ObjectName, mirror_of};
use crate::segment::find_segments;
use crate::{Error, ObjectStore, Part, Snapshots, Tuning, parity};

/// A table has only a few ranges, since an object is ordered by kind.
const USUAL_TABLE_BYTES: u64 = 256;

pub(crate) fn is_mirrored(kind: u8) -> bool {
    kind != kind::FIELD && !kind::is_reply(kind)
}

#[derive(Serialize, Deserialize)]
struct Table {
    object: Contents,
    ranges: Vec<Range<u64>>,
    /// All that follows the table.
    rest: Contents,
}

/// The mirror of the object whose segments and manifest are `data`, unless it needs none.
pub(crate) fn encode(name: ObjectName, data: &[u8], object: Contents) -> Option<Bytes> {
    let (segments, manifest) = data.split_at(object.bytes as usize);
    let left_out = find_segments(name, segments).filter(|(kind, _)| !is_mirrored(*kind));
    let (mut ranges, mut start) = (Vec::new(), 0);
    for (_, segment) in left_out {
        ranges.push(start..segment.offset);
        start = segment.end();
    }
    ranges.push(start..object.bytes);
    ranges.retain(|range| !range.is_empty());

    let kept = ranges.iter().map(|it| &segments[it.start as usize..it.end as usize]);
    let (parts, mut hasher) = (Vec::from_iter(kept.chain([manifest])), Xxh3::new());
    parts.iter().for_each(|part| hasher.update(part));
    let bytes = parts.iter().map(|part| part.len() as u64).sum();
    let table = Table { object, ranges, rest: Contents { bytes, checksum: hasher.digest() } };

    let mut mirror = Vec::new();
    Framing::begin(&mut mirror);
    postcard::to_io(&table, &mut mirror).expect("a vector takes any write");
    Framing::new(name).close(&mut mirror, NO_OFFSET);
    mirror.reserve_exact(bytes as usize);
    parts.iter().for_each(|part| mirror.extend_from_slice(part));
    (bytes > 0).then(|| mirror.into())
}

/// An object with its parity and its mirror, ready to be stored.
#[derive(Default)]
pub(crate) struct Protected {
    pub object: Bytes,
    mirror: Option<Bytes>,
    is_stored: [AtomicBool; 2],
}

impl Protected {
    /// `data` is the segments, which `contents` identifies, and then any manifest.
    pub(crate) fn new(
        name: ObjectName,
        data: Vec<u8>,
        contents: Contents,
        tuning: &Tuning,
    ) -> Self {
        let mirror = tuning.writes_mirrors.then(|| encode(name, &data, contents)).flatten();
        let object = parity::protect(name, data, contents.bytes, tuning);
        Self { object, mirror, is_stored: Default::default() }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.object.len() + self.mirror.as_ref().map_or(0, Bytes::len)
    }

    /// Stores both at once. After an error, another call stores only what is left.
    pub(crate) async fn put(&self, store: &dyn ObjectStore, name: ObjectName) -> Result<(), Error> {
        let both =
            [(name.to_string(), Some(&self.object)), (mirror_of(name), self.mirror.as_ref())];
        let puts = both.into_iter().zip(&self.is_stored).map(|((name, bytes), is_stored)| {
            let bytes = bytes.filter(|_| !is_stored.load(Relaxed)).cloned();
            async move {
                let Some(bytes) = bytes else { return Ok(()) };
                store.put(&name, bytes).await.map(|()| is_stored.store(true, Relaxed))
            }
        });
        join_all(Vec::from_iter(puts)).await.into_iter().collect()
    }
}

/// Where a mirror has which parts of its object.
pub(crate) struct Mirror {
    object: ObjectName,
    table: Table,
    table_bytes: u64,
    /// All that has been read of it.
    head: Bytes,
}

impl Mirror {
    pub(crate) fn has(&self, extent: Extent) -> bool {
        self.table.ranges.iter().any(|it| it.start <= extent.offset && extent.end() <= it.end)
    }
}

impl Snapshots {
    /// Reads a part of an object's mirror, which is empty if that is missing. Every error is transient.
    pub(crate) async fn read_mirror(&self, object: ObjectName, part: Part) -> Result<Bytes, Error> {
        match self.store.get(&mirror_of(object), part).await {
            Err(Error::Doubted { .. }) => Err(Error::Doubted { object: object.to_string() }),
            Err(error) if !error.is_transient() => Ok(Bytes::new()),
            read => read,
        }
    }

    /// Every error is transient.
    pub(crate) async fn mirror(&self, object: ObjectName) -> Result<Option<Mirror>, Error> {
        self.open_mirror(object, USUAL_TABLE_BYTES).await
    }

    async fn open_mirror(&self, object: ObjectName, bytes: u64) -> Result<Option<Mirror>, Error> {
        let mut head = self.read_mirror(object, Part::Range(0..bytes)).await?;
        if let Some(longer) = length_of_block(&head).filter(|it| *it > head.len() as u64) {
            head = self.read_mirror(object, Part::Range(0..longer)).await?;
        }
        let Ok((body, rest)) = Framing::new(object).open(&head, NO_OFFSET) else { return Ok(None) };
        let table = postcard::from_bytes::<Table>(body).ok();
        let table = table.filter(|it| self.unsalted.may_be_ours(object, it.object));
        let table_bytes = (head.len() - rest.len()) as u64;
        Ok(table.map(|table| Mirror { object, table, table_bytes, head }))
    }

    /// Returns as many bytes as `span` has, unchecked. Those that the mirror lacks are zeros.
    pub(crate) async fn read_mirrored(
        &self,
        mirror: &Mirror,
        span: Extent,
    ) -> Result<Bytes, Error> {
        let (mut bytes, mut place) = (vec![0; span.bytes as usize], mirror.table_bytes);
        for range in &mirror.table.ranges {
            let (start, end) = (range.start.max(span.offset), range.end.min(span.end()));
            if start < end {
                let part = Part::Range(place + start - range.start..place + end - range.start);
                let read = self.read_mirror(mirror.object, part).await?;
                let into = bytes[(start - span.offset) as usize..].iter_mut();
                into.zip(read).for_each(|(byte, read)| *byte = read);
            }
            place += range.end - range.start;
        }
        Ok(bytes.into())
    }

    /// Reads all of an object's mirror, and returns its size unless it is missing or damaged.
    pub(crate) async fn intact_mirror(
        &self,
        object: ObjectName,
        contents: Contents,
    ) -> Result<Option<u64>, Error> {
        let step = self.tuning.scrub_bytes();
        let Some(Mirror { table, table_bytes, head, .. }) = self.open_mirror(object, step).await?
        else {
            return Ok(None);
        };
        let (end, mut hasher) = (table_bytes + table.rest.bytes, Xxh3::new());
        hasher.update(&head[table_bytes as usize..]);
        // It reads past the end, because a manifest is found from there.
        for start in (step.max(table_bytes)..=end).step_by(step as usize) {
            hasher.update(&self.read_mirror(object, Part::Range(start..start + step)).await?);
        }
        Ok((table.object == contents && table.rest.checksum == hasher.digest()).then_some(end))
    }
}

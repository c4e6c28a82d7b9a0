//! An in-memory index of where each large value is in its segment, at 16 bytes per value.
//!
//! A value may be in any segment of its stack, and a stack can have hundreds. Reading their stored
//! indexes for each lookup would be far too slow, so each is converted once to a compact *value
//! index*. Segments never change, so a value index cannot go stale, and it outlives the view. A
//! worker builds the indexes of its own segments as it writes them, and those of inherited segments
//! when it first needs them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright_engine::{Secret, id_hash};
use parking_lot::Mutex;

use crate::fetch::Extent;
use crate::manifest::Manifest;
use crate::segment::Segment;
use crate::{Error, Snapshots};

/// Different keys may have the same hash, so a reader checks the key in the block.
pub(crate) type KeyHash = u32;

pub(crate) fn key_hash(secret: &Secret, key: &[u8]) -> KeyHash {
    let [a, b, c, d, _] = id_hash(secret, key);
    u32::from_le_bytes([a, b, c, d])
}

/// The index of one segment of large values, each of which has its own block.
pub(crate) struct ValueIndex {
    whole: Extent,
    /// Where each block begins, and where the last one ends.
    offsets: Box<[u64]>,
    /// Each block's hash and number, in order of hash.
    by_hash: Box<[(KeyHash, u32)]>,
}

impl ValueIndex {
    fn new(secret: &Secret, segment: &Segment, index: &[u8]) -> Result<Self, Error> {
        let (blocks, whole) = (segment.decode_index(index)?, segment.blocks());
        let offsets = blocks.iter().map(|block| block.offset).chain([whole.end()]).collect();
        let mut by_hash: Box<[_]> =
            blocks.iter().map(|block| key_hash(secret, block.first)).zip(0..).collect();
        by_hash.sort_unstable();
        Ok(Self { whole, offsets, by_hash })
    }

    /// The blocks whose keys have this hash.
    pub(crate) fn find(&self, hash: KeyHash) -> impl Iterator<Item = Extent> {
        let from = self.by_hash.partition_point(|(other, _)| *other < hash);
        let equal = self.by_hash[from..].iter().take_while(move |(other, _)| *other == hash);
        equal.map(|(_, number)| self.block(*number))
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = (KeyHash, Extent)> {
        self.by_hash.iter().map(|(hash, number)| (*hash, self.block(*number)))
    }

    /// Extends `block` to all blocks that lie wholly in the same aligned range of `window` bytes. A
    /// block that crosses the range's end is returned alone.
    pub(crate) fn around(&self, block: Extent, window: u64) -> Extent {
        let start = block.offset - block.offset % window;
        if block.end() > start + window {
            return block;
        }
        let first = self.offsets.partition_point(|offset| *offset < start);
        self.between(first, self.offsets.partition_point(|offset| *offset <= start + window) - 1)
    }

    fn block(&self, number: u32) -> Extent {
        self.between(number as usize, number as usize + 1)
    }

    fn between(&self, first: usize, end: usize) -> Extent {
        let offset = self.offsets[first];
        Extent { offset, bytes: self.offsets[end] - offset, ..self.whole }
    }
}

/// The known value indexes, by the extent of each segment's stored index.
#[derive(Clone, Default)]
pub(crate) struct ValueIndexes(Arc<Mutex<BTreeMap<Extent, Arc<ValueIndex>>>>);

impl ValueIndexes {
    /// Builds the value index of a segment in an object that has just been encoded.
    pub(crate) fn add_written(&self, secret: &Secret, segment: &Segment, object: &[u8]) {
        let index = &object[segment.index().offset as usize..segment.index().end() as usize];
        let value_index =
            ValueIndex::new(secret, segment, index).expect("it has just been encoded");
        self.0.lock().insert(segment.index(), Arc::new(value_index));
    }

    pub(crate) fn remove(&self, segments: &[Segment]) {
        let mut known = self.0.lock();
        segments.iter().for_each(|segment| _ = known.remove(&segment.index()));
    }

    pub(crate) fn keep_only(&self, manifest: &Manifest) {
        let kept = BTreeSet::from_iter(manifest.segments().map(Segment::index));
        self.0.lock().retain(|index, _| kept.contains(index));
    }
}

impl Snapshots {
    /// Returns the value index of each of these segments of large values.
    pub(crate) async fn value_indexes(
        &self,
        secret: Secret,
        segments: &[Segment],
    ) -> Result<Vec<Arc<ValueIndex>>, Error> {
        let known = {
            let known = self.value_indexes.0.lock();
            Vec::from_iter(segments.iter().map(|segment| known.get(&segment.index()).cloned()))
        };
        let unread = segments.iter().zip(&known).filter(|(_, known)| known.is_none());
        let unread = Vec::from_iter(unread.map(|(segment, _)| *segment));
        if unread.is_empty() {
            return Ok(known.into_iter().flatten().collect());
        }
        let indexes = self.fetch(&Vec::from_iter(unread.iter().map(Segment::index))).await?;
        let value_indexes = self.value_indexes.clone();
        let decode = move || {
            let mut unread = unread.iter().zip(indexes);
            let mut next = || {
                let (segment, index) = unread.next().expect("one for each that was not known");
                let value_index = Arc::new(ValueIndex::new(&secret, segment, &index)?);
                value_indexes.0.lock().insert(segment.index(), Arc::clone(&value_index));
                Ok(value_index)
            };
            known.into_iter().map(|known| known.map_or_else(&mut next, Ok)).collect()
        };
        self.spawner.run(decode).await
    }
}

//! An in-memory index of where each large value is in its segment, at 16 bytes per value.
//!
//! A value may be in any segment of its stack, and a stack can have hundreds. Reading their stored
//! indexes for each lookup would be far too slow, so each is converted once to a compact *value
//! index*. Segments never change, so a value index cannot go stale, and it outlives the view. A
//! worker builds the indexes of its own segments as it writes them, and those of inherited segments
//! when it first needs them.
//!
//! If a segment's stored index is lost, its value index has the blocks that can be found without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright_engine::{Secret, id_hash, kind};
use parking_lot::Mutex;

use crate::block::{HEADER_BYTES, length_of_block};
use crate::fetch::Extent;
use crate::manifest::Manifest;
use crate::segment::{Entry, Segment};
use crate::{Error, Snapshots, compression};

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
    /// Why it may lack some of the segment's values.
    pub damage: Option<Error>,
}

/// What can be found of a segment of large values.
pub(crate) struct Surviving {
    /// Each key with its block, in order.
    pub blocks: Vec<(Vec<u8>, Extent)>,
    /// Why there may have been more.
    pub damage: Option<Error>,
}

impl ValueIndex {
    fn new(secret: &Secret, segment: &Segment, index: &[u8]) -> Result<Self, Error> {
        let blocks = segment.decode_index(index)?;
        Ok(Self::of(secret, segment, blocks.iter().map(|it| (it.first, segment.block(it)))))
    }

    fn of<'a>(
        secret: &Secret,
        segment: &Segment,
        blocks: impl Iterator<Item = (&'a [u8], Extent)>,
    ) -> Self {
        let (mut offsets, mut by_hash) = (Vec::new(), Vec::new());
        for (key, block) in blocks {
            offsets.pop_if(|end| *end == block.offset);
            by_hash.push((key_hash(secret, key), offsets.len() as u32));
            offsets.extend([block.offset, block.end()]);
        }
        by_hash.sort_unstable();
        Self {
            whole: segment.blocks(),
            offsets: offsets.into(),
            by_hash: by_hash.into(),
            damage: None,
        }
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
    /// Returns the value index of each of these segments of large values. Every error is transient.
    pub(crate) async fn value_indexes(
        &self,
        secret: Secret,
        segments: &[Segment],
    ) -> Result<Vec<Arc<ValueIndex>>, Error> {
        self.read_value_indexes(secret, segments, |_| false).await
    }

    /// The same, but it reads again those that are `doubted`.
    pub(crate) async fn read_value_indexes(
        &self,
        secret: Secret,
        segments: &[Segment],
        doubted: fn(&ValueIndex) -> bool,
    ) -> Result<Vec<Arc<ValueIndex>>, Error> {
        let mut known = {
            let known = self.value_indexes.0.lock();
            Vec::from_iter(segments.iter().map(|segment| known.get(&segment.index()).cloned()))
        };
        let unread = segments.iter().copied().enumerate();
        let unread =
            Vec::from_iter(unread.filter(|(at, _)| known[*at].as_deref().is_none_or(doubted)));
        if unread.is_empty() {
            return Ok(known.into_iter().flatten().collect());
        }
        let extents = Vec::from_iter(unread.iter().map(|(_, segment)| segment.index()));
        let indexes = self.fetch_each(&extents, self.tuning.small_bytes()).await?;
        let decode = move || {
            Vec::from_iter(unread.into_iter().zip(indexes).map(|((at, segment), index)| {
                (at, index.and_then(|index| ValueIndex::new(&secret, &segment, &index)))
            }))
        };
        for (at, decoded) in self.spawner.run(decode).await {
            let value_index = Arc::new(match decoded {
                Ok(value_index) => value_index,
                Err(damage)
                    if known[at].as_ref().is_some_and(|it| it.damage.as_ref() == Some(&damage)) =>
                {
                    continue;
                }
                Err(_) => {
                    let Surviving { blocks, damage } = self.surviving_values(segments[at]).await?;
                    let blocks = blocks.iter().map(|(key, block)| (&key[..], *block));
                    ValueIndex { damage, ..ValueIndex::of(&secret, &segments[at], blocks) }
                }
            });
            self.value_indexes.0.lock().insert(segments[at].index(), Arc::clone(&value_index));
            known[at] = Some(value_index);
        }
        Ok(known.into_iter().flatten().collect())
    }

    /// Reads a segment's index, or else goes through its blocks. Every error is transient.
    pub(crate) async fn surviving_values(&self, segment: Segment) -> Result<Surviving, Error> {
        let indexed = self.get(segment.index()).await.and_then(|index| {
            let blocks = segment.decode_index(&index)?;
            Ok(blocks.iter().map(|it| (it.first.to_vec(), segment.block(it))).collect())
        });
        let damage = match indexed {
            Ok(blocks) => return Ok(Surviving { blocks, damage: None }),
            Err(error) if error.is_outage() => return Err(error),
            Err(damage) => Some(damage),
        };
        let bytes = match self.get_what_is_left(segment.blocks()).await {
            Err(error) if error.is_outage() => return Err(error),
            bytes => bytes.unwrap_or_default(),
        };
        let blocks = self.spawner.run(move || intact_values(segment.blocks(), &bytes)).await;
        Ok(Surviving { blocks, damage })
    }
}

/// The intact blocks in what is left of `whole`. A block's checksum covers its offset, so after damage
/// the next one is found by trying each offset.
fn intact_values(whole: Extent, bytes: &[u8]) -> Vec<(Vec<u8>, Extent)> {
    let block_at = |at: usize| {
        let block = bytes[at..].get(..length_of_block(&bytes[at..])? as usize)?;
        // This rules out nearly every offset, at far less cost than a checksum.
        let entry = compression::uncompressed(&block[HEADER_BYTES..])?;
        let Ok(((key @ [kind::FIELD, ..], _), [])) = postcard::take_from_bytes::<Entry>(entry)
        else {
            return None;
        };
        let extent =
            Extent { offset: whole.offset + at as u64, bytes: block.len() as u64, ..whole };
        extent.is_intact(block).then(|| (key.to_vec(), extent))
    };
    let (mut found, mut at) = (Vec::new(), 0);
    while at < bytes.len() {
        let block = block_at(at);
        at += block.as_ref().map_or(1, |(_, extent)| extent.bytes as usize);
        found.extend(block);
    }
    found
}

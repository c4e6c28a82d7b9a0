//! An in-memory index of where each large value is in its segment, at 16 bytes per value.
//!
//! A value may be in any segment of its stack, and a stack can have hundreds. Reading their stored
//! indexes for each lookup would be far too slow, so each is converted once to a compact *value
//! index*. Segments never change, so a value index cannot go stale, and it outlives the view. A
//! worker builds the indexes of its own segments as it writes them. Those of inherited segments cost a
//! request each, unless it has them as [hints](crate::hints). It reads them a few at a time, or when it needs them.
//!
//! If a segment's stored index is lost, its value index has the blocks that can be found without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright_engine::{PartitionId, Secret, id_hash, kind};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::block::{HEADER_BYTES, length_of_block};
use crate::fetch::Extent;
use crate::hints::Hints;
use crate::manifest::{MAX_OBJECT_BYTES, Manifest};
use crate::segment::{Entry, Segment};
use crate::{Error, Snapshots, Writer, compression};

/// How many indexes all keepers together read at once, while no call waits for them. At 20 ms a request, that is a
/// quarter of a million in half a minute. More would only queue in the store, ahead of checkpoints.
pub(crate) const BACKGROUND_READS: usize = 192;

/// Different keys may have the same hash, so a reader checks the key in the block.
pub(crate) type KeyHash = u32;

pub(crate) fn key_hash(secret: &Secret, key: &[u8]) -> KeyHash {
    let [a, b, c, d, _] = id_hash(secret, key);
    u32::from_le_bytes([a, b, c, d])
}

/// The index of one segment of large values, each of which has its own block.
#[derive(Serialize, Deserialize)]
pub(crate) struct ValueIndex {
    /// The segment's blocks.
    pub whole: Extent,
    /// Where each block begins, and where the last one ends.
    offsets: Box<[u64]>,
    /// Each block's hash and number, in order of hash.
    by_hash: Box<[(KeyHash, u32)]>,
    /// Why it may lack some of the segment's values.
    #[serde(skip)]
    pub damage: Option<Error>,
    /// This process has made it from the segment, so it is no hint.
    #[serde(skip)]
    is_first_hand: bool,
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
            is_first_hand: true,
        }
    }

    /// Whether the store may have a value that this lacks.
    pub(crate) fn is_doubtful(&self) -> bool {
        self.damage.is_some() || !self.is_first_hand
    }

    /// Whether each of its blocks has a place in an object. A hint that passes may still be wrong.
    pub(crate) fn is_sound(&self) -> bool {
        self.offsets.is_sorted_by(|a, b| a < b)
            && self.offsets.last().is_some_and(|end| *end <= MAX_OBJECT_BYTES)
            && self.by_hash.iter().all(|(_, number)| (*number as usize) < self.offsets.len() - 1)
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

/// By the extent of each segment's stored index.
type Known = Arc<Mutex<BTreeMap<Extent, Arc<ValueIndex>>>>;

/// The value indexes that a process knows. Its writer and its [reader](crate::Reader) follow different
/// manifests, so each keeps its own, and takes what it lacks from the other or from the hints.
#[derive(Clone, Default)]
pub(crate) struct ValueIndexes {
    own: Known,
    other: Known,
    pub hints: Arc<Mutex<Hints>>,
    /// Held while some indexes are read in the background.
    background: Arc<futures::lock::Mutex<()>>,
    /// A lock for each partition, held while lookups read its indexes.
    turns: Arc<Mutex<BTreeMap<PartitionId, Arc<futures::lock::Mutex<()>>>>>,
}

impl ValueIndexes {
    pub(crate) fn for_reader(&self) -> Self {
        Self { own: Arc::clone(&self.other), other: Arc::clone(&self.own), ..self.clone() }
    }

    pub(crate) fn known(&self, segments: &[Segment]) -> Vec<Option<Arc<ValueIndex>>> {
        let look = |known: &Known| {
            let known = known.lock();
            Vec::from_iter(segments.iter().map(|segment| known.get(&segment.index()).cloned()))
        };
        let mut known = look(&self.own);
        if known.iter().any(Option::is_none) {
            for ((segment, own), other) in segments.iter().zip(&mut known).zip(look(&self.other)) {
                if own.is_none()
                    && let Some(other) =
                        other.or_else(|| self.hints.lock().of_segment(segment.blocks()))
                {
                    self.own.lock().insert(segment.index(), Arc::clone(own.insert(other)));
                }
            }
        }
        known
    }

    pub(crate) async fn turn(&self, partition: PartitionId) -> futures::lock::OwnedMutexGuard<()> {
        let turns = Arc::clone(self.turns.lock().entry(partition).or_default());
        turns.lock_owned().await
    }

    /// Builds the value index of a segment in an object that has just been encoded.
    pub(crate) fn add_written(&self, secret: &Secret, segment: &Segment, object: &[u8]) {
        let index = &object[segment.index().offset as usize..segment.index().end() as usize];
        let value_index =
            ValueIndex::new(secret, segment, index).expect("it has just been encoded");
        self.own.lock().insert(segment.index(), Arc::new(value_index));
    }

    pub(crate) fn remove(&self, segments: &[Segment]) {
        let mut known = self.own.lock();
        segments.iter().for_each(|segment| _ = known.remove(&segment.index()));
    }

    pub(crate) fn keep_only(&self, manifest: &Manifest) {
        let kept = BTreeSet::from_iter(manifest.segments().map(Segment::index));
        self.own.lock().retain(|index, _| kept.contains(index));
    }
}

impl Writer {
    /// Reads the indexes that it lacks of its partitions' large values. Every error is transient.
    pub async fn learn_value_indexes(&self) -> Result<(), Error> {
        let manifest = self.state.lock().manifest.clone();
        let stacks = manifest.stacks().filter(|(id, _)| id.kind == kind::FIELD);
        self.learn(&Vec::from_iter(stacks.flat_map(|(_, stack)| stack).copied())).await
    }

    /// Reads those that it lacks of these segments, within its part of [`BACKGROUND_READS`].
    pub(crate) async fn learn(&self, segments: &[Segment]) -> Result<(), Error> {
        let indexes = &self.snapshots.value_indexes;
        let unread = segments.iter().zip(indexes.known(segments)).filter(|it| it.1.is_none());
        let mut unread = Vec::from_iter(unread.map(|(segment, _)| *segment));
        unread.sort_by_key(|segment| segment.object);
        let objects = Vec::from_iter(unread.chunk_by(|a, b| a.object == b.object));
        for objects in objects.chunks(self.background_reads) {
            let _turn = indexes.background.lock().await;
            let mut some = objects.concat();
            // Clean-up may have deleted what was merged meanwhile.
            some.retain(|it| self.state.lock().manifest.objects.contains_key(&it.object));
            self.snapshots.for_indexes().value_indexes(self.secret, &some).await?;
        }
        Ok(())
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

    /// The same, but it reads again those that are `doubted`. What it has read stays known if a request fails.
    pub(crate) async fn read_value_indexes(
        &self,
        secret: Secret,
        segments: &[Segment],
        doubted: fn(&ValueIndex) -> bool,
    ) -> Result<Vec<Arc<ValueIndex>>, Error> {
        let mut known = self.value_indexes.known(segments);
        let unread = (0..segments.len()).filter(|at| known[*at].as_deref().is_none_or(doubted));
        let mut unread = Vec::from_iter(unread);
        unread.sort_by_key(|at| segments[*at].object);
        let objects =
            Vec::from_iter(unread.chunk_by(|a, b| segments[*a].object == segments[*b].object));
        for objects in objects.chunks(self.tuning.parallel_requests) {
            let reads = Vec::from_iter(objects.iter().map(|places| {
                let unread = places.iter().map(|at| (segments[*at], known[*at].clone()));
                self.read_from_one_object(secret, unread.collect())
            }));
            for (places, read) in objects.iter().zip(join_all(reads).await) {
                places.iter().zip(read?).for_each(|(at, read)| known[*at] = Some(read));
            }
        }
        Ok(known.into_iter().flatten().collect())
    }

    /// Each segment comes with what was known of it before.
    async fn read_from_one_object(
        &self,
        secret: Secret,
        segments: Vec<(Segment, Option<Arc<ValueIndex>>)>,
    ) -> Result<Vec<Arc<ValueIndex>>, Error> {
        let extents = Vec::from_iter(segments.iter().map(|(segment, _)| segment.index()));
        let indexes = self.fetch_each(&extents, self.tuning.small_bytes()).await?;
        let decode = move || {
            Vec::from_iter(segments.into_iter().zip(indexes).map(|((segment, old), index)| {
                (segment, old, index.and_then(|index| ValueIndex::new(&secret, &segment, &index)))
            }))
        };
        let mut read = Vec::new();
        for (segment, old, decoded) in self.spawner.run(decode).await {
            let value_index = match (decoded, old) {
                (Ok(value_index), _) => Arc::new(value_index),
                (Err(damage), Some(old)) if old.damage.as_ref() == Some(&damage) => old,
                (Err(_), _) => {
                    let Surviving { blocks, damage } = self.surviving_values(segment).await?;
                    let blocks = blocks.iter().map(|(key, block)| (&key[..], *block));
                    Arc::new(ValueIndex { damage, ..ValueIndex::of(&secret, &segment, blocks) })
                }
            };
            self.value_indexes.own.lock().insert(segment.index(), Arc::clone(&value_index));
            read.push(value_index);
        }
        Ok(read)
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

//! One partition's events, from the epoch that emitted them until a cut says that the log has them.
//!
//! Most stay for a few milliseconds. So a checkpoint stores only those that are still here, as the
//! difference from the checkpoint before, and the rest never reach the store. An epoch's
//! writes have every addition. Removals follow from its cut.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::stream::Record;
use crate::model::encoding::{append, append_bytes, read_all};
use crate::model::kind::OUTBOX;
use crate::{Changes, Epoch, EventChunk, Malformed, PartitionId, Topic, Unpublished};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ChunkId {
    topic: Topic,
    epoch: Epoch,
    /// Counts the chunks of that topic and epoch.
    part: u32,
}

impl ChunkId {
    fn encode(&self) -> Vec<u8> {
        let (epoch, part) = (self.epoch.to_be_bytes(), self.part.to_be_bytes());
        [&[OUTBOX], &epoch[..], &part, self.topic.as_bytes()].concat()
    }

    /// Takes what follows the kind.
    fn decode(key: &[u8]) -> Option<Self> {
        let (epoch, rest) = key.split_first_chunk()?;
        let (part, topic) = rest.split_first_chunk()?;
        let (epoch, part) = (Epoch::from_be_bytes(*epoch), u32::from_be_bytes(*part));
        Some(Self { topic: str::from_utf8(topic).ok()?.into(), epoch, part })
    }
}

/// Chunks that have left an outbox.
pub(super) type Published = Vec<(ChunkId, Bytes)>;

pub(super) fn encode_chunks<'a>(chunks: impl Iterator<Item = (&'a ChunkId, &'a Bytes)>) -> Vec<u8> {
    let mut encoded = Vec::new();
    for (id, bytes) in chunks {
        append_bytes(&mut encoded, &id.encode()[1..]);
        append_bytes(&mut encoded, bytes);
    }
    encoded
}

pub(super) fn decode_chunks(encoded: &[u8]) -> Vec<(ChunkId, Bytes)> {
    let id = |key| ChunkId::decode(key).expect("an engine's key");
    read_all(encoded).map(|(key, bytes)| (id(key), Bytes::copy_from_slice(bytes))).collect()
}

#[derive(Default)]
pub(crate) struct EventOutbox {
    chunks: BTreeMap<ChunkId, Bytes>,
    bytes: usize,
    /// The changes that no output has yet.
    recent: Vec<u8>,
}

impl EventOutbox {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a chunk behind all others of its topic.
    pub(crate) fn push(&mut self, EventChunk { topic, epoch, bytes, .. }: EventChunk) {
        let mut id = ChunkId { topic, epoch, part: 0 };
        while self.chunks.contains_key(&id) {
            id.part += 1;
        }
        append(&mut self.recent, &Record::Events(&id.encode(), &bytes));
        self.set(id, Some(bytes));
    }

    /// Removes the chunks from before `epoch`, but for those that are `unpublished`.
    pub(super) fn remove_published(
        &mut self,
        epoch: Epoch,
        unpublished: &Unpublished,
    ) -> Published {
        let (mut after, mut published) = (Unbounded, Published::new());
        while let Some((id, bytes)) = self.chunks.range((after.as_ref(), Unbounded)).next() {
            let id = id.clone();
            if id.epoch < unpublished.get(&id.topic).copied().unwrap_or(epoch) {
                published.push((id.clone(), bytes.clone()));
                self.set(id, None);
            } else {
                after = Excluded(ChunkId { epoch: Epoch::MAX, ..id });
            }
        }
        published
    }

    /// Returns to the state after `epoch`, given all that has been removed since.
    pub(super) fn rewind(&mut self, epoch: Epoch, published: Published) {
        self.chunks.extend(published);
        self.chunks.retain(|id, _| id.epoch <= epoch);
        self.bytes = self.chunks.values().map(Bytes::len).sum();
    }

    /// Each topic's chunks are in order.
    pub(crate) fn chunks(&self, partition: PartitionId) -> impl Iterator<Item = EventChunk> {
        self.chunks.iter().map(move |(ChunkId { topic, epoch, .. }, bytes)| EventChunk {
            topic: topic.clone(),
            epoch: *epoch,
            partition,
            bytes: bytes.clone(),
        })
    }

    /// Takes an entry from a snapshot or an output. `key` is what follows its kind.
    pub(crate) fn restore(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Malformed> {
        let id = ChunkId::decode(key).ok_or(Malformed("snapshot key"))?;
        self.set(id, value.map(Bytes::copy_from_slice));
        Ok(())
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        encode_chunks(self.chunks.iter())
    }

    pub(super) fn decode(encoded: &[u8]) -> Self {
        let mut outbox = Self::default();
        decode_chunks(encoded).into_iter().for_each(|(id, bytes)| outbox.set(id, Some(bytes)));
        outbox
    }

    /// A copy for a rollback. It shares the chunks.
    pub(crate) fn saved(&self) -> Self {
        Self { chunks: self.chunks.clone(), bytes: self.bytes, recent: Vec::new() }
    }

    /// Adds the difference from the last checkpoint's outbox to `changes`.
    pub(crate) fn checkpoint(&self, before: &Self, changes: &mut Changes) {
        for id in before.chunks.keys().filter(|id| !self.chunks.contains_key(id)) {
            changes.delete(&id.encode());
        }
        for (id, bytes) in self.chunks.iter().filter(|(id, _)| !before.chunks.contains_key(id)) {
            changes.put(&id.encode(), bytes);
        }
    }

    /// The records of the chunks that were added since the last call.
    pub(crate) fn take_recent(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.recent)
    }

    /// A hash of the contents, which is zero for none.
    pub(crate) fn fingerprint(&self) -> u64 {
        let each = self.chunks.iter().map(|(id, it)| xxh3_64_with_seed(it, xxh3_64(&id.encode())));
        each.fold(0, u64::wrapping_add)
    }

    fn set(&mut self, id: ChunkId, value: Option<Bytes>) {
        self.bytes += value.as_ref().map_or(0, Bytes::len);
        let old = match value {
            Some(value) => self.chunks.insert(id, value),
            None => self.chunks.remove(&id),
        };
        self.bytes -= old.map_or(0, |old| old.len());
    }
}

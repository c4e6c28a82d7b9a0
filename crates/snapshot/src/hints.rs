//! Copies of a keeper's [value indexes](crate::value_index), for every worker that may come to own its partitions.
//!
//! A partition can have hundreds of segments, and reading each one's index costs a request. So only its keeper does
//! that. The others ask the keeper, and name the indexes that they have. It answers with the partition's stack, and
//! with the indexes that they lack. An heir then finds a value with one request, and needs no manifest. A new keeper
//! takes over the indexes that it had as a standby.
//!
//! These are only *hints*. A value is checked against its hash, and before one counts as lost, the indexes
//! are read from the store. So a wrong or old hint costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright_engine::{Malformed, PartitionId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::fetch::Extent;
use crate::value_index::ValueIndex;
use crate::{Snapshots, Writer};

/// A short name for a segment: the hash of where its blocks are.
type SegmentId = [u8; 8];

fn id_of(blocks: Extent) -> SegmentId {
    xxh3_64(&encode(&blocks)).to_le_bytes()
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a vector takes any write")
}

/// Some partitions, each with the segments whose indexes the sender has.
#[derive(Serialize, Deserialize)]
pub struct HintRequest(Vec<(PartitionId, BTreeSet<SegmentId>)>);

/// The stack of each of those partitions that the sender stores, oldest segment first.
#[derive(Default, Serialize, Deserialize)]
pub struct HintAnswer(Vec<(PartitionId, Vec<Hint>)>);

#[derive(Serialize, Deserialize)]
enum Hint {
    /// The request has named it.
    Known(SegmentId),
    /// The keeper has yet to read it.
    Unread,
    New(Arc<ValueIndex>),
}

impl HintRequest {
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("request for hints"))
    }
}

impl HintAnswer {
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let is_sound = |answer: &Self| {
            answer.hints().all(|it| if let Hint::New(it) = it { it.is_sound() } else { true })
        };
        postcard::from_bytes(frame).ok().filter(is_sound).ok_or(Malformed("hints"))
    }

    /// Whether the keeper is still reading indexes, so that it will soon have more.
    pub fn is_partial(&self) -> bool {
        self.hints().any(|it| matches!(it, Hint::Unread))
    }

    fn hints(&self) -> impl Iterator<Item = &Hint> {
        self.0.iter().flat_map(|(_, stack)| stack)
    }
}

#[derive(Default)]
pub(crate) struct Hints {
    /// Oldest first.
    stacks: BTreeMap<PartitionId, Vec<(SegmentId, Arc<ValueIndex>)>>,
    /// The same indexes, by their segments' blocks.
    by_blocks: BTreeMap<Extent, Arc<ValueIndex>>,
}

impl Hints {
    pub(crate) fn of_partition(&self, partition: PartitionId) -> Vec<Option<Arc<ValueIndex>>> {
        let stack = self.stacks.get(&partition).into_iter().flatten();
        stack.map(|(_, index)| Some(Arc::clone(index))).collect()
    }

    pub(crate) fn of_segment(&self, blocks: Extent) -> Option<Arc<ValueIndex>> {
        self.by_blocks.get(&blocks).cloned()
    }

    fn remove(&mut self, partition: PartitionId) -> BTreeMap<SegmentId, Arc<ValueIndex>> {
        let stack = self.stacks.remove(&partition).unwrap_or_default();
        stack.iter().for_each(|(_, index)| _ = self.by_blocks.remove(&index.whole));
        stack.into_iter().collect()
    }
}

impl Snapshots {
    pub fn hint_request(&self, partitions: &[PartitionId]) -> HintRequest {
        let hints = self.value_indexes.hints.lock();
        let known = |id| hints.stacks.get(id).into_iter().flatten().map(|(id, _)| *id).collect();
        HintRequest(partitions.iter().map(|id| (*id, known(id))).collect())
    }

    pub fn take_hints(&self, answer: HintAnswer) {
        for (partition, stack) in answer.0 {
            let mut hints = self.value_indexes.hints.lock();
            let mut old = hints.remove(partition);
            let stack = Vec::from_iter(stack.into_iter().filter_map(|hint| match hint {
                Hint::Known(id) => old.remove_entry(&id),
                Hint::Unread => None,
                Hint::New(index) => Some((id_of(index.whole), index)),
            }));
            hints.by_blocks.extend(stack.iter().map(|(_, it)| (it.whole, Arc::clone(it))));
            hints.stacks.insert(partition, stack);
        }
    }

    pub fn forget_hints(&self, partition: PartitionId) {
        self.value_indexes.hints.lock().remove(partition);
    }
}

impl Writer {
    /// It makes no request to the store.
    pub fn hints(&self, request: &HintRequest) -> HintAnswer {
        let stacks = request.0.iter().filter_map(|(partition, named)| {
            let stack = self.values_of(*partition)?;
            let known = self.snapshots.value_indexes.known(&stack);
            let hints = stack.iter().zip(known).filter_map(|(segment, index)| {
                match (id_of(segment.blocks()), index) {
                    (id, _) if named.contains(&id) => Some(Hint::Known(id)),
                    (_, Some(index)) => index.damage.is_none().then_some(Hint::New(index)),
                    (_, None) => Some(Hint::Unread),
                }
            });
            Some((*partition, hints.collect()))
        });
        HintAnswer(stacks.collect())
    }
}

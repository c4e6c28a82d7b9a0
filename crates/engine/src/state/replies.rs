//! The recent replies to one partition's request IDs.
//!
//! Replies are never changed, so they are appended to a queue of chunks, and to the newest of a
//! queue of indexes. Eviction drops the oldest of both without reading them. A search has to try
//! every index, but it is made only for an ID that [has been seen before](super::ids).
//!
//! The chunks are also the replies' share of the [change stream](super::stream). An epoch's writes copy
//! from them, and a snapshot shares them.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::table::{Hashed, Table};
use crate::model::encoding::{append_bytes, read_all};
use crate::model::expiry::{self, Second};
use crate::model::prefetch::prefetch_end;
use crate::tuning::TUNING;

/// More than the two lengths in an entry take.
const LENGTH_BYTES: usize = 8;
/// About what a reply takes in an index.
const INDEX_BYTES: usize = 12;

/// A point between two replies, by how much was appended before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mark {
    bytes: usize,
    replies: usize,
}

struct Chunk {
    start: Mark,
    /// Each an ID and its reply.
    entries: Entries,
    /// When the first of them expires.
    expiry: Option<Second>,
}

enum Entries {
    Open(Vec<u8>),
    /// A snapshot may be reading them.
    Shared(bytes::Bytes),
}

impl Entries {
    fn open(&mut self) -> &mut Vec<u8> {
        match self {
            Self::Open(entries) => entries,
            Self::Shared(entries) => {
                *self = Self::Open(std::mem::take(entries).into());
                self.open()
            }
        }
    }

    fn share(&mut self) -> bytes::Bytes {
        match self {
            Self::Shared(entries) => entries.clone(),
            Self::Open(entries) => {
                *self = Self::Shared(std::mem::take(entries).into());
                self.share()
            }
        }
    }
}

impl std::ops::Deref for Entries {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Open(entries) => entries,
            Self::Shared(entries) => entries,
        }
    }
}

struct Index {
    start: Mark,
    capacity: usize,
    places: Table<Place>,
}

struct Place {
    hash: u32,
    /// The offset from the start of the index, counted from 1 so that zero can mark an empty slot.
    offset: NonZeroU32,
}

impl Hashed for Place {
    fn hash(&self) -> u32 {
        self.hash
    }
}

impl Index {
    fn offset(&self, position: usize) -> Option<NonZeroU32> {
        NonZeroU32::new((position - self.start.bytes + 1).try_into().ok()?)
    }

    fn position(&self, place: &Place) -> usize {
        self.start.bytes + place.offset.get() as usize - 1
    }
}

#[derive(Default)]
pub(super) struct Replies {
    chunks: VecDeque<Chunk>,
    indexes: VecDeque<Index>,
    /// Those before it have been evicted, though the first chunk and index may still have some.
    start: Mark,
    end: Mark,
    /// The bytes before this position are in some epoch's writes.
    taken: usize,
}

impl Replies {
    pub(super) fn len(&self) -> usize {
        self.end.replies - self.start.replies
    }

    pub(super) fn bytes(&self) -> usize {
        self.end.bytes - self.start.bytes + self.len() * INDEX_BYTES
    }

    pub(super) fn get(&self, hash: u64, id: &[u8]) -> Option<&[u8]> {
        self.indexes.iter().rev().find_map(|index| {
            let reply = |place: &Place| {
                let position = Some(index.position(place)).filter(|at| *at >= self.start.bytes)?;
                self.entries(position).next().filter(|entry| entry.0 == id).map(|entry| entry.1)
            };
            reply(&index.places[index.places.find(hash as u32, |place| reply(place).is_some())?])
        })
    }

    /// Prefetches what an insertion would wait for.
    pub(super) fn prefetch(&self, hash: u64) {
        self.indexes.back().inspect(|index| index.places.prefetch(hash as u32));
        self.chunks.back().inspect(|chunk| prefetch_end(&chunk.entries));
    }

    pub(super) fn insert(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        let (start, length) = (self.end, LENGTH_BYTES + id.len() + reply.len());
        let has_room = |index: &Index| {
            index.places.len() < index.capacity && index.offset(start.bytes).is_some()
        };
        if !self.indexes.back().is_some_and(has_room) {
            // Partitions fill alike, and would otherwise all make their indexes in one epoch.
            let capacity = (self.len() / TUNING.replies.index_divisor)
                .max(TUNING.replies.min_indexed)
                + hash as usize % 32;
            self.indexes.push_back(Index { start, capacity, places: Table::holding(capacity) });
        }
        let index = self.indexes.back_mut().expect("it was just made sure of");
        let offset = index.offset(start.bytes).expect("it has room");
        index.places.insert(Place { hash: hash as u32, offset });

        if self
            .chunks
            .back()
            .is_none_or(|chunk| chunk.entries.len() + length > TUNING.replies.chunk_bytes)
        {
            self.begin_chunk(length.max(TUNING.replies.chunk_bytes));
        }
        let chunk = self.chunks.back_mut().expect("it was just made sure of");
        chunk.expiry = chunk.expiry.into_iter().chain(expiry::of(id)).min();
        let entries = chunk.entries.open();
        append_bytes(entries, id);
        append_bytes(entries, reply);
        self.end =
            Mark { bytes: chunk.start.bytes + chunk.entries.len(), replies: start.replies + 1 };
    }

    pub(super) fn end(&self) -> Mark {
        self.end
    }

    pub(super) fn bytes_after(&self, mark: Mark) -> usize {
        self.end.bytes - mark.bytes
    }

    pub(super) fn count_after(&self, mark: Mark) -> usize {
        self.end.replies - mark.replies
    }

    /// Each ID and reply after `mark`, in pieces.
    pub(super) fn encoded_after(&self, mark: Mark) -> impl Iterator<Item = &[u8]> {
        (mark < self.end).then(|| self.bytes_from(mark.bytes)).into_iter().flatten()
    }

    /// The length of the replies since the last call, and their bytes.
    pub(super) fn take_recent(&mut self) -> (usize, impl Iterator<Item = &[u8]>) {
        let start = std::mem::replace(&mut self.taken, self.end.bytes);
        let recent = (start < self.end.bytes).then(|| self.bytes_from(start));
        (self.end.bytes - start, recent.into_iter().flatten())
    }

    /// The replies after `mark`. Only those in the last chunk are copied, since that is still filling.
    pub(super) fn share_after(&mut self, mark: Mark) -> Vec<bytes::Bytes> {
        let chunks = self.chunks.iter_mut().rev().enumerate().map_while(|(age, chunk)| {
            let start = mark.bytes.saturating_sub(chunk.start.bytes);
            (chunk.start.bytes + chunk.entries.len() > mark.bytes).then(|| match age {
                0 => bytes::Bytes::copy_from_slice(&chunk.entries[start..]),
                _ => chunk.entries.share().slice(start..),
            })
        });
        let mut shared = Vec::from_iter(chunks);
        shared.reverse();
        shared
    }

    /// Each ID and reply that has not been evicted.
    pub(super) fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.entries(self.start.bytes)
    }

    /// The IDs of the replies after `mark`.
    pub(super) fn ids_after(&self, mark: Mark) -> impl Iterator<Item = &[u8]> {
        self.entries(mark.bytes).map(|(id, _)| id)
    }

    /// Takes back the replies after `mark`, and returns the hashes of their IDs.
    pub(super) fn truncate(&mut self, mark: Mark, hash: impl Fn(&[u8]) -> u64) -> Vec<u64> {
        assert!(self.start <= mark, "a rollback needs replies that were evicted");
        let hashes = Vec::from_iter(self.ids_after(mark).map(hash));
        while self.indexes.pop_back_if(|index| index.start >= mark).is_some() {}
        if let Some(index) = self.indexes.back_mut() {
            let (first, kept) = (index.offset(mark.bytes), mark.replies - index.start.replies);
            for hash in &hashes[..index.places.len() - kept] {
                let found = index.places.find(*hash as u32, |place| Some(place.offset) >= first);
                index.places.remove(found.expect("every reply is in an index"));
            }
        }
        while self.chunks.pop_back_if(|chunk| chunk.start >= mark).is_some() {}
        if let Some(chunk) = self.chunks.back_mut() {
            chunk.entries.open().truncate(mark.bytes - chunk.start.bytes);
        }
        (self.end, self.taken) = (mark, mark.bytes);
        hashes
    }

    pub(super) fn has_any_before(&self, mark: Mark) -> bool {
        self.start < mark
    }

    /// Evicts the oldest chunk, or as much of it as is before `mark`.
    pub(super) fn evict(&mut self, mark: Mark) {
        self.start = mark.min(self.chunks.get(1).map_or(self.end, |second| second.start));
        while self.chunks.get(1).is_some_and(|second| second.start <= self.start) {
            self.chunks.pop_front();
        }
        while self.indexes.get(1).is_some_and(|second| second.start <= self.start) {
            self.indexes.pop_front();
        }
        if self.start == self.end {
            (self.chunks, self.indexes) = Default::default();
        }
    }

    /// Evicts every reply before `mark` that has expired at `time`, and so also all that are older.
    pub(super) fn expire(&mut self, time: u64, mark: Mark) {
        let has_expired =
            |chunk: &Chunk| chunk.expiry.is_some_and(|at| expiry::has_passed(at, time));
        let Some(last) = self.chunks.iter().rposition(has_expired) else { return };
        let end = mark.min(self.chunks.get(last + 1).map_or(self.end, |next| next.start));
        while self.has_any_before(end) {
            self.evict(end);
        }
    }

    pub(super) fn fingerprint(&self) -> u64 {
        let entries = self.entries(self.start.bytes);
        entries.map(|(id, reply)| xxh3_64_with_seed(reply, xxh3_64(id))).fold(0, u64::wrapping_add)
    }

    fn begin_chunk(&mut self, capacity: usize) {
        let is_sparse =
            |chunk: &&mut Chunk| chunk.entries.len() < TUNING.replies.chunk_bytes * 3 / 4;
        if let Some(chunk) = self.chunks.back_mut().filter(is_sparse) {
            chunk.entries.open().shrink_to_fit();
        }
        let entries = Entries::Open(Vec::with_capacity(capacity));
        self.chunks.push_back(Chunk { start: self.end, entries, expiry: None });
    }

    /// Each ID and reply, from the one at `position` on.
    fn entries(&self, position: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.bytes_from(position).flat_map(read_all)
    }

    fn bytes_from(&self, position: usize) -> impl Iterator<Item = &[u8]> {
        let is_before = |chunk: &Chunk| chunk.start.bytes <= position;
        // Each epoch asks for its own replies, which are usually in the last chunk.
        let after = match self.chunks.back().is_some_and(is_before) {
            true => self.chunks.len(),
            false => self.chunks.partition_point(is_before),
        };
        (self.chunks.range(after.saturating_sub(1)..))
            .map(move |chunk| &chunk.entries[position.saturating_sub(chunk.start.bytes)..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::SeededRng;

    #[test]
    fn it_holds_what_was_neither_evicted_nor_taken_back() {
        let (mut replies, rng) = (Replies::default(), &mut SeededRng(1));
        let (mut model, mut marks) = (Vec::new(), vec![Mark::default()]);
        for step in 0..30_000u32 {
            match rng.below(400) {
                0..4 => marks.push(replies.end()),
                4 if marks.len() > 1 => _ = marks.remove(0),
                5..8 => replies.evict(marks[0]),
                8 => {
                    marks.truncate(1 + rng.below(marks.len() as u64 * 4) as usize);
                    let mark = marks[marks.len() - 1];
                    let gone: Vec<([u8; 4], _)> = model.split_off(mark.replies);
                    assert!(
                        gone.iter().map(|(id, _)| xxh3_64(id)).eq(replies.truncate(mark, xxh3_64))
                    );
                    assert!(gone.iter().all(|(id, _)| replies.get(xxh3_64(id), id).is_none()));
                }
                roll => {
                    let length =
                        if roll == 9 { 2 * TUNING.replies.chunk_bytes } else { roll as usize };
                    let (id, reply) = (step.to_le_bytes(), vec![step as u8; length]);
                    replies.insert(xxh3_64(&id), &id, &reply);
                    model.push((id, reply));
                }
            }
            let at = rng.below(model.len() as u64 + 1) as usize;
            if let Some((id, reply)) = model.get(at) {
                let is_recent = at >= model.len() - replies.len();
                assert_eq!(replies.get(xxh3_64(id), id), is_recent.then_some(&reply[..]));
            }
        }
        assert!(replies.start.replies > 1_000);
    }
}

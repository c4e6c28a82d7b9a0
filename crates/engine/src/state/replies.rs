//! The recent replies to one partition's request IDs.
//!
//! Replies are never changed, so they are appended to a queue of chunks. A rollback takes the
//! newest chunks away, and eviction takes the oldest replies, one at a time.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use serde_bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::table::{Hashed, Table};

/// A chunk is closed at this size, so that growing one never copies much.
const CHUNK_BYTES: usize = 64 << 10;
/// About what a reply takes in the index, whose tables are about half full.
const INDEX_BYTES: usize = 24;

/// Chunks are numbered in order, and the numbers wrap around.
pub(super) type Mark = u32;

#[derive(PartialEq)]
struct Place {
    hash: u32,
    chunk: Mark,
    /// Counted from 1, which leaves room to mark a slot as empty.
    offset: NonZeroU32,
}

impl Place {
    fn new(hash: u64, chunk: Mark, offset: usize) -> Self {
        Self { hash: hash as u32, chunk, offset: NonZeroU32::MIN.saturating_add(offset as u32) }
    }
}

impl Hashed for Place {
    fn hash(&self) -> u32 {
        self.hash
    }
}

pub(super) struct Replies {
    index: Table<Place>,
    /// Never empty.
    chunks: VecDeque<Vec<u8>>,
    /// The number of the first chunk, and how much of it has been evicted.
    first: Mark,
    evicted: usize,
    bytes: usize,
}

impl Replies {
    pub(super) fn new(stagger: u32) -> Self {
        Self {
            index: Table::new(stagger),
            chunks: [Vec::new()].into(),
            first: 0,
            evicted: 0,
            bytes: 0,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes + self.index.len() * INDEX_BYTES
    }

    pub(super) fn get(&self, hash: u64, id: &[u8]) -> Option<&[u8]> {
        let found = self.index.find(hash as u32, |place| self.at(place).0 == id)?;
        Some(self.at(&self.index[found]).1)
    }

    pub(super) fn touch(&self, hash: u64) -> bool {
        self.index.touch(hash as u32)
    }

    pub(super) fn insert(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        if self.chunks.back().is_some_and(|chunk| chunk.len() + reply.len() >= CHUNK_BYTES) {
            self.mark();
        }
        let (number, chunk) = (self.last(), self.chunks.back_mut().expect("never empty"));
        let offset = chunk.len();
        crate::post::append(chunk, &(Bytes::new(id), Bytes::new(reply)));
        self.bytes += chunk.len() - offset;
        self.index.insert(Place::new(hash, number, offset));
    }

    /// Returns a mark that [`truncate`](Self::truncate) can go back to.
    pub(super) fn mark(&mut self) -> Mark {
        if let Some(chunk) = self.chunks.back_mut().filter(|chunk| !chunk.is_empty()) {
            chunk.shrink_to_fit();
            self.chunks.push_back(Vec::new());
        }
        self.last()
    }

    pub(super) fn truncate(&mut self, mark: Mark) {
        while self.chunks.len() > mark.wrapping_sub(self.first) as usize {
            let mut offset = 0;
            while self.chunks.back().is_some_and(|chunk| offset < chunk.len()) {
                offset = self.remove(self.last(), offset).1;
            }
            self.chunks.pop_back();
        }
        self.chunks.push_back(Vec::new());
    }

    pub(super) fn has_any_before(&self, mark: Mark) -> bool {
        self.first != mark
    }

    /// Removes the oldest reply if it is before `mark`, and returns the hash of its ID.
    pub(super) fn evict(&mut self, mark: Mark) -> Option<u64> {
        if !self.has_any_before(mark) {
            return None;
        }
        let hash;
        (hash, self.evicted) = self.remove(self.first, self.evicted);
        if self.evicted == self.chunks[0].len() {
            self.chunks.pop_front();
            (self.first, self.evicted) = (self.first.wrapping_add(1), 0);
        }
        Some(hash)
    }

    pub(super) fn fingerprint(&self) -> u64 {
        let entries = self.index.iter().map(|place| self.at(place));
        entries.map(|(id, reply)| xxh3_64_with_seed(reply, xxh3_64(id))).fold(0, u64::wrapping_add)
    }

    /// Takes an entry out of the index. Returns the hash of its ID, and where the next one is.
    fn remove(&mut self, chunk: Mark, offset: usize) -> (u64, usize) {
        let bytes = &self.chunk(chunk)[offset..];
        let ((id, _), rest) =
            postcard::take_from_bytes::<(&[u8], &[u8])>(bytes).expect("a chunk holds entries");
        let (hash, length) = (xxh3_64(id), bytes.len() - rest.len());
        let place = Place::new(hash, chunk, offset);
        let found = self.index.find(place.hash, |other| *other == place);
        self.index.remove(found.expect("every entry is in the index"));
        self.bytes -= length;
        (hash, offset + length)
    }

    fn last(&self) -> Mark {
        self.first.wrapping_add(self.chunks.len() as Mark - 1)
    }

    fn chunk(&self, number: Mark) -> &[u8] {
        &self.chunks[number.wrapping_sub(self.first) as usize]
    }

    fn at(&self, place: &Place) -> (&[u8], &[u8]) {
        postcard::from_bytes(&self.chunk(place.chunk)[place.offset.get() as usize - 1..])
            .expect("the index points at entries")
    }
}

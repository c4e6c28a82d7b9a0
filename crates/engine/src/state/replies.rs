//! The recent replies to one partition's request IDs.
//!
//! Replies are never changed, so they are appended to a queue of chunks. A rollback takes the
//! newest chunks away, and eviction takes the oldest replies, one at a time.

use std::collections::VecDeque;

use hashbrown::HashTable;
use serde_bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A chunk is closed at this size, so that growing one never copies much.
const CHUNK_BYTES: usize = 64 << 10;
/// About what a reply takes in the index, whose tables are between a quarter and half full.
const INDEX_BYTES: usize = 40;

/// Chunks are numbered in order, and the numbers wrap around.
pub(super) type Mark = u32;

#[derive(PartialEq)]
struct Place {
    hash: u32,
    chunk: Mark,
    offset: u32,
}

/// A hash table looks at both ends of a hash.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

pub(super) struct Replies {
    index: HashTable<Place>,
    /// Never empty.
    chunks: VecDeque<Vec<u8>>,
    /// The number of the first chunk, and how much of it has been evicted.
    first: Mark,
    evicted: usize,
    bytes: usize,
}

impl Replies {
    pub(super) fn new() -> Self {
        Self {
            index: HashTable::new(),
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
        let hash = hash as u32;
        let is_it = |place: &Place| place.hash == hash && self.at(place).0 == id;
        Some(self.at(self.index.find(spread(hash), is_it)?).1)
    }

    pub(super) fn insert(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        if self.chunks.back().is_some_and(|chunk| chunk.len() + reply.len() >= CHUNK_BYTES) {
            self.mark();
        }
        let (number, chunk) = (self.last(), self.chunks.back_mut().expect("never empty"));
        let offset = chunk.len();
        crate::post::append(chunk, &(Bytes::new(id), Bytes::new(reply)));
        self.bytes += chunk.len() - offset;
        let place = Place { hash: hash as u32, chunk: number, offset: offset as u32 };
        self.index.insert_unique(spread(place.hash), place, |place| spread(place.hash));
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
            if self.index.len() < self.index.capacity() / 8 {
                self.index.shrink_to(2 * self.index.len(), |place| spread(place.hash));
            }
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
        let place = Place { hash: hash as u32, chunk, offset: offset as u32 };
        let found = self.index.find_entry(spread(place.hash), |other| *other == place);
        found.ok().expect("every entry is in the index").remove();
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
        postcard::from_bytes(&self.chunk(place.chunk)[place.offset as usize..])
            .expect("the index points at entries")
    }
}
